package membership

import (
	"errors"
	"syscall"
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/roles/controller"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
)

// fullDisk fails the creation of files. As within the last block of a file, writes succeed.
type fullDisk struct{}

func (fullDisk) AvailableBytes() uint64 { return 0 }
func (fullDisk) Intercept(kind simdisk.OperationKind, path string) error {
	if kind == simdisk.Allocate && path != "/data/"+mirrorFileName {
		return syscall.ENOSPC
	}
	return nil
}

func TestDecommissionIsRecordedOnAFullDisk(t *testing.T) {
	disk := new(simdisk.Group).NewDisk()
	identity := mustOpenIdentity(t, disk)
	agent, err := NewAgent(newEnv(disk), identity, Config{Node: cluster.Node{Name: "n1"}, Join: []string{"n0:4319"}})
	require.NoError(t, err)
	disk.SetFaults(fullDisk{})
	if err := agent.applyVerdict(controller.VerdictDecommission); !errors.Is(err, ErrRestart) {
		t.Fatalf("applyVerdict() = %v, expected %v", err, ErrRestart)
	}
	require.NoError(t, identity.Close())
	successor := mustOpenIdentity(t, disk.CrashClone(0, 0))
	defer successor.Close()
	if content := successor.content.Load(); content.Predecessor != identity.ID() || !content.Decommissioned {
		t.Errorf("identity = %+v, expected the decommissioned successor of %s", content, identity.ID())
	}
}
