package hashindex

import (
	"slices"

	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// BoundSubjectCount returns an upper bound of the fingerprints in the subject index as it was written.
func BoundSubjectCount(h *segment.Header) int64 {
	if h.HasSubjectSlots {
		return int64(h.SubjectIndex.Count) * slotEntryCount
	}
	return int64(h.SubjectIndex.Count) * IndexBlockEntryCount
}

// ForEachSubject visits, in order and under the read lock, the fingerprints in the non-empty
// range [first, end) that the subject index lists.
func ForEachSubject(f *segment.File, first, end uint64, visit func(fingerprint uint64)) error {
	reader := acquireIndexReader()
	defer reader.release()
	window := frame.ReadWindow{File: f.Frames, Data: reader.Buffer[:0]}
	defer func() { reader.Buffer = window.Data }()
	return f.WithSharedLock(func() error {
		index := f.Header().SubjectIndex
		blocks := frame.ListBlocks(findIndexBlock(first, index.Count), min(findIndexBlock(end-1, index.Count)+1, index.Count))
		for chunk := range slices.Chunk(blocks, frame.MaxChunkBytes/segment.SubjectSlotBytes) {
			extents, err := f.ReadExtents(&window, nil, index, chunk)
			for ; err == nil && len(extents) > 0; extents = extents[1:] {
				var payload []byte
				var entries []uint64
				if payload, err = window.ReadPayload(frame.KindSubjectIndex, extents); err == nil {
					entries, err = reader.index.DecodeBlock(payload)
				}
				for position, entry := range entries {
					fingerprint := entry >> page.NumberBits
					if fingerprint >= first && fingerprint < end && (position == 0 || entries[position-1]>>page.NumberBits != fingerprint) {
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
