package idempotency

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/logpos"
)

// A chunk is one Pebble value with the records of neighboring log entries;
// docs/internals/format/idempotency.md has the layout.
const (
	// A group is 2^groupShift log offsets. Its own records make a chunk of about 4 KiB.
	groupShift = 7
	// An import entry has thousands of records, which are divided by ID among importBucketCount chunks.
	importBucketCount = 32
)

// The flags of a record in a chunk. Each but flagDerivedID adds fields.
const (
	flagDerivedID = 1 << iota
	flagArrival
	flagPartition
	flagRejections
	flagCount = iota
)

// chunkID is the first offset of a group with bucket 0, or the offset of an import entry with a higher bucket.
type chunkID struct {
	logOffset logpos.Offset
	bucket    byte
}

func getImportBucket(id *[16]byte) byte { return 1 + id[15]%importBucketCount }

func getChunkID(record *LoggedRecord) chunkID {
	if record.Offset == record.LogOffset {
		return chunkID{logOffset: record.LogOffset >> groupShift << groupShift}
	}
	return chunkID{logOffset: record.LogOffset, bucket: getImportBucket(&record.ID)}
}

// sortRecords puts records into the order of a chunk, and removes repetitions.
func sortRecords(records []LoggedRecord) []LoggedRecord {
	slices.SortFunc(records, func(a, b LoggedRecord) int {
		if order := cmp.Or(cmp.Compare(a.LogOffset, b.LogOffset), cmp.Compare(a.Offset, b.Offset)); order != 0 {
			return order
		}
		return bytes.Compare(a.ID[:], b.ID[:])
	})
	return slices.Compact(records)
}

// appendChunk appends the encoding of records, which are sorted and belong to id.
func appendChunk(dst []byte, id chunkID, records []LoggedRecord) []byte {
	previous := &LoggedRecord{LogOffset: id.logOffset}
	for index := range records {
		record := &records[index]
		header := (record.LogOffset - previous.LogOffset) << flagCount
		for bit, isSet := range [flagCount]bool{
			record.ID == record.PayloadDigest, record.ArrivalSeconds != previous.ArrivalSeconds, record.Partition != previous.Partition,
			record.packErasedCount() != 0 || record.packCounts() != 0 || record.MalformedCause != "",
		} {
			header |= logpos.Offset(codec.EncodeBool(isSet)) << bit
		}
		dst = append(binary.AppendUvarint(dst, uint64(header)), record.ID[:]...)
		if header&flagDerivedID == 0 {
			dst = append(dst, record.PayloadDigest[:]...)
		}
		if header&flagArrival != 0 {
			dst = codec.AppendZigzag(dst, record.ArrivalSeconds-previous.ArrivalSeconds)
		}
		if header&flagPartition != 0 {
			dst = binary.AppendUvarint(dst, uint64(record.Partition))
		}
		if id.bucket != 0 {
			dst = binary.AppendUvarint(dst, uint64(record.Offset-previous.Offset))
		}
		if header&flagRejections != 0 {
			dst = binary.AppendUvarint(binary.AppendUvarint(dst, record.packErasedCount()), record.packCounts())
			dst = codec.AppendSized(dst, []byte(record.MalformedCause))
		}
		previous = record
	}
	return dst
}

// decodeChunk appends the records of the chunk id to dst.
func decodeChunk(dst []LoggedRecord, id chunkID, data []byte) ([]LoggedRecord, error) {
	input, record := codec.Decoder{Data: data}, LoggedRecord{LogOffset: id.logOffset}
	for len(input.Data) > 0 {
		header := input.ReadUvarint()
		record.LogOffset += logpos.Offset(header >> flagCount)
		copy(record.ID[:], input.ReadBytes(16))
		if record.PayloadDigest = record.ID; header&flagDerivedID == 0 {
			copy(record.PayloadDigest[:], input.ReadBytes(16))
		}
		if header&flagArrival != 0 {
			record.ArrivalSeconds += input.ReadZigzag()
		}
		if header&flagPartition != 0 {
			record.Partition = cluster.PartitionID(input.ReadUvarint())
		}
		if id.bucket != 0 {
			record.Offset += logpos.Offset(input.ReadUvarint())
		} else {
			record.Offset = record.LogOffset
		}
		record.Diversion = Diversion{}
		if record.ErasedCount, record.MalformedCount, record.DroppedCount, record.MalformedCause = 0, 0, 0, ""; header&flagRejections != 0 {
			record.unpackErasedCount(input.ReadUvarint())
			record.unpackCounts(input.ReadUvarint())
			record.MalformedCause = string(input.ReadSized())
		}
		if input.Failed {
			return nil, ErrMalformed
		}
		dst = append(dst, record)
	}
	return dst, nil
}
