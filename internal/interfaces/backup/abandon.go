package backup

import (
	"context"
	"strings"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/replication/control"
)

var abandonGate = version.NewGate("the end of a failed restore", 3)

// abandonRequest ends the restore into a formed cluster that has reached this position.
type abandonRequest struct {
	BackupID       string `json:"backup_id"`
	NextBlockIndex uint64 `json:"next_block_index"`
}

// applyAbandon keeps the merged blocks, and lets filings and joins continue. The backup does not count as restored.
func (s *Service) applyAbandon(tx *control.Tx, request *abandonRequest) (*struct{}, error) {
	position, progress, err := readPosition(tx, request.BackupID)
	if err != nil || *position != (restorePosition{NextBlockIndex: request.NextBlockIndex}) || progress.ClusterID != 0 {
		return &struct{}{}, err
	}
	tx.Delete([]byte(progressKey))
	return &struct{}{}, s.erasures.Restorer.AbandonRestore(tx)
}

func (s *Service) abandonRestore(ctx context.Context, progress *restoreProgress) {
	_, err := s.abandonCommand.Propose(ctx, &abandonRequest{BackupID: progress.ID, NextBlockIndex: progress.NextBlockIndex})
	s.env.Logger.Error("a restore that cannot continue is abandoned", "backup", Describe(progress.LedgerBackup), "error", err)
}

// abandonStalledMerges ends the merge of a superseded log whose node has stopped, until ctx ends. No operator has a file to finish it with.
func (s *Service) abandonStalledMerges(ctx context.Context) {
	var previous abandonRequest
	for platform.Sleep(ctx, stallTimeout) == nil {
		progress, err := readValue[restoreProgress](s.group, progressKey)
		if err != nil || progress == nil || !strings.HasPrefix(progress.ID, supersededIDPrefix) {
			previous = abandonRequest{}
			continue
		}
		current := abandonRequest{BackupID: progress.ID, NextBlockIndex: progress.NextBlockIndex}
		if current == previous {
			s.abandonRestore(ctx, progress)
		}
		previous = current
	}
}
