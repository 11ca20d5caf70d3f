package tombstone

import (
	"sort"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
)

// protection decides whether what row names keeps it in the trace of an erased subject. It scans row at most once under the current rules.
type protection struct {
	view      *View
	row       *record.Row
	named     []record.Owner
	isScanned bool
}

// preventsLink reports whether the row stays despite the tombstone or link tombstone with sequence for a subject of key.
// Some copies may have applied that before an upgrade or a merge of keys, so a value of another key counts only if it did then.
func (p *protection) preventsLink(key record.KeyID, sequence uint64) (bool, error) {
	current, changes := p.view.Matcher(), p.view.rules.changes
	if !p.isScanned && len(p.row.Subjects) > 0 {
		p.named, p.isScanned = current.AppendNamedSubjects(nil, p.row), true
	}
	if !current.PreventsLink(p.named, key) {
		return false, nil
	}
	changeCount := max(sort.Search(len(changes), func(index int) bool { return changes[index].Sequence > sequence }), 1)
	if changeCount == len(changes) || current.NamesKeyOrOtherParty(p.named, key) {
		return true, nil
	}
	earlier := changes[changeCount-1]
	if hasCurrentUpgrade(changes[len(changes)-1].Rules) && !hasCurrentUpgrade(earlier.Rules) {
		return false, nil
	}
	matcher, err := p.view.MatcherAt(earlier.Sequence)
	return err == nil && matcher.PreventsLink(matcher.AppendNamedSubjects(nil, p.row), key), err
}

func hasCurrentUpgrade(rules subject.Rules) bool {
	return rules.Upgrade != nil && rules.Upgrade.MatcherVersion == subject.MatcherVersion
}
