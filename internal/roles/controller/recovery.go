package controller

import (
	"context"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/roles/audit"
)

// recoveryGap exceeds the number of map versions, layout versions and epochs that a surviving
// controller can have missed.
const recoveryGap = 1 << 24

// RecoverRegistry follows control.Group.Recover on the leader. It moves every counter
// beyond those of the lost controllers, makes each node restart, and opens an adoption.
func (s *Service) RecoverRegistry(ctx context.Context) error {
	return s.update(ctx, func(d *mapBuilder) error {
		s.prepareRecovery(d, 0, "offline")
		for id, record := range d.base.nodes {
			if isMember := id == s.localID; record.ControlMember != isMember {
				d.editNode(id).ControlMember = isMember
			}
		}
		return nil
	})
}

// skipLostNumbers returns a value that the counter of lost controllers has not reached from last.
// The time separates two recoveries that start from the same registry, so a counter on the clock stays on it.
func (s *Service) skipLostNumbers(last uint64) uint64 {
	if now := uint64(max(s.env.Now().UnixMilli(), 0)); now > max(last, recoveryGap) {
		return now
	}
	return last + recoveryGap
}

// prepareRecovery opens an adoption in d. seenMapVersion is a version that a node holds, or 0.
func (s *Service) prepareRecovery(d *mapBuilder, seenMapVersion uint64, caller string) {
	unused := s.skipLostNumbers(max(d.Header.MapVersion, seenMapVersion, uint64(d.Header.NextEpoch)))
	adoption := &d.Header.Adoption
	adoption.MustSkipLayoutNumbers = true
	if !adoption.IsOpen {
		adoption.IsOpen, adoption.MapVersion, adoption.PartitionCount = true, d.Header.MapVersion, len(d.base.clusterMap.Partitions)
	}
	adoption.UnknownEpochs = append(slices.Clone(adoption.UnknownEpochs), epochRange{First: d.Header.NextEpoch, End: cluster.Epoch(unused)})
	d.Header.MapVersion, d.Header.RecoveredMapVersion, d.Header.NextEpoch = unused, unused, cluster.Epoch(unused)
	for id, record := range d.base.nodes {
		if !record.Decommissioned {
			d.editNode(id).AwaitsAdoption = true
		} else if record.AwaitsAdoption && !d.base.Adoption.IsOpen {
			d.editNode(id).AwaitsAdoption = false // It was attested during an earlier adoption.
		}
	}
	d.AuditEvent = &audit.Event{Action: audit.ActionRecoverControllers, Caller: caller, Target: s.localID.String()}
}

// recoverIfRolledBack starts a recovery if a node holds a map version, a layout version or a ledger sequence
// that the control group has not committed. Its members then all run on older disks.
func (l *leadership) recoverIfRolledBack(ctx context.Context, from cluster.NodeID, credential Credential, ledgerSequence logpos.Sequence) error {
	isBehind := func() bool {
		current := l.state.Load()
		return credential.StoredMapVersion > current.MapVersion || credential.LayoutVersion > current.layout.Version && !current.needsAdoption(from, credential) ||
			l.config.RecoverLedger != nil && ledgerSequence > l.config.LedgerHead()
	}
	if err := checkCredential(l.state.Load(), credential); err != nil || !isBehind() {
		return err
	}
	return l.recoverFromRollback(ctx, isBehind, credential.StoredMapVersion, ledgerSequence)
}

// RecoverFromRollback starts a recovery if isBehind, which runs between two changes of the registry, returns true.
func (s *Service) RecoverFromRollback(ctx context.Context, isBehind func() bool, seenSequence logpos.Sequence) error {
	l, err := s.waitForLeadership(ctx)
	if err != nil {
		return err
	}
	return l.recoverFromRollback(ctx, isBehind, 0, seenSequence)
}

func (l *leadership) recoverFromRollback(ctx context.Context, isBehind func() bool, seenMapVersion uint64, seenSequence logpos.Sequence) error {
	// A deposed leader is behind too.
	if err := l.group.ReadIndex(ctx); err != nil {
		return err
	}
	// The timeout of the caller must not separate the two steps.
	return l.update(l.ctx, func(d *mapBuilder) error {
		if !isBehind() {
			return nil
		}
		if l.config.RecoverLedger != nil {
			if err := l.config.RecoverLedger(l.ctx, seenSequence); err != nil {
				return err
			}
		}
		l.env.Logger.Error("the controllers run on older disks than a node, so they adopt what the nodes hold",
			"node_map_version", seenMapVersion, "map_version", d.Header.MapVersion, "node_ledger_sequence", seenSequence)
		l.prepareRecovery(d, seenMapVersion, "rollback")
		l.recordIngest(d)
		d.Header.MayBeRolledBack = false
		return nil
	})
}

func (s *Service) waitForLeadership(ctx context.Context) (*leadership, error) {
	for {
		if l := s.leadership.Load(); l != nil && l.ctx.Err() == nil {
			return l, nil
		}
		if err := platform.Sleep(ctx, verdictPollInterval); err != nil {
			return nil, err
		}
	}
}

// WaitForRollbackCheck lets the nodes report their ledger sequences to controllers that may run on older
// disks, for at most the time after which a silent node is down. It reports whether no node can have a later sequence.
func (s *Service) WaitForRollbackCheck(ctx context.Context) (isConfirmed bool, err error) {
	for {
		l, err := s.waitForLeadership(ctx)
		if err != nil {
			return false, err
		}
		current := s.state.Load()
		if !current.MayBeRolledBack {
			return true, nil
		}
		if l.hasEveryNodeReported(current) {
			return true, s.EndRollbackCheck(ctx, func() error { return nil })
		}
		if _, interval := GetHeartbeatTiming(len(current.nodes)); time.Since(l.liveness.start) > downIntervalCount*interval {
			return false, nil
		}
		if err := platform.Sleep(ctx, verdictPollInterval); err != nil {
			return false, err
		}
	}
}

// EndRollbackCheck calls skipSequences and then commits the end of the check, unless it has ended.
func (s *Service) EndRollbackCheck(ctx context.Context, skipSequences func() error) error {
	return s.update(ctx, func(d *mapBuilder) error {
		if !d.Header.MayBeRolledBack {
			return nil
		}
		d.Header.MayBeRolledBack = false
		return skipSequences()
	})
}

func (l *leadership) hasEveryNodeReported(current *state) bool {
	for id, record := range current.nodes {
		if record.getVerdict() == VerdictRun && !l.hasReportedSequence(id) {
			return false
		}
	}
	return true
}

func (l *leadership) hasReportedSequence(id cluster.NodeID) bool {
	// A node acknowledges nothing before it has opened its tombstone set.
	report := l.liveness.getContactCopy(id).report
	return report != nil && len(report.Acknowledgements) > 0
}

// CountSilentLogReplicas returns the highest number of active log replicas of one partition
// whose nodes have not reported their ledger sequences to this leader.
func (s *Service) CountSilentLogReplicas(ctx context.Context) (highestCount int, err error) {
	l, err := s.waitForLeadership(ctx)
	if err != nil {
		return 0, err
	}
	for _, partition := range s.Map().Partitions {
		silentCount := 0
		for _, replica := range partition.Log {
			if replica.State == cluster.ReplicaActive && !l.hasReportedSequence(replica.Node) {
				silentCount++
			}
		}
		highestCount = max(highestCount, silentCount)
	}
	return highestCount, nil
}
