package segment

import (
	"encoding/binary"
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

// The columns of a pageEncoder with one integer for each row, and then those with one for each run.
const (
	valueTime = iota
	valueDuration
	valueOffset
	valueOrdinal
	valuePartition
	valueKind
	valueStatus
	valueSpanID
	valueParentID
	valueSubjectCode
	valueAttributeCount
	valueRunStart
	valueTraceCode
	valueColumnCount
)

// pageEncoder collects the rows of one page. A run is consecutive rows with the
// same trace ID; times and positions are delta-coded within it. The strings of a row
// must not change before the next flushStrings.
type pageEncoder struct {
	codec              columnCodec
	entry              pageEntry
	rowCount, runCount int

	symbols                   [symbolColumnCount]symbolEncoder
	attributes, bodies, rests stringEncoder
	traceIDs                  []byte
	runTraceID                [2]uint64
	primaryDeltas             []uint64
	secondarySubjects         []byte
	mentions                  mentionEncoder
	owners                    ownerEncoder
	partitions                partitionEncoder
	// subjects holds each stored list of named subjects; lastSubjects is the last of them.
	subjects, lastSubjects []uint64
	// decodedBytes counts the strings with their repetitions. At the last flushStrings it was
	// flushedBytes, and they had textBytes without.
	decodedBytes, flushedBytes, textBytes int
	attributeCount                        int
	// largeBytes counts the large dictionary entries once for each row.
	largeBytes int

	heads, deltas   []uint64
	literals, frame []byte
	encoded         []byte
	keys            keyCache
	// continuesRun is 0 for the first row of a run, else 1.
	continuesRun [maxPageRowCount]uint8
	spanSlots    [1 << spanSlotBits]uint16
	// The padding keeps the values of a row out of one cache set.
	values [valueColumnCount][maxPageRowCount + vectorLength]uint64
}

func (e *pageEncoder) listStringColumns() [symbolColumnCount + 3]*stringEncoder {
	return [...]*stringEncoder{&e.attributes, &e.bodies, &e.rests, &e.symbols[0].inline, &e.symbols[1].inline, &e.symbols[2].inline}
}

func (e *pageEncoder) reset(signal record.Signal) {
	e.entry = pageEntry{signal: signal}
	for column := range e.symbols {
		e.symbols[column].ids = e.symbols[column].ids[:0]
	}
	for _, column := range e.listStringColumns() {
		column.reset()
	}
	e.mentions.reset()
	e.owners.reset()
	e.primaryDeltas, e.subjects = e.primaryDeltas[:0], e.subjects[:0]
	e.traceIDs, e.secondarySubjects, e.lastSubjects = slices.Grow(e.traceIDs[:0], 16*maxPageRowCount), e.secondarySubjects[:0], nil
	e.rowCount, e.runCount, e.attributeCount, e.decodedBytes, e.flushedBytes, e.textBytes, e.largeBytes = 0, 0, 0, 0, 0, 0, 0
}

func (e *pageEncoder) getRowCount() int { return e.rowCount }

// getValues returns a column with an integer for each row.
func (e *pageEncoder) getValues(column int) []uint64 { return e.values[column][:e.rowCount] }

// estimateBytes approximates the encoded size from typical column sizes. It lacks the strings since the last flushStrings.
func (e *pageEncoder) estimateBytes() int {
	return estimatedRowBytes*e.rowCount + e.attributeCount + len(e.traceIDs) + len(e.secondarySubjects) + fingerprintBytes*len(e.mentions.values) + digestBytes*len(e.owners.values) + e.textBytes/3
}

func (e *pageEncoder) isAtLimit() bool {
	return e.rowCount == maxPageRowCount || e.decodedBytes >= maxPageDecodedBytes || e.largeBytes >= maxPageLargeBytes
}

func (e *pageEncoder) addString(column *stringEncoder, value []byte) {
	e.decodedBytes += len(value)
	column.add(value)
}

func (e *pageEncoder) flushStrings() {
	e.textBytes, e.flushedBytes = 0, e.decodedBytes
	for _, column := range e.listStringColumns() {
		if len(column.pending) > 0 {
			column.flush()
		}
		e.textBytes += len(column.values.text)
	}
}

// addRow appends r with subjects, except for its symbols.
func (e *pageEncoder) addRow(t *table, r *row, subjects subjectList) {
	e.addValues(&r.rowValues, r.offset, subjects, t.getOwners(r))
	attributes, pending := t.getAttributes(r), e.attributes.pending
	for _, s := range attributes {
		pending, e.decodedBytes = append(pending, t.getText(s)), e.decodedBytes+s.length()
	}
	e.attributes.pending = pending
	e.endRow(len(attributes), t.getText(r.body), t.getText(r.rest))
}

// addAttributeList appends the attributes of a row, which are one KeyValueList, and returns the number of their elements.
func (e *pageEncoder) addAttributeList(list []byte) (count int) {
	pending := e.attributes.pending
	for e.decodedBytes += len(list); len(list) > 0; {
		size := len(list)
		if count++; count < maxAttributeCount && hasShortLength(list) {
			size = min(2+int(list[1]), size)
		} else if count < maxAttributeCount {
			_, size = measureField(list)
		}
		pending, list = append(pending, list[:size]), list[size:]
	}
	e.attributes.pending = pending
	return count
}

// endRow follows addValues and the attributeCount attributes of the row.
func (e *pageEncoder) endRow(attributeCount int, body, rest []byte) {
	index := uint(e.rowCount) % maxPageRowCount
	e.values[valueAttributeCount][index], e.attributeCount, e.rowCount = uint64(attributeCount), e.attributeCount+attributeCount, e.rowCount+1
	if len(body)+len(rest) == 0 {
		return
	}
	// Most spans have neither, so their empty values are added only before another.
	e.padBodiesAndRests(int(index))
	e.addString(&e.bodies, body)
	e.addString(&e.rests, rest)
	// Equal bytes are different messages in data points of different kinds.
	if e.entry.signal == record.Metrics {
		record.ForEachKeyValue(record.FindRestMessage(record.Metrics, int32(e.values[valueKind][index])), rest, (*nestedKeyFilter)(&e.entry.filter).addKeyValue)
	}
}

// padBodiesAndRests appends empty values until both columns have rowCount.
func (e *pageEncoder) padBodiesAndRests(rowCount int) {
	missingCount := rowCount - len(e.bodies.references) - len(e.bodies.pending)
	if missingCount == 0 {
		return
	}
	for _, column := range [...]*stringEncoder{&e.bodies, &e.rests} {
		column.flush()
		column.references = append(column.references, make([]uint64, missingCount)...)
	}
}

// addValues starts a row with offset in place of r.offset.
func (e *pageEncoder) addValues(r *rowValues, offset uint64, subjects subjectList, owners []record.Owner) {
	index, values := uint(e.rowCount)%maxPageRowCount, &e.values
	values[valueTime][index], values[valueDuration][index] = r.time, r.duration
	values[valueOffset][index], values[valueOrdinal][index], values[valuePartition][index] = offset, uint64(r.ordinal), uint64(r.partition)
	values[valueKind][index], values[valueStatus][index] = uint64(uint32(r.kind)), uint64(uint32(r.status))
	values[valueSpanID][index], values[valueParentID][index] = r.spanID, r.parentID
	subjectCode := e.addSubjects(subjects.getNamed())
	values[valueSubjectCode][index] = subjectCode

	// Each row writes the next run, and keeps it only if it starts one, which costs no branch.
	low, high := r.traceID[0], r.traceID[1]
	hasTrace, hasOldSubjects := 1-compareWords(low|high, 0), uint64(codec.EncodeBool(subjectCode <= codeRepeat))
	isInRun := compareWords((low^e.runTraceID[0])|(high^e.runTraceID[1])|compareWords(uint64(index), 0), 0) & (hasTrace | hasOldSubjects)
	run, size := uint(e.runCount)%maxPageRowCount, len(e.traceIDs)
	values[valueRunStart][run], values[valueTraceCode][run] = uint64(index), hasTrace
	stored := (*[16]byte)(e.traceIDs[size : size+16])
	littleEndian.PutUint64(stored[:], low)
	littleEndian.PutUint64(stored[8:], high)
	e.traceIDs = e.traceIDs[:size+16*int(hasTrace&^isInRun)]
	e.continuesRun[index], e.runCount, e.runTraceID[0], e.runTraceID[1] = uint8(isInRun), e.runCount+int(1-isInRun), low, high

	e.mentions.addRow(subjects.getMentions())
	e.owners.addRow(owners)
}

// addSubjects appends the named subjects of one row and returns their code.
func (e *pageEncoder) addSubjects(subjects []uint64) uint64 {
	if len(subjects) == 0 {
		return codeAbsent
	}
	return e.addSubjectList(subjects)
}

func (e *pageEncoder) addSubjectList(subjects []uint64) uint64 {
	if slices.Equal(subjects, e.lastSubjects) {
		return codeRepeat
	}
	var previous uint64
	if len(e.lastSubjects) > 0 {
		previous = e.lastSubjects[0]
	}
	e.primaryDeltas = append(e.primaryDeltas, (subjects[0]-previous)&fingerprintMask)
	for _, fingerprint := range subjects[1:] {
		e.secondarySubjects = appendFingerprint(e.secondarySubjects, fingerprint)
	}
	e.subjects = append(e.subjects, subjects...)
	e.lastSubjects = e.subjects[len(e.subjects)-len(subjects):]
	e.entry.flags |= flagHasSubjects
	return uint64(len(subjects)) + codeRepeat
}

// summarizeRows sets what e.entry holds about the values and the strings of rows other than link rows.
func (e *pageEncoder) summarizeRows() {
	e.padBodiesAndRests(e.rowCount)
	e.flushStrings()
	entry, keys := &e.entry, (*nestedKeyFilter)(&e.entry.filter)
	_, entry.maxDuration = findBounds(e.getValues(valueDuration))
	var statusFlags uint8
	for _, status := range e.getValues(valueStatus) {
		statusFlags |= getStatusFlag(int32(status))
	}
	entry.flags |= statusFlags
	e.keys.addKeys(entry, &e.attributes.values)
	for index := 1; index < len(e.bodies.values.spans); index++ {
		if body := e.bodies.values.get(uint32(index)); body[0] != stringValueTag {
			record.ForEachKeyValue(wire.AnyValue, body, keys.addKeyValue)
		}
	}
	for index := 1; index < len(e.rests.values.spans) && entry.signal != record.Metrics; index++ {
		record.ForEachKeyValue(record.FindRestMessage(entry.signal, 0), e.rests.values.get(uint32(index)), keys.addKeyValue)
	}
}

// finish returns the frames of the page, valid until the next call, and
// completes e.entry except for its extent. The page must have a row.
func (e *pageEncoder) finish() []byte {
	if e.entry.signal != record.Links {
		e.summarizeRows()
	}
	e.entry.minTime, e.entry.maxTime = findBounds(e.getValues(valueTime))
	if e.entry.rowCount = uint16(e.rowCount); e.entry.isVersion1 {
		e.entry.filter = newSecondFilter(e.getValues(valueTime), e.entry.maxTime)
	}
	if len(e.owners.values) > 0 {
		e.entry.flags |= flagHasSubjects
	}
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
		starts := e.values[valueRunStart][:e.runCount+1]
		starts[e.runCount], e.heads = uint64(e.rowCount), resize(e.heads, e.runCount)
		for run := range e.heads {
			e.heads[run] = starts[run+1] - starts[run]
		}
		return appendIntegers(appendCount(dst, e.runCount), e.heads)
	case storedSubjects:
		return append(appendIntegers(appendIntegers(dst, e.getValues(valueSubjectCode)), e.primaryDeltas), e.secondarySubjects...)
	case storedTime:
		return e.appendByRun(binary.AppendUvarint(dst, divideByUnit(e.getValues(valueTime))), e.getValues(valueTime))
	case storedPosition:
		return e.appendPositions(dst)
	case storedDuration:
		return appendIntegers(binary.AppendUvarint(dst, divideByUnit(e.getValues(valueDuration))), e.getValues(valueDuration))
	case storedKind:
		return appendIntegers(dst, e.getValues(valueKind))
	case storedStatus:
		return appendIntegers(dst, e.getValues(valueStatus))
	case storedMentions:
		return e.mentions.appendColumn(dst)
	case storedAttributes:
		return e.codec.appendStringColumn(appendIntegers(dst, e.getValues(valueAttributeCount)), &e.attributes)
	case storedBody:
		return e.codec.appendStringColumn(dst, &e.bodies)
	case storedRest:
		return e.codec.appendStringColumn(dst, &e.rests)
	case storedTraceID:
		return appendIntegers(codec.AppendSized(dst, e.traceIDs), e.values[valueTraceCode][:e.runCount])
	case storedSpanIDs:
		return e.appendParentIDs(e.appendSpanIDs(dst))
	}
	return e.codec.appendStringColumn(appendIntegers(dst, e.symbols[column].ids), &e.symbols[column].inline)
}

// appendByRun appends the first value of each run, then the other values as
// differences from their predecessors.
func (e *pageEncoder) appendByRun(dst []byte, values []uint64) []byte {
	heads, deltas := resize(e.heads, e.runCount), resize(e.deltas, len(values)+1)
	for run, start := range e.values[valueRunStart][:len(heads)] {
		heads[run] = values[start]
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
	codes, literals := resize(e.heads, e.rowCount), resize(e.literals, 8*e.rowCount)
	var previous, size uint64
	for index, id := range e.getValues(valueSpanID) {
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
	codes, literals, spanIDs := resize(e.heads, e.rowCount), resize(e.literals, 8*e.rowCount), e.getValues(valueSpanID)
	var previous, size uint64
	for index, id := range e.getValues(valueParentID) {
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
