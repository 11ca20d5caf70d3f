// Package link holds the logic of link rows, which state the subjects that a trace names, and the
// rule that decides which records an erasure removes with a trace. It does no I/O.
// docs/internals/format/links.md describes the stored values.
//
// Invariants:
//   - An owner list is sorted by key, and the subjects of one key are in the order in
//     which they were added. The first subject is therefore the clustering key.
//   - For each key it holds either the shared marker alone, or at most MaxValueCount values,
//     MaxValueCount pending markers and one late marker. In a stored link row, InsertSharedMarker
//     can put the shared marker before those. MergeOwners drops them.
package link

import (
	"encoding/binary"
	"time"

	"github.com/dchest/siphash"

	"github.com/torvik/tombline/internal/records/record"
)

const (
	// MaxValueCount is the most values of one key that a trace names without being shared.
	MaxValueCount = 8
	// DefaultHorizon is the cluster uptime within which two records of a trace must link.
	DefaultHorizon = 12 * time.Hour
	// minSettlingMargin exceeds the time that a link entry takes to reach every partition.
	minSettlingMargin = 10 * time.Second
)

// ComputeSettledThrough returns the arrival through which a link tombstone settles link
// rows. now is the later of the cluster uptime and the Time of the newest link row that
// discovery has read. The tombstone may expire horizon after the result.
func ComputeSettledThrough(now, horizon time.Duration) time.Duration {
	return now + max(horizon/12, minSettlingMargin)
}

// ComputeRetention returns the age until which a link row can have a linked record that no round has taken.
// Such a record expires with the newest one of its merged segment.
func ComputeRetention(retention, horizon time.Duration) time.Duration {
	return retention + min(horizon, retention) + ComputeMaxSegmentSpan(retention)
}

// ComputeMaxSegmentSpan returns the most time between the arrivals of two records in one merged segment of a partition.
func ComputeMaxSegmentSpan(retention time.Duration) time.Duration {
	return min(time.Hour, retention/10)
}

// ComputeMaxExpiryDelay returns how long a node may keep expired records to retain their links. It outlasts a restart and a failover.
func ComputeMaxExpiryDelay(retention time.Duration) time.Duration {
	return min(max(retention/10, time.Minute), time.Hour)
}

// Digester computes trace digests.
type Digester struct {
	indexKey, key0, key1 uint64
}

// NewDigester returns the digester of the cluster whose trace indexes have indexKey.
func NewDigester(indexKey [32]byte) Digester {
	return Digester{binary.LittleEndian.Uint64(indexKey[:]), binary.LittleEndian.Uint64(indexKey[16:]), binary.LittleEndian.Uint64(indexKey[24:])}
}

// HashTrace returns DigestTrace(traceID).Hash() at a fraction of its cost.
func (d Digester) HashTrace(traceID *[16]byte) uint64 { return record.HashTrace(traceID, d.indexKey) }

// DigestTrace returns the digest of traceID.
func (d Digester) DigestTrace(traceID *[16]byte) (digest record.TraceDigest) {
	binary.BigEndian.PutUint64(digest[:], d.HashTrace(traceID))
	binary.BigEndian.PutUint64(digest[8:], siphash.Hash(d.key0, d.key1, traceID[:]))
	return digest
}
