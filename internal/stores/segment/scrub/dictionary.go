package scrub

import (
	"slices"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/index/hashindex"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// removeBlockEntries takes the tokens that only the blanked entries of a dictionary block had out of the subject index.
func (n *patchPlanner) removeBlockEntries(column int, number uint32, block *page.DictionaryBlock, isBlanked []bool) {
	listTokens := func(expected bool) (tokens []uint64) {
		for index := range uint32(block.Count) {
			if isBlanked[index] == expected {
				tokens = n.file.FindTokens.AppendTokens(tokens, &n.evaluator.Row, column, block.Get(index))
			}
		}
		return encoding.SortDistinct(tokens)
	}
	if removed := listTokens(true); len(removed) > 0 && n.patch.Header.SubjectIndex.Count > 0 {
		for _, token := range encoding.SubtractSorted(removed, listTokens(false)) {
			n.obsoleteEntries = append(n.obsoleteEntries, hashindex.MakeBlockEntry(token, column, number))
		}
	}
}

// findOrphans adds to n.orphans the dictionary IDs that have the loaded page as
// their first use and that none of its retained rows uses.
func (n *patchPlanner) findOrphans(number uint32, retained []uint16) error {
	p := &n.page
	if p.Entry.Flags&page.FlagNoFirstUse != 0 {
		return nil
	}
	removed := n.page.ListRemovedRows(retained)
	if err := n.file.DecodeRows(p, page.SymbolColumns, removed); err != nil {
		return err
	}
	for _, index := range removed {
		for column, id := range p.Rows[index].Symbols {
			if id&page.InlineSymbol != 0 || slices.Contains(n.replaced[number].symbolIDs[column], uint64(id)) {
				continue
			}
			block, err := n.file.LoadDictionaryBlock(p.Dictionaries[column], column, id/page.DictionaryBlockSize)
			if err != nil {
				return err
			}
			if block.FirstUses[id%page.DictionaryBlockSize] == number {
				n.orphans[column] = append(n.orphans[column], id)
			}
		}
	}
	return nil
}

// markFirstUse clears page.FlagNoFirstUse of a page that is replaced or loaded.
func (n *patchPlanner) markFirstUse(number uint32) {
	entry := &n.page.Entry
	if replacement := n.replaced[number]; replacement != nil {
		entry = &replacement.entry
	}
	if entry.Flags&page.FlagNoFirstUse != 0 {
		entry.Flags &^= page.FlagNoFirstUse
		n.patch.ReplacePageEntry(number, entry)
	}
}

// updateDictionary gives each orphan a new first use, or blanks it if no page uses it.
func (n *patchPlanner) updateDictionary(reader *segment.BlockReader, column int) error {
	if len(n.orphans[column]) == 0 {
		return nil
	}
	current, blocks := n.file.GetDictionary(column), n.patch.Header.Dictionaries[column]
	// changed holds a copy of each block with an orphan.
	changed := make([]*page.DictionaryBlock, len(current.Blocks))
	isOrphan := make([]bool, current.GetIDLimit())
	orphanCount, ranges := 0, []encoding.Span(nil)
	for _, id := range n.orphans[column] {
		block := id / page.DictionaryBlockSize
		if changed[block] == nil {
			loaded, err := n.file.LoadDictionaryBlock(current, column, block)
			if err != nil {
				return err
			}
			changed[block] = new(*loaded)
			changed[block].Gaps = slices.Clone(loaded.Gaps)
		}
		if !isOrphan[id] {
			isOrphan[id], orphanCount, ranges = true, orphanCount+1, changed[block].AppendUseRanges(ranges, id%page.DictionaryBlockSize)
		}
	}
	for number := range n.file.Header().ListDataPages(ranges) {
		if orphanCount == 0 {
			break
		}
		ids, err := n.readSymbolIDs(number, column)
		if err != nil {
			return err
		}
		for _, id := range ids {
			if id < uint64(len(isOrphan)) && isOrphan[id] {
				changed[id/page.DictionaryBlockSize].FirstUses[id%page.DictionaryBlockSize], isOrphan[id] = number, false
				orphanCount--
				n.markFirstUse(number)
			}
		}
	}
	for block, entries := range changed {
		if entries == nil {
			continue
		}
		n.removeBlockEntries(column, uint32(block), entries, isOrphan[block*page.DictionaryBlockSize:])
		var values encoding.StringList
		for index := range entries.Count {
			value := entries.Get(uint32(index))
			if id := uint32(block*page.DictionaryBlockSize + index); isOrphan[id] {
				n.counts.UncountDictionaryEntry(column, id, value)
				if value, entries.FirstUses[index] = nil, 0; len(entries.Gaps) > 0 {
					entries.Gaps[index] = page.UseGaps{}
				}
			}
			values.Add(value)
		}
		location, err := n.file.ReadBlockEntry(reader, blocks, uint32(block))
		if err != nil {
			return err
		}
		frame := page.AppendDictionaryBlock(&reader.Columns, nil, column, block, values.Text, values.Spans, entries.FirstUses[:entries.Count], entries.Gaps)
		n.patch.ReplaceBlock(blocks, uint32(block), location, frame)
	}
	return nil
}

// readSymbolIDs returns the dictionary ID of each row of a page as of after the patch.
func (n *patchPlanner) readSymbolIDs(number uint32, column int) ([]uint64, error) {
	if replacement := n.replaced[number]; replacement != nil {
		return replacement.symbolIDs[column], nil
	}
	if err := n.file.LoadPage(&n.page, number, 0); err != nil || n.page.Signal == record.Links {
		return nil, err
	}
	d := codec.Decoder{Data: n.page.Columns[column]}
	ids := n.page.ReadByRow(&d)
	if d.Failed {
		return nil, frame.NewCorruptionError("invalid column %d in page %d", column, number)
	}
	return ids, nil
}
