package segment

import (
	"math/rand/v2"
	"testing"

	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestVerifyCountBlocksFindsEachDamagedByte(t *testing.T) {
	const fileOffset, blockCount = 1<<32 - 3*countBlockBytes, 10
	random := rand.NewChaCha8([32]byte{})
	var data []byte
	for block := range int64(blockCount) {
		payload := make([]byte, countPayloadBytes)
		_, _ = random.Read(payload)
		data = sealEntry(append(data, payload...), countBlockBytes, fileOffset+block*countBlockBytes)
	}
	require.NoError(t, verifyCountBlocks(data, fileOffset))
	if hasVectors && measureSealedBlocks(data, fileOffset) != 8*countBlockBytes {
		t.Fatalf("measureSealedBlocks = %d, expected 8 blocks", measureSealedBlocks(data, fileOffset))
	}
	for index := range data {
		if data[index] ^= 1; verifyCountBlocks(data, fileOffset) == nil {
			t.Fatalf("a damaged byte %d passes", index)
		}
		data[index] ^= 1
	}
}

func TestFindServiceWordsWithAndWithoutVectors(t *testing.T) {
	defer func(original bool) { hasVectors = original }(hasVectors)
	random := rand.New(rand.NewPCG(1, 2))
	for _, hasVectors = range []bool{hasVectors, false} {
		for range 100 {
			service, expected := random.Uint32N(1<<16), random.Uint64()
			var block []byte
			for index := range countBlockBytes / timeCellBytes {
				difference := uint32(^expected>>index&1) << random.IntN(16)
				block = littleEndian.AppendUint32(block, (service^difference)<<cellServiceShift|random.Uint32N(1<<cellServiceShift))
			}
			if actual := findServiceWords((*[countBlockBytes]byte)(block), service); actual != expected {
				t.Fatalf("hasVectors %t: words %#x, expected %#x", hasVectors, actual, expected)
			}
		}
	}
}
