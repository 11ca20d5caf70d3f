package node

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/diskspace"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/interfaces/ingest"
	"github.com/torvik/tombline/internal/interfaces/reader"
	"github.com/torvik/tombline/internal/replication/replicaset"
	"github.com/torvik/tombline/internal/replication/routing"
	"github.com/torvik/tombline/internal/replication/transfer"
	"github.com/torvik/tombline/internal/roles/erasure"
	"github.com/torvik/tombline/internal/roles/export"
	"github.com/torvik/tombline/internal/roles/links/discovery"
	"github.com/torvik/tombline/internal/roles/membership"
	"github.com/torvik/tombline/internal/roles/partition"
	"github.com/torvik/tombline/internal/roles/query/execute"
	"github.com/torvik/tombline/internal/roles/shard"
	"github.com/torvik/tombline/internal/roles/storage"
	"github.com/torvik/tombline/internal/roles/traffic"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const handOverTimeout = 2 * time.Second

// services is what a node runs after it has joined.
type services struct {
	disk       *diskspace.Monitor
	linkShare  *diskspace.Share
	tombstones *tombstone.Set
	router     *routing.Router
	meter      *traffic.Meter
	erasures   *erasure.Client
	readers    *reader.Registry
	stores     *store.Manager
	engine     *execute.Engine
	// These are nil without their role.
	collector *partition.Host
	storage   *storage.Host
	shards    *shard.Host
	exports   *export.Manager
	consumers []replicaset.Consumer

	// isStarted is set once the fields above are.
	isStarted atomic.Bool
	// isServing is set once every local copy is scrubbed to the completed stamp.
	isServing atomic.Bool
	// hasScrubbedSequence is set if the last report had one, so that an erasure can be open below the completed stamp.
	hasScrubbedSequence atomic.Bool
}

func (n *node) startServices(ctx context.Context, stop func(error)) (err error) {
	clusterKey := n.agent.ClusterKey()
	n.disk = diskspace.NewMonitor(n.env.FS, n.DataDirectory, int64(n.Config.DiskReserve))
	n.linkShare = diskspace.NewShare(n.disk)
	n.registerDiskMetrics()
	n.router = routing.NewRouter(n.agent)
	tombstoneOptions := tombstone.Options{
		CanRewrite:   n.disk.CanRewrite,
		FlushCount:   n.TombstoneFlushCount,
		IndexKey:     datadir.DeriveIndexKey(clusterKey),
		OnCorruption: func(err error) { stop(fmt.Errorf("%w: %w", err, membership.ErrRestart)) },

		GetInitialMatcherVersion: func() int { return n.agent.Map().InitialMatcherVersion },
	}
	if n.tombstones, err = tombstone.OpenWithOptions(n.env, n.getPath(datadir.Tombstones), datadir.DeriveDigestKey(clusterKey), tombstoneOptions); err != nil {
		return err
	}
	n.onClose(n.tombstones.Close)
	n.meter = traffic.NewMeter(n.env, clusterKey)
	n.meter.Serve(n.transport, func(service settings.NameDigest) string {
		return n.tombstones.View().FindServiceName(tombstone.ServiceID(service))
	})
	n.erasures = erasure.NewClient(n.env, n.controlClient, n.agent, n.transport, n.tombstones, n.router, n.MaxDirectCallCount)
	n.onClose(func() error { n.erasures.Close(); return nil })
	// No partition log has the restored tombstones yet, so nothing else would make ingest wait for them.
	if err := n.erasures.Syncer.WaitForRestoredTombstones(ctx); err != nil {
		return err
	}
	if err := n.addConfiguredRules(ctx, stop); err != nil {
		return err
	}
	n.readers = reader.NewRegistry(n.env, n.tombstones, n.erasures.ReadHead)
	n.onClose(n.readers.Close)
	n.consumers = append(n.consumers, watermarkConsumer{n.agent, cluster.ConsumerReader, n.readers.Watermark})
	finder := n.newReadFinder()
	n.stores = store.NewManager(n.env, n.tombstones, store.Config{
		IndexKey: datadir.DeriveIndexKey(clusterKey), MinLocatorSegmentCount: n.MinLocatorSegmentCount, IsRegrouping: n.Config.RegroupInterval > 0,
		MaxRedoFileCount: n.MaxRedoFileCount, LinkHorizon: n.getLinkHorizon, Links: &linkLedger{Client: n.erasures, layouts: n.layouts, horizon: n.getLinkHorizon},
		ExpiryLookup: finder.NewExpiryLookup(), MaxExpiryDelay: n.getMaxExpiryDelay, IsPaced: platform.GetCoreCount() == 1, CanRewrite: n.disk.CanRewrite,
		CanBackfill: n.disk.CanBackfill, GetLinkBacklogLimit: n.getLinkBacklogLimit,
	})
	n.onClose(n.stores.Close)
	if err := n.startReplicas(); err != nil {
		return err
	}
	discovery.Serve(n.transport, n.router, n.tombstones, n.layouts, discoveryCopies{n})
	execute.NewServer(n.env, n.transport, n.tombstones, n.erasures.ProvisionalSet(), n, n.stores.ChargeScan)
	n.engine = execute.NewEngine(n.env, n.transport, n.agent, n.layouts, n.router, n.erasures.ProvisionalSet())
	n.engine.SetResponseReset(reader.ResetIfSlow)
	if n.MaxDirectCallCount > 0 {
		n.engine.SetMaxDirectNodeCount(n.MaxDirectCallCount)
	}
	if n.collector != nil {
		n.engine.SetRelayFinder(n.collector.FindRelay)
	}
	if n.shards != nil {
		n.shards.SetReturnRows(n.newRestorer().ReturnRows)
	}
	if n.hasRole(cluster.RoleQuery) {
		n.exports, err = export.Open(n.env, export.Config{
			Directory: n.getPath(datadir.Exports), Transport: n.transport, Control: n.controlClient, Tombstones: n.tombstones,
			DownloadDirectory: n.getPath(datadir.Downloads), GetUptime: n.identity.Clock().GetUptime,
			Engine: n.engine, Provisional: n.erasures.ProvisionalSet(), RecordDownload: n.erasures.RecordDownload, DiskSpace: n.disk,
			NewOwnerResolver: finder.NewOwnerResolver, Retention: n.getRetention, LinkHorizon: n.getLinkHorizon, RecordKeptTraces: n.erasures.RecordKeptTraces,
		})
		if err != nil {
			return err
		}
		n.onClose(n.exports.Close)
		n.consumers = append(n.consumers, watermarkConsumer{n.agent, cluster.ConsumerExport, n.exports.Watermark})
	}

	n.isStarted.Store(true)
	n.workers.Go(func() { n.reportWatermarks(ctx) })
	return nil
}

func (n *node) startReplicas() (err error) {
	var hasDiverged, mayHaveDiverged func(cluster.PartitionID) bool
	if n.hasRole(cluster.RoleCollector) {
		n.collector, err = partition.Start(n.env, partition.Config{
			Directory: n.getPath(datadir.Log), IdempotencyDirectory: n.getPath(datadir.Idempotency),
			CutInterval: n.Config.CutInterval, Retention: n.getRetention, SpillQuotaBytes: int64(n.Config.SpillQuota),
			View: n.agent, Transport: n.transport, Router: n.router, Raft: n.raft, Stores: n.stores, RequestQuarantine: n.agent.RequestQuarantine,
			Tombstones: n.tombstones, Witnesses: n.erasures.Syncer, Disk: n.disk, Clock: n.identity.Clock(), ReportSoon: n.agent.ReportSoon,
			Meter: n.meter, DigestPayload: ingest.NewPayloadDigester(n.agent.ClusterKey()), Layouts: n.layouts, Resender: n.newResender(),
			GetNodeAtLinkLimit: n.agent.GetNodeAtLinkLimit,
		})
		if err != nil {
			return err
		}
		n.onClose(n.collector.Close)
		n.consumers = append(n.consumers, n.collector)
		hasDiverged, mayHaveDiverged = n.collector.HasDiverged, n.collector.MayHaveDiverged
	}
	if n.hasRole(cluster.RoleStorage) {
		rebuildLimiter := rate.NewLimiter(rate.Limit(n.Config.RebuildRate), transfer.LimiterBurstBytes)
		n.storage, err = storage.Start(n.env, storage.Config{
			Directory: n.getPath(datadir.Storage), Retention: n.getRetention, RebuildLimiter: rebuildLimiter, Layouts: n.layouts, ReleaseLinks: n.releaseLinks,
			IsRegrouping: n.Config.RegroupInterval > 0, HasDiverged: hasDiverged, MayHaveDiverged: mayHaveDiverged,
			ResendBatch: n.newResender().Resend,
			View:        n.agent, Transport: n.transport, Router: n.router, Stores: n.stores, Disk: n.disk, Clock: n.identity.Clock(), ReportSoon: n.agent.ReportSoon,
		})
		if err != nil {
			return err
		}
		n.onClose(n.storage.Close)
		n.shards, err = shard.Start(n.env, shard.Config{
			Directory: n.getPath(datadir.Shards), View: n.agent, Layouts: n.layouts, Transport: n.transport, Stores: n.stores,
			Tombstones: n.tombstones, IsDiskLow: n.disk.IsLow, CanRewrite: n.disk.CanRewrite, RebuildLimiter: rebuildLimiter, ReportSoon: n.agent.ReportSoon,
			RoundInterval: n.Config.RegroupInterval, GetAnnouncedVersion: n.layouts.GetAnnouncedVersion,
		})
		if err != nil {
			return err
		}
		n.onClose(n.shards.Close)
		n.consumers = append(n.consumers, n.storage, n.shards)
	}
	return nil
}

// releaseLinks implements storage.Config.ReleaseLinks.
func (n *node) releaseLinks(ctx context.Context, id cluster.PartitionID, through logpos.Offset, arrival time.Duration) error {
	return export.NewClient(n.transport, n.agent, n.controlClient).ReleaseLinks(ctx, id, through, arrival, n.erasures.LookUpDownloadedTraces)
}

func (n *node) handOver(ctx context.Context) {
	if n.collector != nil {
		ctx, cancel := context.WithTimeout(ctx, handOverTimeout)
		defer cancel()
		n.collector.HandOver(ctx)
	}
}

// OpenStorage implements execute.Replicas.
func (n *node) OpenStorage(ctx context.Context, id cluster.PartitionID, minThrough logpos.Offset) (*store.Snapshot, bool, error) {
	if n.storage == nil {
		return nil, false, status.Errorf(status.Unavailable, "node %s has no storage role", n.Name)
	}
	return n.storage.OpenStorage(ctx, id, minThrough)
}

// OpenShard implements discovery.Copies.
func (n *node) OpenShard(ctx context.Context, id layout.ShardID, through layout.Round) (*store.Snapshot, error) {
	if n.shards == nil {
		return nil, status.Errorf(status.Unavailable, "node %s has no storage role", n.Name)
	}
	return n.shards.OpenShard(ctx, id, through)
}

// OpenSpill implements execute.Replicas.
func (n *node) OpenSpill(ctx context.Context, id cluster.PartitionID) (*store.Snapshot, error) {
	if n.collector == nil {
		return nil, status.Errorf(status.NotLeader, "node %s has no collector role", n.Name)
	}
	return n.collector.OpenSpill(ctx, id)
}
