package erasure

import (
	"cmp"
	"slices"

	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// Backups that are added across several rollbacks can bring one chunk under several
// sequences. Its original last sequence and its request time identify it in every history.

// Release 7554404 recorded no original sequence. A key with unsharedChunkPrefix ends in the request time and the
// last sequence of a chunk that the ledger had beyond the start of a fork. It is outside KeyPrefix and its backups.
const unsharedChunkPrefix = "unshared/"

func (r *relocation) isDuplicate() bool { return r != nil && r.IsDuplicate }

func (c *chunk) getOriginalThrough() uint64 {
	if c.Relocation == nil {
		return c.getThrough()
	}
	return cmp.Or(c.Relocation.OriginalThrough, c.getThrough())
}

// recordOriginalChunk sets OriginalThrough and IsDuplicate of relocated, with which the ledger adds the chunk restored of a fork.
// Its tombstones end at the sequence movedThrough.
func recordOriginalChunk(tx *control.Tx, restored *chunk, movedThrough uint64, isRenumbered bool, relocated *relocation) error {
	originalThrough := restored.getOriginalThrough()
	if isRenumbered || originalThrough != restored.getThrough() {
		relocated.OriginalThrough = originalThrough
	}
	indexKey := makeKey(originalChunkPrefix, originalThrough, uint64(restored.RequestedAt))
	_, listsRenumbered, indexError := tx.Get(indexKey)
	var current chunk
	found, err := readValue(tx, makeKey(entryPrefix, originalThrough), &current)
	listsOriginal := found && current.RequestedAt == restored.RequestedAt && current.getOriginalThrough() == originalThrough && !current.Relocation.isDuplicate()
	listsEqual, equalError := listsEqualChunk(tx, restored, movedThrough)
	relocated.IsDuplicate = restored.Relocation.isDuplicate() || listsRenumbered || listsOriginal || listsEqual
	if relocated.OriginalThrough != 0 && !relocated.IsDuplicate {
		tx.Set(indexKey, nil)
	}
	return cmp.Or(indexError, equalError, err)
}

// indexUnsharedChunks adds a key with unsharedChunkPrefix for each chunk above the sequence after.
func indexUnsharedChunks(tx *control.Tx, after uint64) error {
	var keys [][]byte
	err := tx.Scan(makeKey(entryPrefix, after+1), control.PrefixEnd([]byte(entryPrefix)), false, func(key, value []byte) bool {
		if requestedAt, isParsed := parseChunkTime(value); isParsed {
			keys = append(keys, makeKey(unsharedChunkPrefix, uint64(requestedAt), getLastNumber(key)))
		}
		return true
	})
	for _, key := range keys {
		tx.Set(key, nil)
	}
	return err
}

// listsEqualChunk reports whether an indexed chunk has the request time, the references and the tombstones of restored.
func listsEqualChunk(reader control.Reader, restored *chunk, movedThrough uint64) (isListed bool, err error) {
	readTombstones := func(through uint64) (tombstones []tombstone.Tombstone) {
		err = cmp.Or(err, scanDeltas(reader, through-1, func(part *tombstone.Delta) (bool, error) {
			tombstones = part.Tombstones
			return false, nil
		}))
		return tombstones
	}
	prefix := makeKey(unsharedChunkPrefix, uint64(restored.RequestedAt))
	scanError := reader.Scan(prefix, control.PrefixEnd(prefix), false, func(key, _ []byte) bool {
		var current chunk
		_, err = readValue(reader, makeKey(entryPrefix, getLastNumber(key)), &current)
		isListed = !current.Relocation.isDuplicate() &&
			slices.EqualFunc(current.Entries, restored.Entries, func(a, b entry) bool { return a.Reference == b.Reference }) &&
			slices.EqualFunc(readTombstones(current.getThrough()+current.Relocation.getShift()), readTombstones(movedThrough),
				func(a, b tombstone.Tombstone) bool { return a.Digest == b.Digest })
		return !isListed && err == nil
	})
	return isListed, cmp.Or(err, scanError)
}
