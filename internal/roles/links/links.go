// Package links turns the links between subjects and traces into link tombstones. The controller leader does so for
// each new erasure (discoverer), for batches that name an erased subject (lateLinkResolver), and for links that have
// no link row (evidenceStore). Package discovery reads the link rows and records for all of them.
//
// A link outlives its evidence (I13), and is in the control log before its batch is acknowledged (I14).
package links

import (
	"context"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/clusterclock"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/roles/links/discovery"
	"github.com/torvik/tombline/internal/stores/store"
)

// Finder is the interface of discovery.Finder.
type Finder interface {
	FindLinks(ctx context.Context, request discovery.Request) (discovery.Cursor, error)
	FindSubjects(ctx context.Context, request discovery.SubjectRequest) (map[uint64][]record.Owner, error)
	ResolveMarkers(ctx context.Context, request discovery.MarkerRequest) error
	ResolveLoggedMarkers(ctx context.Context, request discovery.Request) error
	InvalidateOwners(ctx context.Context, request discovery.Request, subjects []byte) error
	GetUnreadThrough() (arrival time.Duration, mayHaveUnreadRows bool)
}

// Config is what a controller needs to erase linked records.
type Config struct {
	Finder  Finder
	Clock   *clusterclock.Clock
	Horizon settings.Duration
	// Retention is that of the records; nil is unlimited.
	Retention settings.Duration
	// View is that of this node, and MaxDirectCallCount is that of cluster.CallDelegates.
	View               cluster.View
	MaxDirectCallCount int
	// MaxProvisionalCount bounds the provisional entries. 0 is the default.
	MaxProvisionalCount int
	// CoreCount is that of this node, and sets its budget of calls with pending markers.
	CoreCount int
	// CommitReplicatedLinks is store.Manager.CommitReplicatedLinks of this node.
	CommitReplicatedLinks func(ctx context.Context, linkBatches []store.ReplicatedLinkBatch) error
}

// Register registers the methods and the leader's loops of this package. Call it before the control group starts.
func Register(components ledger.Components, config Config) *Searcher {
	searcher, group := &Searcher{Components: components, config: config}, components.Group
	searcher.registerMetrics()
	group.RunWhileLeader(searcher.runDiscovery)
	group.RunWhileLeader(searcher.runBarrierSearches)

	lateLinks := newLateLinkResolver(searcher)
	control.HandleOnLeader(group, resolveMarkersMethod, lateLinks.handleResolveMarkers)
	control.HandleOnLeader(group, reportErasedLinksMethod, lateLinks.handleReportErasedLinks)
	group.RunWhileLeader(lateLinks.runSearches)
	group.RunWhileLeader(lateLinks.provisional.runCommits)
	group.RunWhileLeader(lateLinks.provisional.runResolution)

	evidence := &evidenceStore{Searcher: searcher, throttle: newScanThrottle()}
	control.HandleOnLeader(group, waitForDiscoveryMethod, evidence.handleWaitForDiscovery)
	control.HandleOnLeader(group, resolveDerivedLinksMethod, evidence.handleResolveDerivedLinks)
	control.HandleOnLeader(group, retainLinksMethod, evidence.handleRetainLinks)
	control.HandleOnLeader(group, readLinkHistoryMethod, evidence.handleReadLinkHistory)
	control.HandleOnLeader(group, replicateLinksMethod, evidence.handleReplicateLinks)
	group.RunWhileLeader(evidence.runReplicatedLinkResolution)
	return searcher
}

// computeEvidenceCutoff returns the uptime before which no record arrived that can link a stored one.
func (c Config) computeEvidenceCutoff() time.Duration {
	if c.Retention.Get() == 0 {
		return 0
	}
	// A record expires with its window, which spans up to a tenth of the retention.
	return max(c.Clock.GetUptime()-link.ComputeRetention(c.Retention.Get(), c.Horizon.Get())-c.Retention.Get()/10, 0)
}
