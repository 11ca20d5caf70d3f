package export

import (
	"errors"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/watermark"
)

func TestExportBeforeARuleChangeFailsByTheCurrentRetention(t *testing.T) {
	examined := &part{stamp: watermark.Stamp{Sequence: 1, Rules: 1}, filter: &subjectFilter{}}
	examined.filter.anonymousTraces.add(1)
	for retention, expected := range map[time.Duration]error{720 * time.Hour: nil, 24 * time.Hour: errOlderRules} {
		manager := &Manager{config: Config{Retention: retention, GetUptime: func() time.Duration { return 48 * time.Hour }}}
		if err := (&heldExport{manager: manager, oldestArrival: new(time.Hour)}).checkOwnerRulesLocked(examined); !errors.Is(err, expected) {
			t.Errorf("checkOwnerRulesLocked = %v with a retention of %v, expected %v", err, retention, expected)
		}
	}
}
