package countindex

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/torvik/tombline/internal/stores/segment/celltable"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
)

func TestFindServiceWordsWithAndWithoutVectors(t *testing.T) {
	defer func(original bool) { encoding.HasVectors = original }(encoding.HasVectors)
	random := rand.New(rand.NewPCG(1, 2))
	for _, encoding.HasVectors = range []bool{encoding.HasVectors, false} {
		for range 100 {
			service, expected := random.Uint32N(1<<16), random.Uint64()
			var block []byte
			for index := range celltable.BlockBytes / timeCellBytes {
				difference := uint32(^expected>>index&1) << random.IntN(16)
				block = binary.LittleEndian.AppendUint32(block, (service^difference)<<cellServiceShift|random.Uint32N(1<<cellServiceShift))
			}
			if actual := findServiceWords((*[celltable.BlockBytes]byte)(block), service); actual != expected {
				t.Fatalf("hasVectors %t: words %#x, expected %#x", encoding.HasVectors, actual, expected)
			}
		}
	}
}
