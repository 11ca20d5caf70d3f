package discovery

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/clusterclock"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestExpiryLookupSelectsTheTracesThatAreNotExpiring(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.finder.Retention = settings.Fixed(720 * time.Hour)
		span := record.Row{Signal: record.Traces, Time: 1, TraceID: [16]byte{1}}
		c.cutSegment(1, []record.Row{span}, 2, 3)
		digester := c.tombstones.View().Digester()
		traces := []record.TraceDigest{digester.DigestTrace(&span.TraceID), digester.DigestTrace(&[16]byte{2})}
		slices.SortFunc(traces, compareTraces)
		stored, err := c.finder.NewExpiryLookup().SelectStoredTraces(t.Context(), traces, record.Position{})
		if require.NoError(t, err); len(stored) != 1 || stored[0] != digester.DigestTrace(&span.TraceID) {
			t.Errorf("SelectStoredTraces returns %v, expected the trace of the stored span", stored)
		}
	})
}

// A record stays for up to one window beyond the retention, and a window can be a tenth of that.
func TestExpiryOfALongWindowMayRemoveOutdatedRecords(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		const retention, ruleChangeUptime = 720 * time.Hour, time.Hour
		c.finder.Retention, c.finder.Clock = settings.Fixed(retention), clusterclock.New(ruleChangeUptime+retention+retention/10)
		c.finder.ReadHistory = func(context.Context, []byte) (*HistoryExcerpt, error) {
			return &HistoryExcerpt{OutdatedThrough: ruleChangeUptime}, nil
		}
		if isOutdated, err := c.finder.NewExpiryLookup().MayExpireOutdatedRecords(t.Context()); err != nil || !isOutdated {
			t.Errorf("MayExpireOutdatedRecords = %t, %v, expected true", isOutdated, err)
		}
	})
}
