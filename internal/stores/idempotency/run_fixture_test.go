package idempotency

import (
	"encoding/hex"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/testsupport/require"
)

// version1Run is a run of version 1. The cluster fixtures have none, because it takes 32,768 batches.
const version1Run = "00000000200000000001000000f6ffffff0f807006010000000000000004002306467a40030500000000000000250000000000000004000000000000" +
	"00010000000000000028000000000000005014000000000000010000000000000001000000d0806f9e"

func TestVersion1RunListsItsGroups(t *testing.T) {
	content, err := hex.DecodeString(version1Run)
	require.NoError(t, err)
	r := &run{file: vfs.NewMemFile(content)}
	require.NoError(t, r.readDirectory())
	if expected := (runSummary{EntryCount: 4, MinGroup: 1, MaxGroup: 40, Covered: 5200}); r.runSummary != expected {
		t.Errorf("summary = %+v, expected %+v", r.runSummary, expected)
	}
	for hash, expected := range map[uint64][]uint64{5: {1}, 6: nil, 9: {3, 40}, 1 << 35: {2}} {
		if groups, err := r.appendGroups(nil, hash); err != nil || !slices.Equal(groups, expected) {
			t.Errorf("appendGroups(%d) = %v, %v, expected %v", hash, groups, err, expected)
		}
	}
}
