package segment

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/record"
)

// AuditVisitor receives what AuditFile finds. A nil field is skipped. Arguments
// are valid during the call only.
type AuditVisitor struct {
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
	// Compare it with FingerprintSubject; 1 in 2^40 other subjects is equal by chance.
	SubjectFingerprint func(fingerprint uint64)
}

// AuditFile decodes every intact frame in the raw bytes of the file at path. It
// finds frames by their magic and trusts no header or table, so it also reads
// dead extents, temporary files and the redo log of a store.
func AuditFile(fs vfs.FS, path string, visitor AuditVisitor) error {
	data, err := platform.ReadFile(fs, path)
	if err == nil {
		auditBytes(data, visitor)
	}
	return err
}

// forEachFrame visits the payload of each intact frame of kind, and the bytes after it.
func forEachFrame(data []byte, kind frameKind, visit func(payload, following []byte)) {
	for {
		start := bytes.Index(data, []byte(frameMagic))
		if start < 0 {
			return
		}
		// Most frames are of another kind, for which parseFrame would format an error.
		if hasFrameKind(data[start:], kind) {
			if payload, err := parseFrame(data[start:], kind); err == nil {
				visit(payload, data[start+frameHeaderBytes+len(payload):])
			}
		}
		data = data[start+1:]
	}
}

type auditor struct {
	visitor AuditVisitor
	page    page
	row     record.Row
	arena   []byte
}

// getEmptyDictionaryBlocks returns the blocks of the largest dictionary, without entries. The result is read-only.
var getEmptyDictionaryBlocks = sync.OnceValue(func() []atomic.Pointer[dictionaryBlock] {
	blocks, empty := make([]atomic.Pointer[dictionaryBlock], maxDictionaryEntryCount/dictionaryBlockSize), new(dictionaryBlock)
	for index := range blocks {
		blocks[index].Store(empty)
	}
	return blocks
})

func auditBytes(data []byte, visitor AuditVisitor) {
	if !bytes.Contains(data, []byte(frameMagic)) {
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
	for column := range p.dictionaries {
		p.dictionaries[column] = &dictionary{blocks: slices.Clone(getEmptyDictionaryBlocks())}
	}
	forEachFrame(data, frameDictionary, func(payload, _ []byte) { a.auditDictionaryBlock(payload) })
	forEachFrame(data, frameServices, func(payload, _ []byte) {
		var services stringList
		p.codec.readStrings(&codec.Decoder{Data: payload}, &services, serviceBlockSize)
		for service := range uint32(len(services.spans)) {
			if resource := encodeServiceResource(services.get(service)); resource != nil && visitor.Service != nil {
				visitor.Service(&record.Row{Signal: record.Metrics, Resource: resource})
			}
		}
	})

	var index indexCodec
	forEachFrame(data, frameSubjectIndex, func(payload, _ []byte) {
		entries, _ := index.decodeBlock(payload)
		for _, entry := range entries {
			visitor.SubjectFingerprint(entry >> pageNumberBits)
		}
	})

	// pairedDetails identifies a detail frame by the number of bytes after it.
	pairedDetails := map[int]bool{}
	forEachFrame(data, framePageSummary, func(payload, following []byte) {
		if p.loadSummary(payload) != nil {
			return
		}
		columns := everyColumn &^ detailColumns
		if p.parseDetail(following) == nil {
			columns = everyColumn
			pairedDetails[len(following)-frameHeaderBytes-int(littleEndian.Uint32(following[8:]))] = true
		}
		a.auditPage(columns)
	})
	forEachFrame(data, framePageDetail, func(payload, following []byte) {
		p.reset(readPreamble(&codec.Decoder{Data: payload}))
		if !pairedDetails[len(following)] && p.loadDetail(payload) == nil {
			a.auditPage(detailColumns)
		}
	})
}

func (a *auditor) auditDictionaryBlock(payload []byte) {
	decoded := new(dictionaryBlock)
	column, block, err := a.page.codec.decodeDictionaryBlock(decoded, payload)
	if err != nil {
		return
	}
	a.page.dictionaries[column].blocks[block].Store(decoded)
	for index := range uint32(decoded.count) {
		value := decoded.get(index)
		if len(value) == 0 {
			continue
		}
		a.row = makeSymbolRow(column, value, nil)
		a.visitor.DictionaryEntry(&a.row)
	}
}

// auditPage reports the rows of the loaded page with those of columns that decode.
func (a *auditor) auditPage(columns Columns) {
	p := &a.page
	clear(p.rows)
	for column := Columns(1); column <= columnSubjects; column <<= 1 {
		if columns&column != 0 {
			_ = p.decode(column) // p.decoded omits a column that fails.
		}
	}
	if p.decoded&columnSubjects != 0 {
		for _, fingerprint := range p.subjects {
			a.visitor.SubjectFingerprint(fingerprint)
		}
	}
	for index := 0; p.decoded&ColumnOwners != 0 && index < len(p.owners); index++ {
		a.visitor.SubjectFingerprint(FingerprintSubject(p.owners[index].Digest))
	}
	for index := range p.rows {
		a.row = record.Row{}
		a.arena = p.fillRow(&a.row, &p.rows[index], p.decoded, nil, a.arena[:0])
		a.visitor.Row(&a.row)
	}
}
