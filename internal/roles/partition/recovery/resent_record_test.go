package recovery

import (
	"testing"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

func TestResentBatchKeepsItsRejections(t *testing.T) {
	// An acknowledged batch keeps its count. An overwritten one adds the record that is erased since.
	for offset, expectedErasedCount := range map[logpos.Offset]uint32{7: 2, 0: 3} {
		first := idempotency.Record{Offset: offset, ErasedCount: 2, MalformedCount: 1, MalformedCause: "cause"}
		idempotencyRecord := idempotency.Record{ID: protocol.Digest{1}, ErasedCount: 1}
		InheritResponse(&idempotencyRecord, first)
		expected := first
		if expected.ID, expected.ErasedCount = (protocol.Digest{1}), expectedErasedCount; idempotencyRecord != expected {
			t.Errorf("the idempotency record is %+v, expected %+v", idempotencyRecord, expected)
		}
	}
}
