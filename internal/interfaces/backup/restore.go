package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/audit"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
)

// stallTimeout is how long a restore must have made no progress before that of another backup replaces it.
const stallTimeout = 30 * time.Second

var (
	beginMethod = transport.NewMethod[beginRequest, restorePosition]("backup.begin_restore")
	blockMethod = transport.NewMethod[blockRequest, restorePosition]("backup.restore_block")
)

type beginRequest struct {
	header
	// ClusterID is random. A new cluster takes it, so it refuses the data directories of the lost one.
	ClusterID uint64 `json:"cluster_id"`
	// TracksRenumbering is false in a logged command of an earlier release.
	TracksRenumbering bool `json:"tracks_renumbering,omitempty"`
	// MatcherVersion is that of a new cluster. It is absent for subject.UnstatedMatcherVersion.
	MatcherVersion int `json:"matcher_version,omitempty"`
}

// restoreProgress is the state of the unfinished restore.
type restoreProgress struct {
	beginRequest
	NextBlockIndex uint64    `json:"next_block_index"`
	UpdatedAt      time.Time `json:"updated_at"`
}

// restorePosition tells a node what to send next. Several nodes may be sending the same backup.
type restorePosition struct {
	IsFinished bool `json:"is_finished"`
	// IsBusy is set while another backup is being restored.
	IsBusy         bool   `json:"is_busy,omitempty"`
	NextBlockIndex uint64 `json:"next_block_index,omitempty"`
	// HasOmittedRules is the result of restore.Restorer.FinishRestore.
	HasOmittedRules bool `json:"has_omitted_rules,omitempty"`
}

type blockRequest struct {
	backupID string
	index    uint64
	isLast   bool
	block    []byte
}

// AppendBinary appends the encoding of r to dst.
func (r *blockRequest) AppendBinary(dst []byte) ([]byte, error) {
	dst = binary.AppendUvarint(codec.AppendSized(dst, []byte(r.backupID)), r.index)
	return append(append(dst, codec.EncodeBool(r.isLast)), r.block...), nil
}

// UnmarshalBinary reverses AppendBinary. r aliases data.
func (r *blockRequest) UnmarshalBinary(data []byte) error {
	input := codec.Decoder{Data: data}
	r.backupID, r.index, r.isLast = string(input.ReadSized()), input.ReadUvarint(), input.ReadUint8() != 0
	if r.block = input.Data; input.Failed {
		return errors.New("the request for a block of a backup is truncated")
	}
	return nil
}

func newOtherLedgerError(backupLedgerID, ledgerID string) error {
	return status.Errorf(status.InvalidArgument, "the backup holds ledger %s, but the cluster has ledger %s, whose tombstones use another key; "+
		"if the cluster was formed by mistake, stop every node and restore into empty data directories", backupLedgerID, ledgerID)
}

// readPosition returns the position of the backup with backupID, and the progress of whichever restore is unfinished.
func readPosition(reader control.Reader, backupID string) (*restorePosition, *restoreProgress, error) {
	if finished, err := readValue[restorePosition](reader, restoredKeyPrefix+backupID); err != nil || finished != nil {
		return finished, nil, err
	}
	progress, err := readValue[restoreProgress](reader, progressKey)
	if err != nil || progress == nil || progress.ID != backupID {
		return &restorePosition{IsBusy: true}, progress, err
	}
	return &restorePosition{NextBlockIndex: progress.NextBlockIndex}, progress, nil
}

// checkMatcherVersion refuses erasures that a cluster with clusterVersion would apply to fewer records than their own did.
func (r *beginRequest) checkMatcherVersion(clusterVersion version.Version) error {
	if supported := ledger.GetMatcherVersion(clusterVersion); r.LedgerMatcherVersion > supported {
		return status.Errorf(status.InvalidArgument, "the erasures of the backup have matcher version %d, but this cluster has %d: install a newer release and finalize the upgrade",
			r.LedgerMatcherVersion, supported)
	}
	return nil
}

// handleBegin compares the keys, which a command cannot: its result must not depend on the secret file.
func (s *Service) handleBegin(ctx context.Context, _ cluster.NodeID, request *beginRequest) (*restorePosition, error) {
	if err := request.checkMatcherVersion(cmp.Or(s.transport.ClusterVersion(), s.transport.Release().Versions.Max)); err != nil {
		return nil, err
	}
	checked := *request
	checked.TracksRenumbering, checked.MatcherVersion = true, ledger.GetMatcherVersion(s.transport.Release().Versions.Max)
	checked.LedgerMatcherVersion = max(request.LedgerMatcherVersion, subject.UnstatedMatcherVersion)
	switch clusterKey, err := control.ReadLinearizably(ctx, s.group, s.readClusterKey); {
	case errors.Is(err, errNotFormed):
		checked.ClusterID = platform.RandomUint64() | 1
	case err != nil:
		return nil, err
	case computeLedgerID(clusterKey) != request.LedgerID:
		return nil, newOtherLedgerError(request.LedgerID, computeLedgerID(clusterKey))
	}
	return s.beginCommand.Propose(ctx, &checked)
}

func (s *Service) applyBegin(tx *control.Tx, request *beginRequest) (*restorePosition, error) {
	position, progress, err := readPosition(tx, request.ID)
	switch {
	case err != nil || !position.IsBusy:
		return position, err
	case progress != nil && progress.LedgerID != request.LedgerID:
		return nil, newOtherLedgerError(request.LedgerID, progress.LedgerID)
	case progress != nil && tx.Time().Sub(progress.UpdatedAt).Abs() < stallTimeout:
		return position, nil
	}
	if request.ClusterID != 0 {
		if isFormed, err := isFormationDecided(tx); err != nil {
			return nil, err
		} else if isFormed {
			return nil, status.Errorf(status.Unavailable, "the cluster has formed since its key was compared with that of the backup")
		}
	}
	if err := s.erasures.Restorer.BeginRestore(tx, request.HeadDigest, request.TracksRenumbering); err != nil {
		return nil, err
	}
	return &restorePosition{}, writeValue(tx, progressKey, restoreProgress{beginRequest: *request, UpdatedAt: tx.Time()})
}

// newBlockHandler returns a handler that proposes a block once, however many nodes send it.
func (s *Service) newBlockHandler() func(context.Context, cluster.NodeID, *blockRequest) (*restorePosition, error) {
	lock := platform.NewSemaphore(1)
	return func(ctx context.Context, _ cluster.NodeID, request *blockRequest) (*restorePosition, error) {
		if err := lock.Acquire(ctx); err != nil {
			return nil, err
		}
		defer lock.Release()
		position, progress, err := readPosition(s.group, request.backupID)
		if err != nil || *position != (restorePosition{NextBlockIndex: request.index}) {
			return position, err
		}
		isNewCluster := progress.ClusterID != 0
		if !isNewCluster {
			if err := s.raiseSettings(ctx, request.block, progress.CreatedAt); err != nil {
				return nil, err
			}
		}
		if position, err = s.blockCommand.Propose(ctx, request); status.Is(err, status.InvalidArgument) && !isNewCluster {
			s.abandonRestore(ctx, progress)
		}
		return position, err
	}
}

func (s *Service) applyBlock(tx *control.Tx, request *blockRequest) (*restorePosition, error) {
	position, progress, err := readPosition(tx, request.backupID)
	if err != nil || *position != (restorePosition{NextBlockIndex: request.index}) {
		return position, err
	}
	if err := s.mergeBlock(tx, request.block); err != nil {
		return nil, err
	}
	if request.isLast {
		return s.finishRestore(tx, &progress.beginRequest)
	}
	progress.NextBlockIndex, progress.UpdatedAt = request.index+1, tx.Time()
	return &restorePosition{NextBlockIndex: progress.NextBlockIndex}, writeValue(tx, progressKey, progress)
}

func (s *Service) mergeBlock(tx *control.Tx, block []byte) error {
	pairs, err := decodePairs(block)
	if err != nil {
		return status.Errorf(status.InvalidArgument, "%v", err)
	}
	for _, section := range s.sections {
		pairCount := slices.IndexFunc(pairs, func(pair control.Pair) bool { return !bytes.HasPrefix(pair.Key, []byte(section.keyPrefix)) })
		if pairCount < 0 {
			pairCount = len(pairs)
		}
		if err := section.merge(tx, pairs[:pairCount]); err != nil {
			return err
		}
		pairs = pairs[pairCount:]
	}
	if len(pairs) > 0 {
		return status.Errorf(status.InvalidArgument, "this release does not know the key %q of the backup", pairs[0].Key)
	}
	return nil
}

// finishRestore also forms a new cluster, in the same command: none has the key of a backup without all its tombstones.
func (s *Service) finishRestore(tx *control.Tx, request *beginRequest) (*restorePosition, error) {
	isNewCluster := request.ClusterID != 0
	hasOmittedRules, err := s.erasures.Restorer.FinishRestore(tx, isNewCluster)
	if err != nil {
		return nil, err
	}
	if isNewCluster {
		matcherVersion := max(request.MatcherVersion, subject.UnstatedMatcherVersion)
		err = errors.Join(s.registry.FormCluster(tx, request.ClusterID, request.WrappedKey, matcherVersion), writeValue(tx, lastBackupKey, request.LedgerBackup))
		// LedgerMatcherVersion is 0 in a logged command of an earlier release.
		if err == nil && request.LedgerMatcherVersion != 0 && request.LedgerMatcherVersion < matcherVersion {
			err = s.erasures.Restorer.UpgradeRestoredLedger(tx, request.LedgerMatcherVersion, matcherVersion)
		}
	}
	tx.Delete([]byte(progressKey))
	position := &restorePosition{IsFinished: true, HasOmittedRules: hasOmittedRules}
	return position, errors.Join(err,
		writeValue(tx, restoredKeyPrefix+request.ID, position), audit.Append(tx, makeEvent(audit.ActionRestoreLedger, "offline", request.LedgerBackup)))
}
