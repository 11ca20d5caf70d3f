package membership

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/roles/controller"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
)

// slowDisk delays each operation by 2 s.
type slowDisk struct{}

func (slowDisk) AvailableBytes() uint64 { return math.MaxInt64 }
func (slowDisk) Intercept(simdisk.OperationKind, string) error {
	time.Sleep(2 * time.Second)
	return nil
}

func TestSlowWriteOfTheMapMakesNoArrivalOlder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := new(simdisk.Group).NewDisk()
		identity := mustOpenIdentity(t, disk)
		defer identity.Close()
		agent, err := NewAgent(newEnv(disk), identity, Config{Node: cluster.Node{Name: "n1"}, Join: []string{"n0:4319"}})
		require.NoError(t, err)
		agent.isMapUnstored = true
		disk.SetFaults(slowDisk{})
		sentAt := time.Now()
		require.NoError(t, agent.applyHeartbeatResponse(&controller.HeartbeatResponse{Uptime: time.Hour}, sentAt))
		elapsed := time.Since(sentAt)
		if elapsed == 0 {
			t.Fatal("the heartbeat took no time, expected a slow write of the map")
		}
		if arrival := time.Duration(identity.Clock().Now().UnixNano()); arrival < time.Hour+elapsed {
			t.Errorf("the arrival is %v, expected at least the uptime of the leader, %v", arrival, time.Hour+elapsed)
		}
	})
}
