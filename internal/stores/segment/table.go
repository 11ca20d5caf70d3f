package segment

import (
	"slices"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/records/record"
)

// Columns is a set of Row fields. Signal, Time and Position are not members: a
// scan decodes them unless its Selection omits them.
type Columns uint16

// The members of Columns.
const (
	ColumnResource Columns = 1 << iota
	ColumnScope
	ColumnName
	ColumnDuration
	ColumnKind
	ColumnStatus
	ColumnAttributes
	ColumnBody
	ColumnRest
	ColumnTraceID
	// ColumnSpanIDs selects SpanID and ParentSpanID.
	ColumnSpanIDs
	columnTime
	columnPosition
	// ColumnOwners selects Owners, as the mask of the scan leaves them.
	ColumnOwners
	columnSubjects

	// AllColumns selects every field except Subjects and Owners.
	AllColumns = columnTime - 1

	rowColumns    = AllColumns | columnTime | columnPosition | ColumnOwners
	everyColumn   = columnSubjects<<1 - 1
	detailColumns = ColumnAttributes | ColumnBody | ColumnRest | ColumnTraceID | ColumnSpanIDs
	symbolColumns = ColumnResource | ColumnScope | ColumnName
)

// The symbol columns are those with a dictionary. Symbol column C is Columns 1<<C.
const (
	symbolResource = iota
	symbolScope
	symbolName
	symbolColumnCount
)

// getSymbolField returns the field of row for a symbol column.
func getSymbolField(row *record.Row, column int) *[]byte {
	return [symbolColumnCount]*[]byte{symbolResource: &row.Resource, symbolScope: &row.Scope, symbolName: &row.Name}[column]
}

// inlineSymbol marks a symbol that indexes table.inlineSymbols, not a dictionary.
const inlineSymbol = 1 << 31

// linkValues is the fixed-size fields of a link row.
type linkValues struct {
	traceID            [2]uint64
	time, offset       uint64
	ordinal, partition uint32
}

// rowValues is the fixed-size fields of a record.Row.
type rowValues struct {
	linkValues
	duration, spanID, parentID uint64
	kind, status               int32
}

func (r *linkValues) getPosition() record.Position {
	return record.Position{Offset: r.offset, Ordinal: r.ordinal, Partition: r.partition}
}

// row is a record.Row without pointers. Its spans index the arenas of a table.
type row struct {
	rowValues
	symbols [symbolColumnCount]uint32
	// namedCount is that of the subjectList.
	namedCount                   uint32
	body, rest                   span
	attributes, subjects, owners span
}

// table holds rows of one signal: a decoded page.
type table struct {
	signal record.Signal
	rows   []row
	text   []byte
	// attributes holds the fields of each Row.Attributes, as spans of text.
	attributes []span
	// subjects holds the fingerprints of each Row.Subjects, without most inherited tokens.
	subjects      []uint64
	owners        []record.Owner
	inlineSymbols [symbolColumnCount]stringList
	dictionaries  [symbolColumnCount]*dictionary
}

func (t *table) getText(s span) []byte { return t.text[s.start:s.end:s.end] }

func (t *table) getSubjects(r *row) []uint64 { return t.subjects[r.subjects.start:r.subjects.end] }

func (t *table) getSubjectList(r *row) subjectList {
	return subjectList{t.getSubjects(r), r.namedCount}
}

func (t *table) getOwners(r *row) []record.Owner {
	return record.SliceFrom(t.owners[:r.owners.end], int(r.owners.start))
}

func (t *table) getAttributes(r *row) []span {
	return t.attributes[r.attributes.start:r.attributes.end]
}

func (t *table) getSymbol(column int, symbol uint32) []byte {
	if symbol&inlineSymbol != 0 {
		return t.inlineSymbols[column].get(symbol &^ inlineSymbol)
	}
	return t.dictionaries[column].get(symbol)
}

// fillRow sets the columns of dst from r. It appends the attributes to arena and
// returns arena. attributeKeys, unless nil, lists the only attributes needed.
func (t *table) fillRow(dst *record.Row, r *row, columns Columns, attributeKeys []string, arena []byte) []byte {
	dst.Signal = t.signal
	if columns&columnTime != 0 {
		dst.Time = r.time
	}
	if columns&columnPosition != 0 {
		dst.Position = r.getPosition()
	}
	if columns&ColumnOwners != 0 {
		dst.Owners = t.getOwners(r)
	}
	if columns&ColumnDuration != 0 {
		dst.Duration = r.duration
	}
	if columns&ColumnKind != 0 {
		dst.Kind = r.kind
	}
	if columns&ColumnStatus != 0 {
		dst.Status = r.status
	}
	if columns&ColumnResource != 0 {
		dst.Resource = t.getSymbol(symbolResource, r.symbols[symbolResource])
	}
	if columns&ColumnScope != 0 {
		dst.Scope = t.getSymbol(symbolScope, r.symbols[symbolScope])
	}
	if columns&ColumnName != 0 {
		dst.Name = t.getSymbol(symbolName, r.symbols[symbolName])
	}
	if columns&detailColumns == 0 {
		return arena
	}
	if columns&ColumnTraceID != 0 {
		storeTraceID(&dst.TraceID, r.traceID)
	}
	if columns&ColumnSpanIDs != 0 {
		littleEndian.PutUint64(dst.SpanID[:], r.spanID)
		littleEndian.PutUint64(dst.ParentSpanID[:], r.parentID)
	}
	if columns&ColumnBody != 0 {
		dst.Body = t.getText(r.body)
	}
	if columns&ColumnRest != 0 {
		dst.Rest = t.getText(r.rest)
	}
	if columns&ColumnAttributes != 0 {
		start := len(arena)
		for index, s := range t.getAttributes(r) {
			// The last possible element can hold many attributes.
			if field := t.getText(s); attributeKeys == nil || index == maxAttributeCount-1 || slices.Contains(attributeKeys, string(getAttributeKey(field))) {
				arena = append(arena, field...)
			}
		}
		dst.Attributes = arena[start:len(arena):len(arena)]
	}
	return arena
}

// maxAttributeCount bounds the elements that the attributes of a row are split into.
const maxAttributeCount = 256

// hasShortLength reports whether the length of the field that starts data takes one byte.
func hasShortLength(data []byte) bool { return len(data) >= 2 && data[1] < 0x80 }

// measureField returns the header size and total size of the length-delimited
// field that starts the non-empty data. Anything else extends to the end of data.
func measureField(data []byte) (headerSize, size int) {
	if hasShortLength(data) {
		return 2, min(2+int(data[1]), len(data))
	}
	d := codec.Decoder{Data: data[1:]}
	payload := d.ReadSized()
	size = len(data) - len(d.Data)
	return size - len(payload), size
}

// getAttributeKey returns the key of field, one field of a KeyValueList.
func getAttributeKey(field []byte) []byte {
	if len(field) == 0 {
		return nil
	}
	headerSize, size := measureField(field)
	key, _ := record.SplitKeyValue(field[headerSize:size])
	return key
}

func splitTraceID(id *[16]byte) [2]uint64 {
	return [2]uint64{littleEndian.Uint64(id[:]), littleEndian.Uint64(id[8:])}
}

func storeTraceID(dst *[16]byte, id [2]uint64) {
	littleEndian.PutUint64(dst[:], id[0])
	littleEndian.PutUint64(dst[8:], id[1])
}
