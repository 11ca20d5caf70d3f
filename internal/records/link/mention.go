package link

import (
	"slices"

	"github.com/torvik/tombline/internal/records/record"
)

// A mention links its trace because that has no identity. No read of several partitions is a consistent cut: it can have
// a mention, and lack an identity that was acknowledged earlier. Only a read that starts after a mention was logged confirms it.

// IsMention reports whether owner is a subject that an identity would veto.
func (g KeyGroups) IsMention(owner record.Owner) bool {
	return owner.Key != PersonKey && GetKind(owner) == Subject && g.GetGroup(owner.Key).Level == Mention
}

// IsLinkedByMention reports whether the subjects of key are mentions that are Linked to the trace with the owner list owners.
func (g KeyGroups) IsLinkedByMention(owners []record.Owner, key record.KeyID) bool {
	return key != PersonKey && g.GetGroup(key).Level == Mention && g.DecideLink(owners, key) == Linked
}

// MergeLaterRead is MergeOwners for later, the result of a read that has started after all of owners were logged. Nothing
// confirms the mentions that only later has, so they count towards MaxValueCount, and are omitted unless they are vetoed.
func (g KeyGroups) MergeLaterRead(owners, later []record.Owner) []record.Owner {
	return g.RemoveUnconfirmedMentions(MergeOwners(slices.Clone(owners), later), owners)
}

// RemoveUnconfirmedMentions returns the owner list merged, in new memory, without the mentions that are neither in confirmed nor vetoed.
func (g KeyGroups) RemoveUnconfirmedMentions(merged, confirmed []record.Owner) []record.Owner {
	return slices.DeleteFunc(slices.Clone(merged), func(owner record.Owner) bool {
		return g.IsMention(owner) && !slices.Contains(confirmed, owner) && !g.IsVetoed(merged, owner.Key)
	})
}
