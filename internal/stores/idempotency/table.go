package idempotency

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/stores/keystore"
)

// A key is the format version, the epoch of the log replica, one of these
// bytes, and the rest. Numbers are big-endian.
const (
	formatVersion   = 1
	keyByID         = 'i' // ID: log offset
	keyByOffset     = 'o' // log offset, ID: Record
	keyDropTotal    = 'd' // erasure sequence, service: Drop
	keyBootstrapped = 'b' // nothing: the byte 1
	keyThrough      = 't' // nothing: a log offset through which the table is complete

	// memTableBytes holds several seconds of the records of phone batches.
	memTableBytes = 16 << 20
	// expiryBatchRecordCount bounds the memory of one deletion.
	expiryBatchRecordCount = 50_000
)

// OpenDatabase opens the database of the tables of a node. It refuses one with a
// key of a newer format version, whose records a table would not find.
func OpenDatabase(env platform.Env, directory string) (*keystore.Database, error) {
	return keystore.Open(env, directory, memTableBytes, func(database *keystore.Database) error {
		iterator, err := database.NewIter(&pebble.IterOptions{LowerBound: []byte{formatVersion + 1}})
		if err != nil {
			return err
		}
		if iterator.First() {
			err = fmt.Errorf("the idempotency records have version %d, expected %d", iterator.Key()[0], formatVersion)
		}
		// The refill of a reset database needs the space of its old files.
		return errors.Join(err, iterator.Close(), database.RemoveDamagedFiles())
	})
}

// Table is the part of a database that belongs to one log replica.
type Table struct {
	database *keystore.Database
	epoch    cluster.Epoch
	// dropLock serializes the updates of drop totals and of keyThrough.
	dropLock platform.Semaphore
}

// NewTable returns the table of the log replica with epoch.
func NewTable(database *keystore.Database, epoch cluster.Epoch) *Table {
	return &Table{database: database, epoch: epoch, dropLock: platform.NewSemaphore(1)}
}

func (t *Table) appendKey(dst []byte, kind byte) []byte {
	return append(binary.BigEndian.AppendUint64(append(dst, formatVersion), uint64(t.epoch)), kind)
}

func (t *Table) appendNumberKey(dst []byte, kind byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64(t.appendKey(dst, kind), number)
}

// get returns a copy of the value of key, or nil.
func (t *Table) get(key []byte) ([]byte, error) {
	value, closer, err := t.database.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("read idempotency table %d: %w", t.epoch, err)
	}
	return bytes.Clone(value), closer.Close()
}

// IsBootstrapped reports whether MarkBootstrapped has been called.
func (t *Table) IsBootstrapped() (bool, error) {
	value, err := t.get(t.appendKey(nil, keyBootstrapped))
	return value != nil, err
}

// MarkBootstrapped durably records that the replica has created its log.
func (t *Table) MarkBootstrapped() error {
	batch := t.database.NewBatch()
	defer batch.Close()
	_ = batch.Set(t.appendKey(nil, keyBootstrapped), []byte{1}, nil)
	return t.database.Commit(batch, pebble.Sync)
}

// ReadThrough returns the highest log offset given to Write or RaiseThrough. It outlasts expiry.
func (t *Table) ReadThrough() (uint64, error) {
	value, err := t.get(t.appendKey(nil, keyThrough))
	if len(value) != 8 {
		return 0, err
	}
	return binary.BigEndian.Uint64(value), nil
}

// RaiseThrough durably raises the result of ReadThrough to at least logOffset.
func (t *Table) RaiseThrough(logOffset uint64) error {
	batch := t.database.NewBatch()
	defer batch.Close()
	t.dropLock.AcquireUninterruptibly()
	defer t.dropLock.Release()
	return t.commitThrough(batch, logOffset)
}

// commitThrough commits batch, which reaches logOffset. The caller holds dropLock.
func (t *Table) commitThrough(batch *pebble.Batch, logOffset uint64) error {
	stored, err := t.ReadThrough()
	if err != nil {
		return err
	}
	_ = batch.Set(t.appendKey(nil, keyThrough), binary.BigEndian.AppendUint64(nil, max(stored, logOffset)), nil)
	return t.database.Commit(batch, pebble.Sync)
}

// Find returns the record of id.
func (t *Table) Find(id [16]byte) (Record, bool, error) {
	var buffer [40]byte
	logOffset, err := t.get(append(t.appendKey(buffer[:0], keyByID), id[:]...))
	if logOffset == nil {
		return Record{}, false, err
	}
	value, err := t.get(append(append(t.appendKey(buffer[:0], keyByOffset), logOffset...), id[:]...))
	if value == nil {
		return Record{}, false, err // The record expired between the two reads.
	}
	record, _, err := DecodeRecord(value)
	return record, err == nil, err
}

// FindLast returns the record with the highest log offset that is at most through.
func (t *Table) FindLast(through uint64) (last LoggedRecord, found bool, err error) {
	prefix := t.appendKey(nil, keyByOffset)
	iterator, err := t.database.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: t.appendNumberKey(nil, keyByOffset, through+1)})
	if err != nil {
		return last, false, err
	}
	if found = iterator.Last(); found {
		last.LogOffset = binary.BigEndian.Uint64(iterator.Key()[len(prefix):])
		last.Record, _, err = DecodeRecord(iterator.Value())
	}
	err = errors.Join(err, iterator.Close())
	return last, found && err == nil, err
}

// appendDropKey appends the key of the total of drop. That of Service 0 is the key of the first release.
func (t *Table) appendDropKey(dst []byte, drop Drop) []byte {
	if dst = t.appendNumberKey(dst, keyDropTotal, drop.Sequence); drop.Service != 0 {
		dst = binary.BigEndian.AppendUint64(dst, drop.Service)
	}
	return dst
}

// ReadDropTotals returns the written totals of the erasure with sequence, which is not 0, by service.
func (t *Table) ReadDropTotals(sequence uint64) (map[uint64]Drop, error) {
	totals := map[uint64]Drop{}
	return totals, t.scan(keyDropTotal, sequence-1, sequence, func(_ uint64, value []byte) (bool, error) {
		total, err := decodeDropTotal(sequence, value)
		totals[total.Service] = total
		return true, err
	})
}

// readDropTotal returns the written total to which drop belongs.
func (t *Table) readDropTotal(drop Drop) (Drop, error) {
	value, err := t.get(t.appendDropKey(nil, drop))
	if value == nil {
		return Drop{Sequence: drop.Sequence, Service: drop.Service}, err
	}
	return decodeDropTotal(drop.Sequence, value)
}

func appendDropTotal(dst []byte, total Drop) []byte {
	for _, number := range [...]uint64{total.LogOffset, total.Count, total.Service, total.Seconds} {
		dst = binary.BigEndian.AppendUint64(dst, number)
	}
	return dst
}

func decodeDropTotal(sequence uint64, value []byte) (Drop, error) {
	if len(value) != 16 && len(value) != 32 {
		return Drop{}, ErrMalformed
	}
	total := Drop{Sequence: sequence, LogOffset: binary.BigEndian.Uint64(value), Count: binary.BigEndian.Uint64(value[8:])}
	if len(value) == 32 {
		total.Service, total.Seconds = binary.BigEndian.Uint64(value[16:]), binary.BigEndian.Uint64(value[24:])
	}
	return total, nil
}

// Write durably stores records and counts increments, which are in log order.
// The table must hold everything before them.
func (t *Table) Write(records []LoggedRecord, increments []Drop) error {
	var through uint64
	for index := range records {
		through = max(through, records[index].LogOffset)
	}
	for _, increment := range increments {
		through = max(through, increment.LogOffset)
	}
	return t.write(records, increments, through, Drop.Add)
}

// write durably stores records, combines each of drops with its stored total, and
// raises the result of ReadThrough to at least through.
func (t *Table) write(records []LoggedRecord, drops []Drop, through uint64, combine func(total, drop Drop) Drop) error {
	if len(records)+len(drops) == 0 {
		return nil
	}
	batch := t.database.NewBatch()
	defer batch.Close()
	var key, value []byte
	// Batch.Set fails only on an indexed batch.
	for index := range records {
		record := &records[index]
		key = append(t.appendKey(key[:0], keyByID), record.ID[:]...)
		_ = batch.Set(key, binary.BigEndian.AppendUint64(value[:0], record.LogOffset), nil)
		key = append(t.appendNumberKey(key[:0], keyByOffset, record.LogOffset), record.ID[:]...)
		value = AppendRecord(value[:0], &record.Record)
		_ = batch.Set(key, value, nil)
	}

	t.dropLock.AcquireUninterruptibly()
	defer t.dropLock.Release()
	totals := map[[2]uint64]Drop{}
	for _, drop := range drops {
		id := [2]uint64{drop.Sequence, drop.Service}
		total, known := totals[id]
		if !known {
			var err error
			if total, err = t.readDropTotal(drop); err != nil {
				return err
			}
		}
		totals[id] = combine(total, drop)
	}
	for _, total := range totals {
		_ = batch.Set(t.appendDropKey(key[:0], total), appendDropTotal(value[:0], total), nil)
	}
	return t.commitThrough(batch, through)
}

// scan visits the keys of kind whose number is in (after, through], in order,
// until visit returns false.
func (t *Table) scan(kind byte, after, through uint64, visit func(number uint64, value []byte) (bool, error)) (err error) {
	iterator, err := t.database.NewIter(&pebble.IterOptions{
		LowerBound: t.appendNumberKey(nil, kind, after+1),
		UpperBound: t.appendKey(nil, kind+1),
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	prefixBytes := len(t.appendKey(nil, kind))
	for valid := iterator.First(); valid; valid = iterator.Next() {
		number := binary.BigEndian.Uint64(iterator.Key()[prefixBytes:])
		if number > through {
			return nil
		}
		value, err := iterator.ValueAndErr()
		if err != nil {
			return err
		}
		if proceed, err := visit(number, value); !proceed || err != nil {
			return err
		}
	}
	return nil
}

// Expire deletes the oldest records as long as they arrived before arrivalSeconds.
func (t *Table) Expire(arrivalSeconds uint64) error {
	for {
		deletedCount, err := t.expireBatch(arrivalSeconds)
		if err != nil || deletedCount < expiryBatchRecordCount {
			return err
		}
	}
}

func (t *Table) expireBatch(arrivalSeconds uint64) (deletedCount int, err error) {
	batch := t.database.NewBatch()
	defer batch.Close()
	var key []byte
	err = t.scan(keyByOffset, 0, math.MaxUint64, func(logOffset uint64, value []byte) (bool, error) {
		record, _, err := DecodeRecord(value)
		if err != nil || record.ArrivalSeconds >= arrivalSeconds {
			return false, err
		}
		// An ID that was stored again after another replica expired it points to the newer record.
		key = append(t.appendKey(key[:0], keyByID), record.ID[:]...)
		current, err := t.get(key)
		if err != nil {
			return false, err
		}
		if len(current) == 8 && binary.BigEndian.Uint64(current) == logOffset {
			_ = batch.Delete(key, nil)
		}
		key = append(t.appendNumberKey(key[:0], keyByOffset, logOffset), record.ID[:]...)
		deletedCount++
		return deletedCount < expiryBatchRecordCount, nil
	})
	if err != nil || deletedCount == 0 {
		return 0, err
	}
	_ = batch.DeleteRange(t.appendKey(nil, keyByOffset), append(key, 0), nil)
	return deletedCount, t.database.Commit(batch, pebble.NoSync)
}

// Destroy durably deletes the table.
func (t *Table) Destroy() error {
	batch := t.database.NewBatch()
	defer batch.Close()
	_ = batch.DeleteRange(t.appendKey(nil, 0), t.appendKey(nil, math.MaxUint8), nil)
	return t.database.Commit(batch, pebble.Sync)
}
