package partition

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

func TestErasureEntryIsDecodedOnlyIfItsTombstonesAreMissing(t *testing.T) {
	tombstones, err := tombstone.Open(simnet.New(1).AddHost("n1").NewEnv(vfs.NewMem()), "/tombstones", [32]byte{})
	require.NoError(t, err)
	defer tombstones.Close()
	var logged strings.Builder
	r := &replica{host: &Host{Config: Config{Tombstones: tombstones}}, logger: slog.New(slog.NewTextHandler(&logged, nil))}
	applyErasure := func(sequence uint64, truncatedBytes int) {
		delta := &tombstone.Delta{After: sequence - 1, Through: sequence, Tombstones: []tombstone.Tombstone{{Sequence: sequence, Digest: [16]byte{byte(sequence)}}}}
		data, err := encodeErasureEntry(watermark.Stamp{Sequence: sequence}, delta)
		require.NoError(t, err)
		r.Apply([]multiraft.Entry{{Index: r.state.Offset + 1, Data: data[:len(data)-truncatedBytes]}})
	}
	applyErasure(1, 0)
	if sequence := r.host.Tombstones.View().Stamp().Sequence; sequence != 1 {
		t.Fatalf("the tombstones end at sequence %d, expected 1", sequence)
	}
	// The decoding of a truncated entry logs an error.
	for _, sequence := range []uint64{1, 2} {
		applyErasure(sequence, 1)
		if isDecoded := logged.Len() > 0; isDecoded != (sequence == 2) {
			t.Fatalf("entry %d is decoded = %t on a node with sequence 1, expected %t", sequence, isDecoded, !isDecoded)
		}
	}
}
