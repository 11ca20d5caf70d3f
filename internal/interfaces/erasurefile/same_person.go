package erasurefile

import (
	"slices"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/records/record"
)

// markSamePerson sets the samePersonLine of each of rows that has the personKey value of an earlier row, or that has none
// and only subjects of one earlier row. Two people can share a device or a name, so one such subject is not enough.
// It skips the rows without a value in isSelectedValue, which holds results of foldValue.
func (r *fileReader) markSamePerson(rows []fileRow, isSelectedValue map[string]bool) {
	resolvedPersonKey, _ := r.matcher.ResolveKey(personKey)
	isSelected := func(item client.Subject) bool { return isSelectedValue[foldValue(item.Value)] }
	firstLines := map[record.SubjectDigest]int{}
	for index := range rows {
		row := &rows[index]
		if row.err != nil || !slices.ContainsFunc(row.request.Subjects, isSelected) {
			continue
		}
		var subjectLines, personLines []int
		for _, item := range row.request.Subjects {
			line := row.line
			if digest, err := r.matcher.DigestSubject(item.Key, item.Value); err == nil && firstLines[digest] != 0 {
				line = firstLines[digest]
			} else if err == nil {
				firstLines[digest] = line
			}
			subjectLines = append(subjectLines, line)
			if key, _ := r.matcher.ResolveKey(item.Key); key == resolvedPersonKey {
				personLines = append(personLines, line)
			}
		}
		if len(personLines) > 0 {
			subjectLines = personLines
		}
		if lines := slices.Compact(subjectLines); len(lines) == 1 && lines[0] != row.line {
			row.samePersonLine = lines[0]
		}
	}
}
