package idempotency

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/stores/keystore"
)

// A key other than that of a chunk is stateKeyVersion, the epoch of the log
// replica, one of these bytes, and the rest. Numbers are big-endian.
const (
	stateKeyVersion  = 1
	keyDropTotal     = 'd' // erasure sequence, service: Drop
	keyDropIncrement = 'e' // log offset, erasure sequence, service: the sequence and a Drop
	keyBootstrapped  = 'b' // nothing: the byte 1
	keyThrough       = 't' // nothing: a log offset through which the table is complete
)

// Table is the part of a database that belongs to one log replica.
type Table struct {
	env      platform.Env
	database *keystore.Database
	epoch    cluster.Epoch
	// writeLock serializes the updates of chunks, drop totals and keyThrough.
	writeLock       platform.Semaphore
	index           index
	flushEntryCount int
}

// NewTable returns the table of the log replica with epoch.
func NewTable(database *keystore.Database, epoch cluster.Epoch) *Table {
	return &Table{env: database.Env(), database: database, epoch: epoch, writeLock: platform.NewSemaphore(1), flushEntryCount: defaultFlushEntryCount}
}

func (t *Table) appendKey(dst []byte, kind byte) []byte {
	return append(binary.BigEndian.AppendUint64(append(dst, stateKeyVersion), uint64(t.epoch)), kind)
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
	return t.database.CommitIfSpace(batch)
}

// ReadThrough returns the highest log offset given to Write or RaiseThrough. It outlasts expiry, but not DeleteRecords.
func (t *Table) ReadThrough() (logpos.Offset, error) {
	value, err := t.get(t.appendKey(nil, keyThrough))
	if len(value) != 8 {
		return 0, err
	}
	return logpos.Offset(binary.BigEndian.Uint64(value)), nil
}

// RaiseThrough durably raises the result of ReadThrough to at least logOffset.
func (t *Table) RaiseThrough(logOffset logpos.Offset) error {
	batch := t.database.NewBatch()
	defer batch.Close()
	t.writeLock.AcquireUninterruptibly()
	defer t.writeLock.Release()
	return t.commitThroughLocked(batch, logOffset)
}

// commitThroughLocked commits batch, which reaches logOffset. The caller holds writeLock.
func (t *Table) commitThroughLocked(batch *pebble.Batch, logOffset logpos.Offset) error {
	stored, err := t.ReadThrough()
	if err != nil {
		return err
	}
	_ = batch.Set(t.appendKey(nil, keyThrough), binary.BigEndian.AppendUint64(nil, uint64(max(stored, logOffset))), nil)
	return t.database.CommitIfSpace(batch)
}

// appendDropKey appends the key of the total of drop. That of Service 0 is the key of the first release.
func (t *Table) appendDropKey(dst []byte, drop Drop) []byte {
	if dst = t.appendNumberKey(dst, keyDropTotal, uint64(drop.Sequence)); drop.Service != 0 {
		dst = binary.BigEndian.AppendUint64(dst, drop.Service)
	}
	return dst
}

// ReadDropTotals returns the written totals of the erasure with sequence, which is not 0, by service.
func (t *Table) ReadDropTotals(sequence logpos.Sequence) (map[uint64]Drop, error) {
	totals := map[uint64]Drop{}
	return totals, t.scan(keyDropTotal, uint64(sequence-1), uint64(sequence), func(_ uint64, value []byte) (bool, error) {
		total, err := decodeDropTotal(sequence, value)
		totals[total.Service] = total
		return true, err
	})
}

// ReadListedDropTotals returns the written total, whose Count may be 0, of each distinct one of keys, in key order.
// One iterator that only moves forward is several times faster than a lookup for each key.
func (t *Table) ReadListedDropTotals(keys []DropKey) (totals []Drop, err error) {
	if len(keys) == 0 {
		return nil, nil
	}
	iterator, err := t.database.NewIter(&pebble.IterOptions{LowerBound: t.appendKey(nil, keyDropTotal), UpperBound: t.appendKey(nil, keyDropTotal+1)})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	var storedKey []byte
	for _, key := range slices.Compact(slices.SortedFunc(slices.Values(keys), compareDropKeys)) {
		total := Drop{Sequence: key.Sequence, Service: key.Service}
		if storedKey = t.appendDropKey(storedKey[:0], total); iterator.SeekGE(storedKey) && bytes.Equal(iterator.Key(), storedKey) {
			var value []byte
			if value, err = iterator.ValueAndErr(); err == nil {
				total, err = decodeDropTotal(key.Sequence, value)
			}
		}
		// The next seek clears the error of the iterator.
		if err = cmp.Or(err, iterator.Error()); err != nil {
			return totals, fmt.Errorf("read idempotency table %d: %w", t.epoch, err)
		}
		totals = append(totals, total)
	}
	return totals, nil
}

func compareDropKeys(a, b DropKey) int {
	return cmp.Or(cmp.Compare(a.Sequence, b.Sequence), cmp.Compare(a.Service, b.Service))
}

// CombineDrops combines each of drops with its element of totals, a result of ReadListedDropTotals. It skips a drop that has none.
func CombineDrops(totals, drops []Drop, combine func(total, drop Drop) Drop) {
	for _, drop := range drops {
		if index, isFound := slices.BinarySearchFunc(totals, drop.GetKey(), func(total Drop, key DropKey) int { return compareDropKeys(total.GetKey(), key) }); isFound {
			totals[index] = combine(totals[index], drop)
		}
	}
}

func appendDropTotal(dst []byte, total Drop) []byte {
	for _, number := range [...]uint64{uint64(total.LogOffset), total.Count, total.Service, total.Seconds} {
		dst = binary.BigEndian.AppendUint64(dst, number)
	}
	return dst
}

func decodeDropTotal(sequence logpos.Sequence, value []byte) (Drop, error) {
	if len(value) != 16 && len(value) != 32 {
		return Drop{}, ErrMalformed
	}
	total := Drop{Sequence: sequence, LogOffset: logpos.Offset(binary.BigEndian.Uint64(value)), Count: binary.BigEndian.Uint64(value[8:])}
	if len(value) == 32 {
		total.Service, total.Seconds = binary.BigEndian.Uint64(value[16:]), binary.BigEndian.Uint64(value[24:])
	}
	return total, nil
}

// Write durably stores records and counts increments, which are in log order.
// The table must hold everything before them.
func (t *Table) Write(records []LoggedRecord, increments []Drop) error {
	var through logpos.Offset
	for index := range records {
		through = max(through, records[index].LogOffset)
	}
	for _, increment := range increments {
		through = max(through, increment.LogOffset)
	}
	batch := t.database.NewBatch()
	defer batch.Close()
	t.setIncrements(batch, increments)
	return t.write(batch, records, increments, through, Drop.Add)
}

// write commits batch with records, combines each of drops with its stored total, and
// raises the result of ReadThrough to at least through.
func (t *Table) write(batch *pebble.Batch, records []LoggedRecord, drops []Drop, through logpos.Offset, combine func(total, drop Drop) Drop) error {
	if len(records)+len(drops) == 0 {
		return nil
	}
	t.writeLock.AcquireUninterruptibly()
	defer t.writeLock.Release()
	if err := t.setChunks(batch, records); err != nil {
		return err
	}
	keys := make([]DropKey, len(drops))
	for index, drop := range drops {
		keys[index] = drop.GetKey()
	}
	totals, err := t.ReadListedDropTotals(keys)
	if err != nil {
		return err
	}
	CombineDrops(totals, drops, combine)
	var key, value []byte
	for _, total := range totals {
		key, value = t.appendDropKey(key[:0], total), appendDropTotal(value[:0], total)
		_ = batch.Set(key, value, nil)
	}
	// A commit that fails may still be visible, and so needs its entries too.
	err = t.commitThroughLocked(batch, through)
	entries := make([]indexEntry, len(records))
	for index := range records {
		entries[index] = newIndexEntry(&records[index])
	}
	if t.index.addEntries(entries) >= t.flushEntryCount {
		t.index.changed.Notify()
	}
	return err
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
