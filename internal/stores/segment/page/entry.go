package page

import (
	"encoding/binary"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/frame"
)

const (
	// OtherStatusClass stands for every status that OTLP does not define.
	OtherStatusClass = 3

	// NanosecondsPerSecond converts the time of a row to the seconds of the indexes.
	NanosecondsPerSecond = 1_000_000_000
	// EntryBytes is the size of a sealed Entry.
	EntryBytes = 116
)

// GetStatusClass returns status, or OtherStatusClass if OTLP does not define it.
func GetStatusClass(status int32) uint32 { return min(uint32(status), OtherStatusClass) }

// The bits of Entry.Flags. The low four are those of GetStatusFlag.
const (
	// FlagHasSubjects is set if a row has a named subject or an owner.
	FlagHasSubjects uint8 = 1 << (4 + iota)
	// FlagNoFirstUse is set only if no dictionary entry has its first use in the page, so
	// that a scrub of it need not read the dictionaries.
	FlagNoFirstUse
	// FlagServiceAttribute is set if a row has the record attribute service.name, or a data point
	// any attribute with the label form ServiceLabel.
	FlagServiceAttribute
	// FlagUnclustered is set if the rows of the page may not be in the order of their clustering keys.
	// Without FlagHasSubjects it means that a row has a mention.
	FlagUnclustered
)

// HasFingerprints reports whether a row of the page can have a named subject, an owner or a mention.
func (e *Entry) HasFingerprints() bool { return e.Flags&(FlagHasSubjects|FlagUnclustered) != 0 }

// GetStatusFlag returns the bit of Entry.Flags that is set if a row has the class of status.
func GetStatusFlag(status int32) uint8 { return 1 << GetStatusClass(status) }

// Entry is one element of the page table. It is zero for a page whose rows
// are all erased.
type Entry struct {
	frame.Extent
	SummaryLength                 uint32
	RowCount                      uint16
	Signal                        record.Signal
	Flags                         uint8
	MinTime, MaxTime, MaxDuration uint64
	// NameBits, for data points, has the GetNameBit of each row, or is 0 if they are unknown. It is stored in place of MaxDuration.
	NameBits      uint64
	AttributeKeys KeyFilter
	// Filter is a NestedKeyFilter, or with IsVersion1 a secondFilter.
	Filter     [6]uint64
	IsVersion1 bool
}

// NameClassCount classes of dictionary IDs have the bits of Entry.NameBits from 1 on.
const NameClassCount = 63

// GetNameBit returns the bit of Entry.NameBits for a name with the dictionary ID id. An inline name has bit 0.
func GetNameBit(id uint64) uint64 {
	if id == 0 {
		return 1
	}
	return 2 << ((id - 1) % NameClassCount)
}

// AppendEntry appends e as the sealed entry that is stored at fileOffset.
func AppendEntry(dst []byte, e *Entry, fileOffset int64) []byte {
	dst = binary.LittleEndian.AppendUint32(frame.AppendExtent(dst, e.Extent), e.SummaryLength)
	dst = append(binary.LittleEndian.AppendUint16(dst, e.RowCount), byte(e.Signal), e.Flags)
	dst = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, e.MinTime), e.MaxTime)
	bound := e.MaxDuration
	if e.Signal == record.Metrics {
		bound = e.NameBits
	}
	dst = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, bound), e.AttributeKeys[0])
	dst = binary.LittleEndian.AppendUint64(dst, e.AttributeKeys[1])
	for _, word := range e.Filter {
		dst = binary.LittleEndian.AppendUint64(dst, word)
	}
	return frame.SealEntry(dst, EntryBytes, fileOffset)
}

// IsValidSignal reports whether a page can have signal.
func IsValidSignal(signal record.Signal) bool {
	return signal >= record.Traces && signal <= record.Links
}
