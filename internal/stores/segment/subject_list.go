package segment

import "slices"

// BoundSubjectCount returns an upper bound of the fingerprints in the subject index as it was written.
func (h *Header) BoundSubjectCount() int64 {
	if h.HasSubjectSlots {
		return int64(h.SubjectIndex.Count) * slotEntryCount
	}
	return int64(h.SubjectIndex.Count) * indexBlockEntryCount
}

// ForEachSubject visits, in order and under the read lock, the fingerprints in the non-empty
// range [first, end) that the subject index lists.
func (f *File) ForEachSubject(first, end uint64, visit func(fingerprint uint64)) error {
	reader := acquireBlockReader()
	defer releaseBlockReader(reader)
	window := readWindow{file: f, data: reader.buffer[:0]}
	defer func() { reader.buffer = window.data }()
	return f.withSharedLock(func() error {
		index := f.Header().SubjectIndex
		blocks := listBlocks(findIndexBlock(first, index.Count), min(findIndexBlock(end-1, index.Count)+1, index.Count))
		for chunk := range slices.Chunk(blocks, maxChunkBytes/subjectSlotBytes) {
			extents, err := window.readExtents(nil, index, chunk)
			for ; err == nil && len(extents) > 0; extents = extents[1:] {
				var payload []byte
				var entries []uint64
				if payload, err = window.readPayload(frameSubjectIndex, extents); err == nil {
					entries, err = reader.index.decodeBlock(payload)
				}
				for position, entry := range entries {
					fingerprint := entry >> pageNumberBits
					if fingerprint >= first && fingerprint < end && (position == 0 || entries[position-1]>>pageNumberBits != fingerprint) {
						visit(fingerprint)
					}
				}
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}
