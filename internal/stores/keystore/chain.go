package keystore

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble takes a damaged record of its manifest for the end of that file, and does
// not notice a missing log file. It then replays the later log files, so writes
// from the middle of the history vanish without an error.
//
// The write chain detects that. Link 0 is permanent; write N sets link N and deletes
// link N-1. After a gap, link 0 is missing or the link before the gap still exists.
const (
	linkPrefix = "\x00\x00"
	linkEnd    = "\x00\x01"
)

func encodeLinkKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(linkPrefix), number)
}

// openChain checks the write chain, or starts it in a database that has none.
func (d *Database) openChain() error {
	if err := d.checkSequenceNumbers(); err != nil {
		return err
	}
	iterator, err := d.NewIter(&pebble.IterOptions{LowerBound: []byte(linkPrefix), UpperBound: []byte(linkEnd)})
	if err != nil {
		return err
	}
	var numbers []uint64
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		numbers = append(numbers, binary.BigEndian.Uint64(iterator.Key()[len(linkPrefix):]))
	}
	if err := iterator.Close(); err != nil {
		return err
	}
	if len(numbers) == 0 {
		batch := d.NewBatch()
		defer batch.Close()
		_ = batch.Set(encodeLinkKey(0), nil, nil) // Batch.Set fails only on an indexed batch.
		if err := d.Commit(batch, pebble.NoSync); err != nil {
			return err
		}
		// In the manifest, link 0 must follow every table from before the chain.
		return d.Flush()
	}
	if len(numbers) != 2 || numbers[0] != 0 {
		return fmt.Errorf("%w: writes are missing: the write chain has the links %v, expected link 0 and one other", pebble.ErrCorruption, numbers)
	}
	d.linkNumber = numbers[1]
	return nil
}

// checkSequenceNumbers fails if the manifest has lost the last sequence number. Pebble
// then numbers writes from the start again, which hides the stored keys, the chain too.
func (d *Database) checkSequenceNumbers() error {
	snapshot := d.NewSnapshot()
	defer snapshot.Close()
	next := d.Metrics().Snapshots.EarliestSeqNum
	levels, err := d.SSTables()
	for _, table := range slices.Concat(levels...) {
		if table.LargestSeqNum >= next {
			return fmt.Errorf("%w: table %s has the sequence number %d, expected less than %d", pebble.ErrCorruption, table.FileNum, table.LargestSeqNum, next)
		}
	}
	return err
}

// Commit replaces Batch.Commit.
func (d *Database) Commit(batch *pebble.Batch, options *pebble.WriteOptions) error {
	err := d.writeLink(func(previousKey, nextKey []byte) error {
		// A link is set once, so a flush drops it together with its SingleDelete.
		if d.linkNumber > 0 {
			if err := batch.SingleDelete(previousKey, nil); err != nil {
				return err
			}
		}
		if err := batch.Set(nextKey, nil, nil); err != nil {
			return err
		}
		return batch.Commit(pebble.NoSync)
	})
	if err != nil || !options.Sync {
		return err
	}
	// Outside writeLock, concurrent commits share an fsync.
	return d.LogData(nil, pebble.Sync)
}

// Ingest atomically adds the tables at paths. It writes one more table beside the first.
func (d *Database) Ingest(ctx context.Context, paths []string) error {
	return d.writeLink(func(previousKey, nextKey []byte) error {
		linkPath := paths[0] + ".link"
		file, err := d.env.FS.Create(linkPath, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{TableFormat: d.TableFormat()})
		if err := errors.Join(table.Delete(previousKey), table.Set(nextKey, nil), table.Close()); err != nil {
			return err
		}
		return d.DB.Ingest(ctx, append(slices.Clip(paths), linkPath))
	})
}

func (d *Database) writeLink(write func(previousKey, nextKey []byte) error) error {
	d.writeLock.AcquireUninterruptibly()
	defer d.writeLock.Release()
	err := write(encodeLinkKey(d.linkNumber), encodeLinkKey(d.linkNumber+1))
	if err == nil {
		d.linkNumber++
	}
	return err
}
