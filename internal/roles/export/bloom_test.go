package export

import (
	"crypto/sha256"
	"encoding/binary"
	"runtime/debug"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
)

func makeTestDigest(number int) record.SubjectDigest {
	hash := sha256.Sum256(binary.AppendUvarint(nil, uint64(number)))
	return record.SubjectDigest(hash[:16])
}

func TestFilterStaysSelectiveForRowsWithManyValues(t *testing.T) {
	const rowCount, probeCount = 5000, 20_000
	for _, test := range []struct {
		valueCount, expectedRowCount int
		memoryLimit                  int64
	}{{1, rowCount, 0}, {16, rowCount, 0}, {100, rowCount, 0}, {16, rowCount / 2, 0}, {16, rowCount, 1}} {
		var manager Manager
		filter := manager.newSubjectFilter(int64(test.expectedRowCount))
		rows := make([]record.Row, rowCount)
		for index := range rowCount * test.valueCount {
			rows[index/test.valueCount].Subjects = append(rows[index/test.valueCount].Subjects, makeTestDigest(index))
		}
		if test.memoryLimit > 0 {
			defer debug.SetMemoryLimit(debug.SetMemoryLimit(test.memoryLimit))
		}
		filter.addDigests(rows)
		hitCount := 0
		for index := range rowCount*test.valueCount + probeCount {
			if isHit := filter.mayContain(makeTestDigest(index)); index >= rowCount*test.valueCount && isHit {
				hitCount++
			} else if index < rowCount*test.valueCount && !isHit {
				t.Fatalf("%+v: the filter lacks digest %d", test, index)
			}
		}
		maxBytes := int64(2 * rowCount * test.valueCount)
		if test.memoryLimit > 0 {
			maxBytes = 0
		} else if hitCount > probeCount/20 {
			t.Errorf("%+v: %d of %d absent digests hit, expected at most 5%%", test, hitCount, probeCount)
		}
		if addedBytes := manager.filterLayerBytes.Load(); addedBytes > maxBytes {
			t.Errorf("%+v: the added layers have %d bytes, expected at most %d", test, addedBytes, maxBytes)
		}
		if filter.release(); manager.filterLayerBytes.Load() != 0 {
			t.Errorf("%+v: %d bytes are charged after the release, expected 0", test, manager.filterLayerBytes.Load())
		}
	}
}
