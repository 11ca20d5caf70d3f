package controller

import (
	"slices"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/roles/catalog"
)

// The status lists the newest recentWindowCount windows, and older unhealthy ones up to maxDescribedWindowCount.
const (
	recentWindowCount       = 5
	maxDescribedWindowCount = 25
)

func (s *Service) describeLayout(input catalog.Input) client.Layout {
	described := client.Layout{Version: uint64(input.Layout.Version), CommittedRound: uint64(input.Layout.Committed), Windows: []client.Window{}}
	healths := catalog.CheckHealth(input)
	for index, window := range slices.Backward(input.Layout.Windows) {
		if window.IsEmpty() {
			continue
		}
		counts, recordCount := healths[index], window.RowCount
		// A window that keeps only its link shards counts towards the health, and is listed only if that is poor.
		hasRows := window.ID > input.Layout.RowsExpiredThrough
		if hasRows {
			described.WindowCount++
		} else {
			recordCount = 0
		}
		described.ShardCount += counts.ShardCount
		described.SizeBytes += counts.SizeBytes
		described.UnderReplicatedCount += counts.UnderReplicatedCount
		described.UnderReplicatedBytes += counts.UnderReplicatedBytes
		described.UnreadableCount += counts.UnreadableCount
		described.LostCount += counts.LostCount
		if hasRows && described.WindowCount <= recentWindowCount || counts.UnderReplicatedCount+counts.LostCount > 0 && len(described.Windows) < maxDescribedWindowCount {
			described.Windows = append(described.Windows, client.Window{
				WindowPeriod: s.describePeriod(window), ShardCounts: counts, Open: !window.IsClosed, LinksExpired: window.HasExpiredLinks, RecordCount: recordCount,
			})
		}
	}
	return described
}

func (s *Service) describePeriod(window *layout.Window) client.WindowPeriod {
	oldest, newest := window.GetPeriod(s.getUptimeOrigin())
	return client.WindowPeriod{ID: uint64(window.ID), OldestArrival: time.Unix(oldest, 0).UTC(), NewestArrival: time.Unix(newest, 0).UTC()}
}
