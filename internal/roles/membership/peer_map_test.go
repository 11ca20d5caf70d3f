package membership

import (
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestPeerGetsMapOnlyIfItNeedsNoVerdict(t *testing.T) {
	const callerID = 7
	nodes := []cluster.Node{{ID: callerID}}
	for name, test := range map[string]struct {
		clusterMap          cluster.Map
		recoveredMapVersion uint64
		isMapExpected       bool
	}{
		"newer map":             {clusterMap: cluster.Map{Version: 6, Nodes: nodes}, isMapExpected: true},
		"same map":              {clusterMap: cluster.Map{Version: 5, Nodes: nodes}},
		"recovered controllers": {clusterMap: cluster.Map{Version: 101, Nodes: nodes}, recoveredMapVersion: 100},
		"provisional map":       {clusterMap: cluster.Map{Version: 100, ProvisionalVersion: 4, Nodes: nodes}},
		"unknown caller":        {clusterMap: cluster.Map{Version: 6}},
		"quarantined caller":    {clusterMap: cluster.Map{Version: 6, Nodes: []cluster.Node{{ID: callerID, Quarantined: true}}}},
		"decommissioned caller": {clusterMap: cluster.Map{Version: 6, Nodes: []cluster.Node{{ID: callerID, Decommissioned: true}}}},
	} {
		var agent Agent
		agent.clusterMap.Store(&test.clusterMap)
		agent.recoveredMapVersion.Store(test.recoveredMapVersion)
		response, err := agent.handleReadMap(t.Context(), callerID, &readMapRequest{MapVersion: 5})
		require.NoError(t, err)
		if hasMap := len(response.MapDelta) > 0; hasMap != test.isMapExpected {
			t.Errorf("%s: the response has a map = %t, expected %t", name, hasMap, test.isMapExpected)
		}
	}
}
