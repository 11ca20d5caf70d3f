package tombstone

import (
	"cmp"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
)

// MayHaveRemoved reports whether the erasures with a link tombstone for the trace of row may have removed a stored
// copy of it, although CheckRow keeps row. That copy can have had their subjects as its only owners.
func (v *View) MayHaveRemoved(row *record.Row) (bool, error) { return v.checkEarlierCopy(row, true) }

// MayHaveRemovedWithoutOwners is MayHaveRemoved for a copy that no round has taken.
func (v *View) MayHaveRemovedWithoutOwners(row *record.Row) (bool, error) {
	return v.checkEarlierCopy(row, false)
}

func (v *View) checkEarlierCopy(row *record.Row, mayHaveOwners bool) (mayBeRemoved bool, _ error) {
	findLinks := v.FindLinks
	if mayHaveOwners {
		findLinks = v.findAllLinks
	}
	links, err := findLinks(v.Digester().DigestTrace(&row.TraceID))
	if err != nil {
		return false, err
	}
	var asOwners []Link
	for _, found := range links {
		if found.WasAlwaysVetoed || found.IsShared && !mayHaveOwners {
			continue
		}
		// A shared trace has no tombstone for some of its erased subjects. Those before an expired link entry precede the copy.
		if found.IsShared && !found.IsVetoed {
			return v.mayBeLinkedSince(row, min(v.ExpiredLinkSequence(), found.Erasure))
		}
		// A pending marker is no owner, and a stored mention has its own tombstone. Only cluster version 3 sets WasAlwaysVetoed for it.
		if found.IsVetoed && !found.InvalidatesOwner && link.GetKind(found.Owner) == link.Pending && v.Matcher().KeyGroups().GetGroup(found.Owner.Key).Level == link.Mention {
			continue
		}
		if found.InvalidatesOwner && link.GetKind(found.Owner) == link.Subject {
			if found.Erasure, _, err = v.Lookup(found.Owner.Digest); err != nil {
				return false, err
			}
			// Every copy has lost the owner before its erasure. See removeInvalidatedOwners.
			if found.Erasure == 0 || found.Erasure > found.Sequence {
				continue
			}
		}
		// A round that preceded the veto of a mention, or the deferral of a link, has stored that as an owner.
		found.Sequence, found.Protection, found.IsShared, found.IsVetoed, found.InvalidatesOwner = found.Erasure, 0, false, false, false
		asOwners = append(asOwners, found)
	}
	sequence, err := v.LimitToStoredRecords(0).checkLinks(new(*row), asOwners)
	return sequence != 0, err
}

// MayBeLinked reports whether an erasure can have removed or dropped an earlier copy of row for its trace, whatever that has named.
// It is false for a row with the identity of a person who is not erased, and needs no link tombstone.
func (v *View) MayBeLinked(row *record.Row) (bool, error) { return v.mayBeLinkedSince(row, 0) }

// mayBeLinkedSince is MayBeLinked for the erasures from sequence on. None of them removes a row that has, under each version
// of the rules since, an identity of user.id or of another party that is no erased ID with affixes. See linkCheck.isLinked.
func (v *View) mayBeLinkedSince(row *record.Row, sequence logpos.Sequence) (bool, error) {
	if !row.CanLink() {
		return false, nil
	}
	firstErasure, err := v.findFirstErasure()
	if err != nil {
		return false, err
	}
	// A recovery of the controllers adopts earlier erasures under later sequences.
	if firstErasure >= MinSequenceGap {
		firstErasure = 0
	}
	changes := v.rules.changes
	for _, change := range changes[countChangesThrough(changes, max(sequence, firstErasure))-1:] {
		matcher, compileError := v.MatcherAt(change.Sequence)
		if compileError != nil {
			return false, compileError
		}
		named := matcher.AppendNamedSubjectsInTrace(nil, row, func(stem record.SubjectDigest) bool {
			_, isErased, lookupError := v.Lookup(stem)
			err = cmp.Or(err, lookupError)
			return isErased
		})
		// No identity has link.UnusedKey, so what keeps a row against that key does so against each.
		isKept := matcher.KeyGroups().KeepsRecord(named, link.UnusedKey, 0)
		if changes[len(changes)-1].Rules.ReplacesLegacyMatcher(change.Rules) {
			isKept = matcher.KeyGroups().NamesKeyOrOtherParty(named, link.UnusedKey)
		}
		if !isKept || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}

// findFirstErasure returns the sequence of the first tombstone, or that of v if it has none.
func (v *View) findFirstErasure() (logpos.Sequence, error) {
	sequence := logpos.Sequence(v.rules.firstErasure.Load())
	if sequence != 0 || v.CountAfter(0) == 0 {
		return cmp.Or(sequence, v.stamp.Sequence), nil
	}
	err := v.scanAfter(0, func(delta Delta) bool {
		if len(delta.Tombstones) > 0 {
			sequence = delta.Tombstones[0].Sequence
			v.rules.firstErasure.Store(uint64(sequence))
		}
		return sequence == 0
	})
	return sequence, err
}
