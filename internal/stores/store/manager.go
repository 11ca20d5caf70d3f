// Package store keeps segments on one node. A Set is the files of one directory, with their
// stamps. A Chain orders some of them by offset. A Store (a spill or a storage replica) is
// a set with one chain; the Shards of a node are thousands of chains in one set.
// docs/internals/format/store.md describes the directory.
//
// Invariants:
//   - A chain holds the offsets (Start, Through] exactly once. Offsets that it
//     cannot read are in ChainStatus.Corrupt.
//   - Every file that can hold a row counts toward SetStatus.Scrubbed from before its
//     first byte is written until its removal is durable.
//   - No file is started with a stamp below the minimum watermark, and Acknowledge raises the
//     minimum watermark atomically with reading the watermark (I7).
//   - A stamp rises only after the writes that it covers are durable. An error
//     leaves it as it is.
package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/torvik/tombline/internal/base/phasetrace"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/stores/derivedlink"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// Config tunes a Manager. The zero value of a field selects its default.
// journal/decisions/segment-layout.md has the measurements behind the defaults.
type Config struct {
	// IndexKey keys the trace indexes. All nodes of a cluster need the same one.
	IndexKey [32]byte
	// PageBytes is the approximate stored size of a page. Default 16 KiB.
	PageBytes int
	// FanIn is the number of segments of one level that start a merge. Default 128,
	// with which a partition of 16,000 rows a second or more merges each row once.
	FanIn int
	// MaxSegmentRowCount and MaxSegmentBytes cap the output of a merge, and so its
	// memory and duration. A segment above a quarter of either is not merged again.
	// Defaults 8 Mi rows and 512 MiB. Options.MergeSeed varies these and FanIn by a quarter.
	MaxSegmentRowCount, MaxSegmentBytes int64
	// MergeWindow is the span of arrival times that one segment may cover, if it is
	// less than a tenth of the retention. Default 1 hour.
	MergeWindow time.Duration
	// LinkHorizon is the time within which two records of a trace link. With 0, link rows expire with their records.
	LinkHorizon settings.Duration
	// Links, unless nil, gets the links of erased records that may have no link row.
	Links derivedlink.Ledger
	// GetLinkBacklogLimit is derivedlink.Backlog.GetLimitBytes.
	GetLinkBacklogLimit func() int64
	// ExpiryLookup, unless nil, extends Links to expiring records, which may stay for MaxExpiryDelay longer.
	ExpiryLookup   ExpiryLookup
	MaxExpiryDelay settings.Duration
	// IdleMergeDelay is the time without a new segment after which the newest
	// segments are merged although they are fewer than FanIn. Default 10 s.
	IdleMergeDelay time.Duration
	// MaxMergeDelay is how long a stalled merge may hold back an erasure before it is
	// restarted with fewer inputs. Default 10 s.
	MaxMergeDelay time.Duration
	// PeerMergeTimeout is how long a store waits for the merge of a MergePeer, which
	// may be queued behind those of other partitions, and then for its copy. Default 2 minutes.
	PeerMergeTimeout time.Duration
	// MaxMergeMemoryBytes caps the indexes of a merge of a Store, as MaxSegmentBytes does its size. Default GetMergeMemoryLimit.
	MaxMergeMemoryBytes int64
	// MergeConcurrency is the number of merges at a time, and that of backfills. Default
	// a quarter of the cores, from 1 to 2.
	MergeConcurrency int
	// MaxBackfillGrowthPercent is how much a backfill may grow a segment by patching it.
	// Beyond that it rewrites the segment. Default 12 (journal/decisions/backfill.md).
	MaxBackfillGrowthPercent int64
	// CanRewrite, unless nil, is that of diskspace.Monitor. A merge of a Store waits until it accepts the inputs of all such merges.
	CanRewrite func(sizeBytes int64) bool
	// CanBackfill, unless nil, is that of diskspace.Monitor. A backfill rewrites no segment until it accepts the inputs of all rewrites.
	CanBackfill func(sizeBytes int64) bool
	// IsPaced spreads the build and the transfer of each fresh segment over time. A node with one core sets it.
	IsPaced bool
	// IsRegrouping is set if rounds are expected to take the rows of each built segment before it is merged.
	IsRegrouping bool
	// ScrubBytesPerSecond limits the writes of scrubs. Default 64 MiB for each core, more than a core produces.
	ScrubBytesPerSecond int
	// MaxRedoFileCount is the number of files that a scrub examines for one redo batch. Default 1,024.
	MaxRedoFileCount int
	// VerifyBytesPerSecond is the rate of background verification, which a store exceeds if
	// a pass would take longer than maxPassDuration. Default 8 MiB.
	VerifyBytesPerSecond int
	// VerifyInterval is the time between two verifications of a segment. Default 24 hours.
	VerifyInterval time.Duration
	// MinLocatorSegmentCount is the number of segments from which a set writes locator runs. Default 64.
	MinLocatorSegmentCount int
	// MaxOpenFileCount bounds the descriptors of idle segments. Default a quarter of the limit of the process.
	MaxOpenFileCount int
	// CacheBytes is the capacity of the dictionary cache. Service tables may take
	// as much again. Default 64 MiB.
	CacheBytes int64
}

func (c Config) withDefaults() Config {
	c.PageBytes = cmp.Or(c.PageBytes, build.DefaultPageBytes)
	c.FanIn = max(cmp.Or(c.FanIn, 128), 2)
	c.MaxSegmentRowCount = cmp.Or(c.MaxSegmentRowCount, 8<<20)
	c.MaxSegmentBytes = cmp.Or(c.MaxSegmentBytes, 512<<20)
	c.MergeWindow = cmp.Or(c.MergeWindow, time.Hour)
	c.IdleMergeDelay = cmp.Or(c.IdleMergeDelay, 10*time.Second)
	c.MaxMergeMemoryBytes = cmp.Or(c.MaxMergeMemoryBytes, GetMergeMemoryLimit())
	c.MaxMergeDelay = cmp.Or(c.MaxMergeDelay, 10*time.Second)
	c.PeerMergeTimeout = cmp.Or(c.PeerMergeTimeout, 2*time.Minute)
	c.MergeConcurrency = cmp.Or(c.MergeConcurrency, getDefaultMergeConcurrency())
	c.MaxBackfillGrowthPercent = cmp.Or(c.MaxBackfillGrowthPercent, 12)
	c.ScrubBytesPerSecond = cmp.Or(c.ScrubBytesPerSecond, platform.GetCoreCount()*(64<<20))
	c.MaxRedoFileCount = cmp.Or(c.MaxRedoFileCount, 1024)
	c.VerifyBytesPerSecond = cmp.Or(c.VerifyBytesPerSecond, 8<<20)
	c.VerifyInterval = cmp.Or(c.VerifyInterval, 24*time.Hour)
	c.MaxOpenFileCount = cmp.Or(c.MaxOpenFileCount, platform.GetDescriptorLimit()/4)
	c.MinLocatorSegmentCount = cmp.Or(c.MinLocatorSegmentCount, 64)
	c.CacheBytes = cmp.Or(c.CacheBytes, 64<<20)
	return c
}

// Manager holds what the stores of one node share: budgets, caches and metrics.
type Manager struct {
	// mergingBytes is the size of the inputs of the merges and rewrites in progress.
	mergingBytes  atomic.Int64
	env           platform.Env
	tombstones    *tombstone.Set
	config        Config
	writerOptions build.WriterOptions
	cache         *segment.Cache
	fingerprints  tombstoneListCache
	metrics       metrics
	linkCommitter *derivedlink.Committer
	linkBacklog   derivedlink.Backlog
	descriptors   *descriptorCache
	mergeSlots    *semaphore.Weighted
	backfillSlots *semaphore.Weighted
	backfillMeter backfillMeter
	// planSlots leaves a quarter of the cores to other work while sweeps plan patches.
	planSlots     *semaphore.Weighted
	planSlotCount int64
	// applySlots bounds the patches in the disk queue before a commit.
	applySlots  *semaphore.Weighted
	scrubBudget *rate.Limiter
	changed     platform.Notifier
	addedRows   rowRate
	// lastMaskTime is when a read has last examined rows for a mask, in Unix nanoseconds.
	lastMaskTime atomic.Int64
	// These belong to IsIngesting, RecordRoundWork, ChargeScan and the yielders.
	lastRoundWork atomic.Pointer[roundWork]
	scanThrottle  platform.Throttle
	lastBuildTime atomic.Pointer[time.Time]
	mergeThrottle platform.Throttle
	// These belong to YieldToCommits.
	lastSlowCommitTime atomic.Pointer[time.Time]
	backgroundThrottle platform.Throttle

	mutex sync.Mutex
	// sets is nil after Close.
	sets map[*Set]struct{}

	// movedKeyBytes is the memory of the keys of all movedIndex values.
	movedKeyBytes atomic.Int64
}

// NewManager returns a Manager whose stores scrub themselves against tombstones.
func NewManager(env platform.Env, tombstones *tombstone.Set, config Config) *Manager {
	config = config.withDefaults()
	planSlotCount := int64(max(platform.GetCoreCount()*3/4, 2))
	m := &Manager{
		env: env, tombstones: tombstones, config: config,
		writerOptions: build.WriterOptions{
			PageBytes: config.PageBytes, IndexKey: binary.LittleEndian.Uint64(config.IndexKey[:]), Pool: new(build.Pool),
			FindTokens: tombstones.BaseMatcher().SetSubjects,
		},
		cache:         segment.NewCache(config.CacheBytes),
		fingerprints:  tombstoneListCache{maxCount: maxListedTombstoneCount, buildLock: platform.NewSemaphore(1)},
		metrics:       newMetrics(env.Metrics, env.Phases),
		linkCommitter: &derivedlink.Committer{Ledger: config.Links, Tombstones: tombstones},
		linkBacklog:   derivedlink.Backlog{GetLimitBytes: config.GetLinkBacklogLimit},
		descriptors:   &descriptorCache{filesystem: env.FS, maxCount: config.MaxOpenFileCount},
		mergeSlots:    semaphore.NewWeighted(int64(config.MergeConcurrency)),
		backfillSlots: semaphore.NewWeighted(int64(config.MergeConcurrency)),
		planSlots:     semaphore.NewWeighted(planSlotCount),
		planSlotCount: planSlotCount,
		applySlots:    semaphore.NewWeighted(int64(max(platform.GetCoreCount()/2, 2))),
		scrubBudget:   rate.NewLimiter(rate.Limit(config.ScrubBytesPerSecond), config.ScrubBytesPerSecond),
		sets:          map[*Set]struct{}{},
	}
	m.registerGauges()
	return m
}

func (m *Manager) listSets() []*Set {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Collect(maps.Keys(m.sets))
}

// Close closes every set that is still open.
func (m *Manager) Close() error {
	m.mutex.Lock()
	sets := slices.Collect(maps.Keys(m.sets))
	m.sets = nil
	m.mutex.Unlock()
	var err error
	for _, s := range sets {
		err = errors.Join(err, s.Close())
	}
	return err
}

// Changed returns a channel that is closed when Scrubbed, CorruptRangeCount or Err next
// changes in the status of some set.
func (m *Manager) Changed() <-chan struct{} { return m.changed.Changed() }

// GetPool returns the pool of the node's segment builders.
func (m *Manager) GetPool() *build.Pool { return m.writerOptions.Pool }

// The values of the label "operation".
const (
	operationBuild    = "build"
	operationReceive  = "receive"
	operationMerge    = "merge"
	operationBackfill = "backfill"
	operationIndex    = "index"
	operationScrub    = "scrub"
	operationSalvage  = "salvage"
)

type metrics struct {
	phases                                                           *phasetrace.Recorder
	writtenBytes, busySeconds                                        *prometheus.CounterVec
	scrubbedSegments, scrubbedRows, restartedMerges, corruptSegments prometheus.Counter
	peerMerges, failedPeerMerges, verifiedBytes                      prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, phases *phasetrace.Recorder) metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "tombline_store_" + name, Help: help})
	}
	newCounterByOperation := func(name, help string) *prometheus.CounterVec {
		counters := factory.NewCounterVec(prometheus.CounterOpts{Name: "tombline_store_" + name, Help: help}, []string{"operation"})
		for _, operation := range []string{operationBuild, operationReceive, operationMerge, operationBackfill, operationIndex, operationScrub, operationSalvage} {
			counters.WithLabelValues(operation)
		}
		return counters
	}
	return metrics{
		phases:           phases,
		writtenBytes:     newCounterByOperation("written_bytes_total", "Bytes written to segments and redo logs."),
		busySeconds:      newCounterByOperation("busy_seconds_total", "Elapsed time of segment operations, waits for I/O included."),
		scrubbedSegments: newCounter("scrubbed_segments_total", "Times that a sweep removed rows from a segment."),
		scrubbedRows:     newCounter("scrubbed_rows_total", "Rows that sweeps removed."),
		restartedMerges:  newCounter("restarted_merges_total", "Merges that were abandoned because they held back an erasure."),
		peerMerges:       newCounter("peer_merges_total", "Merged segments that were copied from another replica."),
		failedPeerMerges: newCounter("failed_peer_merges_total", "Merges that ran here although it was another replica's turn."),
		corruptSegments:  newCounter("corrupt_segments_total", "Segments that were found to be corrupt."),
		verifiedBytes:    newCounter("verified_bytes_total", "Bytes that background verification has read."),
	}
}

func (m *Manager) registerGauges() {
	factory := promauto.With(m.env.Metrics)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tombline_store_verification_age_seconds", Help: "Longest time since the checksums of a segment were verified.",
	}, func() (seconds float64) {
		for _, s := range m.listSets() {
			seconds = max(seconds, s.verifier.getVerificationAge().Seconds())
		}
		return seconds
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tombline_store_corrupt_ranges", Help: "Damaged or missing segments that are not repaired yet.",
	}, func() (count float64) {
		for _, s := range m.listSets() {
			count += float64(s.Status().CorruptRangeCount)
		}
		return count
	})
}

func (m *metrics) addBusyTime(operation string, start time.Time) {
	m.busySeconds.WithLabelValues(operation).Add(time.Since(start).Seconds())
	m.phases.Record(phasetrace.Span{Kind: "store", Name: operation, StartedAt: start})
}
