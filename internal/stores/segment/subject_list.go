package segment

// BoundSubjectCount returns an upper bound of the fingerprints in the subject index as it was written.
func (h *Header) BoundSubjectCount() int64 { return int64(h.SubjectIndex.Count) * indexBlockEntryCount }

// ForEachSubject visits, in order and under the read lock, the fingerprints in the non-empty
// range [first, end) that the subject index lists.
func (f *File) ForEachSubject(first, end uint64, visit func(fingerprint uint64)) error {
	reader := acquireBlockReader()
	defer releaseBlockReader(reader)
	return f.withSharedLock(func() error {
		index := f.Header().SubjectIndex
		for block := findIndexBlock(first, index.Count); block < index.Count && block <= findIndexBlock(end-1, index.Count); block++ {
			entries, _, err := f.readIndexBlock(reader, index, frameSubjectIndex, block)
			if err != nil {
				return err
			}
			for position, entry := range entries {
				fingerprint := entry >> pageNumberBits
				if fingerprint >= first && fingerprint < end && (position == 0 || entries[position-1]>>pageNumberBits != fingerprint) {
					visit(fingerprint)
				}
			}
		}
		return nil
	})
}
