package hashindex

import (
	"cmp"
	"slices"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// tokenUse is an inherited token of one dictionary entry.
type tokenUse struct {
	// blockEntry lists it in the subject index.
	blockEntry uint64
	firstPage  uint32
}

// HasCompleteTokenIndex reports whether the subject index leads to every inherited token of the dictionaries. A
// merge of release 0.2.0 could list them under later blocks. An error from pace, which is called without a lock, ends it.
func HasCompleteTokenIndex(f *segment.File, pace func() error) (isComplete bool, err error) {
	header := f.Header()
	if header.Level == 0 {
		return true, nil
	}
	reader := acquireIndexReader()
	defer reader.release()
	uses, err := listTokenUses(f, &reader.BlockReader, pace)
	if err != nil || header.SubjectIndex.Count == 0 {
		return len(uses) == 0, err
	}
	var entries []uint64
	loadedBlock := header.SubjectIndex.Count
	for _, use := range uses {
		if block := findIndexBlock(use.blockEntry>>page.NumberBits, header.SubjectIndex.Count); block != loadedBlock {
			loadedBlock = block
			if err := cmp.Or(pace(), f.WithSharedLock(func() error {
				payload, _, err := f.ReadBlock(&reader.BlockReader, header.SubjectIndex, frame.KindSubjectIndex, block)
				if err == nil {
					entries, err = reader.index.DecodeBlock(payload)
				}
				return err
			})); err != nil {
				return false, err
			}
		}
		if !use.isListedIn(entries) {
			return false, nil
		}
	}
	return true, nil
}

// isListedIn reports whether the sorted entries list u for its block, or else for its first page and no later block.
func (u tokenUse) isListedIn(entries []uint64) bool {
	fingerprint := u.blockEntry >> page.NumberBits
	position, isFound := slices.BinarySearch(entries, u.blockEntry)
	if !isFound && (position == len(entries) || entries[position]>>page.NumberBits != fingerprint) {
		_, isFound = slices.BinarySearch(entries, fingerprint<<page.NumberBits|uint64(u.firstPage))
	}
	return isFound
}

// listTokenUses returns those of the dictionaries, in the order of the subject index.
func listTokenUses(f *segment.File, reader *segment.BlockReader, pace func() error) (uses []tokenUse, _ error) {
	block, scratch := new(page.DictionaryBlock), new(record.Row)
	var tokens []uint64
	for column := range page.TokenColumnCount {
		for number := range f.Header().Dictionaries[column].Count {
			if err := cmp.Or(pace(), f.WithSharedLock(func() error { return f.ReadDictionaryBlock(reader, block, column, number) })); err != nil {
				return nil, err
			}
			for index := range uint32(block.Count) {
				tokens = f.FindTokens.AppendTokens(tokens[:0], scratch, column, block.Get(index))
				for _, token := range tokens {
					uses = append(uses, tokenUse{MakeBlockEntry(token, column, number), block.FirstUses[index]})
				}
			}
		}
	}
	slices.SortFunc(uses, func(first, second tokenUse) int { return cmp.Compare(first.blockEntry, second.blockEntry) })
	return uses, nil
}

// AppendTokenEntries appends the entries of a block of the subject index that lead to dictionary blocks. It requires the read lock.
func AppendTokenEntries(dst []uint64, f *segment.File, block uint32) ([]uint64, error) {
	reader := acquireIndexReader()
	defer reader.release()
	payload, _, err := f.ReadBlock(&reader.BlockReader, f.Header().SubjectIndex, frame.KindSubjectIndex, block)
	if err != nil {
		return nil, err
	}
	entries, err := reader.index.DecodeBlock(payload)
	for _, entry := range entries {
		if entry%page.MaxCount >= page.FirstBlockNumber {
			dst = append(dst, entry)
		}
	}
	return dst, err
}

// ListTokenEntries is AppendTokenEntries for all blocks. isCurrent is false if an entry is for a token that f.FindTokens
// no longer finds in its dictionary block, which no scrub would remove. pace is as for HasCompleteTokenIndex.
func ListTokenEntries(f *segment.File, pace func() error) (tokenEntries []uint64, isCurrent bool, err error) {
	reader := segment.AcquireBlockReader()
	defer segment.ReleaseBlockReader(reader)
	// A scrub removes a token from its block and from the index together, so the later read has no further one.
	uses, err := listTokenUses(f, reader, pace)
	for block := uint32(0); err == nil && block < f.Header().SubjectIndex.Count; block++ {
		err = cmp.Or(pace(), f.WithSharedLock(func() (err error) {
			tokenEntries, err = AppendTokenEntries(tokenEntries, f, block)
			return err
		}))
	}
	return tokenEntries, !slices.ContainsFunc(tokenEntries, func(entry uint64) bool {
		_, isUsed := slices.BinarySearchFunc(uses, entry, func(use tokenUse, entry uint64) int { return cmp.Compare(use.blockEntry, entry) })
		return !isUsed
	}), err
}
