package controller

import (
	"context"
	"sync"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
)

// maxCachedDeltaCount bounds the deltas that are cached for one map version. Nodes
// that send a heartbeat every second are only a few versions apart.
const maxCachedDeltaCount = 32

func (l *leadership) receiveHeartbeat(ctx context.Context, from cluster.NodeID, request *HeartbeatRequest) (*HeartbeatResponse, error) {
	if err := l.recoverIfRolledBack(ctx, from, request.Credential, request.LedgerSequence); err != nil {
		return nil, err
	}
	// The stamp is read first, so that the map is at least as new.
	completed := l.Completed()
	current := l.state.Load()
	if request.MapVersion != 0 && request.MapVersion < current.RecoveredMapVersion || current.needsAdoption(from, request.Credential) {
		return &HeartbeatResponse{Verdict: VerdictRestart}, nil
	}
	record, err := findCaller(current, from, request.Credential)
	if err != nil {
		return nil, err
	}
	if verdict := record.getVerdict(); verdict != VerdictRun {
		return &HeartbeatResponse{Verdict: verdict}, nil
	}
	if request.Boot != record.Boot {
		return nil, status.Errorf(status.Conflict, "heartbeat of boot %d of node %s, expected boot %d", request.Boot, from, record.Boot)
	}
	uptime, err := l.advanceUptime(ctx, request.Uptime)
	if err != nil {
		return nil, err
	}
	if l.state.Load().Settings.UptimeJumps != current.Settings.UptimeJumps {
		return l.receiveHeartbeat(ctx, from, request) // The response needs the map with that jump.
	}
	if l.liveness.recordHeartbeat(current.clusterMap, from, request) {
		l.requestPlan()
	}
	l.changed.Notify()
	response := &HeartbeatResponse{Uptime: uptime, LayoutVersion: current.layout.Version, RecoveredMapVersion: current.RecoveredMapVersion}
	response.ShedsConnections = l.liveness.mustShedConnections(from)
	if l.linkLimits.recordReport(from, request.Report, len(current.clusterMap.Nodes)); cluster.LinkLimitGate.IsOpen(current.ClusterVersion) {
		response.NodeAtLinkLimit, response.IsLinkBacklogFull = l.linkLimits.atLimit.findNode(), l.linkLimits.withFullBacklog.findNode() != 0
	}
	if l.config.LedgerHead != nil {
		response.LedgerHead = l.config.LedgerHead()
	}
	if l.config.ReadRevocationVersion != nil {
		if response.RevocationVersion, err = l.config.ReadRevocationVersion(l.group); err != nil {
			return nil, err
		}
	}
	if l.mapBandwidth.isExhausted() {
		response.IsDeferred, response.Hints.Version = true, request.HintVersion
		if request.MapVersion < max(current.Settings.Version, current.Settings.UptimeJumps.MapVersion) {
			response.Uptime = 0
		}
		return response, nil
	}
	response.Completed, response.Hints = completed, l.liveness.buildHints(request.HintVersion)
	if request.MapVersion < current.MapVersion {
		response.MapDelta, err = l.deltas.encodeDelta(current, request.MapVersion)
	}
	l.mapBandwidth.charge(len(response.MapDelta) + hintBytes*(len(response.Hints.Leaders)+len(response.Hints.Down)))
	return response, err
}

// deltaCache encodes each delta once, however many nodes need it.
type deltaCache struct {
	mutex      sync.Mutex
	mapVersion uint64
	// deltas maps the version that a node has to the delta up to mapVersion.
	deltas map[uint64][]byte
}

func (c *deltaCache) encodeDelta(current *state, knownVersion uint64) ([]byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if current.MapVersion > c.mapVersion || len(c.deltas) >= maxCachedDeltaCount {
		c.mapVersion, c.deltas = current.MapVersion, map[uint64][]byte{}
	}
	// A cached delta may lead to a newer map than current, which does no harm.
	if encoded, found := c.deltas[knownVersion]; found {
		return encoded, nil
	}
	encoded, err := cluster.EncodeDelta(current.buildDelta(knownVersion))
	if err == nil && current.MapVersion == c.mapVersion {
		c.deltas[knownVersion] = encoded
	}
	return encoded, err
}
