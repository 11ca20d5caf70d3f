package erasure

import (
	"errors"
	"fmt"
	"testing"

	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

func TestNoSequenceIsSkippedOrAdoptedDuringARestore(t *testing.T) {
	runOnEmptyLedger(t, func(s *Service, tx *control.Tx) error {
		if err := s.BeginRestore(tx, "", true); err != nil {
			return err
		}
		_, skipError := s.applySkip(tx, &skipRequest{RespectsRestore: true})
		_, fillError := s.applyGapEntries(tx, &tombstone.Delta{})
		if !errors.Is(skipError, errRestoring) || !errors.Is(fillError, errRestoring) {
			return fmt.Errorf("a skip and an adoption returned %w, expected %w for both", errors.Join(skipError, fillError), errRestoring)
		}
		// Logs of earlier releases replay as they applied.
		_, err := s.applySkip(tx, &skipRequest{})
		return err
	})
}
