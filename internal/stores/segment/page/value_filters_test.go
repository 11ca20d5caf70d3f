package page

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/records/wire"
)

func checkListHashes(t *testing.T, keyValueList []byte) {
	if actual, expected := appendListHashes(nil, keyValueList), appendFieldHashes(nil, keyValueList); !slices.Equal(actual, expected) {
		t.Fatalf("appendListHashes(%q) = %x, expected %x", keyValueList, actual, expected)
	}
}

func generateAttribute(random *rand.Rand, depth int) []byte {
	text := make([]byte, random.IntN([]int{12, 140}[random.IntN(2)]))
	for index := range text {
		text[index] = byte(random.IntN(0x20))
	}
	var anyValue []byte
	switch random.IntN(7) {
	case 0, 1:
		anyValue = wire.AppendBytes(nil, 1, text)
	case 2:
		anyValue = wire.AppendScalar(nil, 2+random.IntN(2), wire.Varint, random.Uint64()>>random.IntN(64))
	case 3:
		anyValue = wire.AppendScalar(nil, 4, wire.Fixed64, random.Uint64())
	case 4:
		anyValue = wire.AppendBytes(nil, 7, text)
	case 5:
		if depth < 2 {
			anyValue = wire.AppendBytes(nil, 6, generateAttribute(random, depth+1))
		}
	}
	parts := [][]byte{wire.AppendBytes(nil, 1, text[:random.IntN(len(text)+1)]), wire.AppendBytes(nil, 2, anyValue)}
	if random.IntN(6) == 0 {
		slices.Reverse(parts)
	}
	return wire.AppendBytes(nil, 1, slices.Concat(parts...))
}

func TestShortcutOfListHashesEqualsTheParser(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	for range 50_000 {
		list := slices.Concat(generateAttribute(random, 0), generateAttribute(random, 0))
		checkListHashes(t, list)
		list[random.IntN(len(list))] = byte(random.Uint32())
		checkListHashes(t, list[:random.IntN(len(list)+1)])
	}
}

func FuzzListHashes(f *testing.F) {
	random := rand.New(rand.NewPCG(7, 8))
	for range 20 {
		f.Add(generateAttribute(random, 0))
	}
	f.Fuzz(checkListHashes)
}
