package tombstone

import (
	"slices"

	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
)

// AddWithdrawnMarkers adds to the owner list owners a link.Withdrawn marker for each identity
// that row names under earlier rules and not under those of v. It scans row once for each rule version.
func (v *View) AddWithdrawnMarkers(owners []record.Owner, row *record.Row) ([]record.Owner, error) {
	changes := v.rules.changes
	if len(changes) == 1 {
		return owners, nil
	}
	named := v.Matcher().AppendNamedSubjects(nil, row)
	var earlier []record.Owner
	for _, change := range changes[:len(changes)-1] {
		matcher, err := v.MatcherAt(change.Sequence)
		if err != nil {
			return nil, err
		}
		earlier = matcher.AppendNamedSubjects(earlier[:0], row)
		for _, identity := range earlier {
			if matcher.KeyGroups().IsCountedIdentity(identity) && !slices.Contains(named, identity) {
				owners = link.AddOwner(owners, link.NewWithdrawnMarker(identity, false))
			}
		}
	}
	if reader := v.rules.getLegacyReader(); reader != nil {
		owners = reader.AddWithdrawnMarkers(owners, row, named)
	}
	return owners, nil
}

// getLegacyReader returns nil unless a matcher without the veto has stored owners in the cluster.
func (r *ruleVersions) getLegacyReader() *subject.LegacyReader {
	r.legacyReaderOnce.Do(func() {
		if slices.ContainsFunc(r.changes, func(change RuleChange) bool {
			return change.Rules.Upgrade != nil && change.Rules.Upgrade.MatcherVersion <= vetoMatcherVersion
		}) {
			r.legacyReader = subject.NewLegacyReader(r.matcher)
		}
	})
	return r.legacyReader
}
