package segment

import (
	"fmt"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestTokensUnderALaterBlockAreDetected(t *testing.T) {
	findTokens := func(row *record.Row) {
		var rider int
		_, err := fmt.Sscan(string(row.Resource), &rider)
		require.NoError(t, err)
		row.Subjects, row.InheritedTokenCount = append(row.Subjects, digestRider(rider)), 1
	}
	builder := NewBuilder()
	for rider := range 300 {
		// Every second row lists the token of its resource itself.
		builder.Add([]record.Row{{Signal: record.Logs, Resource: fmt.Append(nil, rider), Subjects: []record.SubjectDigest{digestRider(rider)}[:rider%2]}})
	}
	for _, shift := range []int{0, 1, 5000} {
		var output memoryFile
		writer := NewWriter(t.Context(), &output, WriterOptions{IndexKey: testIndexKey, FindTokens: findTokens})
		require.NoError(t, writer.AddBuilder(builder, nil))
		lists := &writer.tokens[symbolResource].byID
		lists.spans = slices.Insert(lists.spans, 1, make([]span, shift)...)
		require.NoError(t, writer.Finish(Metadata{Offsets: Range{Through: 1}, Level: 1}))
		f := mustOpenBytes(t, output.data)
		f.findTokens = findTokens
		if isComplete, err := f.HasCompleteTokenIndex(func() error { return nil }); err != nil || isComplete != (shift == 0) {
			t.Errorf("HasCompleteTokenIndex() = %t, %v with tokens that are shifted by %d IDs", isComplete, err, shift)
		}
	}
}
