package record

import (
	"encoding/binary"
	"errors"
	"unsafe"
)

// Batch is a list of rows with the reusable buffers that they alias.
type Batch struct {
	Rows []Row
	// Buffer backs the byte slices of Rows that do not alias the producer's input.
	Buffer []byte
	// Digests backs the Subjects of Rows.
	Digests []SubjectDigest
	// Owners backs the Owners of Rows. Adjacent rows may share elements.
	Owners []Owner
}

// Reset empties b and keeps its buffers. Its former rows become invalid.
func (b *Batch) Reset() {
	clear(b.Rows)
	b.Rows, b.Buffer, b.Digests, b.Owners = b.Rows[:0], b.Buffer[:0], b.Digests[:0], b.Owners[:0]
}

// ErrCorruptBatch is wrapped by every error of DecodeBatch and DecodePositionedBatch.
var ErrCorruptBatch = errors.New("corrupt batch")

// The batch format is described in docs/internals/format/batch.md.
const (
	batchVersion = 2
	// blockBytes is the most that one compressed block decodes to.
	blockBytes = 1 << 20
	// maxContentBytes bounds what a decoder allocates for the compressed section.
	maxContentBytes = 1 << 30
)

// The bits of the flags that start each row.
const (
	hasTraceID = 1 << iota
	hasSpanID
	hasParentSpanID
	isTraceIDCached
	isSpanIDCached
	isParentSpanIDCached
	hasNewSignal
	hasNewResource
	hasNewScope
	hasNewName
	hasAttributes
	hasBody
	hasRest
	hasStatus
	hasNewOwners
	hasNewPartition
)

// idCache holds the most recent ID for each value of an ID's last byte. The
// encoder and the decoder update it alike, so a repeated ID costs one byte.
type idCache struct {
	traceIDs [256][2]uint64
	spanIDs  [256]uint64
}

// ownerBytes is the encoded size of an Owner.
const ownerBytes = 20

// maxIDBytes is the size of the three IDs of a row.
const maxIDBytes = 32

func loadWord(data []byte) uint64 { return binary.LittleEndian.Uint64(data) }

// selectWord returns ifSet if bit is 1, and ifClear if it is 0.
func selectWord(bit, ifSet, ifClear uint64) uint64 { return ifClear ^ (ifSet^ifClear)&-bit }

// RowBytes is the memory of a Row in a Batch with one subject digest, without its content.
const RowBytes = int(unsafe.Sizeof(Row{})) + len(SubjectDigest{})
