package query

import (
	"encoding/base64"
	"encoding/binary"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
)

// Cursor is the sort key of a row. It orders all rows of a cluster totally.
type Cursor struct {
	// Duration is 0 unless the order is SearchRequest.SlowestFirst.
	Duration  uint64 `json:",omitempty"`
	Time      uint64
	Partition cluster.PartitionID
	Position  record.Position
	// Term, unless 0, is the Raft term of Position. It is no part of the key: only SearchResult.Next has it.
	Term uint64 `json:",omitempty"`
}

// A cursor of durationCursorVersion is one of cursorVersion and 8 bytes of Duration. termCursorVersion adds 8 bytes of Term.
const (
	cursorVersion         = 1
	durationCursorVersion = 2
	termCursorVersion     = 3
	cursorBytes           = 1 + 8 + 4 + 8 + 4
)

// GetSortKey returns the Cursor of row, without Duration and Term.
func GetSortKey(row *record.Row) Cursor {
	position := row.Position
	return Cursor{Time: row.Time, Partition: cluster.PartitionID(position.Partition), Position: record.Position{Offset: position.Offset, Ordinal: position.Ordinal}}
}

// IsLess reports whether c precedes other in ascending order.
func (c Cursor) IsLess(other Cursor) bool {
	if c.Duration != other.Duration {
		return c.Duration < other.Duration
	}
	if c.Time != other.Time {
		return c.Time < other.Time
	}
	if c.Partition != other.Partition {
		return c.Partition < other.Partition
	}
	return c.Position.Compare(other.Position) < 0
}

// String returns the opaque form of c that the public API uses.
func (c Cursor) String() string {
	data := binary.BigEndian.AppendUint64([]byte{cursorVersion}, c.Time)
	data = binary.BigEndian.AppendUint32(data, uint32(c.Partition))
	data = binary.BigEndian.AppendUint64(data, uint64(c.Position.Offset))
	data = binary.BigEndian.AppendUint32(data, c.Position.Ordinal)
	if c.Duration > 0 || c.Term > 0 {
		data[0] = durationCursorVersion
		data = binary.BigEndian.AppendUint64(data, c.Duration)
	}
	if c.Term > 0 {
		data[0] = termCursorVersion
		data = binary.BigEndian.AppendUint64(data, c.Term)
	}
	return base64.RawURLEncoding.EncodeToString(data)
}

// ParseCursor is the inverse of Cursor.String.
func ParseCursor(text string) (*Cursor, error) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	var duration, term uint64
	if len(data) == cursorBytes+8 && data[0] == durationCursorVersion {
		duration = binary.BigEndian.Uint64(data[cursorBytes:])
	} else if len(data) == cursorBytes+16 && data[0] == termCursorVersion {
		duration, term = binary.BigEndian.Uint64(data[cursorBytes:]), binary.BigEndian.Uint64(data[cursorBytes+8:])
	}
	if err != nil || duration == 0 && term == 0 && (len(data) != cursorBytes || data[0] != cursorVersion) {
		return nil, status.Errorf(status.InvalidArgument, "cursor is not the next_cursor of a query")
	}
	return &Cursor{
		Duration:  duration,
		Term:      term,
		Time:      binary.BigEndian.Uint64(data[1:]),
		Partition: cluster.PartitionID(binary.BigEndian.Uint32(data[9:])),
		Position:  record.Position{Offset: logpos.Offset(binary.BigEndian.Uint64(data[13:])), Ordinal: binary.BigEndian.Uint32(data[21:])},
	}, nil
}
