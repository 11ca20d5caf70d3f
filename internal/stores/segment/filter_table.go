package segment

import (
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// FilteredSignalCount signals have value filters: record.Traces and record.Logs.
const FilteredSignalCount = 2

// GetFilterTable returns that of signal. Its Count is 0 if the pages of signal have no filters; otherwise all have.
func (h *Header) GetFilterTable(signal record.Signal) frame.BlockTable {
	if signal != record.Traces && signal != record.Logs {
		return frame.BlockTable{}
	}
	return h.Filters[signal-1]
}

// LocateFilters returns the extent of the filter frame of p, whose summary is loaded. Its Length is 0 if there is none.
func (h *Header) LocateFilters(p *page.Page) (frame.Extent, error) {
	table, reference := h.GetFilterTable(p.Signal), p.GetFilterReference()
	if table.Count == 0 {
		return frame.Extent{}, nil
	} else if reference.Length == 0 || int64(reference.Offset)+int64(reference.Length) > int64(table.Count) {
		return frame.Extent{}, frame.NewCorruptionError("page %d has no filters within their table", p.Number)
	}
	return frame.Extent{Offset: table.Offset + int64(reference.Offset), Length: reference.Length}, nil
}

// ReadFilters returns those of the loaded page p, in the memory of buffer. It requires the read lock.
func (f *File) ReadFilters(p *page.Page, buffer *[]byte) (page.ValueFilters, error) {
	location, err := f.Header().LocateFilters(p)
	if err != nil || location.Length == 0 {
		return page.ValueFilters{}, err
	}
	*buffer = encoding.Resize(*buffer, int(location.Length))
	if err := f.Frames.ReadAt(*buffer, location.Offset); err != nil {
		return page.ValueFilters{}, err
	}
	var filters page.FilterFrame
	if err = parseFilterFrame(&filters, *buffer); err == nil && filters.ComputeChecksum() != p.GetFilterReference().Checksum {
		err = frame.NewCorruptionError("the filters at byte %d are not those of page %d", location.Offset, p.Number)
	}
	return filters.ValueFilters, err
}

func parseFilterFrame(filters *page.FilterFrame, encoded []byte) error {
	payload, err := frame.Parse(encoded, frame.KindValueFilters)
	if err != nil {
		return err
	}
	return filters.Parse(payload)
}

// VisitFilters visits the frames of table from offset on, in page order: at least one, and those within maxBytes.
// It returns the offset of the next. It requires the read lock.
func (f *File) VisitFilters(table frame.BlockTable, offset, maxBytes int64, visit func(*page.FilterFrame)) (nextOffset int64, err error) {
	reader, end := AcquireBlockReader(), table.Offset+int64(table.Count)
	defer ReleaseBlockReader(reader)
	reader.Buffer = encoding.Resize(reader.Buffer, int(min(maxBytes, end-offset)))
	if err = f.Frames.ReadAt(reader.Buffer, offset); err == nil && !startsWithWholeFrame(reader.Buffer) {
		reader.Buffer, err = f.Frames.ReadFrame(reader.Buffer, offset, end)
	}
	var filters page.FilterFrame
	for data := reader.Buffer; err == nil && startsWithWholeFrame(data); data = data[frame.GetSize(data):] {
		if err = parseFilterFrame(&filters, data); err == nil && filters.PageNumber >= f.Header().Pages.Count {
			err = frame.NewCorruptionError("the filters at byte %d belong to no page", offset)
		} else if err == nil {
			visit(&filters)
			offset += frame.GetSize(data)
		}
	}
	return offset, err
}

func startsWithWholeFrame(data []byte) bool {
	return len(data) >= frame.HeaderBytes && frame.GetSize(data) <= int64(len(data))
}
