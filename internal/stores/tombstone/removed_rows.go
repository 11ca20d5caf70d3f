package tombstone

import "github.com/torvik/tombline/internal/records/record"

// MayHaveRemoved reports whether the erasures with a link tombstone for the trace of row may have removed a stored
// copy of it, although CheckRow keeps row. That copy can have had their subjects as its only owners.
func (v *View) MayHaveRemoved(row *record.Row) (bool, error) { return v.checkEarlierCopy(row, true) }

// MayHaveRemovedWithoutOwners is MayHaveRemoved for a copy that no round has taken.
func (v *View) MayHaveRemovedWithoutOwners(row *record.Row) (bool, error) {
	return v.checkEarlierCopy(row, false)
}

func (v *View) checkEarlierCopy(row *record.Row, mayHaveOwners bool) (mayBeRemoved bool, _ error) {
	links, err := v.FindLinks(v.Digester().DigestTrace(&row.TraceID))
	if err != nil {
		return false, err
	}
	var asOwners []Link
	for _, found := range links {
		if found.WasAlwaysVetoed || found.IsShared && !mayHaveOwners {
			continue
		}
		// A shared trace has no tombstone for some of its erased subjects, and a release has no verdict.
		if found.IsShared && (!found.IsVetoed || found.InvalidatesOwner) {
			return true, nil
		}
		// A round that preceded the veto of a mention has stored that as an owner.
		found.Sequence, found.Protection, found.IsShared, found.IsVetoed = found.Erasure, 0, false, false
		asOwners = append(asOwners, found)
	}
	sequence, err := v.LimitToStoredRecords(0).checkLinks(new(*row), asOwners)
	return sequence != 0, err
}
