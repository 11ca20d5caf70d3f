package build_test

import (
	"fmt"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/segment/index/hashindex"
	"github.com/torvik/tombline/internal/stores/segment/segmenttest"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestTokensUnderALaterBlockAreDetected(t *testing.T) {
	findTokens := func(row *record.Row) {
		var rider int
		_, err := fmt.Sscan(string(row.Resource), &rider)
		require.NoError(t, err)
		row.Subjects, row.InheritedTokenCount = append(row.Subjects, segmenttest.DigestRider(rider)), 1
	}
	builder := build.NewBuilder()
	for rider := range 300 {
		// Every second row lists the token of its resource itself.
		builder.Add([]record.Row{{Signal: record.Logs, Resource: fmt.Append(nil, rider), Subjects: []record.SubjectDigest{segmenttest.DigestRider(rider)}[:rider%2]}})
	}
	for _, shift := range []int{0, 1, 5000} {
		var output segmenttest.MemoryFile
		writer := build.NewWriter(t.Context(), &output, build.WriterOptions{IndexKey: segmenttest.IndexKey, FindTokens: findTokens})
		require.NoError(t, writer.AddBuilder(builder, nil))
		writer.ShiftResourceTokens(shift)
		require.NoError(t, writer.Finish(segment.Metadata{Offsets: segment.Range{Through: 1}, Level: 1}))
		f := segmenttest.MustOpenBytes(t, output.Data)
		f.FindTokens = findTokens
		if isComplete, err := hashindex.HasCompleteTokenIndex(f, func() error { return nil }); err != nil || isComplete != (shift == 0) {
			t.Errorf("HasCompleteTokenIndex() = %t, %v with tokens that are shifted by %d IDs", isComplete, err, shift)
		}
	}
}
