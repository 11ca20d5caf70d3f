package discovery

import (
	"errors"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestExpiryLookupFailsUntilItsBudgetIsRefilled(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.clusterMap.Nodes = []cluster.Node{{ID: 2, Roles: []cluster.Role{cluster.RoleStorage}}, {ID: 3, Roles: []cluster.Role{cluster.RoleStorage}}}
		c.finder.Retention = settings.Fixed(720 * time.Hour)
		span := record.Row{Signal: record.Traces, Time: 1, TraceID: [16]byte{1}}
		c.cutSegment(1, []record.Row{span}, 2, 3)
		lookup, traces := &expiryLookup{finder: c.finder}, []record.TraceDigest{c.tombstones.View().Digester().DigestTrace(&span.TraceID)}
		lookup.chargeBudget(0, maxFoundTraceCount/len(c.clusterMap.Nodes))
		stored, err := lookup.SelectStoredTraces(t.Context(), traces, record.Position{})
		if require.NoError(t, err); len(stored) != 1 {
			t.Fatalf("SelectStoredTraces returns %d traces, expected 1", len(stored))
		}
		if _, err := lookup.SelectStoredTraces(t.Context(), traces, record.Position{}); !errors.Is(err, store.ErrExpiryBudgetExceeded) {
			t.Fatalf("SelectStoredTraces returns the error %v, expected %v", err, store.ErrExpiryBudgetExceeded)
		}
		time.Sleep(time.Second)
		_, err = lookup.SelectStoredTraces(t.Context(), traces, record.Position{})
		require.NoError(t, err)
	})
}
