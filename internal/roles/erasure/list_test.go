package erasure

import (
	"encoding/json"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func listAllSequences(reader control.Reader, request listRequest) (sequences []uint64, pageCount int, err error) {
	for request.Through = math.MaxUint64; request.Through != 0 && err == nil; pageCount++ {
		var erasures []erasureRecord
		erasures, request.Through, err = selectPage(reader, &request)
		for _, erasure := range erasures {
			sequences = append(sequences, erasure.sequence)
		}
	}
	return sequences, pageCount, err
}

func TestPeriodFilterIsExactAfterClockJumps(t *testing.T) {
	start := time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC)
	end := start.Add(time.Minute)
	insideTimes := []time.Time{start, end.Add(-1)}
	outsideTimes := []time.Time{start.Add(-1), end, start.AddDate(-60, 0, 0), start.AddDate(2, 0, 0)}
	for name, test := range map[string]struct{ chunkCount, chunkEntryCount, limit, expectedPageCount int }{
		"skipped erasures do not count for the scan limit": {1001, maxChunkEntryCount, maxListLimit, 1},
		"pages end within selected chunks":                 {21, 3, 2, 8},
		"page ends at a skipped chunk":                     {maxListScanCount + 21, 1, maxListLimit, 2},
	} {
		runOnEmptyLedger(t, func(_ *Service, tx *control.Tx) (err error) {
			random := rand.New(rand.NewPCG(1, 2))
			var expected []uint64
			current := chunk{Entries: make([]entry, test.chunkEntryCount)}
			for index := range test.chunkCount {
				times := outsideTimes
				if index%(test.chunkCount/4) == 0 {
					times = insideTimes
					for sequence := current.After + 1; sequence <= current.getThrough(); sequence++ {
						expected = append(expected, sequence)
					}
				}
				current.RequestedAt = times[random.IntN(len(times))].UnixNano()
				err = errors.Join(err, writeValue(tx, makeKey(entryPrefix, current.getThrough()), current))
				current.After = current.getThrough()
			}
			stateError := writeValue(tx, []byte(stateKey), ledgerState{Head: watermark.Stamp{Sequence: current.After}})
			actual, pageCount, listError := listAllSequences(tx, listRequest{Start: start, End: end, Limit: test.limit})
			if slices.Reverse(expected); !slices.Equal(actual, expected) || pageCount != test.expectedPageCount {
				t.Errorf("%s: listed %v in %d pages, expected %v in %d", name, actual, pageCount, expected, test.expectedPageCount)
			}
			return errors.Join(err, stateError, listError)
		})
	}
}

func FuzzParseChunkTime(f *testing.F) {
	f.Add(uint64(0), int64(math.MinInt64), "", uint(30))
	f.Add(uint64(math.MaxUint64), int64(1799416680000000000), strings.Repeat(`,"requested_at":1,`, 2), uint(0))
	f.Fuzz(func(t *testing.T, after uint64, requestedAt int64, reference string, truncatedLength uint) {
		parseChunkTime([]byte(reference))
		encoded, err := json.Marshal(chunk{After: after, RequestedAt: requestedAt, Entries: []entry{{Reference: reference}}})
		require.NoError(t, err)
		for version := range byte(valueVersion + 2) {
			value := append([]byte{version}, encoded...)
			if actual, isParsed := parseChunkTime(value); isParsed != (version >= 1 && version <= valueVersion) || isParsed && actual != requestedAt {
				t.Errorf("parseChunkTime(%q) = %d, %t, expected %d for a known version only", value, actual, isParsed, requestedAt)
			}
			value = value[:truncatedLength%uint(len(value))]
			if actual, isParsed := parseChunkTime(value); isParsed && actual != requestedAt {
				t.Errorf("parseChunkTime(%q) = %d, expected %d or no result", value, actual, requestedAt)
			}
		}
	})
}
