package backup

import (
	"context"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/interfaces/token"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/controller"
	"github.com/torvik/tombline/internal/roles/erasure/restore"
)

var errRestoring = status.Errorf(status.Unavailable, "the restore of the ledger has not finished; if it was interrupted, start a node with --restore-ledger again")

// PrepareFormation runs on the leader of a cluster that has no key. It returns nil
// once a restore has formed the cluster, or the leader may form it with a new key.
func (s *Service) PrepareFormation(ctx context.Context) error {
	if !s.config.AwaitsRestore && checkNotRestoring(s.group) == nil {
		origin := &token.Origin{ID: platform.RandomUint64() | 1<<63, FormedAt: s.env.Now().Unix(), IsLedgerMissing: s.config.HasSecretFormedCluster() || token.IsEarlierSecret(s.config.Secret, s.env.Now())}
		if err := origin.CheckLedger(); err != nil {
			s.env.Logger.Error("the cluster accepts no batch", "cause", err)
		}
		_, err := s.formCommand.Propose(ctx, origin)
		return err
	}
	s.env.Logger.Warn("the cluster forms once a node with --restore-ledger has restored the ledger")
	for {
		changed := s.registry.Changed()
		if s.registry.RegistryVersion() != 0 {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func applyForm(tx *control.Tx, origin *token.Origin) (*struct{}, error) {
	if isFormed, err := isFormationDecided(tx); err != nil || isFormed {
		return &struct{}{}, err
	}
	if err := checkNotRestoring(tx); err != nil {
		return nil, err
	}
	tx.Set([]byte(formedKey), nil)
	return &struct{}{}, token.WriteOrigin(tx, *origin)
}

// isFormationDecided reports whether the cluster has a key or is about to generate one.
func isFormationDecided(reader control.Reader) (bool, error) {
	if _, found, err := reader.Get([]byte(formedKey)); err != nil || found {
		return found, err
	}
	wrappedKey, err := controller.ReadWrappedKey(reader)
	return wrappedKey != nil, err
}

func checkNotRestoring(reader control.Reader) error {
	_, found, err := reader.Get([]byte(progressKey))
	if found {
		return errRestoring
	}
	return err
}

// AdmitJoin returns status.Unavailable while a restore is unfinished or about to begin on this
// node. Otherwise it returns the sequence through which a node needs the tombstones before it serves.
func (s *Service) AdmitJoin() (restoredSequence logpos.Sequence, err error) {
	if s.config.PendingBackupID != "" {
		if position, _, err := readPosition(s.group, s.config.PendingBackupID); err != nil {
			return 0, err
		} else if !position.IsFinished {
			return 0, errRestoring
		}
	}
	if err := checkNotRestoring(s.group); err != nil {
		return 0, err
	}
	summary, err := restore.ReadSummary(s.group)
	return summary.RestoredSequence, err
}

// HasJoined implements controller.Ledger.
func (s *Service) HasJoined() bool { return s.config.HasJoined() }
