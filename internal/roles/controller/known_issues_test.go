package controller

import (
	"fmt"
	"testing"

	"github.com/torvik/tombline/internal/testsupport/require"
)

// The load and the bound are those of TestSheddingConnectionsRelievesBusyMachines.
func TestBusyMachinesAreRelievedWithoutALoadBalancer(t *testing.T) {
	var violation error
	if _, _, lateEntryShare := runMachineModel(t, modelScenario{usualUtilization: 0.72}); lateEntryShare > 0.03 {
		violation = fmt.Errorf("the share of the batches that meet a late receiving node is %.3f, expected at most 0.03", lateEntryShare)
	}
	require.ExpectFailure(t, "a busy collector cannot shed senders that dial each node in turn", violation)
}
