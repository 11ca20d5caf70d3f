package encoding

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/base/codec"
)

// forEachInstructionSet calls run with the portable loops, and with the vector loops if the CPU has them.
func forEachInstructionSet(run func()) {
	isSupported := HasVectors
	defer func() { HasVectors = isSupported }()
	for _, HasVectors = range slices.Compact([]bool{false, isSupported}) {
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
				encoded := AppendIntegers(nil, values)
				if portable == nil {
					portable = encoded
				}
				d := codec.Decoder{Data: encoded}
				if decoded := ReadIntegers(&d, nil, len(values)); d.Failed || len(d.Data) > 0 || !slices.Equal(decoded, values) || !bytes.Equal(encoded, portable) {
					t.Fatalf("%d values of %d bits with hasVectors=%v: encoded %x, expected %x; decoded %v, expected %v", len(values), width, HasVectors, encoded, portable, decoded, values)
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
				for range random.IntN(2*VectorBytes) >> random.IntN(3) {
					distinct[index] = append(distinct[index], byte(random.IntN(2)))
				}
			}
			encoder, expected := new(StringEncoder), make([][]byte, 3000+2*distinctCount)
			var columns ColumnCodec
			for range 2 {
				encoder.Reset()
				for index := range expected {
					expected[index] = distinct[random.IntN(distinctCount)]
					if encoder.Add(expected[index]); random.IntN(500) == 0 {
						encoder.Flush()
					}
				}
				if encoder.Flush(); distinctCount <= 300 && len(encoder.Values.Spans) > 2*distinctCount {
					t.Errorf("hasVectors=%v stored %d values, expected about %d", HasVectors, len(encoder.Values.Spans), distinctCount)
				}
				var text []byte
				d := codec.Decoder{Data: columns.AppendStringColumn(nil, encoder)}
				spans, joined := columns.ReadStringColumn(&d, &text, nil, len(expected)), bytes.Join(expected, nil)
				actual := make([]byte, len(joined), len(joined)+VectorBytes)
				if d.Failed || !slices.EqualFunc(spans, expected, func(s Span, value []byte) bool { return s.Length() == len(value) }) {
					t.Fatalf("hasVectors=%v decoded other lengths from %d distinct values", HasVectors, distinctCount)
				}
				if ConcatenateSpans(actual, slices.Grow(text, VectorBytes), spans); !bytes.Equal(actual, joined) {
					t.Fatalf("hasVectors=%v decoded other bytes from %d distinct values", HasVectors, distinctCount)
				}
			}
		})
	}
}
