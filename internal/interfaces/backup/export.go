package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"io"
	"math"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/interfaces/token"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/audit"
	"github.com/torvik/tombline/internal/roles/controller"
	"github.com/torvik/tombline/internal/roles/erasure/restore"
)

var (
	// prepareExportMethod returns a controller whose state has every command committed before the call.
	prepareExportMethod = transport.NewMethod[struct{}, cluster.NodeID]("backup.prepare_export")
	exportMethod        = transport.NewStreamMethod[exportRequest]("backup.export")
	confirmMethod       = transport.NewMethod[confirmRequest, struct{}]("backup.confirm")
	describeMethod      = transport.NewMethod[struct{}, client.Ledger]("backup.describe")

	errNotFormed = status.Errorf(status.Unavailable, "the cluster is not formed yet")
)

type exportRequest struct {
	// Replaced describes the backup to be replaced, or is the zero value.
	Replaced client.LedgerBackup `json:"replaced"`
	Caller   string              `json:"caller"`
}

type confirmRequest struct {
	Backup client.LedgerBackup `json:"backup"`
	Caller string              `json:"caller"`
	// IsAudited is false in a logged command of an earlier release, which recorded an export only when it was confirmed.
	IsAudited bool `json:"is_audited,omitempty"`
}

// readClusterKey returns errNotFormed if there is none yet.
func (s *Service) readClusterKey(reader control.Reader) ([32]byte, error) {
	wrappedKey, err := controller.ReadWrappedKey(reader)
	if err != nil {
		return [32]byte{}, err
	}
	if wrappedKey == nil {
		return [32]byte{}, errNotFormed
	}
	return s.config.Secret.UnwrapKey(wrappedKey)
}

// checkExportable refuses a ledger that is known to be incomplete: its backup could replace a whole one.
func checkExportable(reader control.Reader) error {
	origin, err := token.ReadOrigin(reader)
	if err != nil {
		return err
	}
	if err := origin.CheckLedger(); err != nil {
		return status.Errorf(status.Conflict, "%v", err)
	}
	return checkNotRestoring(reader)
}

func (s *Service) prepareExport(control.Reader, *struct{}) (*cluster.NodeID, error) {
	return new(s.transport.LocalID()), nil
}

func (s *Service) handleExport(ctx context.Context, _ cluster.NodeID, request *exportRequest, output io.Writer) error {
	if err := s.erasures.Sequencer.EnsureUpgraded(ctx); err != nil {
		return err
	}
	replaced := &request.Replaced
	return s.group.View(func(reader control.Reader) error {
		if err := checkExportable(reader); err != nil {
			return err
		}
		clusterKey, err := s.readClusterKey(reader)
		if err != nil {
			return err
		}
		summary, err := restore.ReadSummary(reader)
		if err != nil {
			return err
		}
		if ledgerID := computeLedgerID(clusterKey); replaced.LedgerID != "" && replaced.LedgerID != ledgerID {
			return status.Errorf(status.Conflict, "the cluster has another ledger, %s", ledgerID)
		}
		headDigest, containsReplaced, err := restore.ReadHistory(ctx, reader, logpos.Sequence(replaced.Sequence), replaced.HeadDigest)
		if err != nil {
			return err
		}
		// The audit event of that backup then decides alone.
		if !containsReplaced && replaced.ID != "" {
			if containsReplaced, err = restore.IsHistoryCompacted(reader); err != nil {
				return err
			}
		}
		// Revocations, downloads, attestations and audit events take no sequence.
		if containsReplaced && replaced.ID != "" {
			if containsReplaced, err = audit.ContainsBackup(ctx, reader, replaced.ID); err != nil {
				return err
			}
		}
		if (replaced.LedgerID != "" || replaced.ID != "") && !containsReplaced {
			return status.Errorf(status.Conflict, "the cluster has lost entries of that backup, which ends at sequence %d: add it with --restore-ledger", replaced.Sequence)
		}
		description := client.LedgerBackup{
			ID: rand.Text(), LedgerID: computeLedgerID(clusterKey), CreatedAt: s.env.Now().UTC(),
			Sequence: uint64(summary.Sequence), HeadDigest: headDigest, LastErasureAt: summary.LastErasureAt,
		}
		if _, err := s.auditCommand.Propose(ctx, new(makeEvent(audit.ActionExportLedger, request.Caller, description))); err != nil {
			return status.Errorf(status.Unavailable, "record the export in the audit log: %v", err)
		}
		return s.writeBackup(reader, output, description, clusterKey)
	})
}

func (s *Service) writeBackup(reader control.Reader, output io.Writer, description client.LedgerBackup, clusterKey [32]byte) error {
	// Every step of a rotation, and its undo, still has the oldest accepted secret.
	wrappedKey := s.config.Secret.GetOldestAccepted().WrapKey(clusterKey)
	w, err := newWriter(output, header{WrappedKey: wrappedKey, LedgerBackup: description, LedgerMatcherVersion: s.erasures.Sequencer.GetMatcherVersion(), HasOwnSettings: true}, clusterKey)
	if err != nil {
		return err
	}
	for _, section := range s.sections {
		if err := section.scan(reader, w.writePair); err != nil {
			return err
		}
	}
	return w.flushBlock(true)
}

func (s *Service) handleConfirm(ctx context.Context, _ cluster.NodeID, request *confirmRequest) (*struct{}, error) {
	ledger, err := control.ReadLinearizably(ctx, s.group, s.describeLedger)
	if err != nil {
		return nil, err
	}
	if request.Backup.LedgerID != ledger.LedgerID || request.Backup.Sequence > ledger.Sequence {
		return nil, status.Errorf(status.InvalidArgument, "the backup is not one of ledger %s, which ends at sequence %d", ledger.LedgerID, ledger.Sequence)
	}
	return s.confirmCommand.Propose(ctx, request)
}

func applyConfirm(tx *control.Tx, request *confirmRequest) (*struct{}, error) {
	last, err := readValue[client.LedgerBackup](tx, lastBackupKey)
	if err != nil || last != nil && (last.ID == request.Backup.ID || last.Sequence > request.Backup.Sequence) {
		return &struct{}{}, err
	}
	if err := writeValue(tx, lastBackupKey, request.Backup); err != nil || request.IsAudited {
		return &struct{}{}, err
	}
	return &struct{}{}, audit.Append(tx, makeEvent(audit.ActionExportLedger, request.Caller, request.Backup))
}

func makeEvent(action audit.Action, caller string, backup client.LedgerBackup) audit.Event {
	return audit.Event{Action: action, Caller: caller, Target: backup.ID, Details: map[string]string{"last_sequence": strconv.FormatUint(backup.Sequence, 10)}}
}

func (s *Service) describeLedger(reader control.Reader) (*client.Ledger, error) {
	clusterKey, err := s.readClusterKey(reader)
	if err != nil {
		return nil, err
	}
	summary, err := restore.ReadSummary(reader)
	if err != nil {
		return nil, err
	}
	origin, err := token.ReadOrigin(reader)
	if err != nil {
		return nil, err
	}
	ledger := &client.Ledger{LedgerID: computeLedgerID(clusterKey), Sequence: uint64(summary.Sequence), Missing: origin.IsLedgerMissing}
	if ledger.LastBackup, err = readValue[client.LedgerBackup](reader, lastBackupKey); err != nil {
		return nil, err
	}
	saved := cmp.Or(ledger.LastBackup, &client.LedgerBackup{CreatedAt: time.Unix(origin.FormedAt, 0).UTC()})
	if ledger.OldestUnsavedErasureAt, err = restore.FindRequestTimeAfter(reader, logpos.Sequence(saved.Sequence)); err != nil || ledger.OldestUnsavedErasureAt != nil {
		return ledger, err
	}
	// An adopted or added tombstone has no request under its sequence, so the age of the backup stands for its own.
	hasTombstones, err := restore.HasTombstonesAfter(reader, logpos.Sequence(saved.Sequence))
	if hasTombstones {
		ledger.OldestUnsavedErasureAt = &saved.CreatedAt
	}
	return ledger, err
}

func (s *Service) registerMetrics() {
	s.group.RunWhileLeader(func(ctx context.Context) {
		s.isLeader.Store(true)
		<-ctx.Done()
		s.isLeader.Store(false)
	})
	addGauge := func(name, help string, getValue func(*client.Ledger) float64) {
		promauto.With(s.env.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help + " Only the controller leader sets it."}, func() float64 {
			if !s.isLeader.Load() {
				return 0
			}
			ledger, err := s.describeLedger(s.group)
			if err != nil {
				return math.NaN()
			}
			return getValue(ledger)
		})
	}
	addGauge("tombline_ledger_oldest_unsaved_erasure_age_seconds", "Age of the oldest erasure that the newest backup lacks, or 0.", func(ledger *client.Ledger) float64 {
		if ledger.OldestUnsavedErasureAt == nil {
			return 0
		}
		return max(s.env.Now().Sub(*ledger.OldestUnsavedErasureAt).Seconds(), 0)
	})
	addGauge("tombline_ledger_last_backup_timestamp_seconds", "Unix time of the newest confirmed backup of the ledger, or 0.", func(ledger *client.Ledger) float64 {
		if ledger.LastBackup == nil {
			return 0
		}
		return float64(ledger.LastBackup.CreatedAt.Unix())
	})
}
