package split

import (
	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// resourceShareDivisor bounds the points that one resource adds to its shard, as a fraction of the rows of that shard.
const resourceShareDivisor = 16

// getBatchKey keeps the rows of a batch together, which share their resource and their times.
func getBatchKey(input *Input, r *page.Row) uint64 {
	return uint64(r.Offset<<20 ^ logpos.Offset(input.Partition))
}

// pointRouter keeps the data points of a resource in one shard, where a merge joins them into series. The
// further batches of a busy resource spread over all shards. The zero value is ready for use.
type pointRouter struct {
	// rowCounts is indexed by the symbol of the resource.
	rowCounts []int32
	// key is that of the last row, which had symbol and batchKey.
	symbol        uint32
	batchKey, key uint64
}

// selectKey returns the key of the shard of r, a point without a subject.
func (p *pointRouter) selectKey(s *Splitter, input *Input, r *page.Row) uint64 {
	symbol, batchKey := r.Symbols[page.SymbolResource], getBatchKey(input, r)
	if symbol == 0 || symbol >= page.InlineSymbol {
		return batchKey
	}
	if missingCount := int(symbol) + 1 - len(p.rowCounts); missingCount > 0 {
		p.rowCounts = append(p.rowCounts, make([]int32, missingCount)...)
	}
	if symbol != p.symbol || batchKey != p.batchKey {
		p.symbol, p.batchKey, p.key = symbol, batchKey, batchKey
		if int64(p.rowCounts[symbol]) <= s.options.ExpectedRowCount/int64(resourceShareDivisor*len(s.shards)) {
			p.key = xxh3.HashSeed(s.symbols[page.SymbolResource].Get(symbol), input.File.IndexKey)
		}
	}
	p.rowCounts[symbol]++
	return p.key
}
