package segment

// verifyChunkCount table entries and their extents are verified under one read lock.
const verifyChunkCount = 256

// readWindow reads extents that are mostly adjacent with few large reads.
type readWindow struct {
	file   *File
	offset int64
	data   []byte
	// overflow holds the last relocated extent, so that data stays for the one after it.
	overflow []byte
}

// read returns the bytes of the first of extents, valid until the next call. It
// reads the adjacent ones with it.
func (w *readWindow) read(extents []extent) ([]byte, error) {
	start, end := extents[0].offset, extents[0].offset+int64(extents[0].length)
	if start < w.offset || end > w.offset+int64(len(w.data)) {
		if len(extents) > 1 && extents[1].offset >= w.offset && extents[1].offset < w.offset+int64(len(w.data)) {
			w.overflow = resize(w.overflow, int(end-start))
			return w.overflow, w.file.readAt(w.overflow, start)
		}
		windowEnd := end
		for _, next := range extents[1:] {
			// A scrub leaves short gaps.
			if nextEnd := next.offset + int64(next.length); nextEnd-start <= maxChunkBytes {
				windowEnd = max(windowEnd, nextEnd)
			}
		}
		w.offset, w.data = start, resize(w.data, int(windowEnd-start))
		if err := w.file.readAt(w.data, start); err != nil {
			return nil, err
		}
	}
	return w.data[start-w.offset : end-w.offset], nil
}

// Verify checks the checksum of every table entry, page and block. It calls pace,
// without a lock, with the size of each part that it has read; an error from pace
// ends it. pace may be nil.
func (f *File) Verify(pace func(readBytes int) error) error {
	reader := acquireBlockReader()
	defer releaseBlockReader(reader)
	v := verifier{window: readWindow{file: f, data: reader.buffer}, pace: pace}
	defer func() { reader.buffer = v.window.data }()
	err := v.verifyPart(func() error {
		v.extents = append(v.extents, extent{length: uint32(f.Header().getFrameBytes())})
		return nil
	}, func(_ int, frame []byte) error {
		_, err := parseFrame(frame, frameHeader)
		return err
	})
	header := f.Header()
	for first := uint32(0); err == nil && first < header.Pages.Count; first += verifyChunkCount / 4 {
		err = v.verifyPages(first, min(first+verifyChunkCount/4, header.Pages.Count))
	}
	kinds := [...]frameKind{frameSubjectIndex, frameTraceIndex, frameLinkIndex, frameServices, frameDictionary, frameDictionary, frameDictionary}
	for index, table := range append([]blockTable{header.SubjectIndex, header.TraceIndex, header.LinkIndex, header.Counts.Services}, header.Dictionaries[:]...) {
		for first := uint32(0); err == nil && first < table.Count; first += verifyChunkCount {
			err = v.verifyBlocks(table, kinds[index], first, min(verifyChunkCount, table.Count-first))
		}
	}
	for _, table := range header.listCountTables() {
		for first := uint32(0); err == nil && first < table.Count; first += verifyChunkCount {
			err = v.verifyCountBlocks(table.getEntryOffset(first, countBlockBytes), min(verifyChunkCount, table.Count-first))
		}
	}
	return err
}

type verifier struct {
	window  readWindow
	pace    func(readBytes int) error
	extents []extent
	entries []pageEntry
	page    page
}

// verifyPart calls list, which appends to v.extents, and then check for each of
// them, all under one read lock.
func (v *verifier) verifyPart(list func() error, check func(index int, frames []byte) error) error {
	readBytes := 0
	err := v.window.file.withSharedLock(func() error {
		// A patch may have changed the bytes of the window since the last part.
		v.extents, v.window.data = v.extents[:0], v.window.data[:0]
		err := list()
		for index := 0; err == nil && index < len(v.extents); index++ {
			var frames []byte
			if frames, err = v.window.read(v.extents[index:]); err == nil {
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
		return v.window.file.forEachPageEntry(first, end, func(_ uint32, entry *pageEntry) {
			v.entries, v.extents = append(v.entries, *entry), append(v.extents, entry.extent)
		})
	}, func(index int, frames []byte) error {
		p := &v.page
		p.entry = v.entries[index]
		if err := p.parseSummary(frames); err != nil {
			return err
		}
		return p.parseDetail(frames[p.entry.summaryLength:])
	})
}

func (v *verifier) verifyCountBlocks(offset int64, count uint32) error {
	return v.verifyPart(func() error {
		v.extents = append(v.extents, extent{offset: offset, length: count * countBlockBytes})
		return nil
	}, func(_ int, blocks []byte) (err error) {
		for start := 0; err == nil && start < len(blocks); start += countBlockBytes {
			err = verifyCountBlock(blocks[start:], offset+int64(start))
		}
		return err
	})
}

func (v *verifier) verifyBlocks(table blockTable, kind frameKind, first, count uint32) error {
	return v.verifyPart(func() (err error) {
		v.extents, err = v.window.readExtents(v.extents, table, listBlocks(first, first+count))
		return err
	}, func(index int, frame []byte) error {
		_, err := parseLinkedFrame(frame, kind, v.extents[index].checksum)
		return err
	})
}
