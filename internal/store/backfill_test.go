package store

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/torvik/tombline/internal/require"
	"github.com/torvik/tombline/internal/subject"
)

func TestRepeatedRuleChangesDoNotStarveTheBackfill(t *testing.T) {
	runWithStore(t, Config{MergeConcurrency: 1}, Options{}, func(t *testing.T, f *fixture) {
		const segmentCount = 4
		f.append(segmentCount, 1)
		// The test holds the only slot and runs each backfill itself, one for each rule change.
		require.NoError(t, f.manager.mergeSlots.Acquire(t.Context(), 1))
		defer f.manager.mergeSlots.Release(1)
		for index := range segmentCount {
			f.ledger.extendRules(subject.KeyRule{Key: fmt.Sprintf("key%d.id", index)})
			synctest.Wait()
			f.mutex.Lock()
			inputs, _ := f.chooseCompactionLocked()
			f.mutex.Unlock()
			require.NoError(t, f.backfill(t.Context(), inputs[0]))
		}
		if scrubbed := f.Status().Scrubbed; scrubbed.Rules < 1 {
			t.Fatalf("Scrubbed = %v after %d backfills, expected the first rule change", scrubbed, segmentCount)
		}
	})
}
