package store

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// loadAliasStore returns a merged store in which one row of every aliasInterval, unless that is 0, has the attribute rider_ref.
func loadAliasStore(b *testing.B, aliasInterval int) *benchmarkStore {
	s := &benchmarkStore{ledger: newLedger(b), source: newSource(b, workload.Config{Seed: 1, Profile: workload.Profile(*benchmarkProfile)})}
	directory := b.TempDir()
	manager := NewManager(platform.NewSystemEnv(), s.ledger.set, Config{IdleMergeDelay: time.Second})
	b.Cleanup(func() { require.NoError(b, manager.Close()) })
	var err error
	s.Store, err = manager.Open(directory, Options{})
	require.NoError(b, err)
	for view, builder := s.ledger.set.View(), build.NewBuilder(); s.rowCount < *benchmarkRowCount; builder.Reset() {
		for builder.RowCount() < *benchmarkSegmentRows {
			rows := s.source.nextBatch(view)
			for index := range rows {
				if s.rowCount++; aliasInterval > 0 && s.rowCount%aliasInterval == 0 {
					rows[index].Attributes = slices.Concat(rows[index].Attributes, encodeAttributes("rider_ref", fmt.Sprint("r-", s.rowCount/aliasInterval%10_000)))
				}
			}
			builder.Add(rows)
		}
		require.NoError(b, s.Build(b.Context(), builder, Range{After: s.Status().Through, Through: s.source.offset}, view.Stamp(), testEpoch, 0))
	}
	waitForStatus(b, s.Store, func(current Status) bool { return current.PendingCompactionBytes == 0 })
	require.NoError(b, s.collector.collectGarbage())
	return s
}

// BenchmarkBackfill measures the backfill of a new alias by the share of the rows that have it,
// and a lookup that starts with the backfill of a further one. Run it with -benchtime 1x.
func BenchmarkBackfill(b *testing.B) {
	for _, aliasInterval := range []int{0, 10_000, 10} {
		b.Run(fmt.Sprint("interval=", aliasInterval), func(b *testing.B) {
			s := loadAliasStore(b, aliasInterval)
			waitForBackfill := func() {
				waitForStatus(b, s.Store, func(current Status) bool { return current.Scrubbed == s.ledger.set.View().Stamp() })
			}
			storedBytes, startCPUTime := float64(s.Status().StoredBytes), getCPUTime(b)
			b.ResetTimer()
			s.ledger.extendRules(subject.KeyRule{Key: "user.id", Aliases: []string{"rider_ref"}})
			waitForBackfill()
			b.StopTimer()
			b.ReportMetric(float64(getCPUTime(b)-startCPUTime)/float64(s.rowCount), "cpu-ns/row")
			b.ReportMetric(storedBytes/1e6, "stored-MB")
			b.ReportMetric(100*(float64(s.Status().StoredBytes)/storedBytes-1), "growth-%")

			s.ledger.extendRules(subject.KeyRule{Key: "user.id", Aliases: []string{"absent_ref"}})
			digest, start, rowCount := s.ledger.digestSubject("user.id", "r-1"), time.Now(), 0
			for _, signal := range record.Signals {
				rowCount += s.countRows(b, Selection{Signal: signal, Subject: &digest, Columns: segment.AllColumns}, new(PageBuffer))
			}
			b.ReportMetric(float64(time.Since(start).Milliseconds()), "lookup-ms")
			if (rowCount > 0) != (aliasInterval > 0) {
				b.Fatalf("row count = %d at an alias interval of %d", rowCount, aliasInterval)
			}
			waitForBackfill()
		})
	}
}

// BenchmarkMatcherUpgrade measures the scan after an upgrade of the matcher that changes no row. Run it with -benchtime 1x.
func BenchmarkMatcherUpgrade(b *testing.B) {
	s := loadAliasStore(b, 0)
	storedBytes, startCPUTime := float64(s.Status().StoredBytes), getCPUTime(b)
	b.ResetTimer()
	s.ledger.upgradeMatcher()
	waitForStatus(b, s.Store, func(current Status) bool { return current.Scrubbed == s.ledger.set.View().Stamp() })
	b.ReportMetric(float64(getCPUTime(b)-startCPUTime)/float64(s.rowCount), "cpu-ns/row")
	b.ReportMetric(storedBytes/1e6, "stored-MB")
	b.ReportMetric(100*(float64(s.Status().StoredBytes)/storedBytes-1), "growth-%")
}
