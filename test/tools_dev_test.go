package test

import (
	"os"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

func TestDevClusterReopensAfterAnAttestation(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	options := harness.Options{NodeCount: 4, PartitionCount: 1, Directory: t.TempDir(), BasePort: harness.ReservePorts(t, 40)}
	// The dev command of the subtest ends with it.
	if !t.Run("attest", func(t *testing.T) {
		cluster := harness.StartCluster(t, options)
		cluster.Nodes[3].Kill()
		harness.WaitUntil(t, "n4 is down and its disk is attested", func() error {
			_, err := runTombline(t, "cluster", "decommission", "n4", "--disk-destroyed", "--attested-by", "operator", "--url", cluster.Nodes[0].HTTPURL)
			return err
		})
		cluster.KillAll()
		require.NoError(t, os.Remove(cluster.DescriptionPath()))
	}) {
		return
	}
	node := harness.StartCluster(t, options).Nodes[3]
	sendBatch(t, node, newBatch(t, "logs", client.SignalLogs, "rider-1"))
	waitUntilErased(t, node, fileErasure(t, node, "rider-1"))
}
