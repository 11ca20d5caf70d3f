package simulation

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
)

// loseControllerQuorum destroys three of five controllers and recovers one of the
// other two. The second survivor keeps running and must rejoin by itself.
func (i injector) loseControllerQuorum() {
	for range 2 {
		i.addMachine([]cluster.Role{cluster.RoleController})
	}
	description := i.waitUntilRepaired()
	controllers := i.listMachinesWithRole(cluster.RoleController)
	recovered, lost := controllers[0], controllers[2:]
	// With three voters left, each commit reaches recovered, so the history may lose nothing.
	restoreFirst := cutPower(lost[1:])
	i.sleep(8 * time.Second)
	restoreLast, startRecovered := cutPower(lost[:1]), recovered.holdDown(stopKill)

	i.recoverControllers(recovered)
	startRecovered()
	time.AfterFunc(time.Millisecond, combineEnds([]func(){restoreFirst, restoreLast}))
	i.replaceDisks(description, lost)
	secondID := findNodeID(description, controllers[1].name)
	if !slices.ContainsFunc(i.waitUntilRepaired().Nodes, func(n client.Node) bool { return n.ID == secondID && n.ControlVoter }) {
		i.failf("the second survivor %s is no voter", secondID)
	}
}

// queryBesideDestroyedMachines cuts the power of one machine after the other. No
// other node may let a query wait for a connection that is neither answered nor reset.
func (i injector) queryBesideDestroyedMachines() {
	const maxDuration = 10 * time.Second
	for _, target := range i.listMachines() {
		i.waitUntilRepaired()
		restorePower := target.holdDown(stopPowerLoss)
		var queries sync.WaitGroup
		for _, m := range slices.DeleteFunc(i.listMachines(), func(m *machine) bool { return m == target }) {
			queries.Go(func() {
				ctx, cancel := context.WithTimeout(i.ctx, maxDuration)
				defer cancel()
				if err := (client.Backoff{}).Retry(ctx, func() error {
					_, err := m.newClient().Count(ctx, client.CountRequest{QueryRequest: client.QueryRequest{Selection: client.Selection{Signal: "logs"}}})
					return err
				}); err != nil {
					i.failf("count on %s without %s: %v", m.name, target.name, err)
				}
			})
		}
		queries.Wait()
		i.sleep(2 * time.Second)
		restorePower()
	}
}
