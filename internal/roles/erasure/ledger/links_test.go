package ledger

import (
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/controltest"
)

func TestSubjectLinkOfAnotherLedgerIsNotQueued(t *testing.T) {
	controltest.RunFirstCommand(t, func(tx *control.Tx) error {
		err := EnqueueLinks(tx, []tombstone.Link{tombstone.NewSubjectLink(tombstone.Tombstone{Sequence: 1, Digest: record.SubjectDigest{1}}, 0)})
		if queueID, _ := FindQueueID(tx); queueID != nil {
			t.Error("the queue has the subject link, expected none: it would hide the link rows from the discovery")
		}
		return err
	})
}
