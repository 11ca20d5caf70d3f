package ledger

import (
	"cmp"
	"strings"
	"time"
	"unicode"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/replication/control"
)

const (
	// MaxListLimit is the highest ListRequest.Limit.
	MaxListLimit = 1000
	// maxListScanCount bounds the erasures that one page examines.
	maxListScanCount = 100_000
	// skippedBytesPerScanCount is how many bytes of a chunk outside the period count as one examined erasure.
	skippedBytesPerScanCount = 1024
)

// ListRequest selects one page of erasures.
type ListRequest struct {
	State     string `json:"state"`
	Reference string `json:"reference"`
	// Search is a result of FoldReference.
	Search string `json:"search,omitempty"`
	// Start and End are those of client.ErasureFilter.
	Start time.Time `json:"start,omitzero"`
	End   time.Time `json:"end,omitzero"`
	// Through is the highest sequence to list.
	Through logpos.Sequence `json:"through"`
	Limit   int             `json:"limit"`
}

// FoldReference returns the letters and digits of text in lower case, so that "case 1042" finds CASE-1042.
func FoldReference(text string) string {
	return strings.Map(func(character rune) rune {
		if !unicode.IsLetter(character) && !unicode.IsDigit(character) {
			return -1
		}
		return unicode.ToLower(character)
	}, text)
}

// selectIndex returns the prefix of the keys to scan for request, and whether its reference is compared in any letter case.
// Both indexes have one key for each chunk, which ends in its last sequence.
func selectIndex(reader control.Reader, request *ListRequest) (prefix string, foldsCase bool, err error) {
	if request.Reference == "" {
		return EntryPrefix, false, nil
	}
	exact, isIndexed := MakeKey(ReferencePrefix, HashReference(request.Reference)), false
	err = reader.Scan(exact, control.PrefixEnd(exact), false, func(_, _ []byte) bool { isIndexed = true; return false })
	if isIndexed {
		return string(exact), false, err
	}
	return EntryPrefix, true, err
}

func (r *ListRequest) containsTime(unixNanoseconds int64) bool {
	requestedAt := ConvertTime(unixNanoseconds)
	return !requestedAt.Before(r.Start) && (r.End.IsZero() || requestedAt.Before(r.End))
}

func (r *ListRequest) selects(state State, erasure Erasure, foldsCase bool) bool {
	return !erasure.Relocation.MarksDuplicate() && r.containsTime(erasure.RequestedAt) &&
		(r.Reference == "" || erasure.Reference == r.Reference || foldsCase && strings.EqualFold(erasure.Reference, r.Reference)) &&
		(r.Search == "" || strings.Contains(FoldReference(erasure.Reference), r.Search)) &&
		(r.State == "" || state.Completed.Covers(erasure.GetRequiredStamp()) == (r.State == client.ErasureCompleted))
}

// SelectPage returns the erasures of one page and erasure.listResponse.NextThrough. A clock jump or a restore
// puts request times in any order, so it checks the time of every chunk (journal/decisions/erasure-ledger.md).
func SelectPage(reader control.Reader, request *ListRequest) (erasures []Erasure, nextThrough logpos.Sequence, err error) {
	state, stateError := ReadState(reader)
	prefix, foldsCase, err := selectIndex(reader, request)
	if err = cmp.Or(stateError, err); err != nil {
		return nil, 0, err
	}
	after, through := logpos.Sequence(0), min(request.Through, state.Head.Sequence)
	switch request.State {
	case client.ErasureBlocked:
		if after, err = FindOpenStart(reader, state); err != nil {
			return nil, 0, err
		}
	case client.ErasureCompleted:
		through = min(through, state.Completed.Sequence)
	}
	var chunkError error
	scanCount := 0
	err = reader.Scan(MakeKey(prefix, uint64(after+1)), MakeKey(prefix, uint64(max(after, through)+maxChunkEntryCount)), true, func(key, value []byte) bool {
		// A key of the reference index has no value, so its chunk is always decoded.
		if requestedAt, isParsed := ParseChunkTime(value); isParsed && !request.containsTime(requestedAt) {
			if scanCount >= maxListScanCount {
				nextThrough = min(through, logpos.Sequence(GetLastNumber(key)))
				return false
			}
			scanCount += 1 + len(value)/skippedBytesPerScanCount
			return true
		}
		var current Chunk
		if _, chunkError = ReadValue(reader, MakeKey(EntryPrefix, GetLastNumber(key)), &current); chunkError != nil {
			return false
		}
		for sequence := min(through, current.GetThrough()); sequence > max(after, current.After); sequence-- {
			erasure := current.GetErasure(sequence)
			isSelected := request.selects(state, erasure, foldsCase)
			if scanCount++; scanCount > maxListScanCount || (isSelected && len(erasures) == request.Limit) {
				nextThrough = sequence
				return false
			}
			if isSelected {
				erasures = append(erasures, erasure)
			}
		}
		return true
	})
	return erasures, nextThrough, cmp.Or(err, chunkError)
}
