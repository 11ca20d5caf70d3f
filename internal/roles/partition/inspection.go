package partition

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// maxPooledRowCount keeps the buffers of unusually large batches out of the pool.
const maxPooledRowCount = 20_000

// inspection is one batch on its way into the log.
type inspection struct {
	linkedBatch
	parsed otlp.ParseResult
	// view is the tombstones that batch was filtered against.
	view        *tombstone.View
	drops       []dropCount
	erasedCount int
	// isRepetition is set for a batch whose payload is also that of another batch.
	isRepetition bool
	// isDuplicate is set for a retry, whose rows are counted and not stored.
	isDuplicate bool
	// isResent is set for a batch of a lost history, which gets erasedLinks.
	isResent    bool
	erasedLinks []erasedLink
	// isModified is true if filter has removed a row or an exemplar.
	isModified bool
	// droppedLinks is the encoded link rows of the removed rows, or nil. It includes resentLinks, those of the request.
	droppedLinks, resentLinks []byte
	sequences                 []uint64
	buffer                    []byte
}

var inspectionPool = sync.Pool{New: func() any { return new(inspection) }}

func (i *inspection) reset() {
	i.batch.Reset()
	i.erasedLinks = nil
	i.view, i.drops, i.erasedCount, i.isModified, i.droppedLinks, i.resentLinks = nil, i.drops[:0], 0, false, nil, nil
}

func (i *inspection) release() {
	if cap(i.batch.Rows) <= maxPooledRowCount && cap(i.namings) <= link.MaxValueCount*maxPooledRowCount && cap(i.batch.Buffer) <= largeBatchBytes {
		i.reset()
		i.probeLimit, i.isRepetition, i.isDuplicate, i.isResent = 0, false, false, false
		inspectionPool.Put(i)
	}
}

// filter removes the rows and exemplars that view erases and the rows that a removed row
// links, and counts the rows for their erasures. It makes no remote call (I3). It must not
// be repeated once i.isModified, because it needs every naming row of the batch.
func (i *inspection) filter(view *tombstone.View, arrival time.Duration) (err error) {
	var lookupErr error
	i.tokenCount, err = view.Matcher().FillLoggedNamings(&i.batch, &i.namings, cmp.Or(i.probeLimit, subject.MaxProbeCount), func(token record.SubjectDigest) uint64 {
		sequence, _, err := view.Lookup(token)
		lookupErr = cmp.Or(lookupErr, err)
		return sequence
	})
	if err = cmp.Or(lookupErr, err); err != nil {
		return err
	}
	i.view = view
	if i.sequences, i.isModified, err = view.CheckRows(i.sequences, i.batch.Rows); err != nil || !i.isModified && len(i.resentLinks) == 0 {
		return err
	}
	if err := i.markLinkedRows(); err != nil {
		return err
	}
	if err := i.encodeDroppedLinks(arrival); err != nil {
		return err
	}
	i.removeMarkedRows()
	return nil
}

// markLinkedRows replaces each erased subject of i.namings with a marker, and sets the
// sequence of the rows that are linked to one within the batch.
func (i *inspection) markLinkedRows() error {
	rows, hasMarker := i.batch.Rows, false
	if i.isDuplicate {
		i.deriver.Group(i.view.Digester(), rows, i.namings)
	}
	for index := range i.namings {
		naming := &i.namings[index]
		if i.sequences[naming.RowIndex] == 0 {
			continue
		}
		sequence, isErased, err := i.view.Lookup(naming.Owner.Digest)
		if isErased {
			if hasMarker = true; i.isResent && rows[naming.RowIndex].CanLink() {
				i.erasedLinks = append(i.erasedLinks, erasedLink{i.view.Digester().DigestTrace(&rows[naming.RowIndex].TraceID), sequence})
			}
			naming.Owner, err = i.chooseMarker(&rows[naming.RowIndex].TraceID, naming.Owner.Key, sequence)
		}
		if err != nil {
			return err
		}
	}
	if !hasMarker {
		return nil
	}
	groups := i.view.Matcher().KeyGroups()
	markMergedKeys(i.namings, groups)
	i.deriver.Group(i.view.Digester(), rows, i.namings)
	// A mention that its own batch vetoes needs no search. With dense numeric IDs, that is the usual wrong match.
	i.namings = slices.DeleteFunc(i.namings, func(naming record.Naming) bool {
		return link.GetKind(naming.Owner) == link.Pending && groups.IsVetoed(i.deriver.FindOwners(&rows[naming.RowIndex].TraceID), naming.Owner.Key)
	})
	for index := range rows {
		if row := &rows[index]; i.sequences[index] == 0 && row.CanLink() {
			i.sequences[index] = i.view.FindLinkedErasure(row, i.deriver.FindOwners(&row.TraceID))
		}
	}
	return nil
}

// markMergedKeys replaces with a marker of its row each naming under a key that has none there, but is merged with the key of
// one. An erasure from before the merge has no tombstone for that digest of its subject. Any other subject of the row keeps
// its naming under the key of the marker. namings is in row order.
func markMergedKeys(namings []record.Naming, groups link.KeyGroups) {
	var markers []record.Owner
	for len(namings) > 0 {
		count := 0
		for markers = markers[:0]; count < len(namings) && namings[count].RowIndex == namings[0].RowIndex; count++ {
			if owner := namings[count].Owner; link.GetKind(owner).IsMarker() {
				markers = link.AddOwner(markers, owner)
			}
		}
		for index := 0; index < count && len(markers) > 0; index++ {
			owner := &namings[index].Owner
			merged := slices.IndexFunc(markers, func(marker record.Owner) bool { return groups.AreMerged(marker.Key, owner.Key) })
			if merged >= 0 && !slices.ContainsFunc(markers, func(marker record.Owner) bool { return marker.Key == owner.Key }) {
				*owner = markers[merged]
			}
		}
		namings = namings[count:]
	}
}

// chooseMarker returns the pending marker of key and sequence, unless the trace is known to be shared.
func (i *inspection) chooseMarker(traceID *[16]byte, key record.KeyID, sequence uint64) (record.Owner, error) {
	// The stored rows of a retry may be from when none of its values was erased, and their link rows may be lost.
	if i.isDuplicate && link.IsShared(i.deriver.FindOwners(traceID), key) {
		return link.NewSharedMarker(key), nil
	}
	links, err := i.view.FindLinks(i.view.Digester().DigestTrace(traceID))
	groups := i.view.Matcher().KeyGroups()
	if slices.ContainsFunc(links, func(found tombstone.Link) bool { return found.SharesKey(groups, key) }) {
		return link.NewSharedMarker(key), nil
	}
	return link.NewPendingMarker(key, sequence), err
}

// encodeDroppedLinks sets i.droppedLinks, which no replica could derive from the rows that stay (I13).
func (i *inspection) encodeDroppedLinks(arrival time.Duration) error {
	var dropped []record.Naming
	for _, naming := range i.namings {
		if i.sequences[naming.RowIndex] != 0 {
			dropped = append(dropped, naming)
		}
	}
	rows, err := i.appendResentLinks(i.deriveLinkRows(i.view.Digester(), dropped, arrival))
	if err != nil {
		return err
	}
	if _, _, err := i.view.CheckRows(nil, rows); err != nil {
		return err
	}
	if rows = slices.DeleteFunc(rows, func(row record.Row) bool { return len(row.Owners) == 0 }); len(rows) > 0 {
		i.droppedLinks = record.AppendBatch(nil, rows)
	}
	return nil
}

// appendResentLinks appends the rows of i.resentLinks, with a pending marker for each subject that is erased by now.
func (i *inspection) appendResentLinks(dst []record.Row) ([]record.Row, error) {
	if len(i.resentLinks) == 0 {
		return dst, nil
	}
	if err := record.DecodeBatch(&i.logged, i.resentLinks); err != nil {
		return nil, err
	}
	for _, row := range i.logged.Rows {
		var owners []record.Owner
		for _, owner := range row.Owners {
			if sequence, isErased, err := i.view.Lookup(owner.Digest); err != nil {
				return nil, err
			} else if isErased {
				owner, i.erasedLinks = link.NewPendingMarker(owner.Key, sequence), append(i.erasedLinks, erasedLink{row.TraceID, sequence})
			}
			owners = link.AddOwner(owners, owner)
		}
		row.Owners = owners
		dst = append(dst, row)
	}
	return dst, nil
}

// removeMarkedRows removes and counts the rows with a sequence, and removes their namings.
func (i *inspection) removeMarkedRows() {
	rows, namings := i.batch.Rows, i.namings
	i.batch.Rows, i.namings = rows[:0], namings[:0]
	var services serviceFinder
	for index, sequence := range i.sequences {
		for ; len(namings) > 0 && int(namings[0].RowIndex) == index; namings = namings[1:] {
			if sequence == 0 {
				i.namings = append(i.namings, record.Naming{Owner: namings[0].Owner, RowIndex: uint32(len(i.batch.Rows))})
			}
		}
		if sequence == 0 {
			i.batch.Rows = append(i.batch.Rows, rows[index])
		} else {
			i.drops = append(i.drops, dropCount{sequence: sequence, count: 1, service: services.findService(i.view, rows[index].Resource)})
		}
	}
	clear(rows[len(i.batch.Rows):])
	i.erasedCount, i.drops = len(i.drops), combineDrops(i.drops)
}

// hasContent reports whether the entry of i adds a row or a link row to a segment.
func (i *inspection) hasContent() bool { return len(i.batch.Rows)+len(i.droppedLinks) > 0 }

// encodeEntry returns the log entry of the rows that are left. It aliases neither i nor request.
func (i *inspection) encodeEntry(request *AppendRequest, outcome *idempotency.Record) []byte {
	drops := i.drops
	if len(request.resentDrops) > 0 {
		drops = combineDrops(append(readDrops(&codec.Decoder{Data: request.resentDrops}, entryVersion), drops...))
	}
	i.buffer = appendBatchHeader(i.buffer[:0], outcome, !i.isRepetition, drops, i.droppedLinks, len(i.batch.Rows))
	switch {
	case len(i.batch.Rows) == 0:
	case request.Gzip != nil && i.parsed.IsLossless && !i.isModified:
		return encodeGzipEntry(i.buffer, request)
	case request.forwarded != nil && !i.isModified:
		return bytes.Join([][]byte{i.buffer, request.forwarded.payload}, nil)
	default:
		i.buffer = record.AppendBatch(i.buffer, i.batch.Rows)
	}
	data := i.buffer
	if len(data) > largeBatchBytes {
		i.buffer = nil
		return data
	}
	return bytes.Clone(data)
}
