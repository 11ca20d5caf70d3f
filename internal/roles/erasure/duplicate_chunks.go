package erasure

import (
	"cmp"

	"github.com/torvik/tombline/internal/replication/control"
)

// Backups that are added across several rollbacks can bring one chunk under several
// sequences. Its original last sequence and its request time identify it in every history.

func (r *relocation) isDuplicate() bool { return r != nil && r.IsDuplicate }

func (c *chunk) getOriginalThrough() uint64 {
	if c.Relocation == nil {
		return c.getThrough()
	}
	return cmp.Or(c.Relocation.OriginalThrough, c.getThrough())
}

// recordOriginalChunk sets OriginalThrough and IsDuplicate of relocated, with which the ledger adds the chunk restored of a fork.
func recordOriginalChunk(tx *control.Tx, restored *chunk, isRenumbered bool, relocated *relocation) error {
	originalThrough := restored.getOriginalThrough()
	if isRenumbered || originalThrough != restored.getThrough() {
		relocated.OriginalThrough = originalThrough
	}
	indexKey := makeKey(originalChunkPrefix, originalThrough, uint64(restored.RequestedAt))
	_, listsRenumbered, indexError := tx.Get(indexKey)
	var current chunk
	found, err := readValue(tx, makeKey(entryPrefix, originalThrough), &current)
	listsOriginal := found && current.RequestedAt == restored.RequestedAt && current.getOriginalThrough() == originalThrough && !current.Relocation.isDuplicate()
	relocated.IsDuplicate = restored.Relocation.isDuplicate() || listsRenumbered || listsOriginal
	if relocated.OriginalThrough != 0 && !relocated.IsDuplicate {
		tx.Set(indexKey, nil)
	}
	return cmp.Or(indexError, err)
}
