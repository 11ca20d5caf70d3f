package ledger

import (
	"bytes"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// A retained link states that a trace names a subject which is not erased. It has no link row, and
// another erasure has removed its record. The discovery of that subject replaces it with a link tombstone.

const (
	// RetainedSubjectPrefix is followed by an entry: a subject digest, a trace digest and a key ID. Its value is the
	// uptime at which it was added. retainedExpiryPrefix has that uptime and the entry, and retainedTracePrefix has the trace first.
	RetainedSubjectPrefix = "e/retained/s/"
	retainedTracePrefix   = "e/retained/t/"
	retainedExpiryPrefix  = "e/retained/u/"
	// RetainedEntryBytes is the size of a result of RetainedLink.EncodeEntry.
	RetainedEntryBytes = len(record.SubjectDigest{}) + len(record.TraceDigest{}) + 8
	// MaxCommandRetainedCount keeps a command near 0.5 MB.
	MaxCommandRetainedCount = 8 << 10
)

// RetainedLinksUpdate takes no sequence. Added and Deleted are concatenations of entries of RetainedEntryBytes.
type RetainedLinksUpdate struct {
	Added   []byte `json:"added,omitempty"`
	Deleted []byte `json:"deleted,omitempty"`
	// CheckedSequence and AddedAt are those of Added. AddedAt is an uptime at or after the arrival of their records.
	CheckedSequence logpos.Sequence `json:"checked_sequence,omitempty"`
	AddedAt         time.Duration   `json:"expires_at,omitempty"`
}

// RetainedLink states that Trace names Owner.
type RetainedLink struct {
	Trace record.TraceDigest
	Owner record.Owner
}

// EncodeEntry returns the subject digest, the trace digest and the key ID of l.
func (l RetainedLink) EncodeEntry() []byte {
	return slices.Concat(l.Owner.Digest[:], l.Trace[:], MakeKey("", uint64(l.Owner.Key)))
}

func (l RetainedLink) makeSubjectKey() []byte {
	return append([]byte(RetainedSubjectPrefix), l.EncodeEntry()...)
}

func (l RetainedLink) makeTraceKey() []byte {
	return slices.Concat([]byte(retainedTracePrefix), l.Trace[:], l.Owner.Digest[:], MakeKey("", uint64(l.Owner.Key)))
}

func (l RetainedLink) makeExpiryKey(encodedUptime []byte) []byte {
	return slices.Concat([]byte(retainedExpiryPrefix), encodedUptime, l.EncodeEntry())
}

// DecodeRetainedLink decodes the entry in which key ends.
func DecodeRetainedLink(key []byte) (decoded RetainedLink) {
	entry := key[len(key)-RetainedEntryBytes:]
	copy(decoded.Trace[:], entry[copy(decoded.Owner.Digest[:], entry):])
	decoded.Owner.Key = record.KeyID(GetLastNumber(entry))
	return decoded
}

// updateRetainedLinks adds no subject that is erased by now. The caller of RetainLinks settles those.
func (w *Writer) updateRetainedLinks(request *RetainedLinksUpdate) error {
	if err := deleteRetainedLinks(w.Tx, request.Deleted); err != nil || len(request.Added) == 0 {
		return err
	}
	isErased := map[record.SubjectDigest]bool{}
	if err := ScanTombstones(w.Tx, request.CheckedSequence, w.State.Head.Sequence, func(erased tombstone.Tombstone) error {
		isErased[erased.Digest] = true
		return nil
	}); err != nil {
		return err
	}
	addedAt := MakeKey("", uint64(request.AddedAt))
	for entry := range slices.Chunk(request.Added, RetainedEntryBytes) {
		added := DecodeRetainedLink(entry)
		if _, exists, err := w.Tx.Get(added.makeSubjectKey()); err != nil {
			return err
		} else if !exists && !isErased[added.Owner.Digest] {
			w.Tx.Set(added.makeSubjectKey(), addedAt)
			w.Tx.Set(added.makeTraceKey(), nil)
			w.Tx.Set(added.makeExpiryKey(addedAt), nil)
		}
	}
	return nil
}

// deleteRetainedLinks deletes the keys of a concatenation of entries.
func deleteRetainedLinks(tx *control.Tx, entries []byte) error {
	for entry := range slices.Chunk(entries, RetainedEntryBytes) {
		deleted := DecodeRetainedLink(entry)
		addedAt, _, err := tx.Get(deleted.makeSubjectKey())
		if err != nil {
			return err
		}
		tx.Delete(deleted.makeExpiryKey(addedAt))
		tx.Delete(deleted.makeSubjectKey())
		tx.Delete(deleted.makeTraceKey())
	}
	return nil
}

// SelectEarlierEntries returns those of a concatenation of entries that the ledger has with an AddedAt before uptime.
func SelectEarlierEntries(reader control.Reader, entries []byte, uptime time.Duration) (earlier []byte, _ error) {
	for entry := range slices.Chunk(entries, RetainedEntryBytes) {
		if addedAt, exists, err := reader.Get(DecodeRetainedLink(entry).makeSubjectKey()); err != nil {
			return nil, err
		} else if exists && time.Duration(GetLastNumber(addedAt)) < uptime {
			earlier = append(earlier, entry...)
		}
	}
	return earlier, nil
}

// ListExpiredEntries returns those of the oldest retained links that were added before uptime, up to MaxCommandRetainedCount.
func ListExpiredEntries(reader control.Reader, uptime time.Duration) (entries []byte, err error) {
	err = reader.Scan([]byte(retainedExpiryPrefix), MakeKey(retainedExpiryPrefix, uint64(uptime)), false, func(key, _ []byte) bool {
		entries = append(entries, key[len(key)-RetainedEntryBytes:]...)
		return len(entries) < MaxCommandRetainedCount*RetainedEntryBytes
	})
	return entries, err
}

// ReadRetainedOwners returns the owner list of the retained links of each of the sorted traces that has any.
func ReadRetainedOwners(reader control.Reader, traces []record.TraceDigest) (map[record.TraceDigest][]record.Owner, error) {
	owners := map[record.TraceDigest][]record.Owner{}
	return owners, ScanTraceKeys(reader, retainedTracePrefix, traces, func(trace record.TraceDigest, key []byte) {
		owner := record.Owner{Key: record.KeyID(GetLastNumber(key))}
		copy(owner.Digest[:], key[len(retainedTracePrefix)+len(trace):])
		owners[trace] = link.AddOwner(owners[trace], owner)
	})
}

// ScanTraceKeys visits each key that starts with prefix and one of the sorted traces. Each scan ends
// at the first key of another trace, so there are no more scans than traces with a key in the ledger, plus one.
func ScanTraceKeys(reader control.Reader, prefix string, traces []record.TraceDigest, visit func(trace record.TraceDigest, key []byte)) error {
	for hasEnded := false; len(traces) > 0 && !hasEnded; {
		hasEnded = true
		err := reader.Scan(append([]byte(prefix), traces[0][:]...), control.PrefixEnd([]byte(prefix)), false, func(key, _ []byte) bool {
			var trace record.TraceDigest
			copy(trace[:], key[len(prefix):])
			index, isSelected := slices.BinarySearchFunc(traces, trace, func(first, second record.TraceDigest) int { return bytes.Compare(first[:], second[:]) })
			if traces, hasEnded = traces[index:], isSelected; isSelected {
				visit(trace, key)
			}
			return isSelected
		})
		if err != nil {
			return err
		}
	}
	return nil
}
