package audit

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/index/countindex"
	"github.com/torvik/tombline/internal/stores/segment/index/hashindex"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// Visitor receives what VisitFile finds. A nil field is skipped. Arguments
// are valid during the call only.
type Visitor struct {
	// Row receives each row of each page with its Owners, link rows included.
	// A field is empty if its dictionary entry
	// or its frame is not in the file.
	Row func(row *record.Row)
	// DictionaryEntry receives each dictionary entry, as a row that has only the
	// Signal and one of Resource, Scope and Name.
	DictionaryEntry func(row *record.Row)
	// Service receives each service of a count index, as a row that has only the Signal
	// and a Resource with that service.name.
	Service func(row *record.Row)
	// SubjectFingerprint receives each fingerprint in a subject index or a page.
	// Compare it with page.FingerprintSubject; 1 in 2^40 other subjects is equal by chance.
	SubjectFingerprint func(fingerprint uint64)
	// InexactFilter is called for each page whose value filters differ from those of its rows, and so may hold bits of others.
	InexactFilter func()
	// OutdatedFilter is called for the filters of an earlier state of a page, which a patch in progress
	// also shows. hasRemovedText reports whether they have the bits of a text that the current rows lack.
	OutdatedFilter func(hasRemovedText func(text []byte) bool)
}

// VisitFile decodes every intact frame in the raw bytes of the file at path. It
// finds frames by their magic and trusts no header or table, so it also reads
// dead extents, temporary files and the redo log of a store.
func VisitFile(fs vfs.FS, path string, visitor Visitor) error {
	data, err := platform.ReadFile(fs, path)
	if err == nil {
		VisitBytes(data, visitor)
	}
	return err
}

type auditor struct {
	visitor Visitor
	page    page.Page
	row     record.Row
	arena   []byte
}

// getEmptyDictionaryBlocks returns the blocks of the largest dictionary, without entries. The result is read-only.
var getEmptyDictionaryBlocks = sync.OnceValue(func() []atomic.Pointer[page.DictionaryBlock] {
	blocks, empty := make([]atomic.Pointer[page.DictionaryBlock], page.MaxDictionaryEntryCount/page.DictionaryBlockSize), new(page.DictionaryBlock)
	for index := range blocks {
		blocks[index].Store(empty)
	}
	return blocks
})

// VisitBytes is VisitFile for the content of a file.
func VisitBytes(data []byte, visitor Visitor) {
	if !bytes.Contains(data, []byte(frame.Magic)) {
		return
	}
	if visitor.Row == nil {
		visitor.Row = func(*record.Row) {}
	}
	if visitor.DictionaryEntry == nil {
		visitor.DictionaryEntry = func(*record.Row) {}
	}
	if visitor.SubjectFingerprint == nil {
		visitor.SubjectFingerprint = func(uint64) {}
	}
	a := &auditor{visitor: visitor}
	p := &a.page
	for column := range p.Dictionaries {
		p.Dictionaries[column] = &page.Dictionary{Blocks: slices.Clone(getEmptyDictionaryBlocks())}
	}
	frame.ForEachPayload(data, frame.KindDictionary, func(payload, _ []byte) { a.auditDictionaryBlock(payload) })
	frame.ForEachPayload(data, frame.KindServices, func(payload, _ []byte) {
		var services encoding.StringList
		p.Codec.ReadStrings(&codec.Decoder{Data: payload}, &services, countindex.ServiceBlockSize)
		for service := range uint32(len(services.Spans)) {
			if resource := countindex.EncodeServiceResource(services.Get(service)); resource != nil && visitor.Service != nil {
				visitor.Service(&record.Row{Signal: record.Metrics, Resource: resource})
			}
		}
	})

	var index hashindex.Codec
	frame.ForEachPayload(data, frame.KindSubjectIndex, func(payload, _ []byte) {
		entries, _ := index.DecodeBlock(payload)
		for _, entry := range entries {
			visitor.SubjectFingerprint(entry >> page.NumberBits)
		}
	})

	filters := findFilters(data, visitor)
	// pairedDetails identifies a detail frame by the number of bytes after it.
	pairedDetails := map[int]bool{}
	frame.ForEachPayload(data, frame.KindPageSummary, func(payload, following []byte) {
		if p.LoadSummary(payload) != nil {
			return
		}
		columns := page.EveryColumn &^ page.DetailColumns
		if p.ParseDetail(following) == nil {
			columns = page.EveryColumn
			pairedDetails[len(following)-int(frame.GetSize(following))] = true
			filters.auditPage(p, len(data)-len(following)-len(payload)-frame.HeaderBytes)
		}
		a.auditPage(columns)
	})
	frame.ForEachPayload(data, frame.KindPageDetail, func(payload, following []byte) {
		p.Reset(page.ReadPreamble(&codec.Decoder{Data: payload}))
		if !pairedDetails[len(following)] && p.LoadDetail(payload) == nil {
			a.auditPage(page.DetailColumns)
		}
	})
}

func (a *auditor) auditDictionaryBlock(payload []byte) {
	decoded := new(page.DictionaryBlock)
	column, block, err := page.DecodeDictionaryBlock(&a.page.Codec, decoded, payload)
	if err != nil {
		return
	}
	a.page.Dictionaries[column].Blocks[block].Store(decoded)
	for index := range uint32(decoded.Count) {
		value := decoded.Get(index)
		if len(value) == 0 {
			continue
		}
		a.row = page.MakeSymbolRow(column, value, nil)
		a.visitor.DictionaryEntry(&a.row)
	}
}

// auditPage reports the rows of the loaded page with those of columns that decode.
func (a *auditor) auditPage(columns page.Columns) {
	p := &a.page
	clear(p.Rows)
	for column := page.Columns(1); column <= page.ColumnSubjects; column <<= 1 {
		if columns&column != 0 {
			_ = p.Decode(column) // p.Decoded omits a column that fails.
		}
	}
	if p.Decoded&page.ColumnSubjects != 0 {
		for _, fingerprint := range p.Subjects {
			a.visitor.SubjectFingerprint(fingerprint)
		}
	}
	for index := 0; p.Decoded&page.ColumnOwners != 0 && index < len(p.Owners); index++ {
		a.visitor.SubjectFingerprint(page.FingerprintSubject(p.Owners[index].Digest))
	}
	for index := range p.Rows {
		a.row = record.Row{}
		a.arena = p.FillRow(&a.row, &p.Rows[index], p.Decoded, nil, a.arena[:0])
		a.visitor.Row(&a.row)
	}
}
