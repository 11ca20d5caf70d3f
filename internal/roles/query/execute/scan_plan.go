package execute

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/roles/fanout"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/roles/query/plan"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// listingTimeout bounds the search for the sources that hold no match. It spans one failover.
const listingTimeout = 4 * time.Second

// ScanPlan fixes the rows of an OffsetScanRequest: those that had not expired when PlanScan returned.
type ScanPlan struct {
	query.OffsetScanRequest
	// Sources lets a later plan select the same rows.
	Sources query.ScanSources
	task    *plan.Task
	pinned  *layout.Layout
	// windows lists those of pinned that can hold a match.
	windows []*layout.Window
}

// listPartitions returns a target, whose After is 0, for each partition with rows.
func (p *ScanPlan) listPartitions() (partitions []fanout.Target) {
	for index, offset := range p.Offsets {
		if offset > 0 {
			partitions = append(partitions, fanout.NewOffsetTarget(cluster.PartitionID(index), 0, offset))
		}
	}
	return partitions
}

// PlanScan asks the storage nodes which windows and offsets can hold a match, so that the expiry
// of others does not fail the scan. A source that does not answer counts as one with matches.
func (e *Engine) PlanScan(ctx context.Context, view *tombstone.View, request query.OffsetScanRequest) (*ScanPlan, error) {
	streamTask, err := plan.NewTask(plan.OperationStream, view, request.Query)
	pinned := e.layouts.Layout()
	if request.EarlierSources != nil {
		request.MinRound = max(request.MinRound, request.EarlierSources.Committed)
	}
	for err == nil && (pinned.Committed < request.MinRound || pinned.RowsExpiredThrough < request.ExpiredWindow) {
		pinned, err = e.layouts.WaitForLayout(ctx, pinned.Version+1)
	}
	if err != nil {
		return nil, err
	}
	scanPlan := &ScanPlan{OffsetScanRequest: request, task: streamTask, pinned: pinned}
	listing, targets := new(*streamTask), slices.Clone(e.coordinator.ListRowShards(pinned))
	listing.Operation, streamTask.Links = plan.OperationWindows, e.newLinkPolicy(request.Signal, 0)
	for _, partition := range scanPlan.listPartitions() {
		if partition.After, partition.MinThrough = pinned.GetFrontier(partition.Partition), 0; partition.Through > partition.After {
			targets = append(targets, partition)
		}
	}
	listingContext, cancel := context.WithTimeout(ctx, listingTimeout)
	defer cancel()
	listed, err := e.newRead(listing, newPolicy(listing, 0), fanout.NewPin(pinned), nil).ReadAll(listingContext, targets)
	if err != nil {
		scanPlan.pinned = e.layouts.Layout()
		listed = mergedResult{Report: fanout.NewFailedReport(e.coordinator.ListRowShards(scanPlan.pinned), err), Value: newPartialResult(listing)}
	}
	scanPlan.applyListing(listed, e.cluster.Map())
	if request.EarlierSources != nil {
		if err := scanPlan.inheritSources(request.EarlierSources, e.cluster.Map()); err != nil {
			return nil, err
		}
	}
	scanPlan.Sources = scanPlan.describeSources()
	return scanPlan, ctx.Err()
}

// applyListing sets p.windows and the UnneededOffsets of p.task from a result of operationWindows.
func (p *ScanPlan) applyListing(listed mergedResult, clusterMap *cluster.Map) {
	mayMatch, unneededOffsets := map[layout.WindowID]bool{}, slices.Repeat([]logpos.Offset{math.MaxUint64}, len(p.Offsets))
	for index := range listed.Value.groups.Counters {
		switch key := listed.Value.groups.GetKey(index); len(key) {
		case windowKeyBytes:
			mayMatch[layout.WindowID(binary.BigEndian.Uint64(key))] = true
		case partitionKeyBytes:
			if partition := binary.BigEndian.Uint32(key); int(partition) < len(unneededOffsets) {
				unneededOffsets[partition] = min(unneededOffsets[partition], logpos.Offset(binary.BigEndian.Uint64(key[4:])))
			}
		}
	}
	for _, result := range listed.Targets {
		for id := range result.Shards.All() {
			mayMatch[id.Window] = true
		}
		if result.Error != nil && len(result.Shards) == 0 {
			unneededOffsets[result.Partition] = 0
		}
	}
	for index := range unneededOffsets {
		if unneededOffsets[index] == math.MaxUint64 {
			unneededOffsets[index] = 0
		}
		if placement := clusterMap.FindPartition(cluster.PartitionID(index)); placement != nil {
			unneededOffsets[index] = max(unneededOffsets[index], placement.LostThrough)
		}
	}
	p.task.Stream.UnneededOffsets = unneededOffsets
	p.windows = slices.DeleteFunc(slices.Clone(p.pinned.Windows), func(window *layout.Window) bool { return !mayMatch[window.ID] })
}

// The sizes of the group keys of operationWindows.
const (
	windowKeyBytes    = 8
	partitionKeyBytes = 12
)

// encodeWindowKey returns the group key of a window that can hold a match.
func encodeWindowKey(id layout.WindowID) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(id))
}

// encodePartitionKey returns the group key of a copy of partition that has no match through offset.
func encodePartitionKey(partition cluster.PartitionID, offset logpos.Offset) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, uint32(partition)), uint64(offset))
}

// listWindows runs operationWindows.
func (s *scan) listWindows() error {
	for _, source := range s.sources {
		key := encodeWindowKey(source.shard.Window)
		if source.isPartition() {
			selection, offset := s.program.Selection, min(source.offsets.Through, source.snapshot.Through())
			if selection.Offsets = source.offsets; offset > source.offsets.After {
				segments, err := source.snapshot.ListSegments(selection, s.program.View)
				if err != nil {
					return fmt.Errorf("plan %v: %w", &source, err)
				}
				if len(segments) > 0 {
					offset = segments[0].Offsets.After
				}
			}
			key = encodePartitionKey(source.partition, offset)
		}
		if err := s.result.groups.Add(key, expression.GroupCounter{Count: 1}); err != nil {
			return err
		}
	}
	return nil
}

// checkStart fails if a copy of partition that has dropped the offsets through start lacks rows that t needs.
func checkStart(t *plan.Task, start logpos.Offset, partition fanout.Target) error {
	if int(partition.Partition) < len(t.Stream.UnneededOffsets) && min(start, partition.Through) > max(partition.After, t.Stream.UnneededOffsets[partition.Partition]) {
		return fanout.NewRemovedRowsError(partition.String())
	}
	return nil
}
