package node

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"strings"
	"sync"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/replication/transport"
)

// maxFailedMergeCount permits one attempt before the adoption of the node, and one after, when the cluster version is current.
const maxFailedMergeCount = 2

// joinCluster is membership.Agent.Join. It ends the run if the control replica is superseded meanwhile.
func (n *node) joinCluster(ctx context.Context) error {
	if !n.hasRole(cluster.RoleController) {
		return n.agent.Join(ctx, n.transport, n.controlClient, nil)
	}
	var watcher sync.WaitGroup
	defer watcher.Wait()
	watchCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	return n.agent.Join(ctx, n.transport, n.controlClient, func(initialVoters []cluster.NodeID) error {
		if err := n.startAndRepairControl(ctx, initialVoters); err != nil {
			return err
		}
		watcher.Go(func() { n.stopIfSuperseded(watchCtx, n.controlGroup.Raft()) })
		return nil
	})
}

func (n *node) stopIfSuperseded(ctx context.Context, replica *multiraft.Group) {
	for {
		changed := replica.Changed()
		if err := replica.Status().Failure; errors.Is(err, multiraft.ErrSuperseded) {
			n.stopRun(err)
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// detachSupersededControl calls detachControl if another controller was recovered. That one adds this node again, with an empty log.
func (n *node) detachSupersededControl() error {
	if !n.isSuperseded {
		return nil
	}
	return n.detachControl()
}

// detachControl durably renames the closed replica of the control group, if there is one, for mergeControlLogs.
func (n *node) detachControl() error {
	if _, err := n.env.FS.Stat(n.getPath(datadir.Control)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := n.identity.ResetControlLogPosition(); err != nil {
		return err
	}
	if err := n.env.FS.Rename(n.getPath(datadir.Control), n.getPath(datadir.SupersededControlPrefix+rand.Text())); err != nil {
		return err
	}
	return platform.SyncDirectory(n.env.FS, n.DataDirectory)
}

// mergeControlLogs implements membership.Config.MergeControlLogs. A log that cannot be merged is kept for the next start.
func (n *node) mergeControlLogs(ctx context.Context, isQuarantined bool) error {
	if !n.hasRole(cluster.RoleController) || n.failedMergeCount >= maxFailedMergeCount {
		return nil
	}
	if isQuarantined && n.controlGroup == nil {
		if err := n.detachControl(); err != nil {
			n.env.Logger.Error("the control log of the quarantined directory is not merged", "error", err)
		}
	}
	names, err := n.env.FS.List(n.DataDirectory)
	if err != nil {
		return err
	}
	var errs []error
	for _, name := range names {
		if !strings.HasPrefix(name, datadir.SupersededControlPrefix) {
			continue
		}
		err := n.mergeControlLog(ctx, name)
		if errors.Is(err, control.ErrStateLost) {
			n.env.Logger.Error("a superseded control log is deleted without a merge", "error", err)
			err = nil
		}
		if err == nil {
			err = n.removeControlLog(name)
		}
		errs = append(errs, err)
	}
	if err := errors.Join(errs...); err != nil && ctx.Err() == nil {
		n.failedMergeCount++
		n.env.Logger.Error("a superseded control log is not merged, and is kept", "error", err)
	}
	return ctx.Err()
}

// removeControlLog deletes the entry name of the data directory. A crash leaves no part of it to be merged.
func (n *node) removeControlLog(name string) error {
	removedPath := n.getPath(datadir.Control + platform.TemporarySuffix)
	if err := platform.RemoveDirectory(n.env.FS, removedPath); err != nil {
		return err
	}
	if err := errors.Join(n.env.FS.Rename(n.getPath(name), removedPath), platform.SyncDirectory(n.env.FS, n.DataDirectory)); err != nil {
		return err
	}
	return platform.RemoveDirectory(n.env.FS, removedPath)
}

// mergeControlLog adds the state after the whole log in the entry name of the data directory to the
// control group, as a backup, unless the log of the leader has all its commands.
func (n *node) mergeControlLog(ctx context.Context, name string) (err error) {
	// The services of that replica need their own metrics and handlers.
	env := n.env
	env.Fail = func(err error) { env.Logger.Error("a superseded control replica has failed", "error", err) }
	offline := newNode(env, n.Options)
	offline.identity, offline.agent, offline.layouts = n.identity, n.agent, n.layouts
	defer func() { err = errors.Join(err, offline.close()) }()
	address, err := getUnknownAddress(n.PeerListen)
	if err != nil {
		return err
	}
	offline.transport, err = transport.New(offline.env, transport.Config{
		LocalID: n.identity.ID(), ListenAddress: address, Secret: n.Secret, ResolveAddress: n.agent.ResolveAddress, GetClusterID: n.agent.GetClusterID, Release: n.Release,
	})
	if err != nil {
		return err
	}
	role, err := offline.openControl(name)
	if err != nil {
		return err
	}
	last, err := role.group.ApplyWholeLog()
	if err != nil {
		return err
	}
	if isKept, err := n.controlClient.HasEntry(ctx, last); err != nil || isKept {
		return err
	}
	n.env.Logger.Warn("the control group lacks commands of a superseded log, so its state is added as a backup", "last_index", last.Index)
	return role.backups.MergeInto(ctx, n.controlClient, strings.TrimPrefix(name, datadir.SupersededControlPrefix))
}

// getUnknownAddress returns listenAddress with a port that no other node knows.
func getUnknownAddress(listenAddress string) (string, error) {
	host, _, err := net.SplitHostPort(listenAddress)
	if err != nil {
		return "", fmt.Errorf("peer listen address: %w", err)
	}
	return net.JoinHostPort(host, "0"), nil
}
