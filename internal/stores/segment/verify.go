package segment

import (
	"github.com/torvik/tombline/internal/stores/segment/celltable"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// verifyChunkCount table entries and their extents are verified under one read lock.
const verifyChunkCount = 256

// Verify checks the checksum of every table entry, page and block. It calls pace,
// without a lock, with the size of each part that it has read; an error from pace
// ends it. pace may be nil.
func (f *File) Verify(pace func(readBytes int) error) error {
	reader := AcquireBlockReader()
	defer ReleaseBlockReader(reader)
	v := verifier{file: f, window: frame.ReadWindow{File: f.Frames, Data: reader.Buffer}, pace: pace}
	defer func() { reader.Buffer = v.window.Data }()
	err := v.verifyPart(func() error {
		v.extents = append(v.extents, frame.Extent{Length: uint32(f.Header().GetFrameBytes())})
		return nil
	}, func(_ int, encoded []byte) error {
		_, err := frame.Parse(encoded, frame.KindHeader)
		return err
	})
	header := f.Header()
	for first := uint32(0); err == nil && first < header.Pages.Count; first += verifyChunkCount / 4 {
		err = v.verifyPages(first, min(first+verifyChunkCount/4, header.Pages.Count))
	}
	kinds := [...]frame.Kind{frame.KindSubjectIndex, frame.KindTraceIndex, frame.KindLinkIndex, frame.KindServices, frame.KindDictionary, frame.KindDictionary, frame.KindDictionary}
	for index, table := range append([]frame.BlockTable{header.SubjectIndex, header.TraceIndex, header.LinkIndex, header.Counts.Services}, header.Dictionaries[:]...) {
		for first := uint32(0); err == nil && first < table.Count; first += verifyChunkCount {
			err = v.verifyBlocks(table, kinds[index], first, min(verifyChunkCount, table.Count-first))
		}
	}
	for _, table := range header.Filters {
		if err == nil {
			err = v.verifyFilters(table)
		}
	}
	for _, table := range header.ListCountTables() {
		for first := uint32(0); err == nil && first < table.Count; first += verifyChunkCount {
			err = v.verifyCountBlocks(table.GetEntryOffset(first, celltable.BlockBytes), min(verifyChunkCount, table.Count-first))
		}
	}
	return err
}

type verifier struct {
	file    *File
	window  frame.ReadWindow
	pace    func(readBytes int) error
	extents []frame.Extent
	entries []page.Entry
	page    page.Page
}

// verifyPart calls list, which appends to v.extents, and then check for each of
// them, all under one read lock.
func (v *verifier) verifyPart(list func() error, check func(index int, frames []byte) error) error {
	readBytes := 0
	err := v.file.WithSharedLock(func() error {
		// A patch may have changed the bytes of the window since the last part.
		v.extents, v.window.Data = v.extents[:0], v.window.Data[:0]
		err := list()
		for index := 0; err == nil && index < len(v.extents); index++ {
			var frames []byte
			if frames, err = v.window.Read(v.extents[index:]); err == nil {
				err, readBytes = check(index, frames), readBytes+len(frames)
			}
		}
		return err
	})
	if err == nil && v.pace != nil {
		err = v.pace(readBytes)
	}
	return err
}

func (v *verifier) verifyPages(first, end uint32) error {
	v.entries = v.entries[:0]
	return v.verifyPart(func() error {
		return v.file.ForEachPageEntry(first, end, func(_ uint32, entry *page.Entry) {
			v.entries, v.extents = append(v.entries, *entry), append(v.extents, entry.Extent)
		})
	}, func(index int, frames []byte) error {
		p := &v.page
		p.Entry = v.entries[index]
		if err := p.ParseSummary(frames); err != nil {
			return err
		}
		return p.ParseDetail(frames[p.Entry.SummaryLength:])
	})
}

func (v *verifier) verifyFilters(table frame.BlockTable) (err error) {
	for offset := table.Offset; err == nil && offset < table.Offset+int64(table.Count); {
		start := offset
		if err = v.file.WithSharedLock(func() (err error) {
			offset, err = v.file.VisitFilters(table, start, frame.MaxChunkBytes, func(*page.FilterFrame) {})
			return err
		}); err == nil && v.pace != nil {
			err = v.pace(int(offset - start))
		}
	}
	return err
}

func (v *verifier) verifyCountBlocks(offset int64, count uint32) error {
	return v.verifyPart(func() error {
		v.extents = append(v.extents, frame.Extent{Offset: offset, Length: count * celltable.BlockBytes})
		return nil
	}, func(_ int, blocks []byte) (err error) {
		for start := 0; err == nil && start < len(blocks); start += celltable.BlockBytes {
			err = celltable.VerifyBlock(blocks[start:], offset+int64(start))
		}
		return err
	})
}

func (v *verifier) verifyBlocks(table frame.BlockTable, kind frame.Kind, first, count uint32) error {
	return v.verifyPart(func() (err error) {
		v.extents, err = v.file.ReadExtents(&v.window, v.extents, table, frame.ListBlocks(first, first+count))
		return err
	}, func(index int, encoded []byte) error {
		_, err := frame.ParseLinked(encoded, kind, v.extents[index].Checksum)
		return err
	})
}
