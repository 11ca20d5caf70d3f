package store

import (
	"bytes"
	"errors"
	"io/fs"
	"slices"

	"github.com/torvik/tombline/internal/records/record"
)

// ScanDerivedLinks visits the link rows of the removed records of the sorted traces whose derived links
// are not settled yet, in every set. It calls visit once for each file, and the rows are valid during the call.
func (m *Manager) ScanDerivedLinks(traces []record.TraceDigest, visit func(rows []record.Row) error) error {
	compareTraces := func(first, second record.TraceDigest) int { return bytes.Compare(first[:], second[:]) }
	var rows []record.Row
	for _, s := range m.listSets() {
		for _, group := range s.copyDerivedLinkGroups() {
			var err error
			if group.links == nil {
				// A missing file is settled, and runLinkSettlement reports a damaged one.
				if group.links, err = s.appendStoredLinks(nil, &group); err != nil && !errors.Is(err, errDamaged) && !errors.Is(err, fs.ErrNotExist) {
					return err
				}
			}
			rows = rows[:0]
			for _, derived := range group.links {
				if _, isSelected := slices.BinarySearchFunc(traces, derived.trace, compareTraces); isSelected {
					rows = append(rows, record.Row{Signal: record.Links, TraceID: derived.trace, Owners: derived.named})
				}
			}
			if err := visit(rows); err != nil {
				return err
			}
		}
	}
	return nil
}

// copyDerivedLinkGroups does not acquire fileMutex, so a stalled fsync does not delay it.
func (s *Set) copyDerivedLinkGroups() (groups []derivedLinkGroup) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, group := range s.derivedLinks.groups {
		groups = append(groups, *group)
	}
	return groups
}
