package segment

import (
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func requireEqualPageRows(t *testing.T, actualPage, expectedPage *page, columns Columns, selected []uint16) {
	t.Helper()
	for _, index := range selected {
		var actual, expected record.Row
		actualPage.fillRow(&actual, &actualPage.rows[index], columns, nil, nil)
		expectedPage.fillRow(&expected, &expectedPage.rows[index], columns, nil, nil)
		if !reflect.DeepEqual(actual.Clone(), expected.Clone()) {
			t.Fatalf("row %d of the selection %v is %+v, expected %+v", index, selected, actual, expected)
		}
	}
}

func TestSelectedRowsEqualThoseOfTheWholePage(t *testing.T) {
	version1, err := os.ReadFile("testdata/version1.seg")
	require.NoError(t, err)
	random := rand.New(rand.NewPCG(1, 2))
	var whole, sparse page
	for _, data := range [][]byte{version1, encodeRows(t, generateRows(1, 500), 700), encodeRows(t, generateRegroupedRows(2, 3000), 0)} {
		// Separate files do not share their dictionary blocks.
		wholeFile, sparseFile := mustOpenBytes(t, data), mustOpenBytes(t, data)
		for number := range wholeFile.Header().Pages.Count {
			require.NoError(t, wholeFile.loadPage(&whole, number, rowColumns))
			indexes := selectAll(nil, &whole)
			require.NoError(t, wholeFile.decodeRows(&whole, rowColumns, indexes))
			random.Shuffle(len(indexes), reflect.Swapper(indexes))
			for selected := range slices.Chunk(indexes, 1+random.IntN(maxSparseRowCount)) {
				slices.Sort(selected)
				require.NoError(t, sparseFile.loadPage(&sparse, number, 0))
				clear(sparse.rows)
				// The filters of a scan have decoded some columns for all rows.
				require.NoError(t, sparseFile.decodePage(&sparse, Columns(random.Uint32()&random.Uint32())&rowColumns))
				require.NoError(t, sparseFile.decodeSelectedRows(&sparse, rowColumns, selected))
				requireEqualPageRows(t, &sparse, &whole, rowColumns, selected)
			}
		}
	}
}

func FuzzSelectedRows(f *testing.F) {
	file := mustOpenBytes(f, encodeRows(f, generateRegroupedRows(1, 60), 0))
	var original page
	require.NoError(f, file.loadPage(&original, 0, rowColumns))
	for bit, column := range storedColumnByBit {
		f.Add(uint8(bit), uint16(bit), original.columns[column])
	}
	f.Fuzz(func(t *testing.T, bit uint8, rowIndex uint16, data []byte) {
		var whole, sparse page
		for _, p := range []*page{&whole, &sparse} {
			require.NoError(t, file.loadPage(p, 0, rowColumns))
			p.columns[storedColumnByBit[int(bit)%len(storedColumnByBit)]] = data
		}
		lastIndex := uint16(len(whole.rows) - 1)
		selected := []uint16{rowIndex % lastIndex, lastIndex}
		err := file.decodeSelectedRows(&sparse, rowColumns, selected)
		if file.decodeRows(&whole, rowColumns, selected) == nil {
			require.NoError(t, err)
			requireEqualPageRows(t, &sparse, &whole, rowColumns, selected)
		}
	})
}
