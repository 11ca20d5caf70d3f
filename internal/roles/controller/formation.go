package controller

import (
	"cmp"
	"context"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/replication/control"
)

// Ledger decides when a cluster may form and when a node may join.
type Ledger interface {
	// PrepareFormation returns nil once FormCluster has been applied, or a new key may be generated.
	PrepareFormation(ctx context.Context) error
	// AdmitJoin returns JoinResponse.RestoredSequence, or the reason for which no node may join now.
	AdmitJoin() (restoredSequence logpos.Sequence, err error)
	// ReadRestoredSettings returns the settings of the backup from which the cluster was formed. An unknown one is zero.
	ReadRestoredSettings() (settings.Values, error)
	// HasJoined reports whether this node has committed its current boot.
	HasJoined() bool
}

// SetLedger makes ledger take part in formations and joins. Call it before the group starts.
func (s *Service) SetLedger(ledger Ledger) { s.ledger = ledger }

// OnPossibleRollback registers prepare, which a leader that may run on an older disk calls before
// WaitForRollbackCheck can return. Call it before the group starts.
func (s *Service) OnPossibleRollback(prepare func(context.Context) error) {
	s.prepareRollbackCheck = prepare
}

func newHeader(clusterID uint64, wrappedKey []byte) header {
	return header{FormatVersion: formatVersion, ClusterID: clusterID, WrappedKey: wrappedKey, NextEpoch: 1, MatcherVersion: subject.MatcherVersion}
}

// WasFormedWithOlderMatcher reports whether the first data of the cluster was indexed by a subject matcher before matcherVersion.
func WasFormedWithOlderMatcher(reader control.Reader, matcherVersion int) (bool, error) {
	current, err := readValue[header](reader, headerKey)
	return current.ClusterID != 0 && current.MatcherVersion < matcherVersion, err
}

// FormCluster initializes the empty registry with an existing cluster key. matcherVersion is that of the release which logged the command.
func (s *Service) FormCluster(tx *control.Tx, clusterID uint64, wrappedKey []byte, matcherVersion int) error {
	first := &change{Header: newHeader(clusterID, wrappedKey)}
	first.Header.RegistryVersion, first.Header.MatcherVersion = 1, matcherVersion
	_, err := s.applyChange(tx, first)
	return err
}

// ReadWrappedKey returns the wrapped cluster key, or nil if the cluster is not formed.
func ReadWrappedKey(reader control.Reader) ([]byte, error) {
	current, err := readValue[header](reader, headerKey)
	return current.WrappedKey, err
}

// ReadSettings returns the committed settings.
func ReadSettings(reader control.Reader) (settings.Committed, error) {
	current, err := readValue[header](reader, headerKey)
	return current.Settings, err
}

// initializeRegistry is the first change of a leadership.
func (s *Service) initializeRegistry(ctx context.Context) error {
	if s.ledger != nil && s.state.Load().ClusterID == 0 {
		if err := s.ledger.PrepareFormation(ctx); err != nil {
			return err
		}
	}
	mayBeRolledBack := s.ledger != nil && !s.ledger.HasJoined() && len(s.state.Load().nodes) > 0
	if mayBeRolledBack && s.prepareRollbackCheck != nil {
		if err := s.prepareRollbackCheck(ctx); err != nil {
			return err
		}
	}
	return s.update(ctx, func(d *mapBuilder) error {
		if mayBeRolledBack {
			d.Header.MayBeRolledBack = true
		}
		if err := s.initializeHeader(d); err != nil {
			return err
		}
		if d.Header.Settings.Version == 0 {
			d.Header.Settings.Values = s.config.Settings
			if err := s.restoreSettings(&d.Header.Settings); err != nil {
				return err
			}
		}
		return s.initializeVersion(d)
	})
}

// restoreSettings gives first the values of a backup that no file may change.
func (s *Service) restoreSettings(first *settings.Committed) error {
	if s.ledger == nil {
		return nil
	}
	saved, err := s.ledger.ReadRestoredSettings()
	if saved != (settings.Values{}) {
		first.Retention, first.LinkHorizon = cmp.Or(saved.Retention, first.Retention), cmp.Or(saved.LinkHorizon, first.LinkHorizon)
		first.StorageCopies, first.IsFinal = cmp.Or(saved.StorageCopies, first.StorageCopies), true
	}
	return err
}

// ChangeSettings serves ChangeSettingsMethod for a caller on the leader.
func (s *Service) ChangeSettings(ctx context.Context, request *SettingsRequest) error {
	l, err := s.waitForLeadership(ctx)
	if err == nil {
		_, err = l.changeSettings(ctx, s.localID, request)
	}
	return err
}

func (s *Service) admitJoin() (restoredSequence logpos.Sequence, err error) {
	if s.ledger == nil {
		return 0, nil
	}
	return s.ledger.AdmitJoin()
}
