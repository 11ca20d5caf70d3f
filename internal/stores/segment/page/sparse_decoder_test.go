package page_test

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/page"
	"github.com/torvik/tombline/internal/stores/segment/segmenttest"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func requireEqualPageRows(t *testing.T, actualPage, expectedPage *page.Page, columns page.Columns, selected []uint16) {
	t.Helper()
	for _, index := range selected {
		var actual, expected record.Row
		actualPage.FillRow(&actual, &actualPage.Rows[index], columns, nil, nil)
		expectedPage.FillRow(&expected, &expectedPage.Rows[index], columns, nil, nil)
		if !reflect.DeepEqual(actual.Clone(), expected.Clone()) {
			t.Fatalf("row %d of the selection %v is %+v, expected %+v", index, selected, actual, expected)
		}
	}
}

func TestSelectedRowsEqualThoseOfTheWholePage(t *testing.T) {
	version1 := segmenttest.Version1Segment
	random := rand.New(rand.NewPCG(1, 2))
	var whole, sparse page.Page
	for _, data := range [][]byte{version1, segmenttest.EncodeRows(t, segmenttest.GenerateRows(1, 500), 700), segmenttest.EncodeRows(t, segmenttest.GenerateRegroupedRows(2, 3000), 0)} {
		// Separate files do not share their dictionary blocks.
		wholeFile, sparseFile := segmenttest.MustOpenBytes(t, data), segmenttest.MustOpenBytes(t, data)
		for number := range wholeFile.Header().Pages.Count {
			require.NoError(t, wholeFile.LoadPage(&whole, number, page.RowColumns))
			indexes := page.SelectAll(nil, &whole)
			require.NoError(t, wholeFile.DecodeRows(&whole, page.RowColumns, indexes))
			random.Shuffle(len(indexes), reflect.Swapper(indexes))
			for selected := range slices.Chunk(indexes, 1+random.IntN(page.MaxSparseRowCount)) {
				slices.Sort(selected)
				require.NoError(t, sparseFile.LoadPage(&sparse, number, 0))
				clear(sparse.Rows)
				// The filters of a scan have decoded some columns for all rows.
				require.NoError(t, sparseFile.DecodePage(&sparse, page.Columns(random.Uint32()&random.Uint32())&page.RowColumns))
				require.NoError(t, sparseFile.DecodeSelectedRows(&sparse, page.RowColumns, selected))
				requireEqualPageRows(t, &sparse, &whole, page.RowColumns, selected)
			}
		}
	}
}

func FuzzSelectedRows(f *testing.F) {
	file := segmenttest.MustOpenBytes(f, segmenttest.EncodeRows(f, segmenttest.GenerateRegroupedRows(1, 60), 0))
	var original page.Page
	require.NoError(f, file.LoadPage(&original, 0, page.RowColumns))
	for bit, column := range page.StoredColumnByBit {
		f.Add(uint8(bit), uint16(bit), original.Columns[column])
	}
	f.Fuzz(func(t *testing.T, bit uint8, rowIndex uint16, data []byte) {
		var whole, sparse page.Page
		for _, p := range []*page.Page{&whole, &sparse} {
			require.NoError(t, file.LoadPage(p, 0, page.RowColumns))
			p.Columns[page.StoredColumnByBit[int(bit)%len(page.StoredColumnByBit)]] = data
		}
		lastIndex := uint16(len(whole.Rows) - 1)
		selected := []uint16{rowIndex % lastIndex, lastIndex}
		err := file.DecodeSelectedRows(&sparse, page.RowColumns, selected)
		if file.DecodeRows(&whole, page.RowColumns, selected) == nil {
			require.NoError(t, err)
			requireEqualPageRows(t, &sparse, &whole, page.RowColumns, selected)
		}
	})
}
