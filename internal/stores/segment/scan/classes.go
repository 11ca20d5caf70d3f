package scan

import (
	"hash/maphash"
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// A class is the rows that are equal under a Projection, so a caller evaluates only one row of it. It is identified
// by a 64-bit hash with a secret seed: a billion different rows hit a wrong one of maxClassCount with a chance of 2e-6.

const (
	// maxClassCount, and the rows of one page, bound a Classifier to about 2 MiB.
	maxClassCount = 1 << 15
	// Below one selected row for sparseRowDivisor stored values, only the attributes of those rows are hashed.
	sparseRowDivisor = 8
	// classifiedColumns have few distinct values.
	classifiedColumns = page.SymbolColumns | page.ColumnKind | page.ColumnStatus | page.ColumnAttributes
)

var classSeed = maphash.MakeSeed()

// Projection states what the caller reads of Selection.Columns. Its functions run on any goroutine.
type Projection struct {
	// ReadsResourceKey and ReadsRecordKey report whether it reads the attributes with key. nil
	// stands for all, and for a resource also for its other fields.
	ReadsResourceKey, ReadsRecordKey func(key []byte) bool
	// Step, unless 0, is the length of a time bucket, which starts at Phase plus a multiple of it. Nothing else of the time is read.
	Step, Phase uint64
	// ListsDurations takes the duration out of the class, and into Classifier.Durations.
	ListsDurations bool
	// ListsPoints takes Row.Rest out of the class, and with the time into Classifier.Points.
	ListsPoints bool
	// AppendRest, unless nil, appends what is read of the Row.Rest of a row with kind.
	AppendRest func(dst []byte, kind int32, rest []byte) []byte
}

func (p *Projection) canClassify(columns page.Columns) bool {
	if p.ListsDurations {
		columns &^= page.ColumnDuration
	}
	if p.AppendRest != nil || p.ListsPoints {
		columns &^= page.ColumnRest
	}
	return columns&^(classifiedColumns|page.ColumnTime|page.ColumnPosition) == 0
}

// Classifier numbers the classes of one Projection for one goroutine, across pages and files. The zero value is ready for use.
type Classifier struct {
	// Classes has the class of each selected row of the last page, and is empty if that could not be
	// classified. The rows that were returned are then all selected ones, else one of each class from FirstNewClass on.
	Classes       []uint32
	FirstNewClass int
	// Durations has the record.Row.SpanDuration for each of Classes, with Projection.ListsDurations.
	Durations []uint64
	// Points has an element for each of Classes, with Projection.ListsPoints. It is valid as long as the rows.
	Points []Point

	// slots is an open-addressing table.
	slots      []classSlot
	classCount int
	// hashes has an element for each of Classes.
	hashes  []uint64
	scratch []byte
	// scan is that of the last call of ReadDistinctRows.
	scan *Scan
}

// Point is what differs between the data points of one series.
type Point struct {
	Time uint64
	Rest []byte
}

// classSlot is free if hash is 0.
type classSlot struct {
	hash  uint64
	class uint32
}

// Reset forgets all classes.
func (c *Classifier) Reset() {
	clear(c.slots)
	c.classCount = 0
}

func (c *Classifier) findSlot(hash uint64) *classSlot {
	for position := hash >> 32; ; position++ {
		if slot := &c.slots[position&uint64(len(c.slots)-1)]; slot.hash == hash || slot.hash == 0 {
			return slot
		}
	}
}

// assignClasses sets c.Classes from c.hashes, moves the hashes of the new classes to its start, and returns their rows among selected.
func (c *Classifier) assignClasses(selected []uint16) []uint16 {
	if c.classCount >= maxClassCount {
		c.Reset()
	}
	if minSlotCount := 2 * (c.classCount + len(selected)); len(c.slots) < minSlotCount {
		previous := c.slots
		c.slots = make([]classSlot, 1<<bits.Len(uint(minSlotCount)))
		for _, slot := range previous {
			if slot.hash != 0 {
				*c.findSlot(slot.hash) = slot
			}
		}
	}
	c.Classes, c.FirstNewClass = encoding.Resize(c.Classes, len(selected)), c.classCount
	newRows := selected[:0]
	for position, hash := range c.hashes {
		hash = max(hash, 1)
		slot := c.findSlot(hash)
		if slot.hash == 0 {
			*slot, c.hashes[len(newRows)] = classSlot{hash, uint32(c.classCount)}, hash
			newRows, c.classCount = append(newRows, selected[position]), c.classCount+1
		}
		c.Classes[position] = slot.class
	}
	return newRows
}

// combineHashes is a bijection in each argument, and not symmetric.
func combineHashes(hash, value uint64) uint64 {
	hash = (hash ^ hash>>32) * 0x9e3779b97f4a7c15
	return (hash ^ hash>>29 ^ value) * 0xbf58476d1ce4e5b9
}

// hashAttributes returns 0 if list has no attribute that readsKey accepts. A nil readsKey accepts all.
func hashAttributes(list []byte, readsKey func(key []byte) bool) (hash uint64) {
	if readsKey == nil && len(list) > 0 {
		return maphash.Bytes(classSeed, list)
	}
	forEachKeyValue(list, func(field, key, _ []byte) bool {
		if readsKey(key) {
			hash = combineHashes(hash, maphash.Bytes(classSeed, field))
		}
		return true
	})
	return hash
}

// symbolHashes holds the hash of each dictionary ID of a column that has occurred, and otherwise 0.
type symbolHashes struct {
	allocate sync.Once
	hashes   []atomic.Uint64
	uniformity
}

func (s *Scan) hashSymbol(column int, value []byte) uint64 {
	if readsKey := s.selection.Projection.ReadsResourceKey; column == page.SymbolResource && readsKey != nil {
		return max(hashAttributes(record.ResourceAttributes(value), readsKey), 1)
	}
	return max(maphash.Bytes(classSeed, value), 1)
}

func (s *Scan) addSymbolHashes(p *page.Page, column int, selected []uint16, hashes []uint64) {
	cache := &s.symbolHashes[column]
	cache.allocate.Do(func() { cache.hashes = make([]atomic.Uint64, p.Dictionaries[column].GetIDLimit()) })
	var inline encoding.Span
	var inlineHash uint64
	for position, row := range selected {
		var hash uint64
		if symbol := p.Rows[row].Symbols[column]; symbol&page.InlineSymbol != 0 {
			if span := p.InlineSymbols[column].Spans[symbol&^page.InlineSymbol]; span != inline || inlineHash == 0 {
				inline, inlineHash = span, s.hashSymbol(column, p.GetSymbol(column, symbol))
			}
			hash = inlineHash
		} else if hash = cache.hashes[symbol].Load(); hash == 0 {
			hash = s.hashSymbol(column, p.GetSymbol(column, symbol))
			cache.hashes[symbol].Store(hash)
		}
		hashes[position] = combineHashes(hashes[position], hash)
	}
}

// addAttributeHashes requires the read lock.
func (s *Scan) addAttributeHashes(buffer *PageBuffer, selected []uint16, hashes []uint64) error {
	p := &buffer.Page
	if err := s.file.DecodeAttributeValues(p); err != nil {
		return err
	}
	valueCount, readsKey := len(p.Stored.Values), s.selection.Projection.ReadsRecordKey
	if len(selected)*sparseRowDivisor < valueCount {
		return addSparseAttributeHashes(p, readsKey, selected, hashes)
	}
	// The sum of the weights of a row has the number of its attributes that are read, and the index of an only one.
	const countBits = 16
	buffer.valueResults = encoding.Resize(buffer.valueResults, 2*valueCount)
	clear(buffer.valueResults)
	results, weights, isAnyRead := buffer.valueResults[:valueCount], buffer.valueResults[valueCount:], false
	keys := keyTestCache{text: p.Text, readsKey: readsKey}
	for index, value := range p.Stored.Values {
		if !keys.canRead(value) {
			continue
		}
		if results[index] = hashAttributes(p.GetText(value), readsKey); results[index] != 0 {
			weights[index], isAnyRead = uint64(index)<<countBits|1, true
		}
	}
	if !isAnyRead {
		return nil
	}
	if err := p.SumWeights(weights); err != nil {
		return err
	}
	for position, row := range selected {
		if weight := p.Stored.GetRowWeight(row); weight%(1<<countBits) <= 1 {
			hashes[position] += results[weight>>countBits]
			continue
		}
		var hash uint64
		for _, index := range p.Stored.GetRowIndexes(row) {
			hash = appendAttributeHash(hash, results[index])
		}
		hashes[position] += hash
	}
	return nil
}

// appendAttributeHash is a polynomial, which keeps the order that decides among duplicate keys. A value of 0 changes nothing.
func appendAttributeHash(hash, value uint64) uint64 {
	return hash*(bits.RotateLeft64(value, 32)|1) + value
}

// addSparseAttributeHashes is addAttributeHashes for rows that use few of the values of p.
func addSparseAttributeHashes(p *page.Page, readsKey func(key []byte) bool, selected []uint16, hashes []uint64) error {
	err := p.DecodeAttributeIndexes()
	for position := 0; err == nil && position < len(selected); position++ {
		var hash uint64
		for _, index := range p.Stored.GetRowIndexes(selected[position]) {
			hash = appendAttributeHash(hash, hashAttributes(p.GetText(p.Stored.Values[index]), readsKey))
		}
		hashes[position] += hash
	}
	return err
}

// classifyRows sets c for the rows selected, and returns the first row of each new class. It requires the read lock.
func (s *Scan) classifyRows(buffer *PageBuffer, c *Classifier, columns page.Columns, selected []uint16) ([]uint16, error) {
	p, projection := &buffer.Page, s.selection.Projection
	decoded := columns &^ (page.ColumnAttributes | page.ColumnPosition | page.ColumnTime)
	// Only an end beyond the highest time makes the duration depend on the start.
	needsStart := projection.ListsDurations && p.Entry.MaxTime+p.Entry.MaxDuration < p.Entry.MaxTime
	if projection.Step > 0 || needsStart || projection.ListsPoints {
		decoded |= page.ColumnTime
	}
	// Most projections read a key that no resource has.
	var commonHash uint64
	if columns&page.ColumnResource != 0 && projection.ReadsResourceKey != nil {
		commonHash = s.symbolHashes[page.SymbolResource].findCommonResult(s.file, p, page.SymbolResource, len(selected), func(value []byte) uint64 {
			return s.hashSymbol(page.SymbolResource, value)
		})
	}
	if commonHash != 0 {
		decoded, columns = decoded&^page.ColumnResource, columns&^page.ColumnResource
	}
	if err := s.file.DecodeSelectedRows(p, decoded, selected); err != nil {
		return nil, err
	}
	c.hashes = encoding.Resize(c.hashes, len(selected))
	hashes := c.hashes
	if clear(hashes); commonHash != 0 {
		for position, hash := 0, combineHashes(0, commonHash); position < len(hashes); position++ {
			hashes[position] = hash
		}
	}
	for column := range page.SymbolColumnCount {
		if columns&(1<<column) != 0 {
			s.addSymbolHashes(p, column, selected, hashes)
		}
	}
	addValues := func(column page.Columns, getValue func(r *page.Row) uint64) {
		for position := 0; columns&column != 0 && position < len(selected); position++ {
			hashes[position] = combineHashes(hashes[position], getValue(&p.Rows[selected[position]]))
		}
	}
	addValues(page.ColumnKind, func(r *page.Row) uint64 { return uint64(r.Kind) })
	addValues(page.ColumnStatus, func(r *page.Row) uint64 { return uint64(r.Status) })
	if projection.ListsPoints {
		c.Points = encoding.Resize(c.Points, len(selected))
		for position, row := range selected {
			c.Points[position] = Point{p.Rows[row].Time, p.GetText(p.Rows[row].Rest)}
		}
	} else {
		addValues(page.ColumnRest, func(r *page.Row) uint64 {
			c.scratch = projection.AppendRest(c.scratch[:0], r.Kind, p.GetText(r.Rest))
			return maphash.Bytes(classSeed, c.scratch)
		})
	}
	if step, phase := projection.Step, projection.Phase; step > 0 {
		addValues(page.ColumnTime, func(r *page.Row) uint64 {
			if r.Time < phase {
				return 0
			}
			return (r.Time-phase)/step + 1
		})
	}
	if columns&page.ColumnAttributes != 0 {
		if err := s.addAttributeHashes(buffer, selected, hashes); err != nil {
			return nil, err
		}
	}
	if projection.ListsDurations {
		c.Durations = encoding.Resize(c.Durations, len(selected))
		for position, row := range selected {
			r := &p.Rows[row]
			if c.Durations[position] = r.Duration; needsStart {
				c.Durations[position] = (&record.Row{Time: r.Time, Duration: r.Duration}).SpanDuration()
			}
		}
	}
	return c.assignClasses(selected), nil
}
