package segment

import (
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// These names let other layers use segments without importing the packages of the stored format.

// Columns is a set of the fields of a record.Row.
type Columns = page.Columns

// The members of Columns that a scan can select. AllColumns lacks only ColumnOwners.
const (
	ColumnResource   = page.ColumnResource
	ColumnScope      = page.ColumnScope
	ColumnName       = page.ColumnName
	ColumnDuration   = page.ColumnDuration
	ColumnKind       = page.ColumnKind
	ColumnStatus     = page.ColumnStatus
	ColumnAttributes = page.ColumnAttributes
	ColumnBody       = page.ColumnBody
	ColumnRest       = page.ColumnRest
	ColumnTraceID    = page.ColumnTraceID
	ColumnSpanIDs    = page.ColumnSpanIDs
	ColumnOwners     = page.ColumnOwners
	AllColumns       = page.AllColumns
)

// ServiceLabel is the label form of service.name.
const ServiceLabel = page.ServiceLabel

// ErrCorrupt marks stored bytes that fail a checksum or do not decode.
var ErrCorrupt = frame.ErrCorrupt

// FingerprintSubject returns the key of digest in a subject index.
func FingerprintSubject(digest record.SubjectDigest) uint64 { return page.FingerprintSubject(digest) }

// FindClusteringKey returns the fingerprint by which row is sorted and assigned to a
// shard: that of its first owner, else that of its first named subject.
func FindClusteringKey(row *record.Row) (fingerprint uint64, isFound bool) {
	if len(row.Owners) > 0 {
		return FingerprintSubject(row.Owners[0].Digest), true
	}
	if named := row.NamedSubjects(); len(named) > 0 {
		return FingerprintSubject(named[0]), true
	}
	return 0, false
}
