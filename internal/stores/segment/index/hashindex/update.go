package hashindex

import (
	"slices"

	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// UpdateSubjectIndex adds to patch the writes that remove obsoleteEntries from the subject index of f and
// insert addedEntries. It sets patch.RemovedFingerprints, and requires the read lock.
func UpdateSubjectIndex(f *segment.File, patch *segment.Patch, obsoleteEntries, addedEntries []uint64) error {
	reader := acquireIndexReader()
	defer reader.release()
	index, obsolete, changed := patch.Header.SubjectIndex, encoding.SortDistinct(obsoleteEntries), encoding.SortDistinct(slices.Concat(obsoleteEntries, addedEntries))
	if index.Count == 0 && len(changed) > 0 {
		return frame.NewCorruptionError("a page has subjects, but the subject index is empty")
	}
	var blocks []uint32
	for _, entry := range changed {
		blocks = append(blocks, findIndexBlock(entry>>page.NumberBits, index.Count))
	}
	blocks = slices.Compact(blocks)
	locations, err := f.PrefetchBlocks(&reader.BlockReader, index, blocks)
	if err != nil {
		return err
	}
	var updated []uint64
	for position, block := range blocks {
		payload, err := f.ReadBlockAt(&reader.BlockReader, frame.KindSubjectIndex, locations[position])
		if err != nil {
			return err
		}
		entries, err := reader.index.DecodeBlock(payload)
		if err != nil {
			return err
		}
		firstObsolete := obsolete
		for updated = updated[:0]; len(changed) > 0 && findIndexBlock(changed[0]>>page.NumberBits, index.Count) == block; changed = changed[1:] {
			position, isStored := slices.BinarySearch(entries, changed[0])
			if updated, entries = append(updated, entries[:position]...), entries[position:]; isStored {
				entries = entries[1:]
			}
			if len(obsolete) > 0 && obsolete[0] == changed[0] {
				obsolete = obsolete[1:]
			} else {
				updated = append(updated, changed[0])
			}
		}
		updated = append(updated, entries...)
		addRemovedFingerprints(patch, firstObsolete[:len(firstObsolete)-len(obsolete)], updated)
		reader.Buffer = reader.index.appendBlock(reader.Buffer[:0], frame.KindSubjectIndex, updated, 0)
		patch.ReplaceBlock(index, block, locations[position], reader.Buffer)
	}
	return nil
}

// addRemovedFingerprints reports each fingerprint of the sorted obsolete entries that their updated block lacks.
func addRemovedFingerprints(patch *segment.Patch, obsolete, updated []uint64) {
	for index, entry := range obsolete {
		fingerprint := entry >> page.NumberBits
		position, _ := slices.BinarySearch(updated, fingerprint<<page.NumberBits)
		isListed := position < len(updated) && updated[position]>>page.NumberBits == fingerprint
		if !isListed && (index == 0 || obsolete[index-1]>>page.NumberBits != fingerprint) {
			patch.RemovedFingerprints = append(patch.RemovedFingerprints, fingerprint)
		}
	}
}
