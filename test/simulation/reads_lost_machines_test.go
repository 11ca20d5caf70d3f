package simulation

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// loseControllerQuorum destroys three of five controllers and recovers one of the
// other two. The second survivor keeps running and must rejoin by itself.
func loseControllerQuorum(i simulator.Injector) {
	for range 2 {
		i.AddMachine([]cluster.Role{cluster.RoleController})
	}
	description := i.WaitUntilRepaired()
	controllers := i.ListMachinesWithRole(cluster.RoleController)
	recovered, lost := controllers[0], controllers[2:]
	// With three voters left, each commit reaches recovered, so the history may lose nothing.
	restoreFirst := simulator.CutPower(lost[1:])
	i.Sleep(8 * time.Second)
	restoreLast, startRecovered := simulator.CutPower(lost[:1]), recovered.HoldDown(simulator.StopKill)

	i.RecoverControllers(recovered)
	startRecovered()
	time.AfterFunc(time.Millisecond, simulator.CombineEnds([]func(){restoreFirst, restoreLast}))
	i.ReplaceDisks(description, lost)
	secondID := simulator.FindNodeID(description, controllers[1].Name)
	if !slices.ContainsFunc(i.WaitUntilRepaired().Nodes, func(n client.Node) bool { return n.ID == secondID && n.ControlVoter }) {
		i.Failf("the second survivor %s is no voter", secondID)
	}
}

// queryBesideDestroyedMachines cuts the power of one machine after the other. No
// other node may let a query wait for a connection that is neither answered nor reset.
func queryBesideDestroyedMachines(i simulator.Injector) {
	const maxDuration = 10 * time.Second
	for _, target := range i.ListMachines() {
		i.WaitUntilRepaired()
		restorePower := target.HoldDown(simulator.StopPowerLoss)
		var queries sync.WaitGroup
		for _, m := range slices.DeleteFunc(i.ListMachines(), func(m *simulator.Machine) bool { return m == target }) {
			queries.Go(func() {
				ctx, cancel := context.WithTimeout(i.Ctx, maxDuration)
				defer cancel()
				if err := (client.Backoff{}).Retry(ctx, func() error {
					_, err := m.NewClient().Count(ctx, client.CountRequest{QueryRequest: client.QueryRequest{Selection: client.Selection{Signal: "logs"}}})
					return err
				}); err != nil {
					i.Failf("count on %s without %s: %v", m.Name, target.Name, err)
				}
			})
		}
		queries.Wait()
		i.Sleep(2 * time.Second)
		restorePower()
	}
}
