package subject

import "github.com/torvik/tombline/internal/records/record"

// PreventsLink is link.KeyGroups.KeepsRecord in a trace without a link.Protection.
func (m *Matcher) PreventsLink(named []record.Owner, key record.KeyID) bool {
	return m.keyGroups.KeepsRecord(named, key, 0)
}
