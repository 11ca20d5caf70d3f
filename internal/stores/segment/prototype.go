package segment

import (
	"encoding/binary"
	"os"
	"slices"
	"strings"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/records/record"
)

// The switches of the prototypes in journal/encoding-once.md. They are for timing only: a file
// can be read only under the switches that wrote it, and some queries give wrong answers.
var (
	// usesOpaqueRuns keeps the rows opaque until the merge, and usesOpaqueRows at least until the run.
	// compressesOpaqueRows applies MinLZ to them.
	usesOpaqueRuns, usesOpaqueRows, compressesOpaqueRows bool
	// omitsCutOrder writes a cut segment in the order of arrival, and omitsIndexes without its count and trace indexes.
	omitsCutOrder, omitsIndexes bool
	// movesPages makes a merge copy every page, and movesDisjointPages those that no other input interleaves.
	movesPages, movesDisjointPages bool
	// omitsTransientCompression stores the text of transient pages and slices without MinLZ.
	omitsTransientCompression            bool
	usesLargeCutPages, usesLargeRunPages bool
	// buildsRunsAtSource, which only BenchmarkPipeline reads, adds the rows to builders in place of slices.
	buildsRunsAtSource bool
)

func init() { selectDesign(os.Getenv("TOMBLINE_DESIGN")) }

func selectDesign(names string) {
	has := func(name string) bool { return slices.Contains(strings.Split(names, ","), name) }
	usesOpaqueRuns, usesOpaqueRows, compressesOpaqueRows = has("opaque"), has("opaque") || has("opaque-cut"), has("minlz")
	omitsCutOrder, omitsIndexes, omitsTransientCompression = has("unsorted"), has("unindexed"), has("plain")
	movesPages, movesDisjointPages, buildsRunsAtSource = has("move"), has("move-disjoint"), has("source-runs")
	usesLargeCutPages, usesLargeRunPages = has("large-cut"), has("large-run")
}

// addDecodedRow adds r, whose symbols index b.symbols once the Splitter has finished.
func (b *Builder) addDecodedRow(s *Splitter, t *table, r *row, partition uint32, owners []record.Owner) {
	attributes, attributeBytes := t.getAttributes(r), 0
	for _, value := range attributes {
		attributeBytes += value.length()
	}
	for column, symbol := range r.symbols {
		if symbol >= inlineSymbol {
			r.symbols[column] = s.symbols[column].intern(t.getSymbol(column, symbol))
		}
	}
	b.tables[t.signal-1].hasBuckets = true
	packed, text := b.tables[t.signal-1].addRow(r.traceID[0], r.traceID[1], &r.symbols, t.getSubjectList(r), owners, attributeBytes, r.body.length(), r.rest.length(), b.pool)
	packed.rowValues, packed.partition = r.rowValues, partition
	if concatenateSpans(text, t.text, attributes); r.body.length()+r.rest.length() > 0 {
		copy(text[attributeBytes+copy(text[attributeBytes:], t.getText(r.body)):], t.getText(r.rest))
	}
}

const opaqueColumns = ColumnDuration | ColumnKind | ColumnAttributes | ColumnBody | ColumnRest | ColumnSpanIDs

// An opaque row is a byte with a bit for each present ID, those IDs, the duration, the kind, the sizes
// of the attributes and the body, and the attributes, body and rest. It is stored as a body.
func (b *Builder) addOpaqueRow(source *record.Row, symbols *[symbolColumnCount]uint32, subjects subjectList, offsetIndex uint64) {
	var header [64]byte
	size := 1
	for bit, id := range [...]uint64{littleEndian.Uint64(source.SpanID[:]), littleEndian.Uint64(source.ParentSpanID[:])} {
		isPresent := 1 - compareWords(id, 0)
		littleEndian.PutUint64(header[size:], id)
		header[0], size = header[0]|byte(isPresent<<bit), size+8*int(isPresent)
	}
	for _, value := range [...]uint64{source.Duration, uint64(uint32(source.Kind)), uint64(len(source.Attributes)), uint64(len(source.Body))} {
		size += binary.PutUvarint(header[size:], value)
	}
	packed, text := b.tables[source.Signal-1].addRow(littleEndian.Uint64(source.TraceID[:]), littleEndian.Uint64(source.TraceID[8:]),
		symbols, subjects, source.Owners, 0, size+len(source.Attributes)+len(source.Body)+len(source.Rest), 0, b.pool)
	packed.time, packed.duration, packed.offset, packed.ordinal, packed.spanID, packed.parentID = source.Time, 0, offsetIndex, source.Position.Ordinal, 0, 0
	packed.kind, packed.status, packed.partition = opaqueKind, source.Status, source.Position.Partition
	text = text[copy(text, header[:size]):]
	if text = text[copy(text, source.Attributes):]; len(source.Body)+len(source.Rest) > 0 {
		copy(text[copy(text, source.Body):], source.Rest)
	}
}

// opaqueKind marks a row whose body is an opaque row.
const opaqueKind = 99

// unpackOpaqueRow sets the fields of r that data holds, and returns where its attributes, body and rest start.
func unpackOpaqueRow(r *rowValues, data []byte) (attributes, body, rest uint32) {
	d := codec.Decoder{Data: data[1:]}
	if r.spanID = 0; data[0]&1 != 0 {
		r.spanID, d.Data = littleEndian.Uint64(d.Data), d.Data[8:]
	}
	if r.parentID = 0; data[0]&2 != 0 {
		r.parentID, d.Data = littleEndian.Uint64(d.Data), d.Data[8:]
	}
	r.duration, r.kind = d.ReadUvarint(), int32(d.ReadUvarint())
	attributeBytes, bodyBytes := uint32(d.ReadUvarint()), uint32(d.ReadUvarint())
	attributes = uint32(len(data) - len(d.Data))
	return attributes, attributes + attributeBytes, attributes + attributeBytes + bodyBytes
}

func (c *columnCodec) appendOpaqueRows(dst, text []byte, lengths []uint64) []byte {
	dst = appendIntegers(appendCount(dst, len(lengths)), lengths)
	if c.omitsHuffman = true; compressesOpaqueRows || len(text) == 0 {
		return c.appendText(dst, text)
	}
	return codec.AppendSized(append(dst, 0), text)
}

func (c *columnCodec) readOpaqueRows(d *codec.Decoder, text *[]byte, dst []span, count int) []span {
	list := stringList{text: *text, spans: dst[:0]}
	c.readStrings(d, &list, count)
	*text = list.text
	return list.spans
}

func (p *page) isOpaque() bool { return p.signal != record.Links && len(p.columns[storedKind]) == 0 }

func (p *page) decodeOpaqueRows() {
	p.spans, p.attributes = p.codec.readOpaqueRows(&codec.Decoder{Data: p.columns[storedBody]}, &p.text, p.spans, len(p.rows)), p.attributes[:0]
	for index, s := range p.spans {
		r := &p.rows[index]
		r.duration, r.spanID, r.parentID, r.kind, r.attributes, r.body, r.rest = 0, 0, 0, opaqueKind, span{}, s, span{}
		if !p.keepsOpaqueRows {
			p.unpackRow(r)
		}
	}
	p.decoded |= opaqueColumns
}

func (p *page) unpackRow(r *row) {
	s, first := r.body, len(p.attributes)
	attributes, body, rest := unpackOpaqueRow(&r.rowValues, p.getText(s))
	r.body, r.rest = span{s.start + body, s.start + rest}, span{s.start + rest, s.end}
	for start := s.start + attributes; start < r.body.start; {
		_, size := measureField(p.text[start:r.body.start])
		p.attributes, start = append(p.attributes, span{start, start + uint32(size)}), start+uint32(size)
	}
	r.attributes = span{uint32(first), uint32(len(p.attributes))}
}

// packRow is the inverse of unpackRow.
func (p *page) packRow(r *row) {
	start, attributeBytes := len(p.text), 0
	for _, s := range p.getAttributes(r) {
		attributeBytes += s.length()
	}
	p.text = littleEndian.AppendUint64(littleEndian.AppendUint64(append(p.text, 3), r.spanID), r.parentID)
	p.text = appendCount(appendCount(appendCount(binary.AppendUvarint(p.text, r.duration), int(r.kind)), attributeBytes), r.body.length())
	for _, s := range p.getAttributes(r) {
		p.text = append(p.text, p.getText(s)...)
	}
	p.text = append(append(p.text, p.getText(r.body)...), p.getText(r.rest)...)
	r.duration, r.spanID, r.parentID, r.kind, r.attributes, r.body, r.rest = 0, 0, 0, opaqueKind, span{}, span{uint32(start), uint32(len(p.text))}, span{}
}

// movePage copies the next page of in if it ends before nextLeaf, that of the other inputs, and else decodes it.
func (w *Writer) movePage(in *mergeInput, nextLeaf uint64) (isMoved bool, err error) {
	p := &in.page
	if in.keys[len(in.keys)-1]<<pageNumberBits|uint64(in.index) < nextLeaf && int(p.entry.length) >= w.options.PageBytes/2 {
		w.copyPage(in)
		return true, nil
	}
	p.decodeScratch, *in.scratch = *in.scratch, p.decodeScratch
	err = p.decode(everyColumn)
	p.decodeScratch, *in.scratch = *in.scratch, p.decodeScratch
	return false, in.wrapError(err)
}
