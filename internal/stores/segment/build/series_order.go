package build

import (
	"math"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// The data points without a clustering key are sorted by their series key, a hash of the resource followed by one of the
// metric name, and then by arrival. After a merge, a page thus holds many points of few series.

const seriesNameBits = 12

// seriesKeys computes the series keys of rows whose neighbors mostly have the same symbols.
type seriesKeys struct {
	getValue func(column int, symbol uint32) []byte
	seed     uint64
	symbols  [page.SymbolColumnCount]uint32
	hashes   [page.SymbolColumnCount]uint64
}

func (w *Writer) newSeriesKeys(getValue func(column int, symbol uint32) []byte) seriesKeys {
	return seriesKeys{getValue: getValue, seed: w.options.IndexKey, symbols: [...]uint32{math.MaxUint32, 0, math.MaxUint32}}
}

// computeKey returns page.FingerprintBits bits.
func (k *seriesKeys) computeKey(symbols *[page.SymbolColumnCount]uint32) uint64 {
	for _, column := range [...]int{page.SymbolResource, page.SymbolName} {
		if symbols[column] != k.symbols[column] {
			k.symbols[column], k.hashes[column] = symbols[column], xxh3.HashSeed(k.getValue(column, symbols[column]), k.seed)
		}
	}
	return k.hashes[page.SymbolResource]>>(64-page.FingerprintBits+seriesNameBits)<<seriesNameBits | k.hashes[page.SymbolName]>>(64-seriesNameBits)
}

// sortBySeries sorts rows of t, which have no clustering key.
func (w *Writer) sortBySeries(t *builderTable, rows []sortedRow) {
	s := &w.sorter
	keys := w.newSeriesKeys(func(column int, symbol uint32) []byte {
		return w.symbols[column].values.Get(w.builderSymbols[column][symbol])
	})
	s.order = encoding.Resize(s.order, len(rows))
	for index, r := range rows {
		s.order[index] = keys.computeKey(&t.getPackedRow(r.getStart()).symbols)<<page.NumberBits | uint64(index)
	}
	s.order, s.scratch = encoding.SortByHighBits(s.order, s.scratch, page.NumberBits)
	for index, item := range s.order {
		s.order[index] = (item>>page.NumberBits<<1|1)<<(32+prefetchSizeBits) | uint64(rows[item%maxBuilderRowCount])
	}
	for index, r := range s.order {
		rows[index] = sortedRow(r)
	}
}

// computeSeriesKeys is mergeInput.computeKeys for a page of such points.
func (w *Writer) computeSeriesKeys(in *mergeInput) {
	p := &in.page
	keys := w.newSeriesKeys(func(column int, symbol uint32) []byte {
		switch {
		case symbol >= page.InlineSymbol:
			return p.GetSymbol(column, symbol)
		case symbol >= admittedSymbol:
			return w.dictionaries[column].values.Get(symbol - admittedSymbol)
		}
		return w.symbols[column].values.Get(symbol)
	})
	in.keys = encoding.Resize(in.keys, len(p.Rows))
	for index := range p.Rows {
		in.keys[index] = keys.computeKey(&p.Rows[index].Symbols)
	}
}
