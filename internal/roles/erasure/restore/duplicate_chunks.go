package restore

import (
	"cmp"
	"slices"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// Backups that are added across several rollbacks can bring one chunk under several
// sequences. Its original last sequence and its request time identify it in every history.

// Release 7554404 recorded no original sequence. A key with unsharedChunkPrefix ends in the request time and the
// last sequence of a chunk that the ledger had beyond the start of a fork. It is outside ledger.KeyPrefix and its backups.
const unsharedChunkPrefix = "unshared/"

// recordOriginalChunk sets OriginalThrough and IsDuplicate of relocated, with which the ledger adds the chunk restored of a fork.
// Its tombstones end at the sequence movedThrough.
func recordOriginalChunk(tx *control.Tx, restored *ledger.Chunk, movedThrough logpos.Sequence, isRenumbered bool, relocated *ledger.Relocation) error {
	originalThrough := restored.GetOriginalThrough()
	if isRenumbered || originalThrough != restored.GetThrough() {
		relocated.OriginalThrough = originalThrough
	}
	indexKey := ledger.MakeKey(originalChunkPrefix, uint64(originalThrough), uint64(restored.RequestedAt))
	_, listsRenumbered, indexError := tx.Get(indexKey)
	var current ledger.Chunk
	found, err := ledger.ReadValue(tx, ledger.MakeKey(ledger.EntryPrefix, uint64(originalThrough)), &current)
	listsOriginal := found && current.RequestedAt == restored.RequestedAt && current.GetOriginalThrough() == originalThrough && !current.Relocation.MarksDuplicate()
	listsEqual, equalError := listsEqualChunk(tx, restored, movedThrough)
	relocated.IsDuplicate = restored.Relocation.MarksDuplicate() || listsRenumbered || listsOriginal || listsEqual
	if relocated.OriginalThrough != 0 && !relocated.IsDuplicate {
		tx.Set(indexKey, nil)
	}
	return cmp.Or(indexError, equalError, err)
}

// indexUnsharedChunks adds a key with unsharedChunkPrefix for each chunk above the sequence after.
func indexUnsharedChunks(tx *control.Tx, after logpos.Sequence) error {
	var keys [][]byte
	err := tx.Scan(ledger.MakeKey(ledger.EntryPrefix, uint64(after+1)), control.PrefixEnd([]byte(ledger.EntryPrefix)), false, func(key, value []byte) bool {
		if requestedAt, isParsed := ledger.ParseChunkTime(value); isParsed {
			keys = append(keys, ledger.MakeKey(unsharedChunkPrefix, uint64(requestedAt), ledger.GetLastNumber(key)))
		}
		return true
	})
	for _, key := range keys {
		tx.Set(key, nil)
	}
	return err
}

// listsEqualChunk reports whether an indexed chunk has the request time, the references and the tombstones of restored.
func listsEqualChunk(reader control.Reader, restored *ledger.Chunk, movedThrough logpos.Sequence) (isListed bool, err error) {
	readTombstones := func(through logpos.Sequence) (tombstones []tombstone.Tombstone) {
		err = cmp.Or(err, ledger.ScanDeltas(reader, through-1, func(part *tombstone.Delta) (bool, error) {
			tombstones = part.Tombstones
			return false, nil
		}))
		return tombstones
	}
	prefix := ledger.MakeKey(unsharedChunkPrefix, uint64(restored.RequestedAt))
	scanError := reader.Scan(prefix, control.PrefixEnd(prefix), false, func(key, _ []byte) bool {
		var current ledger.Chunk
		_, err = ledger.ReadValue(reader, ledger.MakeKey(ledger.EntryPrefix, ledger.GetLastNumber(key)), &current)
		isListed = !current.Relocation.MarksDuplicate() &&
			slices.EqualFunc(current.Entries, restored.Entries, func(a, b ledger.Entry) bool { return a.Reference == b.Reference }) &&
			slices.EqualFunc(readTombstones(current.GetThrough()+current.Relocation.GetShift()), readTombstones(movedThrough),
				func(a, b tombstone.Tombstone) bool { return a.Digest == b.Digest })
		return !isListed && err == nil
	})
	return isListed, cmp.Or(err, scanError)
}
