package store

import (
	"fmt"
	"testing"

	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestLookupDuringTheUpgradeScanReadsFewPages(t *testing.T) {
	var violation error
	runWithStore(t, Config{PageBytes: 2048}, Options{}, func(t *testing.T, f *fixture) {
		f.append(1, 60)
		absent := f.ledger.digestSubject("user.id", "absent-rider-70000")
		lookup := Selection{Subject: &absent, SubjectKey: "user.id"}
		resumeBackfill := f.pauseBackfill()
		f.ledger.upgradeMatcher()
		if pageCount, totalCount := f.countPlannedPages(lookup), f.countPlannedPages(Selection{}); pageCount > totalCount/10 {
			violation = fmt.Errorf("the lookup of an absent subject plans %d of %d pages, expected at most a tenth", pageCount, totalCount)
		}
		resumeBackfill()
		if waitForBackgroundWork(); f.countPlannedPages(lookup) != 0 {
			t.Errorf("the lookup plans %d pages after the scan, expected 0", f.countPlannedPages(lookup))
		}
	})
	require.ExpectFailure(t, "a lookup reads each page that the scan of an upgrade has not passed", violation)
}
