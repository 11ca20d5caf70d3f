package ledger

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/controller"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// MaxCommandLinkCount keeps a command near 0.5 MB.
const MaxCommandLinkCount = 16 << 10

const (
	// LinkBatchPrefix starts the key of each LinkBatch, which ends in its Through.
	LinkBatchPrefix = "e/l/"
	// LinkPrefix starts the key of the link tombstones of each LinkBatch, which also ends in its Through.
	LinkPrefix = "e/k/"
	// LinkQueuePrefix holds link tombstones from another copy of the ledger, which need new sequences.
	LinkQueuePrefix = "e/q/"
	// MaxKeyTimeError is how early an element of RuleState.KeyTimes may be before it is stored again.
	MaxKeyTimeError = time.Second
)

// LinkBatch describes the link entries of one command.
type LinkBatch struct {
	// The erasures above After are not completed until the link entry Through is acknowledged.
	After   logpos.Sequence `json:"after"`
	Through logpos.Sequence `json:"through"`
	// ExpiresAt and OldestPending are cluster uptimes. See discovery.Findings.
	ExpiresAt     time.Duration `json:"expires_at"`
	OldestPending time.Duration `json:"oldest_pending,omitempty"`
	// Horizon is the link horizon that ExpiresAt includes. It is 0 in a batch of release 0.3.0 or earlier.
	Horizon time.Duration `json:"horizon,omitempty"`
	// Limit is set for derived links, which follow their discovery. Nothing beyond it completes before they are acknowledged.
	Limit *watermark.Stamp `json:"limit,omitempty"`
}

// AppendLinksRequest is the request of Commands.AppendLinks.
type AppendLinksRequest struct {
	// SharedTraces, unless nil, is the only field. It takes no sequence.
	SharedTraces *ShareTracesRequest `json:"shared_traces,omitempty"`
	// Batch has no Through.
	Batch LinkBatch `json:"batch"`
	// Links is a result of EncodeLinks, with EntryCount entries.
	Links      []byte `json:"links"`
	EntryCount uint64 `json:"entry_count"`
	// QueueID, unless nil, ends the key with LinkQueuePrefix that Links replaces.
	QueueID *uint64 `json:"queue_id,omitempty"`
	// Downloads is the result of MatchTraceSets for Links and at least the sets with a Head below MatchedHead.
	Downloads   []DownloadReport `json:"downloads,omitempty"`
	MatchedHead logpos.Sequence  `json:"matched_head,omitempty"`
	// KeptTraces is the result of tombstone.ListKeptTraces for Links.
	KeptTraces []tombstone.KeptTrace `json:"kept_traces,omitempty"`
}

// DiscoveredRequest states that the tombstones in (After, Through] have their link entries.
type DiscoveredRequest struct {
	After    logpos.Sequence `json:"after"`
	Through  logpos.Sequence `json:"through"`
	LogsHash uint64          `json:"logs_hash"`
	// Uptime is that of the cluster. For LinkDelay after it, a record can arrive whose
	// naming record precedes a rule change, and so has no link row under the new rules.
	Uptime    time.Duration `json:"uptime,omitempty"`
	LinkDelay time.Duration `json:"link_delay,omitempty"`
	// Horizon is the link horizon that LinkDelay includes.
	Horizon time.Duration `json:"horizon,omitempty"`
}

// UptimeRequest is the request of a command that depends on the cluster uptime.
type UptimeRequest struct {
	Uptime time.Duration `json:"uptime"`
	// A command that expires links has the current link horizon, and the result of links.Config.computeEvidenceCutoff.
	Horizon        time.Duration `json:"horizon,omitempty"`
	EvidenceCutoff time.Duration `json:"evidence_cutoff,omitempty"`
	// OpenThrough, unless 0, is the Through of a batch that does not expire, at most that of the result of FindOpenLinkBatch.
	OpenThrough logpos.Sequence `json:"open_through,omitzero" gate:"erasure.link_renewal"`
}

// EncodeLinks numbers the entries of links from 1, in place, and returns them as a delta.
func EncodeLinks(links []tombstone.Link) (encoded []byte, entryCount uint64, err error) {
	for index := range links {
		entryCount = uint64(index/tombstone.MaxEntryLinkCount) + 1
		links[index].Sequence = logpos.Sequence(entryCount)
	}
	encoded, err = tombstone.Delta{Through: logpos.Sequence(entryCount), Links: links}.AppendBinary(nil)
	return encoded, entryCount, err
}

// appendStoredLinks appends the link tombstones of the command that ended at the sequence through, unless they have expired.
func appendStoredLinks(dst []tombstone.Link, reader control.Reader, through logpos.Sequence) ([]tombstone.Link, error) {
	encoded, found, err := reader.Get(MakeKey(LinkPrefix, uint64(through)))
	if !found {
		return dst, err
	}
	return tombstone.LinkPart{Through: through, Encoded: encoded}.AppendLinks(dst)
}

// HasInvalidation reports whether a link tombstone of b has InvalidatesOwner.
func (b *LinkBatch) HasInvalidation(reader control.Reader) (bool, error) {
	links, err := appendStoredLinks(nil, reader, b.Through)
	return slices.ContainsFunc(links, func(stored tombstone.Link) bool { return stored.InvalidatesOwner }), err
}

// ScanLinkBatches visits the batches that end above the sequence after, in order, until visit returns false.
func ScanLinkBatches(reader control.Reader, after logpos.Sequence, visit func(*LinkBatch) bool) error {
	return ScanValues(reader, []byte(LinkBatchPrefix), MakeKey(LinkBatchPrefix, uint64(after+1)), visit)
}

// FindLinkBatch returns the first batch that ends above the sequence after, or nil.
func FindLinkBatch(reader control.Reader, after logpos.Sequence) (first *LinkBatch, err error) {
	err = ScanLinkBatches(reader, after, func(batch *LinkBatch) bool { first = batch; return false })
	return first, err
}

// EnqueueLinks has the leader append links again. Their link rows may be settled in some copies, so
// no discovery can be relied on to find them. Subject links are left out, because they would
// precede the discovery of this ledger and hide its link rows. That discovery appends its own.
func EnqueueLinks(tx *control.Tx, links []tombstone.Link) error {
	links = slices.DeleteFunc(slices.Clone(links), func(queued tombstone.Link) bool { return queued.IsSubjectLink() })
	if len(links) == 0 {
		return nil
	}
	encoded, _, err := EncodeLinks(links)
	tx.Set(MakeKey(LinkQueuePrefix, xxh3.Hash(encoded)), encoded)
	return err
}

// FindQueueID returns the end of the first key with LinkQueuePrefix, or nil.
func FindQueueID(reader control.Reader) (id *uint64, err error) {
	err = reader.Scan([]byte(LinkQueuePrefix), control.PrefixEnd([]byte(LinkQueuePrefix)), false, func(key, _ []byte) bool {
		id = new(GetLastNumber(key))
		return false
	})
	return id, err
}

// StartLinks applies Commands.StartLinks.
func (w *Writer) StartLinks(*struct{}) error {
	w.State.Links.Since = cmp.Or(w.State.Links.Since, w.Tx.Time().UnixNano())
	return nil
}

// AppendLinks stores the link tombstones apart from their delta, which then stays the same when they expire.
func (w *Writer) AppendLinks(request *AppendLinksRequest) error {
	if request.SharedTraces != nil {
		return w.addSharedTraces(request.SharedTraces)
	}
	batch, links := request.Batch, &w.State.Links
	batch.Through = w.State.Head.Sequence + logpos.Sequence(request.EntryCount)
	if request.QueueID != nil {
		w.Tx.Delete(MakeKey(LinkQueuePrefix, *request.QueueID))
	}
	if batch.After < links.HighestAfter {
		links.BlockingSequence = batch.Through
	}
	if batch.Limit != nil {
		links.DerivedThrough = batch.Through
	}
	links.HighestAfter = max(links.HighestAfter, batch.After)
	w.Tx.Set(MakeKey(LinkPrefix, uint64(batch.Through)), request.Links)
	addKeptTraces(w.Tx, request.KeptTraces)
	newerSets, err := ListTraceSets(w.Tx, request.MatchedHead)
	if err := cmp.Or(err, recordMatches(w.Tx, request.Downloads...), recordLinkedDownloads(w.Tx, newerSets, batch.Through)); err != nil {
		return err
	}
	return errors.Join(w.SkipSequences(batch.Through), WriteValue(w.Tx, MakeKey(LinkBatchPrefix, uint64(batch.Through)), batch))
}

// AdvanceDiscovered applies Commands.AdvanceDiscovered.
func (w *Writer) AdvanceDiscovered(request *DiscoveredRequest) error {
	discovered := w.State.GetDiscovered(request.LogsHash)
	if request.After > discovered {
		return status.Errorf(status.Conflict, "a discovery starts after sequence %d, expected at most %d", request.After, discovered)
	}
	// Link entries that were attributed to later erasures may have masked rows of a repeated discovery.
	if request.After < w.State.Links.HighestAfter {
		w.State.Links.BlockingSequence = w.State.Head.Sequence
	}
	err := w.updateKeyTimes(request)
	w.State.Links.Discovered, w.State.Links.LogsHash = max(discovered, request.Through), request.LogsHash
	return err
}

// updateKeyTimes sets the time of each key that has changed since the last discovery to the end of request.LinkDelay.
// That delay is uptime, so later discoveries postpone the time by any outage of the controllers within it.
func (w *Writer) updateKeyTimes(request *DiscoveredRequest) error {
	hasChanged := w.State.Head.Rules > w.State.Links.Discovered
	if hasChanged {
		if w.Rules.KeyTimes == nil {
			w.Rules.KeyTimes = map[string]int64{}
		}
		if w.Rules.KeyUptimes == nil {
			w.Rules.KeyUptimes = map[string]time.Duration{}
		}
		if w.Rules.KeyHorizons == nil {
			w.Rules.KeyHorizons = map[string]time.Duration{}
		}
		for key, version := range w.Rules.KeyVersions {
			if version > w.State.Links.Discovered {
				w.Rules.KeyTimes[key], w.Rules.KeyUptimes[key] = 0, request.Uptime+request.LinkDelay
				if w.Rules.KeyHorizons[key] = request.Horizon; request.LinkDelay > 0 {
					w.State.Links.OutdatedThrough = max(w.State.Links.OutdatedThrough, request.Uptime)
				}
			}
		}
	}
	committed, err := controller.ReadSettings(w.Tx)
	if err != nil {
		return err
	}
	for key, uptime := range w.Rules.KeyUptimes {
		// A jump of the uptime takes no time.
		uptime += committed.GetLinkRowHorizon(request.Uptime) - committed.GetLinkHorizon()
		keyTime, hasPassed := w.Tx.Time().Add(uptime-request.Uptime).UnixNano(), uptime <= request.Uptime
		if hasPassed || keyTime > w.Rules.KeyTimes[key]+int64(MaxKeyTimeError) {
			w.Rules.KeyTimes[key], hasChanged = keyTime, true
		}
		if hasPassed {
			delete(w.Rules.KeyUptimes, key)
		}
	}
	if !hasChanged {
		return nil
	}
	return WriteValue(w.Tx, []byte(RulesKey), w.Rules)
}

func (w *Writer) setUnscannedSince(request *UptimeRequest) error {
	w.State.Links.UnscannedSince = request.Uptime
	return nil
}

// CanExpire reports whether every consumer has applied b and its time has passed at uptime, under the link horizon of that time.
func (b *LinkBatch) CanExpire(state State, uptime, horizon time.Duration) bool {
	return b.Through <= state.GetAcknowledged().Sequence && b.ExpiresAt+computeHorizonIncrease(b.Horizon, horizon) <= uptime
}

// computeHorizonIncrease returns by how much the link horizon has risen from earlier, which is 0 if unknown, to current.
func computeHorizonIncrease(earlier, current time.Duration) time.Duration {
	return max(current-cmp.Or(earlier, current), 0)
}

// readKeyTimes returns RuleState.KeyTimes under the committed link horizon.
func (w *Writer) readKeyTimes() (map[string]int64, error) {
	committed, err := controller.ReadSettings(w.Tx)
	keyTimes := maps.Clone(w.Rules.KeyTimes)
	for key := range keyTimes {
		keyTimes[key] += int64(computeHorizonIncrease(w.Rules.KeyHorizons[key], committed.GetLinkHorizon()))
	}
	return keyTimes, err
}

// expireLinks deletes the oldest link entries. An empty entry carries the decision to the nodes.
func (w *Writer) expireLinks(request *UptimeRequest) error {
	var expired []logpos.Sequence
	err := ScanLinkBatches(w.Tx, 0, func(batch *LinkBatch) bool {
		canExpire := batch.Through != request.OpenThrough && batch.CanExpire(w.State, request.Uptime, request.Horizon)
		if canExpire {
			expired = append(expired, batch.Through)
		}
		return canExpire
	})
	if err != nil || len(expired) == 0 {
		return err
	}
	for _, through := range expired {
		w.Tx.Delete(MakeKey(LinkBatchPrefix, uint64(through)))
		w.Tx.Delete(MakeKey(LinkPrefix, uint64(through)))
		w.State.Links.ExpiredThrough = max(w.State.Links.ExpiredThrough, through)
	}
	return errors.Join(expireSharedTraces(w.Tx, request.EvidenceCutoff), w.compactExpiredEntries(), w.SkipSequences(w.State.Head.Sequence+1))
}

// appendBarrier appends an empty entry. Each partition logs it after the markers that it has
// acknowledged, so a search through that entry settles them. Reads wait for that search.
func (w *Writer) appendBarrier(*struct{}) error {
	w.State.Links.BarrierSequence = w.State.Head.Sequence + 1
	return w.SkipSequences(w.State.Links.BarrierSequence)
}

// blockCompletions makes the open erasures wait for every link entry so far, and for those of a discovery through the head.
func (w *Writer) blockCompletions(request *BlockRequest) error {
	links, head := &w.State.Links, w.State.Head.Sequence
	links.BlockingSequence, links.HighestAfter, links.HeldThrough = head, head, head
	return recordMatches(w.Tx, request.Downloads...)
}

// BlockRequest is the request of blockCompletions.
type BlockRequest struct {
	Downloads []DownloadReport `json:"downloads,omitempty"`
}
