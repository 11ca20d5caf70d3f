package segment

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/records/wire"
)

// forEachInstructionSet calls run with the portable loops, and with the vector loops if the CPU has them.
func forEachInstructionSet(run func()) {
	isSupported := hasVectors
	defer func() { hasVectors = isSupported }()
	for _, hasVectors = range slices.Compact([]bool{false, isSupported}) {
		run()
	}
}

func TestVectorLoopsEncodeIntegersLikePortableLoops(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for width := range 65 {
		for range 20 {
			values, base := make([]uint64, 1+random.IntN(700)), random.Uint64()>>random.IntN(64)
			for index := range values {
				if values[index] = base + random.Uint64()>>(64-width); random.IntN(30) == 0 {
					values[index] += random.Uint64() >> random.IntN(64)
				}
			}
			var portable []byte
			forEachInstructionSet(func() {
				encoded := appendIntegers(nil, values)
				if portable == nil {
					portable = encoded
				}
				d := codec.Decoder{Data: encoded}
				if decoded := readIntegers(&d, nil, len(values)); d.Failed || len(d.Data) > 0 || !slices.Equal(decoded, values) || !bytes.Equal(encoded, portable) {
					t.Fatalf("%d values of %d bits with hasVectors=%v: encoded %x, expected %x; decoded %v, expected %v", len(values), width, hasVectors, encoded, portable, decoded, values)
				}
			})
		}
	}
}

func TestStringColumnKeepsValuesAndStoresMostOnce(t *testing.T) {
	// The largest count exceeds the 16 bits of a slot.
	for _, distinctCount := range []int{1, 40, 300, 100_000} {
		forEachInstructionSet(func() {
			random, distinct := rand.New(rand.NewPCG(3, uint64(distinctCount))), make([][]byte, distinctCount)
			for index := range distinct {
				// Few different bytes make values that are prefixes of others, or differ only by trailing zeros.
				for range random.IntN(2*vectorBytes) >> random.IntN(3) {
					distinct[index] = append(distinct[index], byte(random.IntN(2)))
				}
			}
			encoder, expected := new(stringEncoder), make([][]byte, 3000+2*distinctCount)
			var columns columnCodec
			for range 2 {
				encoder.reset()
				for index := range expected {
					expected[index] = distinct[random.IntN(distinctCount)]
					if encoder.add(expected[index]); random.IntN(500) == 0 {
						encoder.flush()
					}
				}
				if encoder.flush(); distinctCount <= 300 && len(encoder.values.spans) > 2*distinctCount {
					t.Errorf("hasVectors=%v stored %d values, expected about %d", hasVectors, len(encoder.values.spans), distinctCount)
				}
				var text []byte
				d := codec.Decoder{Data: columns.appendStringColumn(nil, encoder)}
				spans, joined := columns.readStringColumn(&d, &text, nil, len(expected)), bytes.Join(expected, nil)
				actual := make([]byte, len(joined), len(joined)+vectorBytes)
				if d.Failed || !slices.EqualFunc(spans, expected, func(s span, value []byte) bool { return s.length() == len(value) }) {
					t.Fatalf("hasVectors=%v decoded other lengths from %d distinct values", hasVectors, distinctCount)
				}
				if concatenateSpans(actual, slices.Grow(text, vectorBytes), spans); !bytes.Equal(actual, joined) {
					t.Fatalf("hasVectors=%v decoded other bytes from %d distinct values", hasVectors, distinctCount)
				}
			}
		})
	}
}

func TestKeyCacheAddsEveryKey(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	var cache keyCache
	for range 3000 {
		var attributes stringList
		var expected, actual pageEntry
		stem := bytes.Repeat([]byte("k"), random.IntN(maxKeyPrefixBytes))
		for range 6 {
			key := append(slices.Clip(stem), []byte("ab\x00")[random.IntN(3):]...)
			parts := [][]byte{wire.AppendBytes(nil, 1, key), wire.AppendBytes(nil, 2, make([]byte, random.IntN(100)))}
			if random.IntN(4) == 0 {
				slices.Reverse(parts)
			}
			attributes.add(wire.AppendBytes(nil, 1, bytes.Join(parts, nil)))
			expected.addAttributeKey(key)
		}
		if cache.addKeys(&actual, &attributes); actual != expected {
			t.Fatalf("attributes %q have the filter %x, expected %x", attributes.text, actual.attributeKeys, expected.attributeKeys)
		}
	}
}
