package celltable

import (
	"math/rand/v2"
	"testing"

	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestVerifyCountBlocksFindsEachDamagedByte(t *testing.T) {
	const fileOffset, blockCount = 1<<32 - 3*BlockBytes, 10
	random := rand.NewChaCha8([32]byte{})
	var data []byte
	for block := range int64(blockCount) {
		payload := make([]byte, PayloadBytes)
		_, _ = random.Read(payload)
		data = frame.SealEntry(append(data, payload...), BlockBytes, fileOffset+block*BlockBytes)
	}
	require.NoError(t, VerifyBlocks(data, fileOffset))
	if encoding.HasVectors && measureSealedBlocks(data, fileOffset) != 8*BlockBytes {
		t.Fatalf("measureSealedBlocks = %d, expected 8 blocks", measureSealedBlocks(data, fileOffset))
	}
	for index := range data {
		if data[index] ^= 1; VerifyBlocks(data, fileOffset) == nil {
			t.Fatalf("a damaged byte %d passes", index)
		}
		data[index] ^= 1
	}
}
