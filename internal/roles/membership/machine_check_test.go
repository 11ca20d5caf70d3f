package membership_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/roles/machinecheck"
)

// manualChecker passes each request to the test, which sends the result.
type manualChecker struct {
	requests      chan machinecheck.Request
	confirmations chan string
}

func (manualChecker) DescribeSource() string { return "mock" }

func (m manualChecker) Check(ctx context.Context, request machinecheck.Request) (string, error) {
	select {
	case m.requests <- request:
		return <-m.confirmations, nil
	case <-ctx.Done():
		return "", ctx.Err()
	}
}

func TestMachineCheckIgnoresAConfirmationThatPrecedesACallOfTheNode(t *testing.T) {
	runEmptyCluster(t, func(c *testCluster) {
		checker := manualChecker{make(chan machinecheck.Request), make(chan string)}
		c.config.MachineChecker, c.config.MachineCheckInterval, c.config.ExpectedNodeCount = checker, 10*time.Second, 4
		for number := 1; number <= 4; number++ {
			c.startNode(fmt.Sprint("n", number), vfs.NewCrashableMem())
		}
		c.waitUntilHealthy(4)
		time.Sleep(time.Minute)
		id := c.getID("n4")
		disk := c.crashNode("n4")
		if request := <-checker.requests; request.NodeID != id || request.Name != "n4" {
			c.t.Errorf("request = %+v, expected n4", request)
		}
		c.startNode("n4", disk)
		c.waitUntilHealthy(4)
		c.crashNode("n4")
		c.waitUntilState(id, client.NodeDown)
		checker.confirmations <- "outdated"
		<-checker.requests
		checker.confirmations <- ""
		<-checker.requests
		checker.confirmations <- "current"
		c.waitUntilState(id, client.NodeDecommissioned)
		if node := c.findControllerLeader().service.Map().FindNode(id); node.AttestedBy != "machine_check mock" || node.AttestedDisk.Confirmation != "current" {
			c.t.Fatalf("node = %+v, expected the last confirmation", node)
		}
	})
}
