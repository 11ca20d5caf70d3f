// Package tombstonetest stands in for the ledger of a package's test cluster.
package tombstonetest

import (
	"testing"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// OpenSet returns the set in directory, which is closed when t ends. All such sets have the same cluster key.
func OpenSet(t testing.TB, env platform.Env, directory string) *tombstone.Set {
	t.Helper()
	set, err := tombstone.Open(env, directory, [32]byte{1})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, set.Close()) })
	return set
}

// ApplyErasure adds one erasure of digests to set, and returns its sequence.
func ApplyErasure(t testing.TB, set *tombstone.Set, digests ...record.SubjectDigest) (sequence logpos.Sequence) {
	t.Helper()
	sequence = set.View().Stamp().Sequence + 1
	delta := tombstone.Delta{After: sequence - 1, Through: sequence}
	for _, digest := range digests {
		delta.Tombstones = append(delta.Tombstones, tombstone.Tombstone{Sequence: sequence, Digest: digest})
	}
	require.NoError(t, set.Apply(delta))
	return sequence
}
