package controller

import (
	"fmt"
	"strings"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/roles/catalog"
)

// describeDamage returns the public form of the non-empty accepted, and its loss in words.
func describeDamage(accepted []cluster.Damage) (ranges []client.DamagedRange, description string) {
	var lostRowCount int64
	var through logpos.Offset
	unknownCount := 0
	for _, damage := range accepted {
		described := client.DamagedRange{After: uint64(damage.After), Through: uint64(damage.Through)}
		if damage.LostRowCount == cluster.UnknownRowCount {
			unknownCount++
		} else {
			described.MaxLostRecordCount, lostRowCount = &damage.LostRowCount, lostRowCount+damage.LostRowCount
		}
		ranges, through = append(ranges, described), max(through, damage.Through)
	}
	amount := fmt.Sprintf("at most %d", lostRowCount)
	if unknownCount > 0 {
		amount = "an unknown number of"
	}
	return ranges, fmt.Sprintf("%s records in the offsets (%d, %d] are damaged in every copy and are destroyed; the readable records stay", amount, accepted[0].After, through)
}

// describeShardLosses returns the public form of the non-empty losses, which are sorted by window, and their sum in words.
func (s *Service) describeShardLosses(current *layout.Layout, losses []catalog.ShardLoss) (windows []client.WindowLoss, description string) {
	var lostCounts, damagedCounts [len(layout.ShardKinds)]int
	var estimatedRowCount, maxDamagedCount int64
	for _, loss := range losses {
		window := current.FindWindow(loss.ID.Window)
		if len(windows) == 0 || windows[len(windows)-1].ID != uint64(window.ID) {
			windows = append(windows, client.WindowLoss{WindowPeriod: s.describePeriod(window)})
		}
		described := &windows[len(windows)-1]
		if len(loss.Damage) == 0 {
			described.LostShardCount++
			lostCounts[loss.ID.Kind]++
		} else {
			described.DamagedShardCount++
			damagedCounts[loss.ID.Kind]++
		}
		switch {
		case loss.ID.Kind == layout.LinkShard:
			described.LinksLost = true
		case len(loss.Damage) == 0:
			meanRowCount := window.RowCount / int64(len(window.Shards[layout.RowShard]))
			described.EstimatedLostRecordCount += meanRowCount
			estimatedRowCount += meanRowCount
		default:
			for _, damage := range loss.Damage {
				damage.LostRowCount = min(damage.LostRowCount, window.RowCount)
				described.MaxDamagedRecordCount += damage.LostRowCount
				maxDamagedCount += damage.LostRowCount
			}
		}
	}
	var parts []string
	if count := lostCounts[layout.RowShard]; count > 0 {
		parts = append(parts, fmt.Sprintf("no copy of %d shards survives; about %d records of all partitions are lost", count, estimatedRowCount))
	}
	if count := damagedCounts[layout.RowShard]; count > 0 {
		parts = append(parts, fmt.Sprintf("at most %d records in %d shards are damaged in every copy and are destroyed; the readable records stay", maxDamagedCount, count))
	}
	if count := lostCounts[layout.LinkShard] + damagedCounts[layout.LinkShard]; count > 0 {
		parts = append(parts, fmt.Sprintf("links in %d shards are lost, so an erasure can miss a linked record that was regrouped apart from the record that names the subject", count))
	}
	return windows, strings.Join(parts, "; ")
}
