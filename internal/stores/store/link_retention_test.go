package store

import (
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestLinkRowsOutliveTheirExpiredRecords(t *testing.T) {
	config, options := Config{LinkHorizon: settings.Fixed(30 * time.Minute)}, Options{Retention: settings.Fixed(time.Hour), GetExpiryTime: time.Now}
	runWithStore(t, config, options, func(t *testing.T, f *fixture) {
		spans, linkRows := f.ledger.listTraceRows(1)
		require.NoError(t, buildRows(f.Store, slices.Concat(spans, linkRows), 1, watermark.Stamp{}))
		time.Sleep(options.Retention.Get() + time.Minute)
		require.NoError(t, f.Close())
		f.Store = openStore(t, f.fs, f.ledger, config, options)
		snapshot := f.Snapshot()
		expiredOffset := snapshot.FindLastExpiredOffset()
		snapshot.Release()
		if spanCount, ownerCount := f.countStoredRows(storeDirectory); spanCount != 0 || ownerCount != len(linkRows) || expiredOffset != 1 {
			t.Errorf("%d spans, %d owners and the expired offset %d, expected 0, %d and 1", spanCount, ownerCount, expiredOffset, len(linkRows))
		}
		time.Sleep(config.LinkHorizon.Get() + options.Retention.Get()/10)
		if paths := listSegmentPaths(t, f.fs); len(paths) != 0 {
			t.Errorf("the segments %v remain after the link horizon, expected none", paths)
		}
	})
}

func TestCorruptExpiredSegmentKeepsEarlierLinkRows(t *testing.T) {
	config, options := Config{LinkHorizon: settings.Fixed(30 * time.Minute)}, Options{Retention: settings.Fixed(time.Hour), GetExpiryTime: time.Now}
	runWithStore(t, config, options, func(t *testing.T, f *fixture) {
		spans, linkRows := f.ledger.listTraceRows(1)
		require.NoError(t, buildRows(f.Store, slices.Concat(spans, linkRows), 1, watermark.Stamp{}))
		require.NoError(t, f.SkipThrough(t.Context(), 2))
		spans, laterLinkRows := f.ledger.listTraceRows(3)
		require.NoError(t, buildRows(f.Store, slices.Concat(spans, laterLinkRows), 3, watermark.Stamp{}))
		time.Sleep(options.Retention.Get() + time.Minute)
		if spanCount, ownerCount := f.countStoredRows(storeDirectory); spanCount != 0 || ownerCount != len(linkRows)+len(laterLinkRows) {
			t.Errorf("%d spans and %d owners, expected 0 and %d", spanCount, ownerCount, len(linkRows)+len(laterLinkRows))
		}
		time.Sleep(config.LinkHorizon.Get() + options.Retention.Get()/10)
		if current := f.Status(); current.Start != 3 || len(current.Corrupt) != 0 {
			t.Errorf("the status is %+v after the link horizon, expected start 3 and no corrupt range", current.ChainStatus)
		}
	})
}
