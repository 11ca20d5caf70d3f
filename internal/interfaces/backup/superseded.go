package backup

import (
	"context"
	"errors"
	"io"
	"sync"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/erasure/restore"
)

// supersededIDPrefix starts the ID of each backup that MergeInto sends.
const supersededIDPrefix = "log-"

// MergeInto adds the state of this controller, whose replica is superseded and not started, as a backup to the
// group of controlClient. A call with the same backupID resumes an interrupted one.
func (s *Service) MergeInto(ctx context.Context, controlClient *control.Client, backupID string) error {
	s.isSuperseded, backupID = true, supersededIDPrefix+backupID
	clusterKey, err := s.readClusterKey(s.group)
	if err == nil {
		err = checkNotRestoring(s.group)
	}
	if errors.Is(err, errNotFormed) || errors.Is(err, errRestoring) {
		return nil // The file of that restore has the rest of the state.
	} else if err != nil {
		return err
	}
	summary, err := restore.ReadSummary(s.group)
	if err != nil {
		return err
	}
	description := client.LedgerBackup{
		ID: backupID, LedgerID: computeLedgerID(clusterKey), CreatedAt: s.env.Now().UTC(), Sequence: uint64(summary.Sequence), LastErasureAt: summary.LastErasureAt,
	}
	if description.HeadDigest, _, err = restore.ReadHistory(ctx, s.group, 0, ""); err != nil {
		return err
	}
	return restoreBackup(ctx, s.env, description, func() (*restorePosition, error) {
		input, output := io.Pipe()
		var writer sync.WaitGroup
		writer.Go(func() { output.CloseWithError(s.writeBackup(s.group, output, description, clusterKey)) })
		defer writer.Wait()
		defer input.Close()
		return sendBlocks(ctx, controlClient, input, backupID, s.config.Secret)
	})
}
