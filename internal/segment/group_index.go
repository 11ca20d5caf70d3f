package segment

import "slices"

// A group index is a segment without pages. In place of page numbers, its subject
// index lists the indexes of the member segments that have each fingerprint.

// groupIndexChunkBlockCount blocks of a group index are sorted at a time.
const groupIndexChunkBlockCount = 512

// indexCursor reads the subject index of one member in order.
type indexCursor struct {
	nextBlock uint32
	entries   []uint64
}

// FinishGroupIndex writes the group index of members in place of Finish. No patch
// may be applied to a member meanwhile. An error in reading one is an *InputError.
func (w *Writer) FinishGroupIndex(members []*File, metadata Metadata) error {
	reader := acquireBlockReader()
	defer releaseBlockReader(reader)
	var blockCount uint32
	for _, member := range members {
		blockCount += member.Header().SubjectIndex.Count
	}
	cursors, extents := make([]indexCursor, len(members)), make([]extent, 0, blockCount)
	for len(extents) < int(blockCount) && w.err == nil {
		end, entries := min(uint32(len(extents))+groupIndexChunkBlockCount, blockCount), w.subjectEntries[:0]
		for number, member := range members {
			c, index := &cursors[number], member.Header().SubjectIndex
			err := member.withSharedLock(func() error {
				for {
					for ; len(c.entries) > 0; c.entries = c.entries[1:] {
						fingerprint := c.entries[0] >> pageNumberBits
						if findIndexBlock(fingerprint, blockCount) >= end {
							return nil
						}
						entries = append(entries, fingerprint<<pageNumberBits|uint64(number))
					}
					if c.nextBlock == index.Count {
						return nil
					}
					block, _, err := member.readIndexBlock(reader, index, frameSubjectIndex, c.nextBlock)
					if err != nil {
						return err
					}
					c.entries, c.nextBlock = slices.Clone(block), c.nextBlock+1
				}
			})
			if err != nil {
				return &InputError{Index: number, Err: err}
			}
		}
		w.subjectEntries, w.scratch = sortByHighBits(entries, w.scratch, pageNumberBits)
		extents = w.writeIndexBlocks(extents, end, blockCount, frameSubjectIndex, slices.Compact(w.subjectEntries), 0)
	}
	w.header.SubjectIndex = w.writeBlockTable(extents)
	return w.Finish(metadata)
}

// FindMembers returns the sorted indexes of the members that the group index f lists
// for one of the sorted fingerprints.
func (f *File) FindMembers(fingerprints []uint64) (members []uint32, err error) {
	err = f.withSharedLock(func() error {
		members, err = f.findPages(f.Header().SubjectIndex, frameSubjectIndex, fingerprints)
		return err
	})
	return members, err
}

// PlanGroupPatch returns the patch that removes from the group index f each entry for
// members[N] and a fingerprint in removed[N], unless that member still has the
// fingerprint. It returns nil if there is none.
func (f *File) PlanGroupPatch(members []*File, removed map[int][]uint64) (*Patch, error) {
	planner := acquirePlanner(f)
	defer planner.release()
	for number, fingerprints := range removed {
		for _, fingerprint := range sortDistinct(fingerprints) {
			pages, err := members[number].FindMembers([]uint64{fingerprint})
			if err != nil {
				return nil, err
			}
			if len(pages) == 0 {
				planner.obsoleteEntries = append(planner.obsoleteEntries, fingerprint<<pageNumberBits|uint64(number))
			}
		}
	}
	if len(planner.obsoleteEntries) == 0 {
		return nil, nil
	}
	return planner.patch, f.withSharedLock(planner.updateDerivedData)
}
