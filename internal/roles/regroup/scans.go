package regroup

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/stores/store"
)

var lacksPartitionGate = version.NewGate("regroup.lacks_partition", 3)

// scanSet is the inputs of the joins of a round. Those need the link rows of every partition, because any may hold
// the ninth value of a trace. A source that is lost or late is therefore replaced by link scans on the other replicas.
type scanSet struct {
	*round
	// inputsLock guards inputs, and is held while updateInputs scans.
	inputsLock platform.Semaphore
	inputs     joinInputs
}

// listOtherReplicas returns the nodes that have what the source of partition has, and can scan it.
func (r *round) listOtherReplicas(partition cluster.PartitionID) []cluster.NodeID {
	return slices.DeleteFunc(slices.Clone(r.alternatives[partition]), r.hasFailed)
}

// scanLinks runs a link scan of each of partitions, and returns their nodes.
func (r *round) scanLinks(ctx context.Context, partitions []cluster.PartitionID) ([]cluster.NodeID, error) {
	return callConcurrently(ctx, len(partitions), func(ctx context.Context, index int) (cluster.NodeID, error) {
		partition := partitions[index]
		start := r.replicas[partition].Offsets.After
		request := &scanRequest{r.newTaskRequest(), &sourceRange{Partition: partition, Offsets: store.Range{After: start, Through: start}, Lookahead: r.ranges[partition].Lookahead}}
		var err error = &failure{Suspect: r.sources[partition], Message: fmt.Sprintf("no other replica has the link rows of partition %d", partition)}
		for _, node := range r.listOtherReplicas(partition) {
			if _, err = runOnNode(ctx, r, node, scanMethod, request); err == nil {
				return node, nil
			}
		}
		return 0, err
	})
}

func (r *round) listPartitions(source cluster.NodeID) (partitions []cluster.PartitionID) {
	for _, input := range r.sourceRanges[source] {
		partitions = append(partitions, input.Partition)
	}
	return partitions
}

// replaceSourceLocked records the result of scanLinks for the partitions of source.
func (s *scanSet) replaceSourceLocked(source cluster.NodeID, nodes []cluster.NodeID) {
	s.driver.countEvent("source_replaced")
	s.inputs.ReplacedSources = append(s.inputs.ReplacedSources, source)
	if !s.inputs.LacksPartition {
		for index, partition := range s.listPartitions(source) {
			s.inputs.LinkScans[partition] = nodes[index]
		}
	}
}

// omitLostPartitionLocked follows a failure of scanLinks for partitions. It sets joinInputs.LacksPartition
// if every replica of one of them is lost, and returns that field.
func (s *scanSet) omitLostPartitionLocked(ctx context.Context, partitions []cluster.PartitionID) bool {
	if s.inputs.LacksPartition || !lacksPartitionGate.IsOpen(s.driver.Transport.ClusterVersion()) {
		return s.inputs.LacksPartition
	}
	isLost := func(partition cluster.PartitionID) bool {
		return s.isLost(s.sources[partition]) && !slices.ContainsFunc(s.alternatives[partition], func(node cluster.NodeID) bool { return !s.isLost(node) })
	}
	ctx, cancel := context.WithTimeout(ctx, lossNoticeDelay)
	defer cancel()
	if s.changed.WaitUntil(ctx, func() bool { return slices.ContainsFunc(partitions, isLost) }) == nil {
		s.driver.countEvent("owners_omitted")
		s.inputs.LacksPartition = true
		clear(s.inputs.LinkScans)
	}
	return s.inputs.LacksPartition
}

// scanSources returns once each source has scanned its ranges, or the other replicas their link rows.
func (r *round) scanSources(ctx context.Context) (*scanSet, error) {
	s, sources := &scanSet{round: r, inputsLock: platform.NewSemaphore(1), inputs: joinInputs{LinkScans: map[cluster.PartitionID]cluster.NodeID{}}}, r.listSources()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	lateSignals := make([]chan struct{}, len(sources))
	for index := range lateSignals {
		lateSignals[index] = make(chan struct{})
	}
	rowCounts := r.countRows(sources)
	callWithDeadlines(rowCounts, max(r.minLateDuration, minLateScanDuration), func(index int) {
		if err := s.scanSource(ctx, sources[index], lateSignals[index]); err != nil {
			cancel(err)
		}
	}, func(index int) {
		// A source that is always late still contributes to every second round.
		if !slices.Contains(r.input.lateSources, sources[index]) && rowCounts[index] < float64(r.rowCount) {
			close(lateSignals[index])
		}
	})
	return s, context.Cause(ctx)
}

// scanSource starts the link scans for source once its scan has failed or lateSignal is closed. What finishes first counts.
func (s *scanSet) scanSource(ctx context.Context, source cluster.NodeID, lateSignal <-chan struct{}) error {
	scanCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	hasFailed, replaced := make(chan struct{}), make(chan error, 1)
	var nodes []cluster.NodeID
	go func() {
		var err error
		select {
		case <-lateSignal:
		case <-hasFailed:
		case <-scanCtx.Done():
		}
		if err = scanCtx.Err(); err == nil {
			if nodes, err = s.scanLinks(scanCtx, s.listPartitions(source)); err == nil {
				cancel()
			}
		}
		replaced <- err
	}()
	_, err := runOnNode(scanCtx, s.round, source, scanMethod, &scanRequest{taskRequest: s.newTaskRequest()})
	if err == nil {
		return nil
	}
	if isOvertaken := scanCtx.Err() != nil; !isOvertaken && s.recordFailure(ctx, source, err).endsRound() {
		return err
	}
	close(hasFailed)
	replaceErr := <-replaced
	s.inputsLock.AcquireUninterruptibly()
	defer s.inputsLock.Release()
	if replaceErr != nil && !s.omitLostPartitionLocked(ctx, s.listPartitions(source)) {
		return fmt.Errorf("%w, and its link scans: %v", err, replaceErr) //nolint:errorlint // The source is the suspect.
	}
	if s.replaceSourceLocked(source, nodes); !s.hasFailed(source) {
		s.lateSources = append(s.lateSources, source)
	}
	return nil
}

// updateInputs replaces the sources and the link scans that are lost, and returns the inputs of a join that starts now.
func (s *scanSet) updateInputs(ctx context.Context) (joinInputs, error) {
	s.inputsLock.AcquireUninterruptibly()
	defer s.inputsLock.Release()
	for _, source := range s.listLostNodes() {
		if s.sourceRanges[source] != nil && !slices.Contains(s.inputs.ReplacedSources, source) {
			s.replaceSourceLocked(source, slices.Repeat([]cluster.NodeID{source}, len(s.sourceRanges[source])))
		}
	}
	partitions := slices.DeleteFunc(slices.Collect(maps.Keys(s.inputs.LinkScans)), func(partition cluster.PartitionID) bool { return !s.isLost(s.inputs.LinkScans[partition]) })
	if nodes, err := s.scanLinks(ctx, partitions); err == nil {
		for index, partition := range partitions {
			s.inputs.LinkScans[partition] = nodes[index]
		}
	} else if !s.omitLostPartitionLocked(ctx, partitions) {
		return joinInputs{}, err
	}
	return joinInputs{slices.Clone(s.inputs.ReplacedSources), maps.Clone(s.inputs.LinkScans), s.inputs.LacksPartition}, nil
}

// isRead reports whether a join with inputs reads a scan of node.
func (s *scanSet) isRead(inputs joinInputs, node cluster.NodeID) bool {
	return s.sourceRanges[node] != nil && !slices.Contains(inputs.ReplacedSources, node) || slices.Contains(slices.Collect(maps.Values(inputs.LinkScans)), node)
}
