package controller

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/audit"
)

// findCommonVersion returns the highest cluster version that the committed boot of every node supports, and the sorted
// names of the nodes that keep it below the highest version of any node. An unregistered member of the control group supports only the current one.
func (s *state) findCommonVersion(controlMembers []uint64) (common version.Version, outdatedNames []string) {
	maxVersions := map[cluster.NodeID]version.Version{}
	for _, member := range controlMembers {
		maxVersions[cluster.NodeID(member)] = s.ClusterVersion
	}
	for id, record := range s.nodes {
		if maxVersions[id] = max(record.Release.Versions.Max, s.ClusterVersion); record.Decommissioned {
			delete(maxVersions, id)
		}
	}
	if len(maxVersions) == 0 {
		return s.ClusterVersion, nil
	}
	sorted := slices.Sorted(maps.Values(maxVersions))
	for id, maxVersion := range maxVersions {
		if maxVersion < sorted[len(sorted)-1] {
			outdatedNames = append(outdatedNames, s.clusterMap.GetNodeName(id))
		}
	}
	slices.Sort(outdatedNames)
	return sorted[0], outdatedNames
}

func (s *Service) listControlMembers() []uint64 {
	raftStatus := s.group.Raft().Status()
	return slices.Concat(raftStatus.Voters, raftStatus.Learners)
}

// finalizeUpgrade raises the cluster version. A boot is a change of the registry too, so no node can go back to an older release meanwhile.
func (l *leadership) finalizeUpgrade(ctx context.Context, _ cluster.NodeID, request *FinalizeUpgradeRequest) (*client.ClusterVersion, error) {
	if err := l.group.ReadIndex(ctx); err != nil {
		return nil, err
	}
	response := &client.ClusterVersion{}
	return response, l.update(ctx, func(d *mapBuilder) error {
		if err := d.base.checkAwaitedNodes(cluster.AllRoles...); err != nil {
			return err
		}
		common, outdatedNames := d.base.findCommonVersion(l.listControlMembers())
		if len(outdatedNames) > 0 {
			return status.Errorf(status.Conflict, "these nodes have not started with the newest release: %s. Upgrade or decommission them", strings.Join(outdatedNames, ", "))
		}
		d.Header.ClusterVersion, response.Version = common, uint32(common)
		d.AuditEvent = &audit.Event{Action: audit.ActionFinalizeUpgrade, Caller: request.Caller, Target: fmt.Sprint(common)}
		return nil
	})
}

// initializeVersion gives a new cluster the lowest version of its first leader, until its first placement.
// A cluster of a release without versions gets the baseline. It stops a leader that does not support the result.
func (s *Service) initializeVersion(d *mapBuilder) error {
	release := s.transport.Release()
	if d.Header.ClusterVersion == 0 && len(d.base.nodes) == 0 {
		d.Header.ClusterVersion = release.Versions.Min
	}
	d.Header.ClusterVersion = max(d.Header.ClusterVersion, version.Baseline)
	// A restore has given the ledger a matcher that older releases lack.
	if d.Header.getInitialMatcherVersion() != 0 {
		d.Header.ClusterVersion = max(d.Header.ClusterVersion, subject.TraceMatcherGate.GetVersion())
	}
	err := release.CheckSupport(d.Header.ClusterVersion)
	if err != nil {
		s.env.Fail(err)
	}
	return err
}

// ReadClusterVersion returns the committed cluster version, which is 0 before the formation. A command may depend on it.
func ReadClusterVersion(reader control.Reader) (version.Version, error) {
	current, err := readValue[header](reader, headerKey)
	return current.ClusterVersion, err
}

// chooseInitialVersions sets the cluster version and the matcher of the first partitions. No record precedes them, so the matcher needs no rule change.
func (l *leadership) chooseInitialVersions(d *mapBuilder) {
	// A member that has yet to register has shown its release in a handshake. It is omitted if it supports every version of this node.
	olderMembers := slices.DeleteFunc(l.listControlMembers(), func(member uint64) bool {
		return l.transport.GetPeerRelease(cluster.NodeID(member)).Versions.Max >= l.transport.Release().Versions.Max
	})
	d.Header.ClusterVersion, _ = d.base.findCommonVersion(olderMembers)
	d.Header.ClusterVersion = min(d.Header.ClusterVersion, l.transport.Release().Versions.Max)
	if subject.TraceMatcherGate.IsOpen(d.Header.ClusterVersion) && d.Header.MatcherVersion == subject.MatcherVersion {
		d.Header.MatcherVersion = subject.TraceMatcherVersion
	}
}

// getInitialMatcherVersion returns cluster.Map.InitialMatcherVersion.
func (h *header) getInitialMatcherVersion() int {
	if h.MatcherVersion < subject.TraceMatcherVersion {
		return 0
	}
	return h.MatcherVersion
}
