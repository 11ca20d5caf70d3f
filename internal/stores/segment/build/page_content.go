package build

import (
	"slices"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/match"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

const maxRetestedTokenCount = 32

// pageIndexEntries holds the entries of one page in the indexBuilders of a Writer.
type pageIndexEntries struct{ subjects, traces []uint64 }

// PageContent identifies the subjects, owners and traces of the rows of a page to Writer.HasCandidate. It is
// the page number, and then ID*page.TokenColumnCount+column for each dictionary entry that can have an inherited token.
type PageContent []uint32

// candidatePrefilter is the filter of predicate. Each new
// erasure tests all the millions of entries that a merge has written.
type candidatePrefilter struct {
	*match.HashFilter
	predicate *match.Predicate
	// isUnlisted holds the elements of a PageContent with over maxRetestedTokenCount tokens, none of which is a candidate.
	isUnlisted map[uint32]bool
}

func newCandidatePrefilter(predicate *match.Predicate) candidatePrefilter {
	filter := predicate.Filter
	if filter == nil {
		filter = match.NewHashFilter(predicate.Fingerprints, predicate.TraceHashes)
	}
	return candidatePrefilter{filter, predicate, map[uint32]bool{}}
}

// indexPage adds the page of w.encoder, with its concatenated traceIDs, to the indexes.
func (w *Writer) indexPage(traceIDs []byte) {
	number, signal := uint64(len(w.pages)), w.encoder.Entry.Signal
	subjects, traces := &w.subjectEntries, &w.traceEntries
	if signal == record.Links {
		traces = &w.linkEntries
	}
	subjectStart, traceStart := len(subjects.Current), len(traces.Current)
	subjects.Current = w.encoder.AppendFingerprints(subjects.Current)
	for index, fingerprint := range subjects.Current[subjectStart:] {
		subjects.Current[subjectStart+index] = fingerprint<<page.NumberBits | number
	}
	for ; len(traceIDs) >= 16; traceIDs = traceIDs[16:] {
		traces.Current = append(traces.Current, page.FingerprintTrace(page.HashRowTrace(signal, (*[16]byte)(traceIDs), w.options.IndexKey), 0)<<page.NumberBits|number)
	}
	w.entriesByPage = append(w.entriesByPage, pageIndexEntries{subjects.EndPage(subjectStart), traces.EndPage(traceStart)})
}

// listPageContent returns the argument of OnPage for the page of w.encoder.
func (w *Writer) listPageContent() PageContent {
	content := append(w.pageContent[:0], uint32(len(w.entriesByPage)-1))
	for column := range uint32(page.TokenColumnCount) {
		if w.tokens[column].byID.isEmpty() {
			continue
		}
		var listed [512]uint32
		for _, id := range w.encoder.Symbols[column].IDs {
			if slot := &listed[id%uint64(len(listed))]; *slot != uint32(id) {
				content, *slot = append(content, uint32(id)*page.TokenColumnCount+column), uint32(id)
			}
		}
	}
	w.pageContent = content
	return content
}

// HasCandidate reports, until Finish, whether a page of w with content can hold a row that erased matches.
func (w *Writer) HasCandidate(content PageContent, erased *match.Predicate) bool {
	entries := w.entriesByPage[content[0]]
	if erased.Candidates&match.AnySubject != 0 && len(entries.subjects)+len(content) > 1 || erased.Candidates&match.AnyTrace != 0 && len(entries.traces) > 0 {
		return true
	}
	if w.prefilter.predicate != erased {
		w.prefilter = newCandidatePrefilter(erased)
	}
	isListedSubject := func(entry uint64) bool {
		return w.prefilter.CanContainSubject(entry) && erased.IsCandidate([]uint64{entry >> page.NumberBits})
	}
	for _, element := range content[1:] {
		tokens := w.tokens[element%page.TokenColumnCount].byID.get(element / page.TokenColumnCount)
		isTestedOnce := len(tokens) > maxRetestedTokenCount
		if isTestedOnce && w.prefilter.isUnlisted[element] {
			continue
		}
		for _, token := range tokens {
			if isListedSubject(token << page.NumberBits) {
				return true
			}
		}
		if isTestedOnce {
			w.prefilter.isUnlisted[element] = true
		}
	}
	return slices.ContainsFunc(entries.subjects, isListedSubject) || len(erased.TraceHashes) > 0 && slices.ContainsFunc(entries.traces, func(entry uint64) bool {
		if !w.prefilter.CanContainTrace(entry) {
			return false
		}
		index, _ := slices.BinarySearch(erased.TraceHashes, entry&^(page.MaxCount-1))
		return index < len(erased.TraceHashes) && erased.TraceHashes[index]>>page.NumberBits == entry>>page.NumberBits
	})
}
