package export_test

import (
	"regexp"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestExportOfAnOlderMatcherFailsIfItsRowsNeedOwners(t *testing.T) {
	const manifestMagic = "TXM1"
	c := newSmallCluster(t)
	expectedStates := map[string]string{}
	for signal, state := range map[string]string{"traces": client.ExportFailed, "metrics": client.ExportReady} {
		expectedStates[c.waitForState(c.createExport(signal, "", 0), client.ExportReady).ID] = state
	}
	disk := c.crashHolder()
	for id := range expectedStates {
		path := disk.PathJoin(exportsDirectory, id, "manifest")
		encoded, err := platform.ReadFile(disk, path)
		require.NoError(t, err)
		payload, err := codec.DecodeEnvelope(manifestMagic, encoded)
		require.NoError(t, err)
		payload = regexp.MustCompile(`,"matcher_version":\d+`).ReplaceAll(payload, nil)
		require.NoError(t, platform.WriteFileAtomically(disk, path, codec.EncodeEnvelope(manifestMagic, payload)))
	}
	c.startHolder(disk)
	for id, state := range expectedStates {
		c.waitForState(id, state)
	}
}
