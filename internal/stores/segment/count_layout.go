package segment

import (
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/celltable"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

const (
	// MaxServiceBlockCount blocks of a count index hold all 16-bit service numbers.
	MaxServiceBlockCount = 128
	// PeriodSeconds is the length of a period, the unit of the time summary and of the totals.
	PeriodSeconds = 900
	// MaxDensePeriodCount bounds the key ranges of one read.
	MaxDensePeriodCount = 1024
)

// countIndex is the part of the Header that locates the count index.
type countIndex struct {
	// Services has no block if the segment has no count index.
	Services frame.BlockTable
	// Only version 1 has BySecond. ByPage has all rows of a group or none.
	Totals, BySecond, ByPage [len(record.Signals)]celltable.Table
	// ServiceAttributePageCounts counts the pages with page.FlagServiceAttribute.
	ServiceAttributePageCounts [len(record.Signals)]uint32
}

// ListCountTables returns the tables of count blocks.
func (h *Header) ListCountTables() []frame.BlockTable {
	tables := []frame.BlockTable{h.Times.Summary, h.Times.ResourceServices}
	for index := range record.Signals {
		tables = append(tables, h.Times.Tables[index].Blocks)
		for _, table := range [...]celltable.Table{h.Counts.Totals[index], h.Counts.BySecond[index], h.Counts.ByPage[index], h.Times.Tables[index].Fences} {
			tables = append(tables, table.BlockTable, table.Fences)
		}
	}
	return tables
}

// LabelExceptions states how the page.ServiceLabel of the resources of a file can differ from their service.name.
type LabelExceptions uint8

const (
	// ExceptionOnlyLabel is set if a resource has the label and no service.name.
	ExceptionOnlyLabel LabelExceptions = 1 << iota
	// ExceptionOtherValue is set if a service.name is no string, or differs from the label.
	ExceptionOtherValue
)

func (t *timeIndex) HasFutureRow(entry *page.Entry) bool {
	return entry.RowCount > 0 && entry.Signal != record.Links && t.Tables[entry.Signal-1].IsFuture(entry.MaxTime/page.NanosecondsPerSecond)
}

// TimeTable locates the time table of one signal.
type TimeTable struct {
	Blocks frame.BlockTable
	// A cell of Fences has a key and, as its count, the first block with a section of that key.
	Fences celltable.Table
	// The periods in [FirstDensePeriod, EndDensePeriod) are dense.
	FirstDensePeriod, EndDensePeriod uint32
	// FutureSecond, unless 0, follows the last second of the regular rows. Rows from it on are future rows.
	FutureSecond uint64
}

// timeIndex is the part of the count index that version 2 adds to the Header.
type timeIndex struct {
	Tables [len(record.Signals)]TimeTable
	// ResourceServices has count blocks with the 16-bit service of each resource ID.
	ResourceServices frame.BlockTable
	// Summary has the count blocks of the timeSummary.
	Summary frame.BlockTable
	// HasFutureSubjects is set if Summary has the key of each subject of a future row.
	HasFutureSubjects bool
}

// GetDenseSeconds returns the seconds of the dense periods.
func (t *TimeTable) GetDenseSeconds() SecondRange {
	return SecondRange{uint64(t.FirstDensePeriod) * PeriodSeconds, uint64(t.EndDensePeriod) * PeriodSeconds}
}

// IsFuture reports whether the rows of second are future rows.
func (t *TimeTable) IsFuture(second uint64) bool {
	return t.FutureSecond != 0 && second >= t.FutureSecond
}
