package ledger

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/testsupport/controltest"
)

func TestScanTraceKeysMatchesModel(t *testing.T) {
	controltest.RunFirstCommand(t, func(tx *control.Tx) error {
		random := rand.New(rand.NewPCG(1, 0))
		for round := range byte(100) {
			prefix := string([]byte{'t', round, '/'})
			var traces []record.TraceDigest
			var expected, visited []string
			for number := range byte(12) {
				trace, isSelected := record.TraceDigest{number / 2, 15: number}, random.IntN(2) == 0
				if isSelected {
					traces = append(traces, trace)
				}
				for suffix := range uint64(random.IntN(3)) {
					key := MakeKey(prefix+string(trace[:]), suffix)
					if tx.Set(key, nil); isSelected {
						expected = append(expected, string(key))
					}
				}
			}
			if err := ScanTraceKeys(tx, prefix, traces, func(_ record.TraceDigest, key []byte) { visited = append(visited, string(key)) }); err != nil {
				return err
			}
			if !slices.Equal(visited, expected) {
				t.Errorf("ScanTraceKeys(%x) visits %q, expected %q", traces, visited, expected)
			}
		}
		return nil
	})
}
