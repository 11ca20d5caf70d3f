package scan

import (
	"math/bits"

	"github.com/torvik/tombline/internal/stores/segment/page"
)

// nameClasses holds the bits of page.Entry.NameBits that Selection.MatchName has been evaluated for, and those with a match.
type nameClasses struct{ known, matching uint64 }

// canHaveName reports whether a row of the page with entry can pass Selection.MatchName. It requires the read lock.
func (s *Scan) canHaveName(entry *page.Entry) bool {
	if s.name.match == nil || entry.NameBits == 0 || entry.NameBits&page.GetNameBit(0) != 0 {
		return true
	}
	classes := &s.nameClasses
	for unknown := entry.NameBits &^ classes.known; unknown != 0 && entry.NameBits&classes.matching == 0; unknown &= unknown - 1 {
		dictionary, err := s.file.LoadDictionary(page.SymbolName)
		if err != nil {
			return true // ReadPage reports it.
		}
		firstID := bits.TrailingZeros64(unknown)
		classes.known |= 1 << firstID
		for id := firstID; id < dictionary.GetIDLimit() && classes.matching>>firstID&1 == 0; id += page.NameClassCount {
			if name := dictionary.Blocks[id/page.DictionaryBlockSize].Load().Get(uint32(id)); len(name) > 0 && s.name.match(name) {
				classes.matching |= 1 << firstID
			}
		}
	}
	return entry.NameBits&classes.matching != 0
}
