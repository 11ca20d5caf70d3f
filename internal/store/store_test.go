package store

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/record"
	"github.com/torvik/tombline/internal/workload"
)

func TestRowsSurviveTransferMergeErasureAndRestart(t *testing.T) {
	for name, config := range map[string]workload.Config{
		"lean":   {Seed: 1, BatchSize: 100},
		"rich":   {Seed: 2, BatchSize: 100, Profile: workload.Rich},
		"phones": {Seed: 3, BatchSize: 100, Phones: true, RiderCount: 40},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l, fs := newLedger(t), vfs.NewCrashableMem()
				spill, replica := openStore(t, vfs.NewMem(), l, Config{}, Options{Spill: true}), openStore(t, fs, l, Config{}, Options{})
				rows := appendSegments(t, spill, newSource(t, config), 5, 15)
				requireSameRows(t, scanStore(t, spill, Selection{}), rows)
				copySegments(t, spill, replica)
				settle()
				if current := replica.Status(); current.SegmentCount != 1 || current.PendingCompactionBytes != 0 {
					t.Fatalf("Status() = %+v, expected one segment and no pending compaction", current)
				}
				requireSameRows(t, scanStore(t, replica, Selection{}), rows)

				var digests []record.SubjectDigest
				for index := 0; len(digests) < 10; index += 97 {
					digests = append(digests, rows[index].Subjects...)
				}
				l.erase(digests...)
				survivors := listSurvivors(t, l.set.View(), rows)
				requireSameRows(t, scanStore(t, replica, Selection{}), survivors)
				settle()
				if actual, expected := replica.Status().Scrubbed, l.set.View().Stamp(); actual != expected {
					t.Fatalf("Scrubbed = %v, expected %v", actual, expected)
				}
				crashed := fs.CrashClone(vfs.CrashCloneCfg{})
				l.auditDirectory(crashed, l.set.View(), rows)
				requireSameRows(t, scanStore(t, openStore(t, crashed, l, Config{}, Options{}), Selection{}), survivors)
			})
		})
	}
}

func filterRows(rows []record.Row, isSelected func(row *record.Row) bool) []record.Row {
	return slices.DeleteFunc(slices.Clone(rows), func(row record.Row) bool { return !isSelected(&row) })
}
