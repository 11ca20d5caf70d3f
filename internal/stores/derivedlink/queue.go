package derivedlink

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/storedir"
)

const (
	fileNameFormat = "derived-links-%d"
	fileMagic      = "TLSL"
	// A new link is compared with the last recentLinkCount, one for each file that a set scrubs at once.
	recentLinkCount = 16
)

// linkGroup is the derived links of one file. A group without a link is the result of AddLoss.
type linkGroup struct {
	number uint64
	// limit is the highest stamp that the set may acknowledge, and scrubbedLimit the highest sequence that it may report
	// as scrubbed. Both are zero after a restart. They fall while the group takes links.
	limit         watermark.Stamp
	scrubbedLimit logpos.Sequence
	// links is nil once the file is durable. It changes only under Queue.mutex.
	links []derivedLink
	// isReplicated is set once the ledger has a copy, and isDelegated if only the controller leader commits them. Queue.mutex guards both.
	isReplicated, isDelegated bool
	// lacksProtection is set until closeGroups has passed links to addStoredProtection. Queue.mutex guards it.
	lacksProtection bool
	// sizeBytes is charged to the Backlog. Queue.mutex guards it.
	sizeBytes int64
}

// QueueConfig holds the parameters of a Queue.
type QueueConfig struct {
	Committer *Committer
	Backlog   *Backlog
	Directory *storedir.Directory
	// IsSpill makes the queue replicate its links also while the rules have never changed.
	IsSpill bool
	// ScanLinkRows visits the link rows of the sorted traces in the segments of a partition, and nothing in other sets.
	ScanLinkRows func(traces []record.TraceDigest, visit func(*record.Row)) error
	// SelectLinkedTraces returns those of the traces of expired records, each with at least their arrival, that may still have a linked record.
	SelectLinkedTraces func(ctx context.Context, arrivalsByTrace map[record.TraceDigest]time.Duration) ([]record.TraceDigest, error)
	// OnGroupAdded is called when CommitOldest has new work, and OnGroupsDeleted when the result
	// of LimitWatermark may have risen. OnGroupAdded must not call the Queue.
	OnGroupAdded, OnGroupsDeleted func()
}

// Queue holds the derived links of one store.Set that may lack their link tombstone. It is safe for concurrent use.
type Queue struct {
	config QueueConfig
	// fileMutex guards the files, and the links of each group but openGroup. Only closeMutex and mutex are acquired while it is held.
	fileMutex platform.Semaphore
	// closeMutex keeps closeGroups from returning a group that another call is completing.
	closeMutex platform.Semaphore
	// hasReplicationFailed leaves the further replication to CommitOldest.
	hasReplicationFailed atomic.Bool

	mutex  sync.Mutex
	groups []*linkGroup
	// openGroup, unless nil, is the last of groups and takes further links.
	openGroup  *linkGroup
	lastNumber uint64
	// scrubbed is the last argument of LimitWatermark.
	scrubbed watermark.Stamp
}

// NewQueue returns an empty Queue. The caller passes each file of the directory to LoadFile.
func NewQueue(config QueueConfig) *Queue {
	return &Queue{config: config, fileMutex: platform.NewSemaphore(1), closeMutex: platform.NewSemaphore(1)}
}

// LoadFile adds the links of the file with name to q, unless it is another kind of file.
func (q *Queue) LoadFile(name string) {
	var number uint64
	if _, err := fmt.Sscanf(name, fileNameFormat, &number); err != nil {
		return
	}
	info, err := q.config.Directory.Env.FS.Stat(q.config.Directory.JoinPath(name))
	q.mutex.Lock()
	defer q.mutex.Unlock()
	// CommitOldest reports an unreadable file.
	if group := q.addGroupLocked(number); err == nil {
		q.chargeLocked(group, info.Size())
	}
}

// LimitWatermark returns how much of scrubbed, the watermark of the files of the set, the set may acknowledge.
// A link that is added later limits the result to no less than this scrubbed, until the ledger has its link tombstone.
// scrubbedSequence is cluster.Acknowledgement.ScrubbedSequence.
func (q *Queue) LimitWatermark(scrubbed watermark.Stamp) (limited watermark.Stamp, scrubbedSequence logpos.Sequence) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.scrubbed, scrubbedSequence = scrubbed, scrubbed.Sequence
	for _, group := range q.groups {
		scrubbedSequence = min(scrubbedSequence, group.scrubbedLimit)
	}
	return scrubbed.Min(computeLimit(q.groups)), scrubbedSequence
}

func computeLimit(groups []*linkGroup) watermark.Stamp {
	limit := watermark.Unbounded
	for _, group := range groups {
		limit = limit.Min(group.limit)
	}
	return limit
}

// addGroupLocked appends an empty group, or that of the existing file with number.
func (q *Queue) addGroupLocked(number uint64) *linkGroup {
	group := &linkGroup{number: number, limit: q.scrubbed, scrubbedLimit: q.scrubbed.Sequence}
	q.groups, q.lastNumber = append(q.groups, group), max(q.lastNumber, number)
	return group
}

func (q *Queue) getGroupPath(group *linkGroup) string {
	return q.config.Directory.JoinPath(fmt.Sprintf(fileNameFormat, group.number))
}

// erasureScope states which erasures wait for a derived link. With the zero value, all do that the set has not acknowledged.
type erasureScope struct {
	// first, unless 0, is the earliest erasure of a subject that the removed record names under the version rules.
	first, rules logpos.Sequence
}

func (q *Queue) enqueueLink(derived derivedLink, scope erasureScope) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	limit, scrubbedLimit := q.scrubbed, q.scrubbed.Sequence
	// An erasure from before a rule change can have another digest of a named subject.
	if scope.first > limit.Sequence && scope.rules <= min(limit.Rules, limit.Sequence) {
		limit.Sequence, scrubbedLimit = scope.first-1, watermark.Unbounded.Sequence
	}
	if q.openGroup == nil {
		q.openGroup = q.addGroupLocked(q.lastNumber + 1)
		q.openGroup.limit, q.openGroup.scrubbedLimit = limit, scrubbedLimit
		q.openGroup.lacksProtection = true
		q.config.OnGroupAdded()
	}
	q.openGroup.limit, q.openGroup.scrubbedLimit = q.openGroup.limit.Min(limit), min(q.openGroup.scrubbedLimit, scrubbedLimit)
	// The records of a trace are adjacent in each of the files that are scrubbed at once.
	if links := q.openGroup.links; !slices.ContainsFunc(links[max(len(links)-recentLinkCount, 0):], derived.equals) {
		q.openGroup.links = append(links, derived)
		q.chargeLocked(q.openGroup, storedLinkBytes)
	}
}

// AddLoss queues the statement that records from before a rule change are deleted without all of their links.
// Like a link, it is durable after Flush, and limits the watermark until the ledger has it for later receipts.
func (q *Queue) AddLoss() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.openGroup = nil
	q.addGroupLocked(q.lastNumber + 1).links = []derivedLink{}
	q.config.OnGroupAdded()
}

// closeGroups returns every group. Those take no further link.
func (q *Queue) closeGroups() []*linkGroup {
	q.closeMutex.AcquireUninterruptibly()
	defer q.closeMutex.Release()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.openGroup = nil
	groups := q.groups
	for _, group := range groups {
		if links := group.links; group.lacksProtection {
			q.mutex.Unlock()
			links = q.addStoredProtection(links)
			q.mutex.Lock()
			group.links, group.lacksProtection = links, false
		}
	}
	return groups
}

// Flush makes the queue durable. It must precede each write that makes the removal of a record durable.
func (q *Queue) Flush(ctx context.Context) error {
	if !q.hasReplicationFailed.Load() {
		_ = q.replicateGroups(ctx, q.closeGroups()) // Ingest must continue without the controllers.
	}
	q.fileMutex.AcquireUninterruptibly()
	defer q.fileMutex.Release()
	for _, group := range q.closeGroups() {
		if group.links == nil {
			continue
		}
		if err := q.config.Directory.WriteFile(fmt.Sprintf(fileNameFormat, group.number), storedir.SealPayload(fileMagic, encodeLinks(group.links))); err != nil {
			return err
		}
		q.mutex.Lock()
		group.links = nil
		q.mutex.Unlock()
	}
	return nil
}

// readOldestLinks returns the first of the closed groups that reach MaxBatchLinkCount, or all, and their links.
func (q *Queue) readOldestLinks(groups []*linkGroup) (links []derivedLink, _ []*linkGroup, _ error) {
	q.fileMutex.AcquireUninterruptibly()
	defer q.fileMutex.Release()
	for index, group := range groups {
		if len(links) >= MaxBatchLinkCount {
			return links, groups[:index], nil
		}
		q.mutex.Lock()
		isDelegated := group.isDelegated
		if q.mutex.Unlock(); isDelegated {
			continue
		}
		if links = append(links, group.links...); group.links != nil {
			continue
		}
		var err error
		if links, err = q.appendStoredLinks(links, group); errors.Is(err, storedir.ErrDamaged) || errors.Is(err, fs.ErrNotExist) {
			q.config.Directory.Env.Logger.Error("a file of derived links is damaged; only the other copies of their records can supply them", "path", q.getGroupPath(group))
		} else if err != nil {
			return nil, nil, err
		}
	}
	return links, groups, nil
}

// appendStoredLinks appends the links in the file of group.
func (q *Queue) appendStoredLinks(dst []derivedLink, group *linkGroup) ([]derivedLink, error) {
	data, err := platform.ReadFile(q.config.Directory.Env.FS, q.getGroupPath(group))
	if err == nil {
		data, err = storedir.UnsealPayload(fileMagic, data)
	}
	if err != nil {
		return dst, err
	}
	return appendDecodedLinks(dst, data)
}

// deleteGroups removes groups, which are the oldest. Their files have the digests of erased subjects, so the watermark rises last.
func (q *Queue) deleteGroups(groups []*linkGroup) error {
	q.fileMutex.AcquireUninterruptibly()
	defer q.fileMutex.Release()
	for _, group := range groups {
		path := q.getGroupPath(group)
		if err := cmp.Or(q.config.Directory.RemoveFile(path), q.config.Directory.RemoveFile(path+platform.TemporarySuffix)); err != nil {
			return err
		}
	}
	if err := q.config.Directory.Sync(); err != nil {
		return err
	}
	q.mutex.Lock()
	q.releaseLocked(groups)
	q.groups = q.groups[len(groups):]
	q.mutex.Unlock()
	q.config.OnGroupsDeleted()
	return nil
}

func encodeLinks(links []derivedLink) (payload []byte) {
	var encoder record.OwnerCodec
	for _, derived := range links {
		// Every release ignores the first round unless the second is set.
		first := cmp.Or(uint64(derived.expiredArrival), uint64(derived.afterRound))
		payload = binary.AppendUvarint(binary.AppendUvarint(append(payload, derived.trace[:]...), first), uint64(derived.throughRound))
		payload = append(payload, codec.EncodeBool(derived.isInLinkShard))
		payload = encoder.AppendOwners(encoder.AppendOwners(payload, []record.Owner{derived.marker}), derived.named)
	}
	return payload
}

func appendDecodedLinks(dst []derivedLink, payload []byte) ([]derivedLink, error) {
	var decoder record.OwnerCodec
	for input := (codec.Decoder{Data: payload}); len(input.Data) > 0; {
		var derived derivedLink
		copy(derived.trace[:], input.ReadBytes(uint64(len(derived.trace))))
		derived.afterRound, derived.throughRound = layout.Round(input.ReadUvarint()), layout.Round(input.ReadUvarint())
		derived.isInLinkShard = input.ReadUint8() != 0
		markers := decoder.ReadOwners(nil, &input)
		if derived.named = decoder.ReadOwners(nil, &input); input.Failed || len(markers) != 1 {
			return dst, storedir.ErrDamaged
		}
		if derived.marker = markers[0]; derived.marker == retainedMarker && derived.throughRound == 0 {
			derived.expiredArrival, derived.afterRound = time.Duration(derived.afterRound), 0
		}
		dst = append(dst, derived)
	}
	return dst, nil
}
