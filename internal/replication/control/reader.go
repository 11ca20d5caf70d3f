package control

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/torvik/tombline/internal/base/logpos"
)

const (
	// Every key of a command lies in [firstKey, endKey). appliedKey lies below.
	firstKey   = "\x01"
	endKey     = "\xff"
	appliedKey = "\x00applied"

	formatVersion = 1
)

// Reader reads the state: a *Tx inside a command, or the applied state through
// *Group, which may be stale unless ReadIndex has returned.
type Reader interface {
	// Get returns a copy of the value of key and whether the key exists.
	Get(key []byte) ([]byte, bool, error)
	// Scan visits the keys in [lower, upper) until visit returns false. A nil
	// bound is open. key and value are valid only during visit.
	Scan(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error
}

// PrefixEnd returns the smallest key above every key that starts with prefix,
// or nil if there is none.
func PrefixEnd(prefix []byte) []byte {
	for length := len(prefix); length > 0; length-- {
		if last := prefix[length-1]; last != 0xff {
			return append(bytes.Clone(prefix[:length-1]), last+1)
		}
	}
	return nil
}

// pebbleReader is a Reader over a database, a snapshot or an indexed batch.
type pebbleReader struct{ source pebble.Reader }

func (r pebbleReader) Get(key []byte) ([]byte, bool, error) {
	// Pebble's Get skips the Bloom filters of the last level, which most absent keys need.
	iterator, err := r.source.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return nil, false, err
	}
	var value []byte
	found := iterator.SeekPrefixGE(key)
	if found {
		value, err = iterator.ValueAndErr()
		value = bytes.Clone(value)
	}
	err = errors.Join(err, iterator.Close())
	return value, found && err == nil, err
}

func (r pebbleReader) Scan(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error {
	if string(lower) < firstKey {
		lower = []byte(firstKey)
	}
	if upper != nil && bytes.Compare(lower, upper) >= 0 {
		return nil
	}
	iterator, err := r.source.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	start, advance := iterator.First, iterator.Next
	if reverse {
		start, advance = iterator.Last, iterator.Prev
	}
	for isValid := start(); isValid; isValid = advance() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err != nil || !visit(iterator.Key(), value) {
			break
		}
	}
	return errors.Join(err, iterator.Close())
}

// Get reads the applied state; see Reader.
func (g *Group) Get(key []byte) ([]byte, bool, error) {
	if err := g.acquireDatabase(); err != nil {
		return nil, false, err
	}
	defer g.users.Done()
	return pebbleReader{g.database}.Get(key)
}

// Scan reads one version of the applied state; see Reader.
func (g *Group) Scan(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error {
	if err := g.acquireDatabase(); err != nil {
		return err
	}
	defer g.users.Done()
	return pebbleReader{g.database}.Scan(lower, upper, reverse, visit)
}

// View calls read with one version of the applied state.
func (g *Group) View(read func(Reader) error) error {
	if err := g.acquireDatabase(); err != nil {
		return err
	}
	defer g.users.Done()
	snapshot := g.database.NewSnapshot()
	defer snapshot.Close()
	return read(pebbleReader{snapshot})
}

func encodeAppliedIndex(index logpos.Index) []byte {
	return binary.LittleEndian.AppendUint64([]byte{formatVersion}, uint64(index))
}

func decodeAppliedIndex(value []byte) (logpos.Index, error) {
	if len(value) != 9 || value[0] != formatVersion {
		return 0, fmt.Errorf("applied index of %d bytes is not of format version %d", len(value), formatVersion)
	}
	return logpos.Index(binary.LittleEndian.Uint64(value[1:])), nil
}

func readAppliedIndex(database pebble.Reader) (logpos.Index, error) {
	value, found, err := pebbleReader{database}.Get([]byte(appliedKey))
	if !found || err != nil {
		return 0, err
	}
	return decodeAppliedIndex(value)
}
