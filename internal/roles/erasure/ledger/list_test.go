package ledger

import (
	"encoding/json"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/testsupport/controltest"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func listAllSequences(reader control.Reader, request ListRequest) (sequences []logpos.Sequence, pageCount int, err error) {
	for request.Through = math.MaxUint64; request.Through != 0 && err == nil; pageCount++ {
		var erasures []Erasure
		erasures, request.Through, err = SelectPage(reader, &request)
		for _, erasure := range erasures {
			sequences = append(sequences, erasure.Sequence)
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
		"skipped erasures do not count for the scan limit": {1001, maxChunkEntryCount, MaxListLimit, 1},
		"pages end within selected chunks":                 {21, 3, 2, 8},
		"page ends at a skipped chunk":                     {maxListScanCount + 21, 1, MaxListLimit, 2},
	} {
		controltest.RunFirstCommand(t, func(tx *control.Tx) (err error) {
			random := rand.New(rand.NewPCG(1, 2))
			var expected []logpos.Sequence
			current := Chunk{Entries: make([]Entry, test.chunkEntryCount)}
			for index := range test.chunkCount {
				times := outsideTimes
				if index%(test.chunkCount/4) == 0 {
					times = insideTimes
					for sequence := current.After + 1; sequence <= current.GetThrough(); sequence++ {
						expected = append(expected, sequence)
					}
				}
				current.RequestedAt = times[random.IntN(len(times))].UnixNano()
				err = errors.Join(err, WriteValue(tx, MakeKey(EntryPrefix, uint64(current.GetThrough())), current))
				current.After = current.GetThrough()
			}
			stateError := WriteValue(tx, []byte(StateKey), State{Head: watermark.Stamp{Sequence: current.After}})
			actual, pageCount, listError := listAllSequences(tx, ListRequest{Start: start, End: end, Limit: test.limit})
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
		ParseChunkTime([]byte(reference))
		encoded, err := json.Marshal(Chunk{After: logpos.Sequence(after), RequestedAt: requestedAt, Entries: []Entry{{Reference: reference}}})
		require.NoError(t, err)
		for version := range byte(valueVersion + 2) {
			value := append([]byte{version}, encoded...)
			if actual, isParsed := ParseChunkTime(value); isParsed != (version >= 1 && version <= valueVersion) || isParsed && actual != requestedAt {
				t.Errorf("parseChunkTime(%q) = %d, %t, expected %d for a known version only", value, actual, isParsed, requestedAt)
			}
			value = value[:truncatedLength%uint(len(value))]
			if actual, isParsed := ParseChunkTime(value); isParsed && actual != requestedAt {
				t.Errorf("parseChunkTime(%q) = %d, expected %d or no result", value, actual, requestedAt)
			}
		}
	})
}
