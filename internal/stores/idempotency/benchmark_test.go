package idempotency

import (
	"flag"
	"io/fs"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/testsupport/require"
)

var benchmarkRecordCount = flag.Int("records", 1_000_000, "idempotency records that BenchmarkFind stores")

func measureDirectory(b *testing.B, directory string) (byteCount int64) {
	require.NoError(b, fs.WalkDir(os.DirFS(directory), ".", func(_ string, entry fs.DirEntry, err error) error {
		if info, err := entry.Info(); err == nil { // A compaction may have deleted the file.
			byteCount += info.Size()
		}
		return err
	}))
	return byteCount
}

// BenchmarkFind looks up new and known IDs in a table on disk. It also reports the
// size of all files for each record, and the time of its write.
func BenchmarkFind(b *testing.B) {
	directory, g := b.TempDir(), newRecordGenerator(1)
	table := startTable(b, openDatabase(b, vfs.Default, directory), 1)
	records := make([]LoggedRecord, 10_000)
	var knownIDs [][16]byte
	start := time.Now()
	for range *benchmarkRecordCount / len(records) {
		for index := range records {
			if records[index] = g.generatePlain(); index%100 == 0 {
				knownIDs = append(knownIDs, records[index].ID)
			}
		}
		require.NoError(b, table.Write(records, nil))
	}
	writeTime := time.Since(start)
	for previousBytes := int64(-1); previousBytes != measureDirectory(b, directory); time.Sleep(time.Second) {
		previousBytes = measureDirectory(b, directory)
	}
	for name, isKnown := range map[string]bool{"new": false, "known": true} {
		b.Run(name, func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				id := knownIDs[index*7919%len(knownIDs)]
				if !isKnown {
					id = g.drawDigest()
				}
				if _, found, err := table.Find(b.Context(), id); err != nil || found != isKnown {
					b.Fatalf("Find() = %v, %v, expected %v", found, err, isKnown)
				}
			}
			b.ReportMetric(float64(measureDirectory(b, directory))/float64(*benchmarkRecordCount), "B/record")
			b.ReportMetric(float64(writeTime.Nanoseconds())/float64(*benchmarkRecordCount), "write-ns/record")
		})
	}
}
