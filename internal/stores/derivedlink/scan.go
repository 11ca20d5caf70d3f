package derivedlink

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/storedir"
)

func compareHashes(first, second record.TraceDigest) int {
	return cmp.Compare(first.Hash(), second.Hash())
}

// Scan visits the link rows of the removed records of the sorted traces whose derived links are not
// committed yet. It compares only hashes, and calls visit once for each file. The rows are valid during the call.
func (q *Queue) Scan(traces []record.TraceDigest, visit func(rows []record.Row) error) error {
	var rows []record.Row
	for _, group := range q.copyGroups() {
		var err error
		if group.links == nil {
			// The links of a missing file are committed, and CommitOldest reports a damaged one.
			if group.links, err = q.appendStoredLinks(nil, &group); err != nil && !errors.Is(err, storedir.ErrDamaged) && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		rows = rows[:0]
		for _, derived := range group.links {
			if _, isSelected := slices.BinarySearchFunc(traces, derived.trace, compareHashes); isSelected {
				rows = append(rows, record.Row{Signal: record.Links, TraceID: derived.trace, Owners: derived.named})
			}
		}
		if err := visit(rows); err != nil {
			return err
		}
	}
	return nil
}

// copyGroups does not acquire fileMutex, so a stalled fsync does not delay it.
func (q *Queue) copyGroups() (groups []linkGroup) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, group := range q.groups {
		groups = append(groups, *group)
	}
	return groups
}
