package subject

// The readers of one pattern look at no more than minLookaheadBytes plus lookaheadFactor times
// the length of a text. That keeps the time linear where brackets and quotes never close.
const (
	minLookaheadBytes    = 4096
	lookaheadFactor      = 32
	usualLookaheadFactor = 8
)

// lookahead holds the budgets of one layer of a text. Each pattern has its own, and so has
// the parsing that all patterns share. An added pattern therefore takes no match from another.
type lookahead struct {
	textBytes int
	// spentBytes is indexed by pattern.budgetIndex. An element is positive if its index is in usedIndexes.
	spentBytes, usedIndexes []int
	currentIndex            int
}

// sharedBudgetIndex is the budget of SQL parameters and of pickles without a header.
const sharedBudgetIndex = 0

// selectBudget makes consumeLookahead use the budget with index, and returns the index that it used before.
func (l *lookahead) selectBudget(index int) (previousIndex int) {
	if index >= len(l.spentBytes) {
		l.spentBytes = append(l.spentBytes, make([]int, index+1-len(l.spentBytes))...)
	}
	if l.spentBytes[index] == 0 {
		l.spentBytes[index], l.usedIndexes = 1, append(l.usedIndexes, index)
	}
	previousIndex, l.currentIndex = l.currentIndex, index
	return previousIndex
}

func (l *lookahead) getRemainingBytes() int {
	return minLookaheadBytes + lookaheadFactor*l.textBytes - l.spentBytes[l.currentIndex]
}

// consumeLookahead counts byteCount against the selected budget, and reports whether some is left.
func (s *scanner) consumeLookahead(byteCount int) bool {
	s.lookahead.spentBytes[s.lookahead.currentIndex] += byteCount
	return s.lookahead.getRemainingBytes() >= 0 && s.remainingProbes >= 0
}

// resetLookahead ends a layer. Lookahead beyond what any logger needs counts against the limit of the batch.
func (s *scanner) resetLookahead() {
	l := &s.lookahead
	for _, index := range l.usedIndexes {
		spentBytes := min(l.spentBytes[index], minLookaheadBytes+lookaheadFactor*l.textBytes)
		s.remainingProbes -= max(spentBytes-usualLookaheadFactor*l.textBytes, 0) / bytesPerProbe
		l.spentBytes[index] = 0
	}
	l.usedIndexes = l.usedIndexes[:0]
}
