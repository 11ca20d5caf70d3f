package membership

import (
	"bytes"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestEarlierGenerationFileIsConvertedAtTheStart(t *testing.T) {
	const path = "/data/" + generationFileName
	for magic, fileBytes := range map[string]int{generationMagicV1: mirrorOffset, generationMagicV2: generationFileBytes} {
		fs, closed := newJoinedDirectory(t)
		data := make([]byte, fileBytes)
		for index, slotData := range slices.Collect(slices.Chunk(data, generationSlotBytes)) {
			encoded := generationSlot{id: closed.ID(), generation: uint64(2 + index%2)}.encode()
			copy(encoded, magic)
			copy(slotData, codec.AppendChecksum(encoded[:len(encoded)-codec.ChecksumBytes], 0))
		}
		require.NoError(t, platform.WriteFileAtomically(fs, path, data))

		identity := mustOpenIdentity(t, fs)
		generation := identity.generation.get()
		require.NoError(t, identity.Close())
		converted, err := platform.ReadFile(fs, path)
		require.NoError(t, err)
		if hasEarlierSlot := bytes.Contains(converted, []byte(magic)); generation != 3 || hasEarlierSlot {
			t.Errorf("magic %q: generation = %d and hasEarlierSlot = %t, expected 3 and false", magic, generation, hasEarlierSlot)
		}
	}
}
