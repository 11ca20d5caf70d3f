package segment

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
)

// The count index holds the number of rows of each signal by second, page, service and
// status, so that a count reads no page and a search only those with a match. Totals and,
// for a rare service and status, counts by page shorten that (journal/count-index.md).
//
// A group is service<<statusBits | status class. A key is second<<groupBits | group,
// the same with a result of getTotalsPart, or a result of getPageKey.
const (
	statusBits = 2
	statusMask = 1<<statusBits - 1
	groupBits  = 16 + statusBits
	groupMask  = 1<<groupBits - 1
	// otherStatusClass stands for every status that OTLP does not define.
	otherStatusClass = 3

	nanosecondsPerSecond = 1_000_000_000
	// secondLimit exceeds the second of every time.
	secondLimit = math.MaxUint64/nanosecondsPerSecond + 1

	// A segment beyond one of these limits has no count index.
	maxServiceCount       = maxServiceBlockCount*meanServiceBlockSize - 1
	maxServiceTextBytes   = 2 << 20
	maxIndexedSecondCount = 1 << 19
	// A group with at most maxRareRowCount rows is rare.
	maxRareRowCount = 128

	// A scrub rewrites one count block for each cell that it lowers, so they are small.
	countBlockBytes   = 256
	countPayloadBytes = countBlockBytes - 4
	// countChunkBlockCount count blocks are read at a time, or in a binary search probeChunkBlockCount.
	countChunkBlockCount = 64
	probeChunkBlockCount = 8
	// A scrub reads a table of up to maxPreloadedBlockCount blocks at once.
	maxPreloadedBlockCount = 1024
	// A count block holds the services of resourceServiceBlockSize resources.
	resourceServiceBlockSize = countPayloadBytes / 2
	// A hash assigns each service name to a block, which has serviceBlockSize numbers.
	// Under 1 in a billion blocks of the mean size overflows.
	serviceBlockSize     = 512
	meanServiceBlockSize = 384
	maxServiceBlockCount = 1 << (groupBits - statusBits) / serviceBlockSize
)

// countTable locates count blocks.
type countTable struct {
	blockTable
	// Fences has a cell with the first key and the number of every probeChunkBlockCount-th
	// block but the first, until that key is removed. It only shortens a search.
	Fences blockTable
}

// countIndex is the part of the Header that locates the count index.
type countIndex struct {
	// Services has no block if the segment has no count index.
	Services blockTable
	// Only version 1 has BySecond. ByPage has all rows of a group or none.
	Totals, BySecond, ByPage [len(record.Signals)]countTable
	// ServiceAttributePageCounts counts the pages with flagServiceAttribute.
	ServiceAttributePageCounts [len(record.Signals)]uint32
}

// listCountTables returns the tables of count blocks.
func (h *Header) listCountTables() []blockTable {
	tables := []blockTable{h.Times.Summary, h.Times.ResourceServices}
	for index := range record.Signals {
		tables = append(tables, h.Times.Tables[index].Blocks)
		for _, table := range [...]countTable{h.Counts.Totals[index], h.Counts.BySecond[index], h.Counts.ByPage[index], h.Times.Tables[index].Fences} {
			tables = append(tables, table.blockTable, table.Fences)
		}
	}
	return tables
}

// getMaxRareRowCount bounds the rows of a group that has counts by page.
func (h *Header) getMaxRareRowCount() uint64 {
	if h.isVersion1 {
		return math.MaxUint32
	}
	return maxRareRowCount
}

// getPageKey returns the key in countIndex.ByPage for a segment with pageCount pages.
func getPageKey(group, page, pageCount uint32) uint64 {
	return uint64(group)*uint64(pageCount) + uint64(page)
}

// findServiceBlock returns the block of a result of getServiceValue.
func findServiceBlock(value []byte, blockCount uint32, indexKey uint64) uint32 {
	if len(value) == 0 {
		return 0
	}
	return uint32(xxh3.HashSeed(value, indexKey)) % blockCount
}

func getStatusClass(status int32) uint32 { return min(uint32(status), otherStatusClass) }

// emptyServiceValue stands for a service.name without a value, which differs from an absent one.
var emptyServiceValue = []byte{0}

// getServiceValue returns the encoded AnyValue of the service.name of resource, or nil.
func getServiceValue(resource []byte) []byte {
	serviceValue, _ := findServiceValues(resource)
	return serviceValue
}

// findServiceValues returns getServiceValue, and the same for the ServiceLabel of resource.
func findServiceValues(resource []byte) (serviceValue, labelValue []byte) {
	for field := range wire.Fields(record.ResourceAttributes(resource)) {
		if field.Tag.Number() != 1 {
			continue
		}
		key, value := record.SplitKeyValue(field.Payload)
		if len(value) == 0 {
			value = emptyServiceValue
		}
		isServiceName := string(key) == serviceNameKey
		if labelValue == nil && (isServiceName || record.HasLabelName(key, ServiceLabel)) {
			labelValue = value
		}
		if isServiceName {
			return value, labelValue
		}
	}
	return nil, labelValue
}

// encodeServiceName returns the result of getServiceValue for a service.name that is the string name.
func encodeServiceName(name string) []byte {
	return wire.AppendBytes(nil, int(record.StringValue), name)
}

// encodeServiceResource returns a new resource for which getServiceValue returns value.
func encodeServiceResource(value []byte) []byte { return appendServiceResource(nil, value) }

// serviceResourceOverheadBytes bounds what appendServiceResource adds to a value.
const serviceResourceOverheadBytes = 32

func appendServiceResource(dst, value []byte) []byte {
	if len(value) == 0 {
		return dst
	}
	resource, outer := wire.BeginField(slices.Grow(dst, len(value)+serviceResourceOverheadBytes), 1, 0)
	resource, attribute := wire.BeginField(resource, 1, 0)
	resource = wire.AppendBytes(wire.AppendBytes(resource, 1, serviceNameKey), 2, value)
	return wire.EndField(wire.EndField(resource, attribute), outer)
}

// countCell is the positive number of rows with one key.
type countCell struct {
	key   uint64
	count uint32
}

func compareCells(first, second countCell) int { return cmp.Compare(first.key, second.key) }

// appendCell appends cell, or adds it to the last of cells if that has its key.
func appendCell(cells []countCell, cell countCell) []countCell {
	if last := len(cells) - 1; last >= 0 && cells[last].key == cell.key {
		cells[last].count += cell.count
		return cells
	}
	return append(cells, cell)
}

// mergeCells sorts cells in place and sums those with equal keys.
func mergeCells(cells []countCell) []countCell {
	slices.SortFunc(cells, compareCells)
	merged := cells[:0]
	for _, cell := range cells {
		merged = appendCell(merged, cell)
	}
	return merged
}

// countBlock encodes cells with ascending keys. Lowering a count or removing a cell
// never makes the encoding longer, so a scrub rewrites a block in place.
type countBlock struct {
	payload [countPayloadBytes + 2*binary.MaxVarintLen64]byte
	size    int
	lastKey uint64
}

// add reports whether cell fits.
func (b *countBlock) add(cell countCell) bool {
	size := b.size + binary.PutUvarint(b.payload[b.size:], cell.key-b.lastKey)
	if size += binary.PutUvarint(b.payload[size:], uint64(cell.count)); size > countPayloadBytes {
		return false
	}
	b.size, b.lastKey = size, cell.key
	return true
}

// appendSealed appends the block as stored at fileOffset, and empties b.
func (b *countBlock) appendSealed(dst []byte, fileOffset int64) []byte {
	clear(b.payload[b.size:])
	b.size, b.lastKey = 0, 0
	return sealEntry(append(dst, b.payload[:countPayloadBytes]...), countBlockBytes, fileOffset)
}

// countReader reads the count index of one file under one read lock.
type countReader struct {
	file *File
	blockReader
	// services holds the results of getServiceValue. An erased or unused number is empty.
	services    stringList
	chunk       []byte
	chunkOffset int64
	cells       [countPayloadBytes / 2]countCell
	// sums is indexed by group; groups lists the elements that may not be 0.
	sums, groups []uint32
	// numberByValue holds the results of resolveService.
	numberByValue map[string]uint32
	// selectedService, unless noService, is the only one that forEachSection and sumTotalsPart
	// report. selectedValue is its value.
	selectedService uint32
	selectedValue   []byte
	// usesOnlyCache makes selectGroups fail with errNotCached instead of reading the file.
	usesOnlyCache bool

	// fences holds the cells of the timeTable.Fences at fencesOffset.
	fences       []countCell
	fencesOffset int64
	keyRanges    []keyRange
	blockSpans   []span
	timeChunk    []byte
	foundIndexes []uint32
}

var countReaderPool = sync.Pool{New: func() any { return new(countReader) }}

func (f *File) acquireCountReader() *countReader {
	r := countReaderPool.Get().(*countReader)
	r.file, r.chunk, r.services = f, r.chunk[:0], stringList{r.services.text[:0], r.services.spans[:0]}
	r.fences, r.fencesOffset, r.usesOnlyCache = r.fences[:0], 0, false
	return r
}

func (r *countReader) release() {
	r.file, r.numberByValue, r.selectedService, r.selectedValue = nil, nil, noService, nil
	countReaderPool.Put(r)
}

// loadServices sets r.services, unless an earlier call has.
func (r *countReader) loadServices() error {
	for block := uint32(len(r.services.spans) / serviceBlockSize); block < r.file.Header().Counts.Services.Count; block++ {
		values, err := r.getServiceBlock(block)
		if err != nil {
			return err
		}
		start := uint32(len(r.services.text))
		r.services.text, r.services.spans = append(r.services.text, values.text...), append(r.services.spans, make([]span, serviceBlockSize)...)
		for index, s := range values.spans {
			r.services.spans[int(block)*serviceBlockSize+index] = span{start + s.start, start + s.end}
		}
	}
	return nil
}

// findService returns the number of the service with value, or noService.
func (r *countReader) findService(value []byte) (uint32, error) {
	block := findServiceBlock(value, r.file.Header().Counts.Services.Count, r.file.indexKey)
	values, err := r.getServiceBlock(block)
	if err != nil {
		return noService, err
	}
	if index, isFound := values.findValue(value); isFound {
		return block*serviceBlockSize + uint32(index), nil
	}
	return noService, nil
}

// selectService sets r.selectedService, and reports whether the file can have a row with value.
func (r *countReader) selectService(value []byte) (isFound bool, err error) {
	r.selectedValue = value
	r.selectedService, err = r.findService(value)
	return err == nil && (r.selectedService != noService || len(value) == 0), err
}

// isSelected reports whether group passes r.selectedService.
func (r *countReader) isSelected(group uint32) bool {
	return r.selectedService == noService || group&groupMask>>statusBits == r.selectedService
}

// resolveService returns the number of the service of a stored row.
func (r *countReader) resolveService(value []byte) (uint32, error) {
	if number, isKnown := r.numberByValue[string(value)]; isKnown || len(value) == 0 {
		return number, nil
	}
	number, err := r.findService(value)
	if number == noService {
		return noService, cmp.Or(err, newCorruptionError("the count index lacks the service of a row"))
	}
	if r.numberByValue == nil {
		r.numberByValue = map[string]uint32{}
	}
	r.numberByValue[string(value)] = number
	return number, nil
}

func (c *columnCodec) appendServiceBlock(dst, text []byte, spans []span) []byte {
	start := len(dst)
	dst = c.appendStrings(beginFrame(dst, frameServices), text, spans)
	endFrame(dst[start:])
	return dst
}

// readPayload returns the verified payload of a count block, valid until the next read.
// It reads chunkBlockCount blocks unless an earlier call has read this one.
func (r *countReader) readPayload(table blockTable, block, chunkBlockCount uint32) ([]byte, error) {
	offset := table.getEntryOffset(block, countBlockBytes)
	if offset < r.chunkOffset || offset+countBlockBytes > r.chunkOffset+int64(len(r.chunk)) {
		first := block - block%chunkBlockCount
		if err := r.readChunk(table.getEntryOffset(first, countBlockBytes), min(table.Count-first, chunkBlockCount)); err != nil {
			return nil, err
		}
	}
	data := r.chunk[offset-r.chunkOffset:]
	if err := verifyCountBlock(data, offset); err != nil {
		return nil, err
	}
	return data[:countPayloadBytes], nil
}

func (r *countReader) readChunk(offset int64, blockCount uint32) error {
	r.chunk, r.chunkOffset = resize(r.chunk, int(blockCount)*countBlockBytes), offset
	err := r.file.readAt(r.chunk, offset)
	if err != nil {
		r.chunk = r.chunk[:0]
	}
	return err
}

// preloadTable reads a small table and its fences, which follow it, for many searches.
func (r *countReader) preloadTable(table countTable) error {
	if table.Count > maxPreloadedBlockCount || table.Fences.Count > table.Count {
		return nil
	}
	return r.readChunk(table.Offset, table.Count+table.Fences.Count)
}

// verifyCountBlock checks the count block at the start of data.
func verifyCountBlock(data []byte, fileOffset int64) error {
	if !isSealed(data[:countBlockBytes], fileOffset) {
		return newCorruptionError("invalid count block at byte %d", fileOffset)
	}
	return nil
}

// verifyCountBlocks checks each count block of data.
func verifyCountBlocks(data []byte, fileOffset int64) (err error) {
	start := 0
	if hasVectors {
		start = measureSealedBlocks(data, fileOffset)
	}
	for ; err == nil && start < len(data); start += countBlockBytes {
		err = verifyCountBlock(data[start:], fileOffset+int64(start))
	}
	return err
}

func (r *countReader) appendAllCells(dst []countCell, table blockTable) ([]countCell, error) {
	for block := range table.Count {
		cells, err := r.readCells(table, block, maxPreloadedBlockCount)
		if dst = append(dst, cells...); err != nil {
			return dst, err
		}
	}
	return dst, nil
}

// sumTotals returns the rows of signal with a group in [firstGroup, endGroup), or any number
// above limit if there are more.
func (r *countReader) sumTotals(signal record.Signal, firstGroup, endGroup uint32, limit uint64) (rowCount uint64, err error) {
	err = r.forEachTotals(signal, firstGroup, endGroup, func(cells []countCell) bool {
		for _, cell := range cells {
			rowCount += uint64(cell.count)
		}
		return rowCount <= limit
	})
	return rowCount, err
}

// forEachTotals visits the totals of signal with a group in [firstGroup, endGroup). It reads no
// further part once visit returns false.
func (r *countReader) forEachTotals(signal record.Signal, firstGroup, endGroup uint32, visit func(cells []countCell) bool) (err error) {
	header, continues := r.file.Header(), true
	partCount := header.Times.Tables[signal-1].getDenseSeconds().countSeconds()/periodSeconds + 1
	for part := uint64(0); part < partCount && continues && err == nil; part++ {
		err = r.forEachCellsByKey(header.Counts.Totals[signal-1], part<<groupBits+uint64(firstGroup), part<<groupBits+uint64(endGroup), func(cells []countCell) error {
			continues = visit(cells)
			return nil
		})
	}
	return err
}

// readCells returns the cells of a block, valid until the next read.
func (r *countReader) readCells(table blockTable, block, chunkBlockCount uint32) ([]countCell, error) {
	payload, err := r.readPayload(table, block, chunkBlockCount)
	cells := r.cells[:0]
	for key := uint64(0); len(payload) >= 2; {
		delta, count := uint64(payload[0]), uint64(payload[1])
		switch {
		case delta|count < 0x80:
			payload = payload[2:]
		case len(payload) > 2 && delta|uint64(payload[2]) < 0x80:
			count, payload = count&0x7f|uint64(payload[2])<<7, payload[3:]
		default:
			var deltaBytes, countBytes int
			if delta, deltaBytes = binary.Uvarint(payload); deltaBytes > 0 {
				count, countBytes = binary.Uvarint(payload[deltaBytes:])
			}
			if countBytes <= 0 {
				return nil, newCorruptionError("invalid cell in count block %d", block)
			}
			payload = payload[deltaBytes+countBytes:]
		}
		if count == 0 {
			break
		}
		key += delta
		cells = append(cells, countCell{key, uint32(count)})
	}
	return cells, err
}

// findFences returns a range of blocks that holds the result of findBlock.
func (r *countReader) findFences(table countTable, key uint64) (first, end uint32, _ error) {
	if end = table.Count; table.Fences.Count == 0 {
		return 0, end, nil
	}
	block, err := r.findBlock(countTable{blockTable: table.Fences}, key)
	if err != nil {
		return 0, 0, err
	}
	fences, err := r.readCells(table.Fences, block, probeChunkBlockCount)
	for _, fence := range fences {
		if fence.count <= first || fence.count >= end {
			return 0, 0, newCorruptionError("invalid fence in block %d at byte %d", block, table.Fences.Offset)
		}
		if fence.key > key {
			return first, fence.count, nil
		}
		first = fence.count
	}
	return first, end, err
}

// findBlock returns the last block whose first key is at most key, or else block 0.
func (r *countReader) findBlock(table countTable, key uint64) (_ uint32, err error) {
	if key == 0 {
		return 0, nil
	}
	first, end, err := r.findFences(table, key)
	following := sort.Search(int(end-first), func(index int) bool {
		// A scrub can leave a block empty.
		for block := first + uint32(index); block < end && err == nil; block++ {
			var d codec.Decoder
			d.Data, err = r.readPayload(table.blockTable, block, probeChunkBlockCount)
			if firstKey := d.ReadUvarint(); d.ReadUvarint() > 0 {
				return firstKey > key
			}
		}
		return true
	})
	return first + uint32(max(following-1, 0)), err
}

// forEachCells visits in order the cells of table with a second in seconds, some at a time.
func (r *countReader) forEachCells(table countTable, seconds secondRange, visit func(cells []countCell) error) error {
	return r.forEachCellsByKey(table, seconds.first<<groupBits, seconds.end<<groupBits, visit)
}

// forEachCellsByKey is forEachCells for the keys in [firstKey, endKey).
func (r *countReader) forEachCellsByKey(table countTable, firstKey, endKey uint64, visit func(cells []countCell) error) error {
	if firstKey >= endKey {
		return nil
	}
	firstBlock, err := r.findBlock(table, firstKey)
	for block, isLast := firstBlock, false; err == nil && !isLast && block < table.Count; block++ {
		var cells []countCell
		// Most ranges end within a few blocks.
		chunkBlockCount := uint32(countChunkBlockCount)
		if block-firstBlock < probeChunkBlockCount && firstKey > 0 {
			chunkBlockCount = probeChunkBlockCount
		}
		for cells, err = r.readCells(table.blockTable, block, chunkBlockCount); len(cells) > 0 && cells[0].key < firstKey; {
			cells = cells[1:]
		}
		for len(cells) > 0 && cells[len(cells)-1].key >= endKey {
			cells, isLast = cells[:len(cells)-1], true
		}
		if len(cells) > 0 {
			err = visit(cells)
		}
	}
	return err
}
