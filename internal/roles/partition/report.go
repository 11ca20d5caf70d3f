package partition

import (
	"cmp"
	"errors"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/replication/replicaset"
	"github.com/torvik/tombline/internal/replication/transfer"
	"github.com/torvik/tombline/internal/roles/partition/raftlog"
)

// Acknowledge implements replicaset.Consumer.
func (r *replica) Acknowledge() []cluster.Acknowledgement {
	raftStatus := r.log.Group.Status()
	r.log.Mutex.Lock()
	// An overwritten batch may be acknowledged, and an erasure must find its links (I13).
	r.reportedStamp = r.reportedStamp.Max(r.overwrites.Uncommitted.LimitStamp(r.log.Checkpoint.Erased))
	logWatermark, failure, diskError := r.reportedStamp, errors.Join(r.log.Failure, raftStatus.Failure), r.spill.GetDiskErrorLocked()
	r.log.Mutex.Unlock()
	_, writeError := r.log.Group.WriteErrors().GetLastingError()
	diskError = cmp.Or(diskError, writeError)
	logCause := replicaset.CauseLagging
	switch {
	case r.divergence.MustBeKept(failure):
		logCause = replicaset.CauseDiverged
	case failure != nil:
		logCause = replicaset.CauseCorrupt
	case diskError != nil:
		logCause = replicaset.ClassifyError(diskError)
	case r.log.Disk.IsLow():
		logCause = replicaset.CauseDiskFull
	case raftStatus.Leader == 0:
		logCause = replicaset.CauseNoLeader
	}
	// Every range before the checkpoint is in the spill already or never will be.
	spillWatermark := r.spill.Store.Acknowledge(logWatermark)
	spillCause := replicaset.ExplainStore(r.spill.Store.Set.Status(), !spillWatermark.Covers(logWatermark), logCause)
	return []cluster.Acknowledgement{
		{Kind: cluster.ConsumerLog, Epoch: r.log.Epoch, Watermark: logWatermark, Cause: logCause},
		{Kind: cluster.ConsumerSpill, Epoch: r.log.Epoch, Watermark: spillWatermark, ScrubbedSequence: r.spill.Store.GetScrubbedSequence(), Cause: spillCause},
	}
}

// AddToReport implements replicaset.Consumer.
func (r *replica) AddToReport(report *cluster.Report) {
	raftStatus, spillStatus := r.log.Group.Status(), r.spill.Store.Status()
	r.log.Mutex.Lock()
	current, failure := r.log.State, errors.Join(r.log.Failure, raftStatus.Failure)
	seedStart := max(r.log.Checkpoint.Durable, r.log.StrippedThrough, spillStatus.Start)
	isTableUsable := r.log.Unwritten.IsTableComplete() && !r.log.Database.IsDamaged()
	if leading := r.leader.Load(); leading != nil {
		report.Leaders = append(report.Leaders, leading.DescribeLocked(raftStatus))
	}
	r.log.Mutex.Unlock()

	replicaReport := cluster.ReplicaReport{
		Partition: r.log.Partition, Epoch: r.log.Epoch, Through: current.Offset,
		LastTerm: raftStatus.LastTerm, LastIndex: raftStatus.LastIndex, Voters: raftlog.ConvertIDs[cluster.Epoch](raftStatus.Voters),
		RecoveryCount: r.log.RecoveryCount, SpillStart: max(current.Durable, spillStatus.Start), SeedStart: seedStart, StoredBytes: spillStatus.StoredBytes,
		NeedsPeer: !isTableUsable, UnreachableStorage: r.listUnreachableStorage(), DroppedThrough: spillStatus.Start, IsRedundant: r.comparer.IsRedundant(),
		OverwrittenOffset: r.overwrites.FindOverwrittenOffset(current.Terms),
	}
	if raftStatus.Leader == 0 {
		replicaReport.Terms = current.Terms
		replicaReport.IsFollowerOfLastTerm = raftStatus.IsFollowerOfLastTerm && cluster.SeedThroughGate.IsOpen(r.log.View.Map().ClusterVersion)
	}
	// The empty spill of a follower is not updated.
	if spillStatus.Start == spillStatus.Through {
		replicaReport.DroppedThrough = replicaReport.SpillStart
	}
	if failure != nil {
		replicaReport.Failure, replicaReport.HoldsOnlyCopy = failure.Error(), r.divergence.MustBeKept(failure)
		replicaReport.IsRolledBack = errors.Is(failure, multiraft.ErrLogLost) && raftStatus.LastIndex > multiraft.BootstrapIndex
	}
	if leavesUsableSpill(failure) {
		replicaReport.IntactSpill = transfer.ListIntactOffsets(r.spill.Store)
	}
	report.AddWriteError(r.log.Epoch, r.log.Group.WriteErrors())
	r.repairer.AddToReport(&replicaReport)
	report.Replicas = append(report.Replicas, replicaReport)
	report.SpillBytes += spillStatus.StoredBytes
	report.PendingCompactionBytes += spillStatus.PendingCompactionBytes
	report.Serving = report.Serving && spillStatus.IntactScrubbed.Covers(r.log.View.Completed())
}
