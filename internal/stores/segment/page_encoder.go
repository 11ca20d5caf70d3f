package segment

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
)

const (
	maxPageRowCount = 4096
	// maxPageDecodedBytes ends a page whose rows repeat large values.
	maxPageDecodedBytes = 1 << 20
	spanSlotBits        = 11
	// estimatedRowBytes is the typical size of the fixed fields of a row.
	estimatedRowBytes = 26
)

// The columns of a page in stored order. The summary frame holds those before
// storedAttributes, and the detail frame the others.
const (
	storedResource = iota
	storedScope
	storedName
	storedRuns
	storedSubjects
	storedTime
	storedPosition
	storedDuration
	storedKind
	storedStatus
	storedMentions
	storedOwners
	storedAttributes
	storedBody
	storedRest
	storedTraceID
	storedSpanIDs
	storedColumnCount
)

// The codes of the ID columns and the subject column. A parent code of at least
// codeRelative is the zigzag row distance to the span with that ID, plus
// codeRelative. A subject code C above codeRepeat starts a list of C-1 subjects.
const (
	codeAbsent = iota
	codeRepeat
	codeLiteral
	codeRelative
)

// symbolEncoder encodes one symbol column: a dictionary ID for each row, and an
// inline value for each ID of 0.
type symbolEncoder struct {
	ids    []uint64
	inline stringEncoder
}

// pageEncoder collects the rows of one page. A run is consecutive rows with the
// same trace ID; times and positions are delta-coded within it.
type pageEncoder struct {
	codec columnCodec
	entry pageEntry

	symbols                             [symbolColumnCount]symbolEncoder
	attributes, bodies, rests           stringEncoder
	times, durations, offsets, ordinals []uint64
	kinds, statuses, attributeCounts    []uint64
	spanIDs, parentIDs                  []uint64
	runLengths, traceCodes              []uint64
	traceIDs                            []byte
	runTraceID                          [2]uint64
	subjectCodes, primaryDeltas         []uint64
	secondarySubjects                   []byte
	mentions                            mentionEncoder
	owners                              ownerEncoder
	partitions                          partitionEncoder
	// subjects holds each stored list of named subjects; lastSubjects is the last of them.
	subjects, lastSubjects []uint64
	// textBytes and decodedBytes count the strings other than attributes, without and with repetitions.
	textBytes, decodedBytes int

	heads, deltas   []uint64
	literals, frame []byte
	encoded         []byte
	fields          [maxAttributeCount]span
	keys            keyCache
	// continuesRun is 0 for the first row of a run, else 1.
	continuesRun [maxPageRowCount]uint8
	spanSlots    [1 << spanSlotBits]uint16
}

func (e *pageEncoder) reset(signal record.Signal) {
	e.entry = pageEntry{signal: signal, minTime: math.MaxUint64}
	for column := range e.symbols {
		e.symbols[column].ids = e.symbols[column].ids[:0]
		e.symbols[column].inline.reset()
	}
	e.attributes.reset()
	e.bodies.reset()
	e.rests.reset()
	e.mentions.reset()
	e.owners.reset()
	for _, column := range [...]*[]uint64{
		&e.times, &e.durations, &e.offsets, &e.ordinals, &e.kinds, &e.statuses, &e.attributeCounts, &e.spanIDs, &e.parentIDs,
		&e.runLengths, &e.traceCodes, &e.subjectCodes, &e.primaryDeltas, &e.subjects, &e.partitions.byRow,
	} {
		*column = (*column)[:0]
	}
	e.traceIDs, e.secondarySubjects, e.lastSubjects = e.traceIDs[:0], e.secondarySubjects[:0], nil
	e.textBytes, e.decodedBytes = 0, 0
}

func (e *pageEncoder) getRowCount() int { return len(e.times) }

// estimateBytes approximates the encoded size from typical column sizes.
func (e *pageEncoder) estimateBytes() int {
	return estimatedRowBytes*len(e.times) + len(e.attributes.references) + len(e.traceIDs) + len(e.secondarySubjects) + fingerprintBytes*len(e.mentions.values) + digestBytes*len(e.owners.values) + (e.textBytes+len(e.attributes.values.text))/3
}

func (e *pageEncoder) isAtLimit() bool {
	return len(e.times) == maxPageRowCount || e.decodedBytes+e.attributes.decodedBytes >= maxPageDecodedBytes
}

func (e *pageEncoder) addString(column *stringEncoder, value []byte) (isNew bool) {
	e.decodedBytes += len(value)
	if isNew = column.add(value); isNew {
		e.textBytes += len(value)
	}
	return isNew
}

// addRow appends r with subjects, except for its symbols.
func (e *pageEncoder) addRow(t *table, r *row, subjects subjectList) {
	e.addValues(&r.rowValues, subjects, t.getOwners(r))
	attributes := t.getAttributes(r)
	e.attributeCounts = append(e.attributeCounts, uint64(len(attributes)))
	e.attributes.addSpans(t.text, attributes)
	e.addBodyAndRest(t.getText(r.body), t.getText(r.rest))
}

// addAttributeList appends the attributes of a row, which are one KeyValueList.
func (e *pageEncoder) addAttributeList(list []byte) {
	count := 0
	for start := 0; start < len(list); count++ {
		size := len(list) - start
		if count < maxAttributeCount-1 {
			_, size = measureField(list[start:])
		}
		e.fields[count], start = span{uint32(start), uint32(start + size)}, start+size
	}
	e.attributes.addSpans(list, e.fields[:count])
	e.attributeCounts = append(e.attributeCounts, uint64(count))
}

func (e *pageEncoder) addBodyAndRest(body, rest []byte) {
	if len(body)+len(rest) == 0 {
		e.bodies.references, e.rests.references = append(e.bodies.references, referenceEmpty), append(e.rests.references, referenceEmpty)
		return
	}
	keys := (*nestedKeyFilter)(&e.entry.filter)
	if e.addString(&e.bodies, body) && len(body) > 0 && body[0] != stringValueTag {
		record.ForEachKeyValue(wire.AnyValue, body, keys.addKeyValue)
	}
	// Equal bytes are different messages in data points of different kinds.
	if e.addString(&e.rests, rest) || e.entry.signal == record.Metrics {
		record.ForEachKeyValue(record.FindRestMessage(e.entry.signal, int32(e.kinds[len(e.kinds)-1])), rest, keys.addKeyValue)
	}
}

// addValues starts a row.
func (e *pageEncoder) addValues(r *rowValues, subjects subjectList, owners []record.Owner) {
	e.owners.addRow(owners)
	hasNewSubjects := e.addSubjects(subjects.getNamed())
	e.mentions.addRow(subjects.getMentions())
	hasTrace := r.traceID != [2]uint64{}
	count := len(e.times)
	if count > 0 && r.traceID == e.runTraceID && (hasTrace || !hasNewSubjects) {
		e.continuesRun[count] = 1
		e.runLengths[len(e.runLengths)-1]++
	} else {
		e.continuesRun[count] = 0
		code := uint64(codeAbsent)
		if hasTrace {
			code = 1
			e.traceIDs = littleEndian.AppendUint64(littleEndian.AppendUint64(e.traceIDs, r.traceID[0]), r.traceID[1])
		}
		e.runLengths, e.traceCodes, e.runTraceID = append(e.runLengths, 1), append(e.traceCodes, code), r.traceID
	}
	e.times, e.durations = append(e.times, r.time), append(e.durations, r.duration)
	e.offsets, e.ordinals = append(e.offsets, r.offset), append(e.ordinals, uint64(r.ordinal))
	e.partitions.byRow = append(e.partitions.byRow, uint64(r.partition))
	e.kinds, e.statuses = append(e.kinds, uint64(uint32(r.kind))), append(e.statuses, uint64(uint32(r.status)))
	e.spanIDs, e.parentIDs = append(e.spanIDs, r.spanID), append(e.parentIDs, r.parentID)
	entry := &e.entry
	entry.minTime, entry.maxTime, entry.maxDuration = min(entry.minTime, r.time), max(entry.maxTime, r.time), max(entry.maxDuration, r.duration)
	entry.flags |= getStatusFlag(r.status)
}

// addSubjects appends the named subjects of one row and reports whether they had to be stored.
func (e *pageEncoder) addSubjects(subjects []uint64) (isNew bool) {
	if len(subjects) == 0 {
		e.subjectCodes = append(e.subjectCodes, codeAbsent)
		return false
	}
	if slices.Equal(subjects, e.lastSubjects) {
		e.subjectCodes = append(e.subjectCodes, codeRepeat)
		return false
	}
	var previous uint64
	if len(e.lastSubjects) > 0 {
		previous = e.lastSubjects[0]
	}
	e.subjectCodes = append(e.subjectCodes, uint64(len(subjects))+codeRepeat)
	e.primaryDeltas = append(e.primaryDeltas, (subjects[0]-previous)&fingerprintMask)
	for _, fingerprint := range subjects[1:] {
		e.secondarySubjects = appendFingerprint(e.secondarySubjects, fingerprint)
	}
	e.subjects = append(e.subjects, subjects...)
	e.lastSubjects = e.subjects[len(e.subjects)-len(subjects):]
	e.entry.flags |= flagHasSubjects
	return true
}

// finish returns the frames of the page, valid until the next call, and
// completes e.entry except for its extent. The page must have a row.
func (e *pageEncoder) finish() []byte {
	if e.entry.rowCount = uint16(e.getRowCount()); e.entry.isVersion1 {
		e.entry.filter = newSecondFilter(e.times, e.entry.maxTime)
	}
	if len(e.owners.values) > 0 {
		e.entry.flags |= flagHasSubjects
	}
	e.keys.addKeys(&e.entry, &e.attributes.values)
	var columns [storedColumnCount][]byte
	e.encodeColumns(&columns, storedColumnCount)
	return e.assembleFrames(&columns)
}

// encodeColumns encodes the first count stored columns into columns.
func (e *pageEncoder) encodeColumns(columns *[storedColumnCount][]byte, count int) {
	e.encoded = e.encoded[:0]
	for column := range count {
		start := len(e.encoded)
		e.encoded = e.appendColumn(e.encoded, column)
		columns[column] = e.encoded[start:]
	}
}

func (e *pageEncoder) appendColumn(dst []byte, column int) []byte {
	if e.entry.signal == record.Links {
		return e.appendLinkColumn(dst, column)
	}
	switch column {
	case storedOwners:
		return e.owners.appendColumn(dst)
	case storedRuns:
		return appendIntegers(appendCount(dst, len(e.runLengths)), e.runLengths)
	case storedSubjects:
		return append(appendIntegers(appendIntegers(dst, e.subjectCodes), e.primaryDeltas), e.secondarySubjects...)
	case storedTime:
		return e.appendByRun(binary.AppendUvarint(dst, divideByUnit(e.times)), e.times)
	case storedPosition:
		return e.appendPositions(dst)
	case storedDuration:
		return appendIntegers(binary.AppendUvarint(dst, divideByUnit(e.durations)), e.durations)
	case storedKind:
		return appendIntegers(dst, e.kinds)
	case storedStatus:
		return appendIntegers(dst, e.statuses)
	case storedMentions:
		return e.mentions.appendColumn(dst)
	case storedAttributes:
		return e.codec.appendStringColumn(appendIntegers(dst, e.attributeCounts), &e.attributes)
	case storedBody:
		return e.codec.appendStringColumn(dst, &e.bodies)
	case storedRest:
		return e.codec.appendStringColumn(dst, &e.rests)
	case storedTraceID:
		return appendIntegers(codec.AppendSized(dst, e.traceIDs), e.traceCodes)
	case storedSpanIDs:
		return e.appendParentIDs(e.appendSpanIDs(dst))
	}
	return e.codec.appendStringColumn(appendIntegers(dst, e.symbols[column].ids), &e.symbols[column].inline)
}

// appendByRun appends the first value of each run, then the other values as
// differences from their predecessors.
func (e *pageEncoder) appendByRun(dst []byte, values []uint64) []byte {
	heads, deltas := resize(e.heads, len(e.runLengths)), resize(e.deltas, len(values)+1)
	var start uint64
	for run, length := range e.runLengths {
		heads[run] = values[start]
		start += length
	}
	// Each step writes a difference and keeps it only within a run, so that the
	// unpredictable run lengths cost no branch.
	deltaCount, previous := 0, uint64(0)
	for index, isInRun := range e.continuesRun[:len(values)] {
		deltas[deltaCount], previous = encodeZigzag(values[index]-previous), values[index]
		deltaCount += int(isInRun)
	}
	e.heads, e.deltas = heads, deltas
	return appendIntegers(appendIntegers(dst, heads), deltas[:deltaCount])
}

func getSpanSlot(id uint64) uint64 { return id * 0x9E3779B97F4A7C15 >> (64 - spanSlotBits) }

// appendSpanIDs also indexes the span IDs in e.spanSlots for appendParentIDs.
func (e *pageEncoder) appendSpanIDs(dst []byte) []byte {
	clear(e.spanSlots[:])
	codes, literals := resize(e.heads, len(e.spanIDs)), resize(e.literals, 8*len(e.spanIDs))
	var previous, size uint64
	for index, id := range e.spanIDs {
		littleEndian.PutUint64(literals[size:], id)
		switch id {
		case 0:
			codes[index] = codeAbsent
		case previous:
			codes[index] = codeRepeat
		default:
			codes[index], size, previous = codeLiteral, size+8, id
			slot := getSpanSlot(id)
			e.spanSlots[slot^1], e.spanSlots[slot] = e.spanSlots[slot], uint16(index)
		}
	}
	e.heads, e.literals = codes, literals
	return appendIntegers(codec.AppendSized(dst, literals[:size]), codes)
}

// appendParentIDs has no branch on the codes, which alternate unpredictably.
func (e *pageEncoder) appendParentIDs(dst []byte) []byte {
	codes, literals, spanIDs := resize(e.heads, len(e.parentIDs)), resize(e.literals, 8*len(e.parentIDs)), e.spanIDs
	var previous, size uint64
	for index, id := range e.parentIDs {
		slot := getSpanSlot(id)
		parent := uint64(e.spanSlots[slot])
		parent = selectWord(compareWords(spanIDs[parent], id), parent, uint64(e.spanSlots[slot^1]))
		code := selectWord(compareWords(spanIDs[parent], id), codeRelative+encodeZigzag(parent-uint64(index)), codeLiteral)
		code = selectWord(compareWords(id, previous), codeRepeat, code) & (compareWords(id, 0) - 1)
		isLiteral := compareWords(code, codeLiteral)
		littleEndian.PutUint64(literals[size:], id)
		codes[index], size, previous = code, size+8*isLiteral, selectWord(isLiteral, id, previous)
	}
	e.heads, e.literals = codes, literals
	return appendIntegers(codec.AppendSized(dst, literals[:size]), codes)
}

// assembleFrames returns the summary frame and the detail frame of columns, and
// completes e.entry. The summary ends with the checksum of the detail.
func (e *pageEncoder) assembleFrames(columns *[storedColumnCount][]byte) []byte {
	if len(e.mentions.values) > 0 && e.entry.flags&flagHasSubjects == 0 {
		e.entry.flags |= flagUnclustered
	}
	appendPayload := func(dst []byte, kind frameKind, columns [][]byte) []byte {
		dst = appendCount(appendCount(beginFrame(dst, kind), int(e.entry.signal)), int(e.entry.rowCount))
		for _, column := range columns {
			dst = codec.AppendSized(dst, column)
		}
		return dst
	}
	frames := append(appendPayload(e.frame[:0], framePageSummary, columns[:storedAttributes]), 0, 0, 0, 0)
	summaryLength := len(frames)
	frames = appendPayload(frames, framePageDetail, columns[storedAttributes:])
	endFrame(frames[summaryLength:])
	littleEndian.PutUint32(frames[summaryLength-4:], getFrameChecksum(frames[summaryLength:]))
	endFrame(frames[:summaryLength])
	e.frame, e.entry.summaryLength = frames, uint32(summaryLength)
	return frames
}
