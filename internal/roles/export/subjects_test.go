package export

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
)

func TestSubjectFilterKeepsSubjectsWhenItsListOverflows(t *testing.T) {
	const rowCount = 1000
	random, rows := rand.New(rand.NewPCG(1, 2)), make([]record.Row, 2*rowCount)
	for index := range rows {
		rows[index].Subjects = make([]record.SubjectDigest, 1)
		binary.LittleEndian.PutUint64(rows[index].Subjects[0][:], random.Uint64())
	}
	filter, addedCount := newSubjectFilter(rowCount), 0
	for block := range slices.Chunk(rows[:rowCount], 10) {
		filter.addSubjects(block)
		addedCount += len(block)
		falsePositiveCount := 0
		for index := range rows {
			if isFound := filter.mayContain(rows[index].Subjects[0]); index < addedCount && !isFound {
				t.Fatalf("the filter lacks subject %d of %d", index, addedCount)
			} else if index >= addedCount && isFound {
				falsePositiveCount++
			}
		}
		if falsePositiveCount > 5 {
			t.Fatalf("%d subjects give %d false positives, expected at most 5", addedCount, falsePositiveCount)
		}
	}
	if filter.fingerprints != nil {
		t.Error("the filter has its list, expected only a Bloom filter")
	}
}
