package idempotency

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/torvik/tombline/internal/base/logpos"
)

const (
	// The key of a chunk is chunkKeyVersion, the epoch of the log replica and the chunkID.
	chunkKeyVersion = 2
	chunkKeyBytes   = 1 + 8 + 8 + 1
	// expiryChunkCount bounds the time for which an expiry excludes writes.
	expiryChunkCount = 1000
)

// endChunkID follows every chunk.
var endChunkID = chunkID{math.MaxUint64, math.MaxUint8}

func (t *Table) appendChunkKey(dst []byte, id chunkID) []byte {
	dst = binary.BigEndian.AppendUint64(append(dst, chunkKeyVersion), uint64(t.epoch))
	return append(binary.BigEndian.AppendUint64(dst, uint64(id.logOffset)), id.bucket)
}

// chunkIterator visits chunks in the order of their IDs.
type chunkIterator struct{ *pebble.Iterator }

// useChunks calls use with an iterator over the groups of the log offsets in [first, last].
func (t *Table) useChunks(first, last logpos.Offset, use func(chunkIterator) error) error {
	iterator, err := t.database.NewIter(&pebble.IterOptions{
		LowerBound: t.appendChunkKey(nil, chunkID{logOffset: first >> groupShift << groupShift}),
		UpperBound: t.appendChunkKey(nil, chunkID{last | (1<<groupShift - 1), math.MaxUint8}),
	})
	if err != nil {
		return err
	}
	err = use(chunkIterator{iterator})
	return errors.Join(err, iterator.Close())
}

func (i chunkIterator) getID() chunkID {
	return chunkID{logpos.Offset(binary.BigEndian.Uint64(i.Key()[chunkKeyBytes-9:])), i.Key()[chunkKeyBytes-1]}
}

func (i chunkIterator) appendRecords(dst []LoggedRecord) ([]LoggedRecord, error) {
	value, err := i.ValueAndErr()
	if err != nil {
		return nil, err
	}
	return decodeChunk(dst, i.getID(), value)
}

// setChunks adds records to their stored chunks in batch.
func (t *Table) setChunks(batch *pebble.Batch, records []LoggedRecord) error {
	indexesByChunk := map[chunkID][]int{}
	var ids []chunkID
	for index := range records {
		id := getChunkID(&records[index])
		indexes := indexesByChunk[id]
		if indexes == nil {
			ids = append(ids, id)
		}
		indexesByChunk[id] = append(indexes, index)
	}
	var chunk []LoggedRecord
	var key, value []byte
	for _, id := range ids {
		key = t.appendChunkKey(key[:0], id)
		stored, err := t.get(key)
		if err != nil {
			return err
		}
		if chunk, err = decodeChunk(chunk[:0], id, stored); err != nil {
			return err
		}
		for _, index := range indexesByChunk[id] {
			chunk = append(chunk, records[index])
		}
		value = appendChunk(value[:0], id, sortRecords(chunk))
		_ = batch.Set(key, value, nil) // Batch.Set fails only on an indexed batch.
	}
	return nil
}

// Find returns the newest record of id. It needs RunIndexer, and waits while that builds the index.
func (t *Table) Find(ctx context.Context, id [16]byte) (Record, bool, error) {
	logged, found, err := t.FindLogged(ctx, id)
	return logged.Record, found, err
}

// FindLogged is Find with the offset of the entry.
func (t *Table) FindLogged(ctx context.Context, id [16]byte) (LoggedRecord, bool, error) {
	groups, err := t.index.appendGroups(ctx, nil, hashID(&id))
	slices.Sort(groups)
	for _, group := range slices.Backward(slices.Compact(groups)) {
		if newest, err := t.findInGroup(group, id); newest != nil || err != nil {
			if err != nil {
				return LoggedRecord{}, false, err
			}
			return *newest, true, nil
		}
	}
	return LoggedRecord{}, false, err
}

func (t *Table) findInGroup(group uint64, id [16]byte) (newest *LoggedRecord, err error) {
	bucket := getImportBucket(&id)
	err = t.useChunks(logpos.Offset(group<<groupShift), logpos.Offset(group<<groupShift), func(chunks chunkIterator) (err error) {
		records := make([]LoggedRecord, 0, 1<<groupShift)
		for isValid := chunks.First(); isValid; {
			current := chunks.getID()
			if current.bucket == 0 || current.bucket == bucket {
				if records, err = chunks.appendRecords(records[:0]); err != nil {
					return err
				}
				for index := range records {
					if record := &records[index]; record.ID == id && (newest == nil || record.LogOffset >= newest.LogOffset) {
						newest = new(*record)
					}
				}
			}
			next := chunkID{current.logOffset, bucket}
			if current.bucket >= bucket {
				next.logOffset++
			}
			isValid = chunks.SeekGE(t.appendChunkKey(nil, next))
		}
		return nil
	})
	return newest, err
}

// scanRecords visits the records in (after, through] in log order, until visit returns false.
func (t *Table) scanRecords(after, through logpos.Offset, visit func(*LoggedRecord) (bool, error)) error {
	if after >= through {
		return nil
	}
	return t.useChunks(after+1, through, func(chunks chunkIterator) (err error) {
		proceeds := true
		// visitThrough visits the leading records through logOffset, and returns the others.
		visitThrough := func(records []LoggedRecord, logOffset logpos.Offset) []LoggedRecord {
			for ; len(records) > 0 && records[0].LogOffset <= logOffset && proceeds && err == nil; records = records[1:] {
				if records[0].LogOffset > after && records[0].LogOffset <= through {
					proceeds, err = visit(&records[0])
				}
			}
			return records
		}
		// The own records of a group wait in pending for the import entries among them.
		var own, pending, imported []LoggedRecord
		for isValid := chunks.First(); isValid && proceeds && err == nil; isValid = chunks.Next() {
			id := chunks.getID()
			if pending = visitThrough(pending, id.logOffset); err != nil {
				break
			}
			if id.bucket == 0 {
				own, err = chunks.appendRecords(own[:0])
				pending = own
			} else if imported, err = chunks.appendRecords(imported[:0]); err == nil {
				visitThrough(imported, id.logOffset)
			}
		}
		// After a damaged block, an import entry before a pending record may be missing.
		if chunks.Error() == nil {
			visitThrough(pending, through)
		}
		return err
	})
}

// FindLast returns a record with the highest log offset that is at most through.
func (t *Table) FindLast(through logpos.Offset) (last LoggedRecord, found bool, err error) {
	err = t.useChunks(0, through, func(chunks chunkIterator) (err error) {
		var records []LoggedRecord
		for isValid := chunks.Last(); isValid && (!found || chunks.getID().logOffset>>groupShift == last.LogOffset>>groupShift); isValid = chunks.Prev() {
			if records, err = chunks.appendRecords(records[:0]); err != nil {
				return err
			}
			for index := range records {
				if record := &records[index]; record.LogOffset <= through && (!found || record.LogOffset > last.LogOffset) {
					last, found = *record, true
				}
			}
		}
		return nil
	})
	return last, found && err == nil, err
}

// readFirstGroup returns the group of the oldest chunk, or math.MaxUint64 if there is none.
func (t *Table) readFirstGroup() (uint64, error) {
	group := uint64(math.MaxUint64)
	err := t.useChunks(0, math.MaxUint64, func(chunks chunkIterator) error {
		if chunks.First() {
			group = uint64(chunks.getID().logOffset >> groupShift)
		}
		return nil
	})
	return group, err
}

// Expire deletes the oldest records as long as they arrived before arrivalSeconds.
func (t *Table) Expire(arrivalSeconds uint64) error {
	defer t.index.changed.Notify()
	for {
		if isDone, err := t.expireChunks(arrivalSeconds); err != nil {
			return err
		} else if isDone {
			return t.expireIncrements()
		}
	}
}

// expireChunks deletes up to expiryChunkCount chunks with one range, and shortens the first that remains.
func (t *Table) expireChunks(arrivalSeconds uint64) (isDone bool, err error) {
	t.writeLock.AcquireUninterruptibly()
	defer t.writeLock.Release()
	batch := t.database.NewBatch()
	defer batch.Close()
	var lastExpired chunkID
	expiredCount := 0
	if err := t.useChunks(0, math.MaxUint64, func(chunks chunkIterator) (err error) {
		var records []LoggedRecord
		for isValid := chunks.First(); isValid && expiredCount < expiryChunkCount; isValid = chunks.Next() {
			if records, err = chunks.appendRecords(records[:0]); err != nil {
				return err
			}
			if keptIndex := slices.IndexFunc(records, func(record LoggedRecord) bool { return !record.isExpired(arrivalSeconds) }); keptIndex == 0 {
				return nil
			} else if keptIndex > 0 {
				return batch.Set(chunks.Key(), appendChunk(nil, chunks.getID(), records[keptIndex:]), nil)
			}
			lastExpired = chunks.getID()
			expiredCount++
		}
		return nil
	}); err != nil {
		return false, err
	}
	if expiredCount > 0 {
		_ = batch.DeleteRange(t.appendChunkKey(nil, chunkID{}), append(t.appendChunkKey(nil, lastExpired), 0), nil)
	}
	if batch.Empty() {
		return true, nil
	}
	return expiredCount < expiryChunkCount, t.database.CommitIfSpace(batch)
}
