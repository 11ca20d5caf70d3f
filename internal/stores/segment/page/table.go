package page

import (
	"encoding/binary"
	"slices"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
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
	ColumnTime
	ColumnPosition
	// ColumnOwners selects Owners, as the mask of the scan leaves them.
	ColumnOwners
	ColumnSubjects

	// AllColumns selects every field except Subjects and Owners.
	AllColumns = ColumnTime - 1

	RowColumns    = AllColumns | ColumnTime | ColumnPosition | ColumnOwners
	EveryColumn   = ColumnSubjects<<1 - 1
	DetailColumns = ColumnAttributes | ColumnBody | ColumnRest | ColumnTraceID | ColumnSpanIDs
	SymbolColumns = ColumnResource | ColumnScope | ColumnName
)

// The symbol columns are those with a dictionary. Symbol column C is Columns 1<<C.
const (
	SymbolResource = iota
	SymbolScope
	SymbolName
	SymbolColumnCount
)

// GetSymbolField returns the field of row for a symbol column.
func GetSymbolField(row *record.Row, column int) *[]byte {
	return [SymbolColumnCount]*[]byte{SymbolResource: &row.Resource, SymbolScope: &row.Scope, SymbolName: &row.Name}[column]
}

// InlineSymbol marks a symbol that indexes table.InlineSymbols, not a dictionary.
const InlineSymbol = 1 << 31

// LinkValues is the fixed-size fields of a link row.
type LinkValues struct {
	TraceID            [2]uint64
	Time               uint64
	Offset             logpos.Offset
	Ordinal, Partition uint32
}

// RowValues is the fixed-size fields of a record.Row.
type RowValues struct {
	LinkValues
	Duration, SpanID, ParentID uint64
	Kind, Status               int32
}

// GetPosition returns the position of the row in the log.
func (r *LinkValues) GetPosition() record.Position {
	return record.Position{Offset: r.Offset, Ordinal: r.Ordinal, Partition: r.Partition}
}

// Row is a record.Row without pointers. Its spans index the arenas of a table.
type Row struct {
	RowValues
	Symbols [SymbolColumnCount]uint32
	// NamedCount is that of the SubjectList.
	NamedCount                   uint32
	Body, Rest                   encoding.Span
	Attributes, Subjects, Owners encoding.Span
}

// Table holds rows of one signal: a decoded page.
type Table struct {
	Signal record.Signal
	Rows   []Row
	Text   []byte
	// Attributes holds the fields of each Row.Attributes, as spans of text.
	Attributes []encoding.Span
	// Subjects holds the fingerprints of each Row.Subjects, without most inherited tokens.
	Subjects      []uint64
	Owners        []record.Owner
	InlineSymbols [SymbolColumnCount]encoding.StringList
	Dictionaries  [SymbolColumnCount]*Dictionary
}

// GetText returns the bytes of s in t.Text.
func (t *Table) GetText(s encoding.Span) []byte { return t.Text[s.Start:s.End:s.End] }

// GetSubjects returns the fingerprints of the named subjects and the mentions of r.
func (t *Table) GetSubjects(r *Row) []uint64 { return t.Subjects[r.Subjects.Start:r.Subjects.End] }

// GetSubjectList is GetSubjects with the number of named subjects.
func (t *Table) GetSubjectList(r *Row) SubjectList {
	return SubjectList{t.GetSubjects(r), r.NamedCount}
}

// GetOwners returns the owners of r, or nil if it has none.
func (t *Table) GetOwners(r *Row) []record.Owner {
	return record.SliceFrom(t.Owners[:r.Owners.End], int(r.Owners.Start))
}

// GetAttributes returns the attribute fields of r as spans of t.Text.
func (t *Table) GetAttributes(r *Row) []encoding.Span {
	return t.Attributes[r.Attributes.Start:r.Attributes.End]
}

// GetSymbol returns the value of symbol in column. Its dictionary block must be loaded.
func (t *Table) GetSymbol(column int, symbol uint32) []byte {
	if symbol&InlineSymbol != 0 {
		return t.InlineSymbols[column].Get(symbol &^ InlineSymbol)
	}
	return t.Dictionaries[column].get(symbol)
}

// FillRow sets the columns of dst from r. It appends the attributes to arena and
// returns arena. attributeKeys, unless nil, lists the only attributes needed.
func (t *Table) FillRow(dst *record.Row, r *Row, columns Columns, attributeKeys []string, arena []byte) []byte {
	dst.Signal = t.Signal
	if columns&ColumnTime != 0 {
		dst.Time = r.Time
	}
	if columns&ColumnPosition != 0 {
		dst.Position = r.GetPosition()
	}
	if columns&ColumnOwners != 0 {
		dst.Owners = t.GetOwners(r)
	}
	if columns&ColumnDuration != 0 {
		dst.Duration = r.Duration
	}
	if columns&ColumnKind != 0 {
		dst.Kind = r.Kind
	}
	if columns&ColumnStatus != 0 {
		dst.Status = r.Status
	}
	if columns&ColumnResource != 0 {
		dst.Resource = t.GetSymbol(SymbolResource, r.Symbols[SymbolResource])
	}
	if columns&ColumnScope != 0 {
		dst.Scope = t.GetSymbol(SymbolScope, r.Symbols[SymbolScope])
	}
	if columns&ColumnName != 0 {
		dst.Name = t.GetSymbol(SymbolName, r.Symbols[SymbolName])
	}
	if columns&DetailColumns == 0 {
		return arena
	}
	if columns&ColumnTraceID != 0 {
		StoreTraceID(&dst.TraceID, r.TraceID)
	}
	if columns&ColumnSpanIDs != 0 {
		binary.LittleEndian.PutUint64(dst.SpanID[:], r.SpanID)
		binary.LittleEndian.PutUint64(dst.ParentSpanID[:], r.ParentID)
	}
	if columns&ColumnBody != 0 {
		dst.Body = t.GetText(r.Body)
	}
	if columns&ColumnRest != 0 {
		dst.Rest = t.GetText(r.Rest)
	}
	if columns&ColumnAttributes != 0 {
		start := len(arena)
		for index, s := range t.GetAttributes(r) {
			// The last possible element can hold many attributes.
			if field := t.GetText(s); attributeKeys == nil || index == MaxAttributeCount-1 || slices.Contains(attributeKeys, string(getAttributeKey(field))) {
				arena = append(arena, field...)
			}
		}
		dst.Attributes = arena[start:len(arena):len(arena)]
	}
	return arena
}

// MaxAttributeCount bounds the elements that the attributes of a row are split into.
const MaxAttributeCount = 256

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

// SplitTraceID returns id as two little-endian words.
func SplitTraceID(id *[16]byte) [2]uint64 {
	return [2]uint64{binary.LittleEndian.Uint64(id[:]), binary.LittleEndian.Uint64(id[8:])}
}

// StoreTraceID is the inverse of SplitTraceID.
func StoreTraceID(dst *[16]byte, id [2]uint64) {
	binary.LittleEndian.PutUint64(dst[:], id[0])
	binary.LittleEndian.PutUint64(dst[8:], id[1])
}

// MakeSymbolRow returns a row with nothing but value. The scope of a data point has every field that another scope has.
func MakeSymbolRow(column int, value []byte, subjects []record.SubjectDigest) record.Row {
	row := record.Row{Signal: record.Metrics, Subjects: subjects[:0]}
	*GetSymbolField(&row, column) = value
	return row
}

// IsOversized reports whether a large record has grown the buffers of t beyond MaxRetainedBytes.
func (t *Table) IsOversized() bool {
	capacityBytes := cap(t.Text)
	for column := range t.InlineSymbols {
		capacityBytes += cap(t.InlineSymbols[column].Text)
	}
	return capacityBytes > MaxRetainedBytes
}

// StringValueTag starts a canonical AnyValue that is a string.
const StringValueTag = 1<<3 | 2
