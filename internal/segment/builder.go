package segment

import (
	"fmt"
	"unsafe"

	"github.com/torvik/tombline/internal/record"
)

const (
	// maxBuilderRowCount lets a row index share 64 bits with a fingerprint.
	maxBuilderRowCount = 1 << pageNumberBits
	maxBuilderBytes    = 3 << 30
	// traceSlotBits sizes the table of recent traces. It groups the spans of a
	// trace that arrive within some hundred thousand rows, and fits the L2 cache.
	traceSlotBits = 15
)

// Builder collects the rows of one segment in arenas without pointers.
type Builder struct {
	tables  [len(record.Signals)]table
	symbols [symbolColumnCount]interner

	// The remaining fields are scratch space of sortRows.
	traceSlots     [1 << traceSlotBits]uint64
	groups, starts []uint32
	keys           []uint64
	order, scratch []uint64
	anonymous      []uint64
}

// NewBuilder returns an empty Builder.
func NewBuilder() *Builder {
	b := &Builder{}
	b.Reset()
	return b
}

// Reset empties b and keeps its buffers.
func (b *Builder) Reset() {
	for index, signal := range record.Signals {
		t := &b.tables[index]
		*t = table{signal: signal, rows: t.rows[:0], text: t.text[:0], attributes: t.attributes[:0], subjects: t.subjects[:0]}
	}
	for column := range b.symbols {
		b.symbols[column].reset()
	}
}

// RowCount returns the number of rows in b.
func (b *Builder) RowCount() int {
	rowCount := 0
	for index := range b.tables {
		rowCount += len(b.tables[index].rows)
	}
	return rowCount
}

// SizeBytes returns the memory that the rows of b occupy.
func (b *Builder) SizeBytes() int {
	size := 0
	for index := range b.tables {
		t := &b.tables[index]
		size += len(t.rows)*int(unsafe.Sizeof(row{})) + len(t.text) + 8*len(t.attributes) + 8*len(t.subjects)
	}
	for column := range b.symbols {
		size += len(b.symbols[column].text) + 32*len(b.symbols[column].spans)
	}
	return size
}

// Add copies rows, which have Position, Subjects and a valid Signal.
func (b *Builder) Add(rows []record.Row) {
	var values [symbolColumnCount][]byte
	symbols := [symbolColumnCount]uint32{inlineSymbol, inlineSymbol, inlineSymbol}
	for index := range rows {
		source := &rows[index]
		for column, value := range [...][]byte{source.Resource, source.Scope, source.Name} {
			// Rows of one resource or scope share its bytes, which saves the hash.
			if len(value) != len(values[column]) || unsafe.SliceData(value) != unsafe.SliceData(values[column]) {
				values[column], symbols[column] = value, inlineSymbol|b.symbols[column].intern(value)
			}
		}
		t := &b.tables[source.Signal-1]
		t.rows = append(t.rows, row{
			time: source.Time, duration: source.Duration, offset: source.Position.Offset, ordinal: source.Position.Ordinal,
			traceID: splitTraceID(&source.TraceID), spanID: littleEndian.Uint64(source.SpanID[:]), parentID: littleEndian.Uint64(source.ParentSpanID[:]),
			kind: source.Kind, status: source.Status, symbols: symbols,
			attributes: t.addAttributes(source.Attributes), body: t.addText(source.Body), rest: t.addText(source.Rest),
			subjects: t.addSubjects(source.Subjects),
		})
	}
	for index := range b.tables {
		for column := range b.symbols {
			b.tables[index].inlineSymbols[column] = b.symbols[column].stringList
		}
	}
}

func (t *table) addText(value []byte) span {
	if len(value) == 0 {
		return span{}
	}
	start := len(t.text)
	t.text = append(t.text, value...)
	return span{uint32(start), uint32(len(t.text))}
}

func (t *table) addAttributes(list []byte) span {
	first := len(t.attributes)
	for start := t.addText(list).start; len(list) > 0; {
		_, size := measureField(list)
		if len(t.attributes)-first == maxAttributeCount-1 {
			size = len(list)
		}
		t.attributes = append(t.attributes, span{start, start + uint32(size)})
		start, list = start+uint32(size), list[size:]
	}
	return span{uint32(first), uint32(len(t.attributes))}
}

func (t *table) addSubjects(digests []record.SubjectDigest) span {
	first := len(t.subjects)
	for index := range digests {
		t.subjects = append(t.subjects, FingerprintSubject(digests[index]))
	}
	return span{uint32(first), uint32(len(t.subjects))}
}

// ForEachRow calls visit for each row, without Subjects, until it returns an
// error. The row is valid during the call.
func (b *Builder) ForEachRow(visit func(row *record.Row) error) error {
	var decoded record.Row
	var arena []byte
	for tableIndex := range b.tables {
		t := &b.tables[tableIndex]
		for index := range t.rows {
			arena = t.fillRow(&decoded, &t.rows[index], rowColumns, nil, arena[:0])
			if err := visit(&decoded); err != nil {
				return err
			}
		}
	}
	return nil
}

func (b *Builder) checkLimits() error {
	if b.RowCount() > maxBuilderRowCount || b.SizeBytes() > maxBuilderBytes {
		return fmt.Errorf("builder has %d rows in %d bytes, the limits are %d and %d", b.RowCount(), b.SizeBytes(), maxBuilderRowCount, maxBuilderBytes)
	}
	return nil
}

// groupByTrace sets b.groups to the index of the first row of each row's trace,
// b.starts to the size of each group, and b.keys to the clustering key of each
// group: 0 if no row has a subject, else a primary fingerprint plus 1.
func (b *Builder) groupByTrace(t *table) {
	b.groups, b.starts, b.keys = resize(b.groups, len(t.rows)), resize(b.starts, len(t.rows)), resize(b.keys, len(t.rows))
	clear(b.starts)
	clear(b.keys)
	slots := b.traceSlots[:]
	slotBits := uint(traceSlotBits)
	for ; slotBits > 4 && 1<<slotBits > 8*len(t.rows); slotBits-- {
		slots = slots[:len(slots)/2]
	}
	clear(slots)
	for index := range t.rows {
		r := &t.rows[index]
		group := uint32(index)
		if r.traceID != [2]uint64{} {
			// A slot is 40 bits of the hash and a row index. A false match only affects the order.
			hash := (r.traceID[0] ^ r.traceID[1]*0xD6E8FEB86659FD93) * 0x9E3779B97F4A7C15
			position, tag := hash>>(64-slotBits), hash>>pageNumberBits|1
			switch tag {
			case slots[position] >> pageNumberBits:
				group = uint32(slots[position] % maxBuilderRowCount)
			case slots[position^1] >> pageNumberBits:
				group = uint32(slots[position^1] % maxBuilderRowCount)
			default:
				if slots[position^1]%maxBuilderRowCount < slots[position]%maxBuilderRowCount {
					position ^= 1 // Replace the older trace of the pair.
				}
				slots[position] = tag<<pageNumberBits | uint64(index)
			}
		}
		b.groups[index] = group
		b.starts[group]++
		if r.subjects.length() > 0 {
			b.keys[group] = t.subjects[r.subjects.start] + 1
		}
	}
}

// sortRows returns the rows of t in storage order, as fingerprint<<24 | index.
// Traces without a subject come first, in order of arrival. The other rows are
// sorted by primary fingerprint, then by trace. A row without a subject stays
// with its trace, which shares the trace ID and the parent IDs.
func (b *Builder) sortRows(t *table) (anonymous, clustered []uint64) {
	b.groupByTrace(t)
	var total uint32
	for group, count := range b.starts {
		b.starts[group], total = total, total+count
	}
	// order holds each row with its key. The keys of anonymous rows do not fit, so
	// those rows go to their own list, at the same index.
	b.order, b.anonymous = resize(b.order, len(t.rows)), resize(b.anonymous, len(t.rows))
	for index, group := range b.groups {
		key := b.keys[group]
		if subjects := t.rows[index].subjects; subjects.length() > 0 {
			key = t.subjects[subjects.start] + 1
		}
		position := b.starts[group]
		b.starts[group]++
		b.order[position], b.anonymous[position] = (key-1)<<pageNumberBits|uint64(index), key
	}
	anonymous, clustered = b.anonymous[:0], b.order[:0]
	for position, item := range b.order {
		if b.anonymous[position] == 0 {
			anonymous = append(anonymous, item%maxBuilderRowCount)
		} else {
			clustered = append(clustered, item)
		}
	}
	b.order, b.scratch = sortByHighBits(clustered, b.scratch, pageNumberBits)
	return anonymous, b.order
}
