package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
)

const (
	// restoreCallTimeout spaces the messages of a restore that waits for the controllers.
	restoreCallTimeout = 30 * time.Second
	restoreRetryDelay  = time.Second
)

// File is an open backup that has been authenticated. Replacing the file at its path does not affect it.
type File struct {
	client.LedgerBackup
	file   vfs.File
	secret security.Secret
}

// OpenFile reads the whole backup at path, and fails unless it is intact and belongs to secret.
func OpenFile(filesystem vfs.FS, path string, secret security.Secret) (*File, error) {
	file, err := filesystem.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read the ledger backup: %w", err)
	}
	f := &File{file: file, secret: secret}
	if f.LedgerBackup, err = Verify(f.newInput(), &secret); err != nil {
		return nil, errors.Join(fmt.Errorf("read %s: %w", path, err), file.Close())
	}
	return f, nil
}

// Close closes the file.
func (f *File) Close() error { return f.file.Close() }

// CheckClusterKey returns an error unless the backup belongs to the cluster with clusterKey.
func (f *File) CheckClusterKey(clusterKey [32]byte) error {
	if ledgerID := computeLedgerID(clusterKey); ledgerID != f.LedgerID {
		return newOtherLedgerError(f.LedgerID, ledgerID)
	}
	return nil
}

func (f *File) newInput() io.Reader { return io.NewSectionReader(f.file, 0, math.MaxInt64) }

// Restore sends the blocks that the controllers lack, and returns once they have committed
// the last one. It waits for a quorum until ctx ends.
func (f *File) Restore(ctx context.Context, env platform.Env, controlClient *control.Client) error {
	return restoreBackup(ctx, env, f.LedgerBackup, func() (*restorePosition, error) {
		return sendBlocks(ctx, controlClient, f.newInput(), f.ID, f.secret)
	})
}

// restoreBackup calls send until the backup with description is restored.
func restoreBackup(ctx context.Context, env platform.Env, description client.LedgerBackup, send func() (*restorePosition, error)) error {
	for {
		position, err := send()
		switch {
		case err == nil && position.IsFinished:
			if position.HasOmittedRules {
				env.Logger.Error("some aliases of the backup contradict the rules of the cluster and are not in effect")
			}
			env.Logger.Info("the ledger is restored", "backup", Describe(description))
			return nil
		case err == nil:
			env.Logger.Info("waiting for the restore of another backup")
		case status.Is(err, status.Unavailable):
			env.Logger.Warn("the restore of the ledger waits for the controllers", "error", err)
		default:
			return fmt.Errorf("restore the ledger: %w", err)
		}
		if err := platform.Sleep(ctx, restoreRetryDelay); err != nil {
			return err
		}
	}
}

// sendBlocks reads the backup with backupID from input, until its restore is finished or replaced.
func sendBlocks(ctx context.Context, controlClient *control.Client, input io.Reader, backupID string, secret security.Secret) (*restorePosition, error) {
	r, err := newReader(input)
	if err == nil {
		err = r.unwrapKey(secret)
	}
	if err != nil {
		return nil, err
	}
	if r.ID != backupID {
		return nil, errors.New("the file was overwritten after it had been verified")
	}
	audited, begin := auditedSettings{isComplete: r.HasOwnSettings}, &beginRequest{header: r.header}
	begin.HasOwnSettings = false // Replicas store the request, and those of an earlier release would omit this field.
	position, err := callLeader(ctx, controlClient, restoreCallTimeout, beginMethod, begin)
	for index := uint64(0); err == nil && !position.IsFinished && !position.IsBusy && position.NextBlockIndex >= index; index++ {
		var block []byte
		if block, err = r.readBlock(); err != nil {
			break
		}
		if block = audited.completeBlock(block, r.hasEnded); position.NextBlockIndex == index {
			position, err = callLeader(ctx, controlClient, restoreCallTimeout, blockMethod, &blockRequest{backupID: backupID, index: index, isLast: r.hasEnded, block: block})
		}
	}
	return position, err
}

func callLeader[Request, Response any](ctx context.Context, controlClient *control.Client, timeout time.Duration, method transport.Method[Request, Response], request *Request) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return control.Call(ctx, controlClient, method, request)
}

// Describe returns a phrase that names backup and the time of its last erasure.
func Describe(backup client.LedgerBackup) string {
	content := "no erasure"
	if backup.LastErasureAt != nil {
		content = "the last erasure filed at " + backup.LastErasureAt.Format(time.RFC3339Nano)
	}
	return fmt.Sprintf("ledger %s as of %s, through sequence %d, with %s", backup.LedgerID, backup.CreatedAt.Format(time.RFC3339), backup.Sequence, content)
}
