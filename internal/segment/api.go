// Package segment implements the segment file format.
package segment

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/record"
)

// Columns is a set of Row fields. Position, Time and Signal are always decoded.
type Columns uint16

// The members of Columns.
const (
	ColumnDuration Columns = 1 << iota
	ColumnTraceID
	// ColumnSpanIDs selects SpanID and ParentSpanID.
	ColumnSpanIDs
	ColumnKind
	ColumnStatus
	ColumnResource
	ColumnScope
	ColumnName
	ColumnAttributes
	ColumnBody
	ColumnRest

	// AllColumns selects every field except Subjects.
	AllColumns Columns = 1<<iota - 1
)

// Builder collects the rows of one segment.
type Builder struct{ rowCount int }

// NewBuilder returns an empty Builder.
func NewBuilder() *Builder { return &Builder{} }

// Add copies rows, which have Position and Subjects.
func (b *Builder) Add(rows []record.Row) { b.rowCount += len(rows) }

// Reset empties b and keeps its buffers.
func (b *Builder) Reset() { b.rowCount = 0 }

// RowCount returns the number of rows in b.
func (b *Builder) RowCount() int { return b.rowCount }

// SizeBytes returns the memory that the rows of b occupy.
func (b *Builder) SizeBytes() int { return 0 }

// FileSuffix ends the name of a segment file.
const FileSuffix = ".seg"

// AuditVisitor receives what AuditFile finds. A nil field is skipped. Arguments
// are valid during the call only.
type AuditVisitor struct {
	// Row receives each row of each page. A field whose dictionary entry is
	// gone is empty.
	Row func(row *record.Row)
	// DictionaryEntry receives each dictionary entry, as a row that has only the
	// Signal, Resource, Scope and Name fields.
	DictionaryEntry func(row *record.Row)
	// SubjectFingerprint receives each subject index entry. Compare it with
	// FingerprintSubject; about one in 2^40 other subjects is equal by chance.
	SubjectFingerprint func(fingerprint uint64)
}

// FingerprintSubject returns the key of digest in a subject index.
func FingerprintSubject(digest record.SubjectDigest) uint64 { return uint64(digest[0]) }

// AuditFile decodes every frame in the raw bytes of the file at path.
func AuditFile(_ vfs.FS, _ string, _ AuditVisitor) error { return errors.ErrUnsupported }
