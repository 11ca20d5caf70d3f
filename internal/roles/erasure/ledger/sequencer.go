package ledger

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/controller"
)

// WitnessCount is the number of log replicas that commit a batch.
const WitnessCount = 2

const upgradeRetryDelay = 200 * time.Millisecond

// WaitUntilCurrent fails unless this controller has waited for the rollback check, and knows every partition and round.
func (s *Sequencer) WaitUntilCurrent(ctx context.Context) error {
	if err := s.EnsureUpgraded(ctx); err != nil {
		return err
	}
	if _, err := s.controller.WaitForRollbackCheck(ctx); err != nil {
		return err
	}
	_, mapError := s.controller.CountPartitions()
	_, err := s.controller.GetLayoutVersion()
	return cmp.Or(mapError, err)
}

// WaitForRollbackCheck is controller.Service.WaitForRollbackCheck. lacksWitnesses is set if the controllers
// may have lost the entry of an acknowledged late link, and only silent nodes could prove it.
func (s *Sequencer) WaitForRollbackCheck(ctx context.Context) (isConfirmed, lacksWitnesses bool, err error) {
	if isConfirmed, err = s.controller.WaitForRollbackCheck(ctx); isConfirmed || err != nil {
		return isConfirmed, false, err
	}
	silentCount, err := s.controller.CountSilentLogReplicas(ctx)
	return false, silentCount >= WitnessCount, err
}

// PrepareSequences returns once no node can hold another entry under a sequence above the head.
func (s *Sequencer) PrepareSequences(ctx context.Context) error {
	isConfirmed, lacksWitnesses, err := s.WaitForRollbackCheck(ctx)
	switch {
	case err != nil:
		return err
	case s.isRecovering.Load():
		return status.Errorf(status.Unavailable, "the erasure ledger is being recovered")
	case isConfirmed:
		return nil
	}
	return s.controller.EndRollbackCheck(ctx, func() error {
		return Propose(ctx, s.ledger.Commands.Skip, &SkipRequest{IsUnconfirmed: true, LacksWitnesses: lacksWitnesses, RespectsRestore: true, FollowsClock: true, StartsEpoch: true})
	})
}

// Sequencer decides when the leader may issue sequences: after the matcher upgrade and the rollback check, and outside a recovery.
type Sequencer struct {
	env        platform.Env
	group      *control.Group
	controller *controller.Service
	ledger     *Replica

	// upgradedVersion is the matcher of the last successful EnsureUpgraded, which upgradeLock serializes.
	upgradedVersion atomic.Int64
	upgradeLock     platform.Semaphore
	isRecovering    atomic.Bool
}

// GetMatcherVersion returns the matcher of the cluster version that this controller knows.
func (s *Sequencer) GetMatcherVersion() int {
	return GetMatcherVersion(s.controller.Map().ClusterVersion)
}

// IsUpgraded reports whether a call of EnsureUpgraded has succeeded for GetMatcherVersion.
func (s *Sequencer) IsUpgraded() bool { return int(s.upgradedVersion.Load()) >= s.GetMatcherVersion() }

// BeginRecovery makes PrepareSequences fail until end is called. A recovery continues the sequences of lost controllers meanwhile.
func (s *Sequencer) BeginRecovery() (end func()) {
	s.isRecovering.Store(true)
	return func() { s.isRecovering.Store(false) }
}

// runUpgrade commits the upgrade as soon as this controller leads, and after each finalization.
func (s *Sequencer) runUpgrade(ctx context.Context) {
	for ctx.Err() == nil {
		changed := s.controller.Changed()
		if err := s.EnsureUpgraded(ctx); err != nil {
			if platform.Sleep(ctx, upgradeRetryDelay) == nil {
				s.env.Logger.Warn("the rule change for the current matcher is not committed yet", "error", err)
			}
			continue
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// EnsureUpgraded commits the rule change that brings the current matcher to the data of
// an older one. No query may start before it, and no erasure be filed: they would rely on the old indexes.
func (s *Sequencer) EnsureUpgraded(ctx context.Context) error {
	if s.IsUpgraded() {
		return nil
	}
	if err := s.upgradeLock.Acquire(ctx); err != nil {
		return err
	}
	defer s.upgradeLock.Release()
	if s.IsUpgraded() {
		return nil
	}
	matcherVersion := s.GetMatcherVersion()
	request, err := control.ReadLinearizably(ctx, s.group, func(reader control.Reader) (*upgradeRequest, error) { return prepareUpgrade(reader, matcherVersion) })
	if err == nil && request != nil {
		_, err = s.ledger.Commands.Upgrade.Propose(ctx, request)
	}
	if err == nil {
		s.upgradedVersion.Store(int64(matcherVersion))
	}
	return err
}
