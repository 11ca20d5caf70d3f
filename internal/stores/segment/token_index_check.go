package segment

import (
	"cmp"
	"slices"
)

// tokenUse is an inherited token of one dictionary entry.
type tokenUse struct {
	// blockEntry lists it in the subject index.
	blockEntry uint64
	firstPage  uint32
}

// HasCompleteTokenIndex reports whether the subject index leads to every inherited token of the dictionaries. A
// merge of release 7554404 could list them under later blocks. An error from pace, which is called without a lock, ends it.
func (f *File) HasCompleteTokenIndex(pace func() error) (isComplete bool, err error) {
	header := f.Header()
	if header.Level == 0 {
		return true, nil
	}
	reader := acquireBlockReader()
	defer releaseBlockReader(reader)
	uses, err := f.listTokenUses(reader, pace)
	if err != nil || header.SubjectIndex.Count == 0 {
		return len(uses) == 0, err
	}
	var entries []uint64
	loadedBlock := header.SubjectIndex.Count
	for _, use := range uses {
		if block := findIndexBlock(use.blockEntry>>pageNumberBits, header.SubjectIndex.Count); block != loadedBlock {
			loadedBlock = block
			if err := cmp.Or(pace(), f.withSharedLock(func() error {
				payload, _, err := f.readBlock(reader, header.SubjectIndex, frameSubjectIndex, block)
				if err == nil {
					entries, err = reader.index.decodeBlock(payload)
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
	fingerprint := u.blockEntry >> pageNumberBits
	position, isFound := slices.BinarySearch(entries, u.blockEntry)
	if !isFound && (position == len(entries) || entries[position]>>pageNumberBits != fingerprint) {
		_, isFound = slices.BinarySearch(entries, fingerprint<<pageNumberBits|uint64(u.firstPage))
	}
	return isFound
}

// listTokenUses returns those of the dictionaries, in the order of the subject index.
func (f *File) listTokenUses(reader *blockReader, pace func() error) (uses []tokenUse, _ error) {
	block, evaluator := new(dictionaryBlock), new(predicateEvaluator)
	var tokens []uint64
	for column := range tokenColumnCount {
		for number := range f.Header().Dictionaries[column].Count {
			if err := cmp.Or(pace(), f.withSharedLock(func() error { return f.readDictionaryBlock(reader, block, column, number) })); err != nil {
				return nil, err
			}
			for index := range uint32(block.count) {
				tokens = f.findTokens.appendTokens(tokens[:0], &evaluator.row, column, block.get(index))
				for _, token := range tokens {
					uses = append(uses, tokenUse{makeBlockEntry(token, column, number), block.firstUses[index]})
				}
			}
		}
	}
	slices.SortFunc(uses, func(first, second tokenUse) int { return cmp.Compare(first.blockEntry, second.blockEntry) })
	return uses, nil
}
