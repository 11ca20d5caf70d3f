package export_test

import (
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/export"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
)

// powerLossAuditor audits, before each fsync, states that a power loss would leave of disk.
type powerLossAuditor struct {
	t    *testing.T
	disk *simdisk.Disk
}

func (powerLossAuditor) AvailableBytes() uint64 { return simdisk.TotalBytes }

func (a powerLossAuditor) Intercept(kind simdisk.OperationKind, syncedPath string) error {
	if kind != simdisk.Sync {
		return nil
	}
	for seed := range uint64(64) {
		survivor := a.disk.CrashClone(50, seed)
		for _, path := range listFiles(a.t, survivor) {
			if err := export.AuditFile(survivor, path, func(*record.Row) {}); err != nil {
				a.t.Errorf("power loss with seed %d before the fsync of %s: %v", seed, syncedPath, err)
				return nil
			}
		}
	}
	return nil
}

func TestFilesCanBeAuditedAfterAnyPowerLoss(t *testing.T) {
	c := newTestCluster(t, generateRows(t, workload.Config{Seed: 1, BatchSize: 10, RiderCount: 5}, 10))
	c.crashHolder()
	// The holder removes this unfinished export at its start.
	disk := new(simdisk.Group).NewDisk()
	require.NoError(t, platform.CreateDirectory(disk, exportsDirectory+"/unfinished"))
	for name, content := range map[string]string{"part.rows": "", "part.parquet": "torn"} {
		require.NoError(t, platform.WriteFileAtomically(disk, exportsDirectory+"/unfinished/"+name, []byte(content)))
	}
	disk.SetFaults(powerLossAuditor{t: t, disk: disk})
	c.startHolderOnDisk(disk)
	c.waitForState(c.createExport("traces", client.FormatParquet, 0), client.ExportReady)
}
