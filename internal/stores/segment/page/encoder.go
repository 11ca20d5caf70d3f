package page

import (
	"encoding/binary"
	"slices"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/frame"
)

const (
	// maxPageLargeBytes ends a page by the large entries of its rows, which a reader may copy for each row.
	maxPageLargeBytes = 4 << 20
	// MaxRetainedBytes is the capacity from which the buffers of a page are not kept.
	// Only a large record makes them grow that far, to several times its size in all.
	MaxRetainedBytes = 8 * maxPageDecodedBytes
)

const (
	// MaxRowCount bounds the rows of a page.
	MaxRowCount = 4096
	// maxPageDecodedBytes ends a page whose rows repeat large values.
	maxPageDecodedBytes = 1 << 20
	spanSlotBits        = 11
	// EstimatedRowBytes is the typical size of the fixed fields of a row.
	EstimatedRowBytes = 26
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
	StoredMentions
	storedOwners
	storedAttributes
	storedBody
	storedRest
	storedTraceID
	storedSpanIDs
	StoredColumnCount
)

// The codes of the ID columns and the subject column. A parent code of at least
// codeRelative is the zigzag row distance to the span with that ID, plus
// codeRelative. A subject code C above CodeRepeat starts a list of C-1 subjects.
const (
	CodeAbsent = iota
	CodeRepeat
	CodeLiteral
	codeRelative
)

// SymbolEncoder encodes one symbol column: a dictionary ID for each row, and an
// inline value for each ID of 0.
type SymbolEncoder struct {
	IDs    []uint64
	Inline encoding.StringEncoder
}

// The columns of a Encoder with one integer for each row, and then those with one for each run.
const (
	ValueTime = iota
	valueDuration
	valueOffset
	valueOrdinal
	valuePartition
	valueKind
	ValueStatus
	valueSpanID
	valueParentID
	ValueSubjectCode
	valueAttributeCount
	valueRunStart
	valueTraceCode
	valueColumnCount
)

// Encoder collects the rows of one page. A run is consecutive rows with the
// same trace ID; times and positions are delta-coded within it. The strings of a row
// must not change before the next FlushStrings.
type Encoder struct {
	Codec              encoding.ColumnCodec
	Entry              Entry
	RowCount, runCount int
	// AddsValueFilters makes AssembleFrames compute the filters for FilterSlot, whose Length it sets if that is 0.
	AddsValueFilters bool
	FilterSlot       FilterReference
	filters          filterBuilder
	encodedFilters   []byte
	filterReference  [12]byte

	Symbols                   [SymbolColumnCount]SymbolEncoder
	attributes, bodies, rests encoding.StringEncoder
	TraceIDs                  []byte
	RunTraceID                [2]uint64
	primaryDeltas             []uint64
	secondarySubjects         []byte
	Mentions                  mentionEncoder
	Owners                    ownerEncoder
	partitions                partitionEncoder
	// subjects holds each stored list of named subjects; lastSubjects is the last of them.
	subjects, lastSubjects []uint64
	// DecodedBytes counts the strings with their repetitions. At the last FlushStrings it was
	// FlushedBytes, and they had textBytes without.
	DecodedBytes, FlushedBytes, textBytes int
	attributeCount                        int
	// LargeBytes counts the large dictionary entries once for each row.
	LargeBytes int

	heads, deltas    []uint64
	Literals, frames []byte
	encoded          []byte
	keys             keyCache
	// continuesRun is 0 for the first row of a run, else 1.
	continuesRun [MaxRowCount]uint8
	spanSlots    [1 << spanSlotBits]uint16
	// The padding keeps the values of a row out of one cache set.
	Values [valueColumnCount][MaxRowCount + encoding.VectorLength]uint64
}

func (e *Encoder) listStringColumns() [SymbolColumnCount + 3]*encoding.StringEncoder {
	return [...]*encoding.StringEncoder{&e.attributes, &e.bodies, &e.rests, &e.Symbols[0].Inline, &e.Symbols[1].Inline, &e.Symbols[2].Inline}
}

// Reset starts an empty page for signal.
func (e *Encoder) Reset(signal record.Signal) {
	e.Entry = Entry{Signal: signal}
	for column := range e.Symbols {
		e.Symbols[column].IDs = e.Symbols[column].IDs[:0]
	}
	for _, column := range e.listStringColumns() {
		column.Reset()
	}
	e.Mentions.reset()
	e.Owners.reset()
	e.primaryDeltas, e.subjects = e.primaryDeltas[:0], e.subjects[:0]
	e.TraceIDs, e.secondarySubjects, e.lastSubjects = slices.Grow(e.TraceIDs[:0], 16*MaxRowCount), e.secondarySubjects[:0], nil
	e.RowCount, e.runCount, e.attributeCount, e.DecodedBytes, e.FlushedBytes, e.textBytes, e.LargeBytes = 0, 0, 0, 0, 0, 0, 0
}

// GetRowCount returns the number of rows that e has collected.
func (e *Encoder) GetRowCount() int { return e.RowCount }

// getValues returns a column with an integer for each row.
func (e *Encoder) getValues(column int) []uint64 { return e.Values[column][:e.RowCount] }

// EstimateBytes approximates the encoded size from typical column sizes. It lacks the strings since the last FlushStrings.
func (e *Encoder) EstimateBytes() int {
	return EstimatedRowBytes*e.RowCount + e.attributeCount + len(e.TraceIDs) + len(e.secondarySubjects) + FingerprintBytes*len(e.Mentions.values) + DigestBytes*len(e.Owners.Values) + e.textBytes/3
}

// IsAtLimit reports whether the page must end, whatever its encoded size is.
func (e *Encoder) IsAtLimit() bool {
	return e.RowCount == MaxRowCount || e.DecodedBytes >= maxPageDecodedBytes || e.LargeBytes >= maxPageLargeBytes
}

// AddString appends value to column, one of the string columns of e.
func (e *Encoder) AddString(column *encoding.StringEncoder, value []byte) {
	e.DecodedBytes += len(value)
	column.Add(value)
}

// FlushStrings copies the strings that were added since its last call.
func (e *Encoder) FlushStrings() {
	e.textBytes, e.FlushedBytes = 0, e.DecodedBytes
	for _, column := range e.listStringColumns() {
		if len(column.Pending) > 0 {
			column.Flush()
		}
		e.textBytes += len(column.Values.Text)
	}
}

// AddRow appends r with subjects, except for its symbols.
func (e *Encoder) AddRow(t *Table, r *Row, subjects SubjectList) {
	e.AddValues(&r.RowValues, r.Offset, subjects, t.GetOwners(r))
	attributes, pending := t.GetAttributes(r), e.attributes.Pending
	for _, s := range attributes {
		pending, e.DecodedBytes = append(pending, t.GetText(s)), e.DecodedBytes+s.Length()
	}
	e.attributes.Pending = pending
	e.EndRow(len(attributes), t.GetText(r.Body), t.GetText(r.Rest))
}

// AddAttributeList appends the attributes of a row, which are one KeyValueList, and returns the number of their elements.
func (e *Encoder) AddAttributeList(list []byte) (count int) {
	pending := e.attributes.Pending
	for e.DecodedBytes += len(list); len(list) > 0; {
		size := len(list)
		if count++; count < MaxAttributeCount && hasShortLength(list) {
			size = min(2+int(list[1]), size)
		} else if count < MaxAttributeCount {
			_, size = measureField(list)
		}
		pending, list = append(pending, list[:size]), list[size:]
	}
	e.attributes.Pending = pending
	return count
}

// EndRow follows AddValues and the attributeCount attributes of the row.
func (e *Encoder) EndRow(attributeCount int, body, rest []byte) {
	index := uint(e.RowCount) % MaxRowCount
	e.Values[valueAttributeCount][index], e.attributeCount, e.RowCount = uint64(attributeCount), e.attributeCount+attributeCount, e.RowCount+1
	if len(body)+len(rest) == 0 {
		return
	}
	// Most spans have neither, so their empty values are added only before another.
	e.padBodiesAndRests(int(index))
	e.AddString(&e.bodies, body)
	e.AddString(&e.rests, rest)
	// Equal bytes are different messages in data points of different kinds.
	if e.Entry.Signal == record.Metrics {
		record.ForEachKeyValue(record.FindRestMessage(record.Metrics, int32(e.Values[valueKind][index])), rest, (*NestedKeyFilter)(&e.Entry.Filter).addKeyValue)
	}
}

// padBodiesAndRests appends empty values until both columns have rowCount.
func (e *Encoder) padBodiesAndRests(rowCount int) {
	missingCount := rowCount - len(e.bodies.References) - len(e.bodies.Pending)
	if missingCount == 0 {
		return
	}
	for _, column := range [...]*encoding.StringEncoder{&e.bodies, &e.rests} {
		column.Flush()
		column.References = append(column.References, make([]uint64, missingCount)...)
	}
}

// AddValues starts a row with offset in place of r.Offset.
func (e *Encoder) AddValues(r *RowValues, offset logpos.Offset, subjects SubjectList, owners []record.Owner) {
	index, values := uint(e.RowCount)%MaxRowCount, &e.Values
	values[ValueTime][index], values[valueDuration][index] = r.Time, r.Duration
	values[valueOffset][index], values[valueOrdinal][index], values[valuePartition][index] = uint64(offset), uint64(r.Ordinal), uint64(r.Partition)
	values[valueKind][index], values[ValueStatus][index] = uint64(uint32(r.Kind)), uint64(uint32(r.Status))
	values[valueSpanID][index], values[valueParentID][index] = r.SpanID, r.ParentID
	subjectCode := e.AddSubjects(subjects.GetNamed())
	values[ValueSubjectCode][index] = subjectCode

	// Each row writes the next run, and keeps it only if it starts one, which costs no branch.
	low, high := r.TraceID[0], r.TraceID[1]
	hasTrace, hasOldSubjects := 1-encoding.CompareWords(low|high, 0), uint64(codec.EncodeBool(subjectCode <= CodeRepeat))
	isInRun := encoding.CompareWords((low^e.RunTraceID[0])|(high^e.RunTraceID[1])|encoding.CompareWords(uint64(index), 0), 0) & (hasTrace | hasOldSubjects)
	run, size := uint(e.runCount)%MaxRowCount, len(e.TraceIDs)
	values[valueRunStart][run], values[valueTraceCode][run] = uint64(index), hasTrace
	stored := (*[16]byte)(e.TraceIDs[size : size+16])
	binary.LittleEndian.PutUint64(stored[:], low)
	binary.LittleEndian.PutUint64(stored[8:], high)
	e.TraceIDs = e.TraceIDs[:size+16*int(hasTrace&^isInRun)]
	e.continuesRun[index], e.runCount, e.RunTraceID[0], e.RunTraceID[1] = uint8(isInRun), e.runCount+int(1-isInRun), low, high

	e.Mentions.AddRow(subjects.GetMentions())
	e.Owners.AddRow(owners)
}

// AddSubjects appends the named subjects of one row and returns their code.
func (e *Encoder) AddSubjects(subjects []uint64) uint64 {
	if len(subjects) == 0 {
		return CodeAbsent
	}
	return e.addSubjectList(subjects)
}

func (e *Encoder) addSubjectList(subjects []uint64) uint64 {
	if slices.Equal(subjects, e.lastSubjects) {
		return CodeRepeat
	}
	var previous uint64
	if len(e.lastSubjects) > 0 {
		previous = e.lastSubjects[0]
	}
	e.primaryDeltas = append(e.primaryDeltas, (subjects[0]-previous)&fingerprintMask)
	for _, fingerprint := range subjects[1:] {
		e.secondarySubjects = AppendFingerprint(e.secondarySubjects, fingerprint)
	}
	e.subjects = append(e.subjects, subjects...)
	e.lastSubjects = e.subjects[len(e.subjects)-len(subjects):]
	e.Entry.Flags |= FlagHasSubjects
	return uint64(len(subjects)) + CodeRepeat
}

// summarizeRows sets what e.Entry holds about the values and the strings of rows other than link rows.
func (e *Encoder) summarizeRows() {
	e.padBodiesAndRests(e.RowCount)
	e.FlushStrings()
	entry, keys := &e.Entry, (*NestedKeyFilter)(&e.Entry.Filter)
	_, entry.MaxDuration = encoding.FindBounds(e.getValues(valueDuration))
	var statusFlags uint8
	for _, status := range e.getValues(ValueStatus) {
		statusFlags |= GetStatusFlag(int32(status))
	}
	entry.Flags |= statusFlags
	e.keys.addKeys(entry, &e.attributes.Values)
	for index := 1; index < len(e.bodies.Values.Spans); index++ {
		if body := e.bodies.Values.Get(uint32(index)); body[0] != StringValueTag {
			record.ForEachKeyValue(wire.AnyValue, body, keys.addKeyValue)
		}
	}
	for index := 1; index < len(e.rests.Values.Spans) && entry.Signal != record.Metrics; index++ {
		record.ForEachKeyValue(record.FindRestMessage(entry.Signal, 0), e.rests.Values.Get(uint32(index)), keys.addKeyValue)
	}
}

// Finish returns the frames of the page, valid until the next call, and
// completes e.Entry except for its extent. The page must have a row.
func (e *Encoder) Finish() []byte {
	if e.Entry.Signal != record.Links {
		e.summarizeRows()
	}
	e.Entry.MinTime, e.Entry.MaxTime = encoding.FindBounds(e.getValues(ValueTime))
	if e.Entry.RowCount = uint16(e.RowCount); e.Entry.IsVersion1 {
		e.Entry.Filter = newSecondFilter(e.getValues(ValueTime), e.Entry.MaxTime)
	}
	if len(e.Owners.Values) > 0 {
		e.Entry.Flags |= FlagHasSubjects
	}
	var columns [StoredColumnCount][]byte
	e.EncodeColumns(&columns, StoredColumnCount)
	return e.AssembleFrames(&columns, nil)
}

// EncodeColumns encodes the first count stored columns into columns.
func (e *Encoder) EncodeColumns(columns *[StoredColumnCount][]byte, count int) {
	e.encoded = e.encoded[:0]
	for column := range count {
		start := len(e.encoded)
		e.encoded = e.appendColumn(e.encoded, column)
		columns[column] = e.encoded[start:]
	}
}

func (e *Encoder) appendColumn(dst []byte, column int) []byte {
	if e.Entry.Signal == record.Links {
		return e.appendLinkColumn(dst, column)
	}
	switch column {
	case storedOwners:
		return e.Owners.appendColumn(dst)
	case storedRuns:
		starts := e.Values[valueRunStart][:e.runCount+1]
		starts[e.runCount], e.heads = uint64(e.RowCount), encoding.Resize(e.heads, e.runCount)
		for run := range e.heads {
			e.heads[run] = starts[run+1] - starts[run]
		}
		return encoding.AppendIntegers(encoding.AppendCount(dst, e.runCount), e.heads)
	case storedSubjects:
		return append(encoding.AppendIntegers(encoding.AppendIntegers(dst, e.getValues(ValueSubjectCode)), e.primaryDeltas), e.secondarySubjects...)
	case storedTime:
		return e.appendByRun(binary.AppendUvarint(dst, encoding.DivideByUnit(e.getValues(ValueTime))), e.getValues(ValueTime))
	case storedPosition:
		return e.appendPositions(dst)
	case storedDuration:
		return encoding.AppendIntegers(binary.AppendUvarint(dst, encoding.DivideByUnit(e.getValues(valueDuration))), e.getValues(valueDuration))
	case storedKind:
		return encoding.AppendIntegers(dst, e.getValues(valueKind))
	case storedStatus:
		return encoding.AppendIntegers(dst, e.getValues(ValueStatus))
	case StoredMentions:
		return e.Mentions.AppendColumn(dst)
	case storedAttributes:
		return e.Codec.AppendStringColumn(encoding.AppendIntegers(dst, e.getValues(valueAttributeCount)), &e.attributes)
	case storedBody:
		return e.Codec.AppendStringColumn(dst, &e.bodies)
	case storedRest:
		return e.Codec.AppendStringColumn(dst, &e.rests)
	case storedTraceID:
		return encoding.AppendIntegers(codec.AppendSized(dst, e.TraceIDs), e.Values[valueTraceCode][:e.runCount])
	case storedSpanIDs:
		return e.appendParentIDs(e.appendSpanIDs(dst))
	}
	return e.Codec.AppendStringColumn(encoding.AppendIntegers(dst, e.Symbols[column].IDs), &e.Symbols[column].Inline)
}

// appendByRun appends the first value of each run, then the other values as
// differences from their predecessors.
func (e *Encoder) appendByRun(dst []byte, values []uint64) []byte {
	heads, deltas := encoding.Resize(e.heads, e.runCount), encoding.Resize(e.deltas, len(values)+1)
	for run, start := range e.Values[valueRunStart][:len(heads)] {
		heads[run] = values[start]
	}
	// Each step writes a difference and keeps it only within a run, so that the
	// unpredictable run lengths cost no branch.
	deltaCount, previous := 0, uint64(0)
	for index, isInRun := range e.continuesRun[:len(values)] {
		deltas[deltaCount], previous = encoding.EncodeZigzag(values[index]-previous), values[index]
		deltaCount += int(isInRun)
	}
	e.heads, e.deltas = heads, deltas
	return encoding.AppendIntegers(encoding.AppendIntegers(dst, heads), deltas[:deltaCount])
}

func getSpanSlot(id uint64) uint64 { return id * 0x9E3779B97F4A7C15 >> (64 - spanSlotBits) }

// appendSpanIDs also indexes the span IDs in e.spanSlots for appendParentIDs.
func (e *Encoder) appendSpanIDs(dst []byte) []byte {
	clear(e.spanSlots[:])
	codes, literals := encoding.Resize(e.heads, e.RowCount), encoding.Resize(e.Literals, 8*e.RowCount)
	var previous, size uint64
	for index, id := range e.getValues(valueSpanID) {
		binary.LittleEndian.PutUint64(literals[size:], id)
		switch id {
		case 0:
			codes[index] = CodeAbsent
		case previous:
			codes[index] = CodeRepeat
		default:
			codes[index], size, previous = CodeLiteral, size+8, id
			slot := getSpanSlot(id)
			e.spanSlots[slot^1], e.spanSlots[slot] = e.spanSlots[slot], uint16(index)
		}
	}
	e.heads, e.Literals = codes, literals
	return encoding.AppendIntegers(codec.AppendSized(dst, literals[:size]), codes)
}

// appendParentIDs has no branch on the codes, which alternate unpredictably.
func (e *Encoder) appendParentIDs(dst []byte) []byte {
	codes, literals, spanIDs := encoding.Resize(e.heads, e.RowCount), encoding.Resize(e.Literals, 8*e.RowCount), e.getValues(valueSpanID)
	var previous, size uint64
	for index, id := range e.getValues(valueParentID) {
		slot := getSpanSlot(id)
		parent := uint64(e.spanSlots[slot])
		parent = encoding.SelectWord(encoding.CompareWords(spanIDs[parent], id), parent, uint64(e.spanSlots[slot^1]))
		code := encoding.SelectWord(encoding.CompareWords(spanIDs[parent], id), codeRelative+encoding.EncodeZigzag(parent-uint64(index)), CodeLiteral)
		code = encoding.SelectWord(encoding.CompareWords(id, previous), CodeRepeat, code) & (encoding.CompareWords(id, 0) - 1)
		isLiteral := encoding.CompareWords(code, CodeLiteral)
		binary.LittleEndian.PutUint64(literals[size:], id)
		codes[index], size, previous = code, size+8*isLiteral, encoding.SelectWord(isLiteral, id, previous)
	}
	e.heads, e.Literals = codes, literals
	return encoding.AppendIntegers(codec.AppendSized(dst, literals[:size]), codes)
}

// AssembleFrames returns the summary frame and the detail frame of columns, and
// completes e.Entry. The summary ends with the checksum of the detail. copied, unless nil, has the
// filters of the attributes and bodies in columns.
func (e *Encoder) AssembleFrames(columns *[StoredColumnCount][]byte, copied *ValueFilters) []byte {
	if len(e.Mentions.values) > 0 && e.Entry.Flags&FlagHasSubjects == 0 {
		e.Entry.Flags |= FlagUnclustered
	}
	if e.Entry.Signal == record.Metrics {
		e.Entry.NameBits = 0
		for _, id := range e.Symbols[SymbolName].IDs {
			e.Entry.NameBits |= GetNameBit(id)
		}
	}
	appendPayload := func(dst []byte, kind frame.Kind, columns [][]byte) []byte {
		dst = encoding.AppendCount(encoding.AppendCount(frame.Begin(dst, kind), int(e.Entry.Signal)), int(e.Entry.RowCount))
		for _, column := range columns {
			dst = codec.AppendSized(dst, column)
		}
		return dst
	}
	frames := appendPayload(e.frames[:0], frame.KindPageSummary, columns[:storedAttributes])
	if reference := e.encodeFilters(copied); reference != nil {
		frames = codec.AppendSized(frames, reference)
	}
	frames = append(frames, 0, 0, 0, 0)
	summaryLength := len(frames)
	frames = appendPayload(frames, frame.KindPageDetail, columns[storedAttributes:])
	frame.End(frames[summaryLength:])
	binary.LittleEndian.PutUint32(frames[summaryLength-4:], frame.GetChecksum(frames[summaryLength:]))
	frame.End(frames[:summaryLength])
	e.frames, e.Entry.SummaryLength = frames, uint32(summaryLength)
	return frames
}

// IsOversized reports whether a large record has grown the buffers of e beyond MaxRetainedBytes.
func (e *Encoder) IsOversized() bool {
	capacityBytes := cap(e.attributes.Values.Text) + cap(e.bodies.Values.Text) + cap(e.rests.Values.Text)
	for column := range e.Symbols {
		capacityBytes += cap(e.Symbols[column].Inline.Values.Text)
	}
	return capacityBytes > MaxRetainedBytes
}
