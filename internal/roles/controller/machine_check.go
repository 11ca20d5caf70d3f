package controller

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/roles/machinecheck"
)

const (
	// machineCheckCaller is the caller in the audit log of an attestation that a machine check has made.
	machineCheckCaller = "machine_check"
	// machineCheckConcurrency bounds the load on the infrastructure while a zone is down.
	machineCheckConcurrency = 16
)

var errNodeChanged = errors.New("the node has called or was replaced during the check, so the confirmation is ignored")

// MachineChecker is the part of machinecheck.Config that the controller uses.
type MachineChecker interface {
	Check(context.Context, machinecheck.Request) (confirmation string, err error)
	DescribeSource() string
}

func newMachineCheckCounter() *prometheus.CounterVec {
	return prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "tombline_controller_machine_checks_total", Help: "Checks of the machine of a node that is down, by outcome.",
	}, []string{"outcome"})
}

// runMachineChecks checks the nodes that are down until ctx ends.
func (l *leadership) runMachineChecks(ctx context.Context) {
	for platform.Sleep(ctx, l.config.MachineCheckInterval) == nil {
		var silent []*nodeRecord
		for id, record := range l.state.Load().nodes {
			if c := l.liveness.getContactCopy(id); !record.Decommissioned && c.isDown && time.Since(c.lastHeard) >= l.config.MachineCheckInterval {
				silent = append(silent, record)
			}
		}
		platform.RunConcurrently(len(silent), machineCheckConcurrency, func(index int) {
			outcome, err := l.checkMachine(ctx, silent[index])
			l.machineCheckCount.WithLabelValues(outcome).Inc()
			if err != nil && ctx.Err() == nil {
				l.env.Logger.Warn("the machine check failed, so the node still blocks erasures", "node", silent[index].Name, "node_id", silent[index].ID, "error", err)
			}
		})
	}
}

// checkMachine attests the disk of record if the check confirms its destruction, and the node has not called meanwhile.
func (l *leadership) checkMachine(ctx context.Context, record *nodeRecord) (outcome string, err error) {
	lastHeard := l.liveness.getContactCopy(record.ID).lastHeard
	confirmation, err := l.config.MachineChecker.Check(ctx, machinecheck.Request{
		NodeID: record.ID, Name: record.Name, Zone: record.Zone, PeerAddress: record.PeerAddress, IsReplaced: record.Replaced,
	})
	if err != nil {
		return "failed", err
	} else if confirmation == "" {
		return "denied", nil
	}
	request := &DecommissionRequest{Node: record.ID, Caller: machineCheckCaller, DecommissionRequest: client.DecommissionRequest{
		DiskDestroyed: true, AttestedBy: machineCheckCaller + " " + l.config.MachineChecker.DescribeSource(),
	}}
	err = l.update(ctx, func(d *mapBuilder) error {
		current := d.findNode(record.ID)
		if c := l.liveness.getContactCopy(record.ID); !c.isDown || !c.lastHeard.Equal(lastHeard) || current.Boot != record.Boot || current.Replaced != record.Replaced {
			return errNodeChanged
		}
		return l.prepareDecommission(d, request, confirmation)
	})
	if err != nil {
		return "failed", err
	}
	l.requestPlan()
	l.env.Logger.Info("the machine check has confirmed the destruction of a disk", "node", record.Name, "node_id", record.ID, "response", confirmation)
	return "confirmed", nil
}
