// Package backup copies the state that cannot be recomputed to a file and back: the erasure
// ledger, the tokens, the audit log, the settings and the cluster key.
// docs/internals/format/backup.md describes the file.
//
// Invariants:
//   - A backup is one version of the state, with every command that was committed before its request.
//   - No block of a file is proposed before the whole file has been authenticated.
//   - A restore only adds. From its first command to its last, no node joins.
//   - A cluster forms either from a backup or with a new key, and its log decides which.
package backup

import (
	"encoding/json"
	"fmt"
	"sync/atomic"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/interfaces/token"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/audit"
	"github.com/torvik/tombline/internal/roles/controller"
	"github.com/torvik/tombline/internal/roles/erasure"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
)

// The keys in the control group. None is part of a backup.
const (
	// lastBackupKey holds the newest confirmed client.LedgerBackup.
	lastBackupKey = "b/last"
	// formedKey exists if the cluster was formed without a backup.
	formedKey = "b/formed"
	// progressKey holds the restoreProgress of an unfinished restore.
	progressKey = "b/progress"
	// restoredKeyPrefix is followed by the ID of a backup that is restored.
	restoredKeyPrefix = "b/restored/"
)

// section is the part of a backup that one package owns.
type section struct {
	keyPrefix string
	scan      func(control.Reader, func(control.Pair) error) error
	merge     func(*control.Tx, []control.Pair) error
}

// Config configures a Service.
type Config struct {
	Secret security.Secret
	// AwaitsRestore forbids forming the cluster without a backup.
	AwaitsRestore bool
	// PendingBackupID names the backup that this node is about to restore, if any.
	PendingBackupID string
	// HasSecretFormedCluster reports whether Secret is known to have formed a cluster before.
	HasSecretFormedCluster func() bool
	// HasJoined reports whether this node has committed its current boot.
	HasJoined func() bool
}

// Service exports and restores on one controller.
type Service struct {
	env       platform.Env
	config    Config
	group     *control.Group
	transport *transport.Transport
	registry  *controller.Service
	erasures  *erasure.Service
	sections  []section
	isLeader  atomic.Bool
	// isSuperseded is set by MergeInto.
	isSuperseded bool

	formCommand    control.Command[token.Origin, struct{}]
	beginCommand   control.Command[beginRequest, restorePosition]
	blockCommand   control.Command[blockRequest, restorePosition]
	abandonCommand control.Command[abandonRequest, struct{}]
	auditCommand   control.Command[audit.Event, struct{}]
	confirmCommand control.Command[confirmRequest, struct{}]
}

// NewService registers the commands and methods. Call it before group.Start.
func NewService(env platform.Env, group *control.Group, t *transport.Transport, registry *controller.Service, erasures *erasure.Service, config Config) *Service {
	s := &Service{env: env, config: config, group: group, transport: t, registry: registry, erasures: erasures}
	s.sections = s.listSections()
	s.formCommand = control.RegisterCommand(group, "backup.form", applyForm)
	s.beginCommand = control.RegisterCommand(group, beginMethod.Name(), s.applyBegin)
	s.blockCommand = control.RegisterCommand(group, blockMethod.Name(), s.applyBlock).WithTrial()
	s.abandonCommand = control.RegisterCommand(group, "backup.abandon_restore", s.applyAbandon).WithGate(abandonGate)
	group.RunWhileLeader(s.abandonStalledMerges)
	s.auditCommand = control.RegisterCommand(group, "backup.record_export", func(tx *control.Tx, event *audit.Event) (*struct{}, error) {
		return &struct{}{}, audit.Append(tx, *event)
	})
	s.confirmCommand = control.RegisterCommand(group, confirmMethod.Name(), applyConfirm)
	control.HandleOnLeader(group, beginMethod, s.handleBegin)
	control.HandleOnLeader(group, blockMethod, s.newBlockHandler())
	control.HandleOnLeader(group, confirmMethod, s.handleConfirm)
	control.HandleRead(group, prepareExportMethod, s.prepareExport)
	control.HandleRead(group, describeMethod, func(reader control.Reader, _ *struct{}) (*client.Ledger, error) { return s.describeLedger(reader) })
	exportMethod.Handle(t, s.handleExport)
	erasures.Completion.SetLedgerCheck(func(reader control.Reader) (bool, error) {
		origin, err := token.ReadOrigin(reader)
		return origin.IsLedgerMissing, err
	})
	s.registerMetrics()
	return s
}

func (s *Service) listSections() []section {
	return []section{
		{ledger.KeyPrefix, s.scanLedger, s.erasures.Restorer.MergeBackup},
		{token.KeyPrefix, token.ScanBackup, token.MergeBackup},
		{audit.KeyPrefix, audit.ScanBackup, mergeAuditLog},
	}
}

func mergeAuditLog(tx *control.Tx, pairs []control.Pair) error {
	clusterVersion, err := controller.ReadClusterVersion(tx)
	if err != nil {
		return err
	}
	if audit.ContentIndexGate.IsOpen(clusterVersion) {
		return audit.MergeBackupByContent(tx, pairs)
	}
	return audit.MergeBackup(tx, pairs)
}

// readValue returns nil if key does not exist.
func readValue[Value any](reader control.Reader, key string) (*Value, error) {
	encoded, found, err := reader.Get([]byte(key))
	if err != nil || !found {
		return nil, err
	}
	value := new(Value)
	if err := json.Unmarshal(encoded, value); err != nil {
		return nil, fmt.Errorf("decode %s: %w", key, err)
	}
	return value, nil
}

func writeValue(tx *control.Tx, key string, value any) error {
	encoded, err := json.Marshal(value)
	tx.Set([]byte(key), encoded)
	return err
}
