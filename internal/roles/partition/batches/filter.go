package batches

import (
	"cmp"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// Filter removes the rows and exemplars that view erases and the rows that a removed row
// links, and counts the rows for their erasures. A rejected record leaves its link row, as a removed row does. It
// makes no remote call (I3). It must not be repeated once d.IsModified, because it needs every naming row of the batch.
func (d *Decoded) Filter(view *tombstone.View, arrival time.Duration) (err error) {
	hasDroppedService, acceptedCount := d.listServices(view), len(d.Batch.Rows)
	if view.Matcher().GetVersion() >= subject.TraceMatcherVersion {
		d.resolveTraceIDs(view)
		d.Batch.Rows, d.rejectedRows = append(d.Batch.Rows, d.rejectedRows...), nil
	}
	hasRejectedRow := len(d.Batch.Rows) > acceptedCount
	var lookupErr error
	d.TokenCount, err = view.Matcher().FillLoggedNamings(&d.Batch, &d.namings, cmp.Or(d.ProbeLimit, subject.MaxProbeCount), func(token record.SubjectDigest) logpos.Sequence {
		sequence, _, err := view.Lookup(token)
		lookupErr = cmp.Or(lookupErr, err)
		return sequence
	})
	if err = cmp.Or(lookupErr, err); err != nil {
		d.separateRejectedRows(acceptedCount) // The caller may try again with a higher limit.
		return err
	}
	d.View = view
	if d.sequences, d.IsModified, err = view.CheckRows(d.sequences, d.Batch.Rows); err == nil {
		err = d.checkFormerTraces()
	}
	if err != nil || !d.IsModified && len(d.resentLinks) == 0 && !hasDroppedService && !hasRejectedRow && d.MayBeErased == nil {
		return err
	}
	if err := d.markLinkedRows(); err != nil {
		return err
	}
	if d.OmittedCount, err = d.markPossiblyErasedRows(acceptedCount); err != nil {
		return err
	}
	d.markDroppedRows()
	for index := acceptedCount; index < len(d.sequences); index++ {
		d.sequences[index], d.IsModified = droppedSequence, true
	}
	if err := d.encodeDroppedLinks(arrival); err != nil {
		return err
	}
	d.removeMarkedRows()
	d.ErasedCount += d.OmittedCount
	return nil
}

// FilterInParts is filter for a duplicate, which gets its response whatever the rules have become since its
// first arrival. It divides the rows until each part is within the limit, and sets only the drops and their links.
func (d *Decoded) FilterInParts(filter func(*Decoded) error) error {
	rows := slices.Concat(d.Batch.Rows, d.rejectedRows)
	var links LinkRowMerger
	for _, half := range [...]struct{ start, end int }{{0, len(rows) / 2}, {len(rows) / 2, len(rows)}} {
		part := &Decoded{Linked: Linked{Batch: record.Batch{Rows: rows[half.start:half.end:half.end]}}, isResent: d.isResent}
		if part.separateRejectedRows(min(max(len(d.Batch.Rows), half.start), half.end) - half.start); half.end-half.start == 1 {
			part.ProbeLimit = UnlimitedProbes
		}
		err := filter(part)
		if status.Is(err, status.TooLarge) {
			err = part.FilterInParts(filter)
		}
		var decoded record.Batch
		if err == nil && len(part.DroppedLinks) > 0 {
			err = record.DecodeBatch(&decoded, part.DroppedLinks)
		}
		if err != nil {
			return err
		}
		d.Drops, d.ErasedCount = append(d.Drops, part.Drops...), d.ErasedCount+part.ErasedCount
		d.erasedLinks = append(d.erasedLinks, part.erasedLinks...)
		for _, row := range decoded.Rows {
			links.AddRow(row)
		}
	}
	d.Drops, d.DroppedLinks = logentry.CombineDrops(d.Drops), links.EncodeRows()
	return nil
}

// markLinkedRows replaces each erased subject of d.namings with a marker, and sets the
// sequence of the rows that are linked to one within the batch.
func (d *Decoded) markLinkedRows() error {
	rows, hasMarker := d.Batch.Rows, false
	if d.IsDuplicate {
		d.deriver.Group(d.View.Digester(), rows, d.namings)
	}
	for index := range d.namings {
		naming := &d.namings[index]
		if d.sequences[naming.RowIndex] == 0 {
			continue
		}
		sequence, isErased, err := d.View.Lookup(naming.Owner.Digest)
		if isErased {
			if hasMarker = true; d.isResent && rows[naming.RowIndex].CanLink() {
				d.erasedLinks = append(d.erasedLinks, erasedLink{d.View.Digester().DigestTrace(&rows[naming.RowIndex].TraceID), sequence})
			}
			naming.Owner, err = d.chooseMarker(&rows[naming.RowIndex].TraceID, naming.Owner.Key, sequence)
		}
		if err != nil {
			return err
		}
	}
	if !hasMarker {
		return nil
	}
	groups := d.View.Matcher().KeyGroups()
	markMergedKeys(d.namings, groups)
	d.deriver.Group(d.View.Digester(), rows, d.namings)
	// A mention that its own batch vetoes needs no search. With dense numeric IDs, that is the usual wrong match.
	d.namings = slices.DeleteFunc(d.namings, func(naming record.Naming) bool {
		return link.GetKind(naming.Owner) == link.Pending && groups.IsVetoed(d.deriver.FindOwners(&rows[naming.RowIndex].TraceID), naming.Owner.Key)
	})
	for index := range rows {
		if row := &rows[index]; d.sequences[index] == 0 && row.CanLink() {
			d.sequences[index] = d.View.FindLinkedErasure(row, d.deriver.FindOwners(&row.TraceID))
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
func (d *Decoded) chooseMarker(traceID *[16]byte, key record.KeyID, sequence logpos.Sequence) (record.Owner, error) {
	// The stored rows of a retry may be from when none of its values was erased, and their link rows may be lost.
	if d.IsDuplicate && link.IsShared(d.deriver.FindOwners(traceID), key) {
		return link.NewSharedMarker(key), nil
	}
	links, err := d.View.FindLinks(d.View.Digester().DigestTrace(traceID))
	groups := d.View.Matcher().KeyGroups()
	if slices.ContainsFunc(links, func(found tombstone.Link) bool { return found.SharesKey(groups, key) }) {
		return link.NewSharedMarker(key), nil
	}
	return link.NewPendingMarker(key, sequence), err
}

// encodeDroppedLinks sets d.droppedLinks, which no replica could derive from the rows that stay (I13).
func (d *Decoded) encodeDroppedLinks(arrival time.Duration) error {
	var dropped []record.Naming
	for _, naming := range d.namings {
		if d.sequences[naming.RowIndex] != 0 {
			dropped = append(dropped, naming)
		}
	}
	rows, err := d.appendResentLinks(d.appendDisplacedRows(d.deriveLinkRows(d.View.Digester(), dropped, arrival), dropped))
	if err != nil {
		return err
	}
	if _, _, err := d.View.CheckRows(nil, rows); err != nil {
		return err
	}
	if rows = slices.DeleteFunc(rows, func(row record.Row) bool { return len(row.Owners) == 0 }); len(rows) > 0 {
		d.DroppedLinks = record.AppendBatch(nil, rows)
	}
	return nil
}

// appendResentLinks appends the rows of d.resentLinks, with a pending marker for each subject that is erased by now.
func (d *Decoded) appendResentLinks(dst []record.Row) ([]record.Row, error) {
	if len(d.resentLinks) == 0 {
		return dst, nil
	}
	if err := record.DecodeBatch(&d.logged, d.resentLinks); err != nil {
		return nil, err
	}
	for _, row := range d.logged.Rows {
		var owners []record.Owner
		for _, owner := range row.Owners {
			if sequence, isErased, err := d.View.Lookup(owner.Digest); err != nil {
				return nil, err
			} else if isErased {
				owner, d.erasedLinks = link.NewPendingMarker(owner.Key, sequence), append(d.erasedLinks, erasedLink{row.TraceID, sequence})
			}
			owners = link.AddOwner(owners, owner)
		}
		row.Owners = owners
		dst = append(dst, row)
	}
	return dst, nil
}

// removeMarkedRows removes and counts the rows with a sequence, and removes their namings.
func (d *Decoded) removeMarkedRows() {
	rows, namings := d.Batch.Rows, d.namings
	d.Batch.Rows, d.namings = rows[:0], namings[:0]
	var services serviceFinder
	for index, sequence := range d.sequences {
		for ; len(namings) > 0 && int(namings[0].RowIndex) == index; namings = namings[1:] {
			if sequence == 0 {
				d.namings = append(d.namings, record.Naming{Owner: namings[0].Owner, RowIndex: uint32(len(d.Batch.Rows))})
			}
		}
		if sequence == 0 {
			d.Batch.Rows = append(d.Batch.Rows, rows[index])
		} else if sequence != droppedSequence {
			d.Drops = append(d.Drops, logentry.DropCount{Sequence: sequence, Count: 1, Service: services.findService(d.View, rows[index].Resource)})
		}
	}
	clear(rows[len(d.Batch.Rows):])
	d.ErasedCount, d.Drops = len(d.Drops), logentry.CombineDrops(d.Drops)
}
