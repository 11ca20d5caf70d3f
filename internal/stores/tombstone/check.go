package tombstone

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
)

// CheckRow applies the tombstones and link tombstones of v to row, whose Subjects must be
// set. It returns the earliest erasure that matches the row, else the earliest to which it
// is linked, else 0. A row that stays loses its erased exemplars and owners: Rest, Subjects
// or Owners is then a new slice. A link row always stays, and loses its settled owners.
func (v *View) CheckRow(row *record.Row) (sequence logpos.Sequence, err error) {
	if row.Signal == record.Links {
		_, err := v.settleOwners(row)
		return 0, err
	}
	if sequence, err = v.RemoveErasedExemplars(row); sequence != 0 || err != nil || !row.CanLink() {
		return sequence, err
	}
	links, err := v.findTraceLinks(&row.TraceID, v.set.digester.HashTrace(&row.TraceID))
	if err != nil {
		return 0, err
	}
	return v.checkLinks(row, links)
}

// CheckTrace reports whether the trace with traceID has a link tombstone, and whether
// CheckRow is sure to erase each of its spans and log records that names no subject.
func (v *View) CheckTrace(traceID *[16]byte) (hasLinks, erasesUnnamed bool, err error) {
	links, err := v.findTraceLinks(traceID, v.set.digester.HashTrace(traceID))
	return len(links) > 0, slices.ContainsFunc(links, func(found Link) bool {
		// After a gap, rules that a recovery has lost may find a name. See preventsLinkUnderLostRules.
		return v.scope.isErasedBy(&found) && v.stamp.Rules < found.Sequence+MinSequenceGap
	}), err
}

// CheckRows is CheckRow for each row, and faster than calling that in a loop. It returns one
// sequence for each row, reusing the capacity of buffer, and whether it removed or edited any.
func (v *View) CheckRows(buffer []logpos.Sequence, rows []record.Row) (sequences []logpos.Sequence, isChanged bool, err error) {
	sequences, matchCount, err := v.FindErasures(buffer, rows)
	for index := 0; err == nil && matchCount > 0 && index < len(rows); index++ {
		if sequences[index] != 0 && rows[index].Signal == record.Metrics {
			sequences[index], err = v.RemoveErasedExemplars(&rows[index])
		}
	}
	isChanged = matchCount > 0
	for start := 0; err == nil && start < len(rows); start += prefetchRowCount {
		end := min(start+prefetchRowCount, len(rows))
		var isChunkChanged bool
		isChunkChanged, err = v.checkChunkLinks(sequences[start:end], rows[start:end])
		isChanged = isChanged || isChunkChanged
	}
	return sequences, isChanged, err
}

// checkChunkLinks completes the check of at most prefetchRowCount rows, for those whose sequence is 0.
func (v *View) checkChunkLinks(sequences []logpos.Sequence, rows []record.Row) (isChanged bool, err error) {
	var hashes [prefetchRowCount]uint64
	state := v.set.links.state.Load()
	hasLinks := len(state.entries) > 0
	if hasLinks {
		keys := make([]linkSlot, 0, prefetchRowCount)
		for index := range rows {
			if index > 0 && rows[index].TraceID == rows[index-1].TraceID {
				hashes[index] = hashes[index-1]
			} else {
				hashes[index] = v.set.digester.HashTrace(&rows[index].TraceID)
				keys = append(keys, computeSlotKey(hashes[index]))
			}
		}
		state.prefetch(keys)
	}
	var traceID [16]byte
	var links []Link
	for index := 0; err == nil && index < len(rows); index++ {
		row := &rows[index]
		if row.Signal == record.Links {
			var isSettled bool
			isSettled, err = v.settleOwners(row)
			isChanged = isChanged || isSettled
		}
		if sequences[index] != 0 || !row.CanLink() {
			continue
		}
		if hasLinks && row.TraceID != traceID {
			traceID = row.TraceID
			links, err = v.findTraceLinks(&row.TraceID, hashes[index])
		}
		if ownerCount := len(row.Owners); err == nil && ownerCount+len(links) > 0 {
			sequences[index], err = v.checkLinks(row, links)
			isChanged = isChanged || sequences[index] != 0 || len(row.Owners) != ownerCount
		}
	}
	return isChanged, err
}

// checkLinks is CheckRow for a span or log record that matches no tombstone. links are those of its trace.
func (v *View) checkLinks(row *record.Row, links []Link) (logpos.Sequence, error) {
	var earliestSequence logpos.Sequence
	owners, err := v.forEachLinkedErasure(row, links, func(sequence logpos.Sequence) { earliestSequence = min(cmp.Or(earliestSequence, sequence), sequence) })
	if err != nil {
		return 0, err
	}
	if earliestSequence == 0 {
		row.Owners = owners
	}
	return earliestSequence, nil
}

// forEachLinkedErasure visits the erasure of each owner of row, and of each of links, to which row is
// linked. It returns the owners that are neither erased nor released, in new memory if they are not all.
func (v *View) forEachLinkedErasure(row *record.Row, links []Link, visit func(sequence logpos.Sequence)) (owners []record.Owner, err error) {
	if owners, err = v.removeInvalidatedOwners(row.Owners, links); err != nil {
		return nil, err
	}
	check, lastLinkingSequence := linkCheck{view: v, row: row}, v.getLastLinkingSequence(row)
	for index, owner := range slices.Backward(owners) {
		erasure, isErased, err := v.Lookup(owner.Digest)
		if err != nil {
			return nil, err
		}
		if !isErased {
			continue
		}
		owners = slices.Concat(owners[:index], owners[index+1:])
		if isVetoed, err := check.isVetoed(owner.Key, erasure); err != nil {
			return nil, err
		} else if isVetoed || erasure > lastLinkingSequence {
			continue
		}
		protection := v.Matcher().KeyGroups().FindProtection(row.Owners, owner.Key) | findReleasedProtection(links, erasure)
		if isLinked, err := check.isLinked(owner.Key, protection, erasure, erasure); err != nil {
			return nil, err
		} else if isLinked {
			visit(erasure)
		}
	}
	for index := range links {
		found := &links[index]
		if !v.scope.isErasedBy(found) || found.Sequence > lastLinkingSequence || v.isRefutedByOwners(found, row.Owners) {
			continue
		}
		protection := found.Protection | v.Matcher().KeyGroups().FindProtection(row.Owners, found.Owner.Key)
		if isLinked, err := check.isLinked(found.Owner.Key, protection, found.Erasure, found.Sequence); err != nil {
			return nil, err
		} else if isLinked {
			visit(found.Erasure)
		}
	}
	return owners, nil
}

// getLastLinkingSequence returns the last entry that can remove row for its trace. From the upgrade
// on a placeholder is no trace, also in a segment that its scan has not reached.
func (v *View) getLastLinkingSequence(row *record.Row) logpos.Sequence {
	if otlp.HasPlaceholderTraceID(row) {
		return cmp.Or(v.Matcher().GetTraceUpgradeVersion(), math.MaxUint64)
	}
	return math.MaxUint64
}

// FindLinkedErasure returns the earliest erasure to which the pending markers among owners, the owner list of the trace
// of row in its batch, link that row, or 0. row.Subjects must be set. It leaves the marker of a mention to its link
// tombstone, because an identity in an earlier batch may veto it.
func (v *View) FindLinkedErasure(row *record.Row, owners []record.Owner) (earliestSequence logpos.Sequence) {
	if !slices.ContainsFunc(owners, func(owner record.Owner) bool { return link.GetKind(owner) == link.Pending }) {
		return 0 // The check below takes an allocation.
	}
	groups, check := v.Matcher().KeyGroups(), linkCheck{view: v, row: row}
	for _, owner := range owners {
		if link.GetKind(owner) != link.Pending || groups.GetGroup(owner.Key).Level != link.Identity {
			continue
		}
		erasure := link.GetMarkerNumber(owner)
		if earliestSequence != 0 && erasure >= uint64(earliestSequence) || groups.DecideLink(owners, owner.Key) != link.Linked {
			continue
		}
		// After a failed lookup, the link tombstone of the marker removes the row.
		if isLinked, _ := check.isLinked(owner.Key, groups.FindProtection(owners, owner.Key), logpos.Sequence(erasure), max(v.stamp.Sequence, v.stamp.Rules)); isLinked {
			earliestSequence = logpos.Sequence(erasure)
		}
	}
	return earliestSequence
}

// ForEachErasure visits each erasure that matches row or to which it is linked, some
// more than once. It does not edit row, whose Subjects must be set.
func (v *View) ForEachErasure(row *record.Row, visit func(sequence logpos.Sequence)) (err error) {
	if row.CanLink() {
		var links []Link
		if links, err = v.findTraceLinks(&row.TraceID, v.set.digester.HashTrace(&row.TraceID)); err == nil {
			_, err = v.forEachLinkedErasure(row, links, visit)
		}
	}
	for index := 0; err == nil && index < len(row.Subjects); index++ {
		var sequence logpos.Sequence
		if sequence, _, err = v.Lookup(row.Subjects[index]); sequence != 0 {
			visit(sequence)
		}
	}
	return err
}

// settleOwners removes from a link row the owners that a link tombstone settles, and
// reports whether there were any. The tombstone of a shared trace leaves the shared marker.
func (v *View) settleOwners(row *record.Row) (isChanged bool, err error) {
	if len(row.Owners) == 0 {
		return false, nil
	}
	links, err := v.FindOwnerLinks(row.TraceID, row.Owners)
	isChanged = applyTraceLinks(row, links)
	// row.Owners is replaced and never edited, so the loop sees the original list.
	for _, owner := range row.Owners {
		if err != nil {
			break
		}
		var subjectLinks []Link
		if subjectLinks, err = v.FindLinks(record.TraceDigest(owner.Digest)); applySubjectLinks(row, owner, subjectLinks) {
			// Discovery may have settled the marker of an earlier check of this row.
			applyTraceLinks(row, links)
			isChanged = true
		}
	}
	return isChanged, err
}

// applyTraceLinks removes from the link row the owners that links, those of its trace, settle.
func applyTraceLinks(row *record.Row, links []Link) (isChanged bool) {
	for index := range links {
		current := &links[index]
		isSettled := func(owner record.Owner) bool { return current.settles(owner, time.Duration(row.Time)) }
		if !slices.ContainsFunc(row.Owners, isSettled) {
			continue
		}
		row.Owners, isChanged = slices.DeleteFunc(slices.Clone(row.Owners), isSettled), true
		if current.IsShared && !current.IsVetoed {
			// Other rows, which discovery does not read, may have the remaining subjects too.
			row.Owners = link.InsertSharedMarker(row.Owners, current.Owner.Key)
		}
	}
	return isChanged
}

// applySubjectLinks removes owner from the link row if links has a result of NewSubjectLink. No clock decides
// that. The arrival decides only whether a pending marker keeps the link for a later discovery (I13).
func applySubjectLinks(row *record.Row, owner record.Owner, links []Link) (isChanged bool) {
	index := slices.IndexFunc(links, func(found Link) bool { return found.IsSubjectLink() })
	if index < 0 {
		return false
	}
	row.Owners = slices.DeleteFunc(slices.Clone(row.Owners), func(other record.Owner) bool { return other == owner })
	if time.Duration(row.Time) > links[index].SettledThrough {
		row.Owners = link.AddOwner(row.Owners, link.NewPendingMarker(owner.Key, links[index].Erasure))
	}
	return true
}
