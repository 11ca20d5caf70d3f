package segment

import (
	"slices"

	"github.com/torvik/tombline/internal/record"
)

// entryRanges locates the entries of one page in the index buffers of a Writer.
type entryRanges struct{ subjects, traces span }

// PageContent identifies the subjects, owners and traces of the rows of a page to Writer.HasCandidate. It is
// the page number, and then column<<32 | ID for each dictionary entry with an inherited token.
type PageContent []uint64

// appendFingerprints appends the fingerprints under which the subject index lists the page, with duplicates.
func (e *pageEncoder) appendFingerprints(dst []uint64) []uint64 {
	return appendOwnerFingerprints(append(append(dst, e.subjects...), e.mentions.values...), e.owners.values)
}

func (w *Writer) getTraceEntries(signal record.Signal) *[]uint64 {
	if signal == record.Links {
		return &w.linkEntries
	}
	return &w.traceEntries
}

// indexPage adds the page of w.encoder, with its concatenated traceIDs, to the index buffers.
func (w *Writer) indexPage(traceIDs []byte) {
	number, signal := uint64(len(w.pages)), w.encoder.entry.signal
	traceEntries := w.getTraceEntries(signal)
	subjectStart, traceStart := len(w.subjectEntries), len(*traceEntries)
	w.subjectEntries = w.encoder.appendFingerprints(w.subjectEntries)
	for index := subjectStart; index < len(w.subjectEntries); index++ {
		w.subjectEntries[index] = w.subjectEntries[index]<<pageNumberBits | number
	}
	for ; len(traceIDs) >= 16; traceIDs = traceIDs[16:] {
		*traceEntries = append(*traceEntries, fingerprintTrace(hashRowTrace(signal, (*[16]byte)(traceIDs), w.options.IndexKey), 0)<<pageNumberBits|number)
	}
	w.pageEntryRanges = append(w.pageEntryRanges, entryRanges{span{uint32(subjectStart), uint32(len(w.subjectEntries))}, span{uint32(traceStart), uint32(len(*traceEntries))}})
}

// listPageContent returns the argument of OnPage for the page of w.encoder.
func (w *Writer) listPageContent() PageContent {
	content := append(w.pageContent[:0], uint64(len(w.pages)))
	for column := range tokenColumnCount {
		if w.tokens[column].byID.isEmpty() {
			continue
		}
		var previous uint64
		for _, id := range w.encoder.symbols[column].ids {
			if id != previous {
				content = append(content, uint64(column)<<32|id)
			}
			previous = id
		}
	}
	w.pageContent = content
	return content
}

// HasCandidate reports, until Finish, whether a page of w with content can hold a row that erased matches.
func (w *Writer) HasCandidate(content PageContent, erased *Predicate) bool {
	ranges := w.pageEntryRanges[content[0]]
	for _, entry := range w.subjectEntries[ranges.subjects.start:ranges.subjects.end] {
		if erased.isCandidate([]uint64{entry >> pageNumberBits}) {
			return true
		}
	}
	for _, element := range content[1:] {
		if erased.isCandidate(w.tokens[element>>32].byID.get(uint32(element))) {
			return true
		}
	}
	traceEntries := (*w.getTraceEntries(w.getPageSignal(content[0])))[ranges.traces.start:ranges.traces.end]
	if erased.Candidates == AnySubjectOrTrace {
		return len(traceEntries) > 0
	}
	return len(erased.TraceHashes) > 0 && slices.ContainsFunc(traceEntries, func(entry uint64) bool {
		index, _ := slices.BinarySearch(erased.TraceHashes, entry&^(maxPageCount-1))
		return index < len(erased.TraceHashes) && erased.TraceHashes[index]>>pageNumberBits == entry>>pageNumberBits
	})
}

// getPageSignal returns the signal of a written page, or of the one that is being written.
func (w *Writer) getPageSignal(number uint64) record.Signal {
	if number == uint64(len(w.pages)) {
		return w.encoder.entry.signal
	}
	return w.pages[number].signal
}
