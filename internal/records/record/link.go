package record

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// Links is the signal of link rows, which no API returns. A link row states which
// subjects a trace names: its TraceID is a TraceDigest, its Owners are those subjects, and
// its Time is the arrival of the evidence in nanoseconds of cluster uptime. It has no content.
// No two link rows of a segment have the same TraceID, Time and Position.
const Links = Metrics + 1

// StoredSignals lists every Signal that a segment can hold.
var StoredSignals = [...]Signal{Traces, Logs, Metrics, Links}

// KeyID identifies a subject key. It is a hash of the canonical name, so no rule change alters it.
type KeyID uint32

// Owner is a subject that a record of a trace names under Key.
type Owner struct {
	Digest SubjectDigest
	Key    KeyID
}

// TraceDigest is the keyed digest of a trace ID. Its first 8 bytes, big-endian, are the
// hash under which trace indexes list the trace.
type TraceDigest [16]byte

// Hash returns the HashTrace of the trace with digest d.
func (d TraceDigest) Hash() uint64 { return binary.BigEndian.Uint64(d[:]) }

// HashTrace returns the hash under which trace indexes with indexKey list traceID.
func HashTrace(traceID *[16]byte, indexKey uint64) uint64 { return xxh3.HashSeed(traceID[:], indexKey) }
