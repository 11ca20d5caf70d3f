package segment

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/base/codec"
)

func TestSkewedColumnsRoundTripWithEitherKindOfException(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var countsByFlag [2]int
	for range 2000 {
		values, lowWidth, highWidth := make([]uint64, 2+random.IntN(600)), random.IntN(30), 1+random.IntN(64)
		for index := 1; index < len(values); index++ {
			if values[index] = random.Uint64() >> (64 - lowWidth); random.IntN(20) == 0 {
				values[index] = random.Uint64() >> (64 - highWidth) >> random.IntN(highWidth)
			}
		}
		encoded := appendIntegers(nil, values)
		countsByFlag[encoded[1]/packedExceptionFlag]++
		complete, truncated := codec.Decoder{Data: encoded}, codec.Decoder{Data: slices.Clip(encoded[:len(encoded)-1])}
		if decoded := readIntegers(&complete, nil, len(values)); complete.Failed || len(complete.Data) > 0 || !slices.Equal(decoded, values) {
			t.Fatalf("decoded %v, expected %v", decoded, values)
		}
		if readIntegers(&truncated, nil, len(values)); !truncated.Failed {
			t.Fatalf("decoded the truncated column of %v", values)
		}
		encoded[random.IntN(len(encoded))] = byte(random.Uint32())
		readIntegers(&codec.Decoder{Data: encoded}, nil, len(values))
	}
	if min(countsByFlag[0], countsByFlag[1]) < 100 {
		t.Fatalf("%d columns have varint exceptions and %d packed ones, expected at least 100 of each", countsByFlag[0], countsByFlag[1])
	}
}
