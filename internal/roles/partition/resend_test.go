package partition

import (
	"testing"

	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestResentBatchKeepsItsRejections(t *testing.T) {
	// An answered batch keeps its count. An overwritten one adds the record that is erased since.
	for offset, expectedErasedCount := range map[uint64]uint32{7: 2, 0: 3} {
		first := idempotency.Record{Offset: offset, ErasedCount: 2, MalformedCount: 1, MalformedCause: "cause"}
		outcome := idempotency.Record{ID: Digest{1}, ErasedCount: 1}
		require.NoError(t, restoreAnswer(&outcome, &AppendRequest{resentOutcome: idempotency.AppendRecord(nil, &first)}))
		expected := first
		if expected.ID, expected.ErasedCount = (Digest{1}), expectedErasedCount; outcome != expected {
			t.Errorf("the outcome is %+v, expected %+v", outcome, expected)
		}
	}
}
