package erasure

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	// A key with linkBatchPrefix or linkPrefix ends in the last sequence of the link entries of one command.
	linkBatchPrefix = "e/l/"
	linkPrefix      = "e/k/"
	// linkQueuePrefix holds link tombstones from another copy of the ledger, which need new sequences.
	linkQueuePrefix = "e/q/"

	// maxKeyTimeError is how early an element of ruleState.KeyTimes may be before it is stored again.
	maxKeyTimeError = time.Second
)

// linkState is the part of ledgerState that concerns linked records.
type linkState struct {
	// Since is the time, in Unix nanoseconds, from which the cluster has recorded links.
	Since int64 `json:"since,omitempty"`
	// Discovered is the sequence through which every tombstone has its link entries, for the
	// partition logs that LogsHash identifies.
	Discovered uint64 `json:"discovered,omitempty"`
	LogsHash   uint64 `json:"logs_hash,omitempty"`
	// HighestAfter is the highest linkBatch.After. BlockingSequence is the end of the last
	// batch with a lower one: nothing completes before it is acknowledged.
	HighestAfter     uint64 `json:"highest_after,omitempty"`
	BlockingSequence uint64 `json:"blocking_sequence,omitempty"`
	// ExpiredThrough is the last link entry that has expired.
	ExpiredThrough uint64 `json:"expired_through,omitempty"`
	// UnscannedSince, unless 0, is the uptime since which the search for late links has failed.
	UnscannedSince time.Duration `json:"unscanned_since,omitempty"`
	// DerivedThrough is the end of the last batch with a Limit.
	DerivedThrough uint64 `json:"derived_through,omitempty"`
	// OutdatedThrough is discovery.History.OutdatedThrough for the rule changes through Discovered, without a margin.
	OutdatedThrough time.Duration `json:"outdated_through,omitempty"`
	// BarrierSequence is the last read barrier: reads wait until discovery has passed it.
	BarrierSequence uint64 `json:"barrier_sequence,omitempty"`
	// LostAt is the time of the last report of a damaged file of derived links or completeRequest with HasLostLinks, in Unix nanoseconds.
	LostAt int64 `json:"lost_at,omitempty"`
	// HeldThrough is the head at the last holdCompletions: nothing completes until discovery has passed it.
	HeldThrough uint64 `json:"held_through,omitempty"`
}

// linkBatch describes the link entries of one command.
type linkBatch struct {
	// The erasures above After are not completed until the link entry Through is acknowledged.
	After   uint64 `json:"after"`
	Through uint64 `json:"through"`
	// ExpiresAt and OldestPending are cluster uptimes. See discovery.Findings.
	ExpiresAt     time.Duration `json:"expires_at"`
	OldestPending time.Duration `json:"oldest_pending,omitempty"`
	// Limit is set for derived links, which follow their discovery. Nothing beyond it completes before they are acknowledged.
	Limit *watermark.Stamp `json:"limit,omitempty"`
}

type appendLinksRequest struct {
	// SharedTraces, unless nil, is the only field. It takes no sequence.
	SharedTraces *shareTracesRequest `json:"shared_traces,omitempty"`
	// Batch has no Through.
	Batch linkBatch `json:"batch"`
	// Links is a result of encodeLinks, with EntryCount entries.
	Links      []byte `json:"links"`
	EntryCount uint64 `json:"entry_count"`
	// QueueID, unless nil, ends the key with linkQueuePrefix that Links replaces.
	QueueID *uint64 `json:"queue_id,omitempty"`
	// Downloads is the result of matchTraceSets for Links and at least the sets with a Head below MatchedHead.
	Downloads   []DownloadReport `json:"downloads,omitempty"`
	MatchedHead uint64           `json:"matched_head,omitempty"`
}

// discoveredRequest states that the tombstones in (After, Through] have their link entries.
type discoveredRequest struct {
	After    uint64 `json:"after"`
	Through  uint64 `json:"through"`
	LogsHash uint64 `json:"logs_hash"`
	// Uptime is that of the cluster. For LinkDelay after it, a record can arrive whose
	// naming record precedes a rule change, and so has no link row under the new rules.
	Uptime    time.Duration `json:"uptime,omitempty"`
	LinkDelay time.Duration `json:"link_delay,omitempty"`
}

type uptimeRequest struct {
	Uptime time.Duration `json:"uptime"`
	// EvidenceCutoff is LinkConfig.computeEvidenceCutoff in a command that expires links.
	EvidenceCutoff time.Duration `json:"evidence_cutoff,omitempty"`
}

// hashLogs changes when a partition is added or its log is recovered. Such a log can take
// records that name the subject of an open erasure, so its discovery is repeated. It is never 0.
func hashLogs(clusterMap *cluster.Map) uint64 {
	var content []byte
	for _, placement := range clusterMap.Partitions {
		content = append(content, makeKey("", placement.LogRecoveryCount, placement.InitialOffset)...)
	}
	return xxh3.Hash(content) | 1
}

// getDiscovered returns the sequence after which the logs with logsHash need a discovery.
func (s ledgerState) getDiscovered(logsHash uint64) uint64 {
	if logsHash != s.Links.LogsHash {
		return s.Completed.Sequence
	}
	return s.getLastDiscovered()
}

// getLastDiscovered returns the sequence through which a discovery has ended, for any partition logs.
func (s ledgerState) getLastDiscovered() uint64 { return max(s.Links.Discovered, s.Completed.Sequence) }

// getAcknowledged returns the committed minimum over the consumers.
func (s ledgerState) getAcknowledged() watermark.Stamp { return s.Acknowledged.Max(s.Completed) }

// encodeLinks numbers the entries of links from 1, in place, and returns them as a delta.
func encodeLinks(links []tombstone.Link) (encoded []byte, entryCount uint64, err error) {
	for index := range links {
		entryCount = uint64(index/tombstone.MaxEntryLinkCount) + 1
		links[index].Sequence = entryCount
	}
	encoded, err = tombstone.Delta{Through: entryCount, Links: links}.AppendBinary(nil)
	return encoded, entryCount, err
}

// appendStoredLinks appends the link tombstones of the command that ended at the sequence through, unless they have expired.
func appendStoredLinks(dst []tombstone.Link, reader control.Reader, through uint64) ([]tombstone.Link, error) {
	encoded, found, err := reader.Get(makeKey(linkPrefix, through))
	if !found {
		return dst, err
	}
	var stored tombstone.Delta
	if err := stored.UnmarshalBinary(encoded); err != nil {
		return dst, fmt.Errorf("decode the link entries through sequence %d: %w", through, err)
	}
	for index := range stored.Links {
		stored.Links[index].Sequence += through - stored.Through
	}
	return append(dst, stored.Links...), nil
}

// scanLinkBatches visits the batches that end above the sequence after, in order, until visit returns false.
func scanLinkBatches(reader control.Reader, after uint64, visit func(*linkBatch) bool) error {
	return scanValues(reader, []byte(linkBatchPrefix), makeKey(linkBatchPrefix, after+1), visit)
}

// findLinkBatch returns the first batch that ends above the sequence after, or nil.
func findLinkBatch(reader control.Reader, after uint64) (first *linkBatch, err error) {
	err = scanLinkBatches(reader, after, func(batch *linkBatch) bool { first = batch; return false })
	return first, err
}

// enqueueLinks has the leader append links again. Their link rows may be settled in some copies, so
// no discovery can be relied on to find them. Subject links are left out, because they would
// precede the discovery of this ledger and hide its link rows. That discovery appends its own.
func enqueueLinks(tx *control.Tx, links []tombstone.Link) error {
	links = slices.DeleteFunc(slices.Clone(links), func(queued tombstone.Link) bool { return queued.IsSubjectLink() })
	if len(links) == 0 {
		return nil
	}
	encoded, _, err := encodeLinks(links)
	tx.Set(makeKey(linkQueuePrefix, xxh3.Hash(encoded)), encoded)
	return err
}

// findQueueID returns the end of the first key with linkQueuePrefix, or nil.
func findQueueID(reader control.Reader) (id *uint64, err error) {
	err = reader.Scan([]byte(linkQueuePrefix), control.PrefixEnd([]byte(linkQueuePrefix)), false, func(key, _ []byte) bool {
		id = new(getLastNumber(key))
		return false
	})
	return id, err
}

// computeCompleted returns the completed stamp for the consumers' minimum acknowledged, which
// covers state.Completed: an erasure also needs its discovery and its link entries.
func computeCompleted(reader control.Reader, state ledgerState, acknowledged watermark.Stamp, logsHash uint64) (watermark.Stamp, error) {
	completed := watermark.Stamp{Sequence: min(acknowledged.Sequence, state.getDiscovered(logsHash)), Rules: acknowledged.Rules}
	queueID, queueError := findQueueID(reader)
	batch, err := findLinkBatch(reader, acknowledged.Sequence)
	if batch != nil {
		completed.Sequence = max(min(completed.Sequence, batch.After), state.Completed.Sequence)
	}
	if queueID != nil || acknowledged.Sequence < state.Links.BlockingSequence || state.getLastDiscovered() < state.Links.HeldThrough || completed.Sequence < state.RestoredSequence {
		completed = state.Completed
	}
	completed, limitError := limitToDerivedLinks(reader, state, acknowledged.Sequence, completed)
	completed, depositError := limitToDeposits(reader, state, completed)
	return completed, cmp.Or(queueError, limitError, depositError, err)
}

// registerLinkCommand registers a command that calls update and commits the ledger. It is refused during a restore.
func registerLinkCommand[Request any](s *Service, name string, update func(*ledgerWriter, *Request) error) control.Command[Request, struct{}] {
	return control.RegisterCommand(s.group, name, func(tx *control.Tx, request *Request) (*struct{}, error) {
		w, err := newLedgerWriter(tx)
		if err != nil {
			return nil, err
		}
		if w.state.IsRestoring {
			return nil, errRestoring
		}
		if err := update(w, request); err != nil {
			return nil, err
		}
		return &struct{}{}, s.commit(w)
	})
}

func (w *ledgerWriter) startLinks(*struct{}) error {
	w.state.Links.Since = cmp.Or(w.state.Links.Since, w.tx.Time().UnixNano())
	return nil
}

// appendLinks stores the link tombstones apart from their delta, which then stays the same when they expire.
func (w *ledgerWriter) appendLinks(request *appendLinksRequest) error {
	if request.SharedTraces != nil {
		return w.addSharedTraces(request.SharedTraces)
	}
	batch, links := request.Batch, &w.state.Links
	batch.Through = w.state.Head.Sequence + request.EntryCount
	if request.QueueID != nil {
		w.tx.Delete(makeKey(linkQueuePrefix, *request.QueueID))
	}
	if batch.After < links.HighestAfter {
		links.BlockingSequence = batch.Through
	}
	if batch.Limit != nil {
		links.DerivedThrough = batch.Through
	}
	links.HighestAfter = max(links.HighestAfter, batch.After)
	w.tx.Set(makeKey(linkPrefix, batch.Through), request.Links)
	newerSets, err := listTraceSets(w.tx, request.MatchedHead)
	if err := cmp.Or(err, recordMatches(w.tx, request.Downloads...), recordLinkedDownloads(w.tx, newerSets, batch.Through)); err != nil {
		return err
	}
	return errors.Join(w.skipSequences(batch.Through), writeValue(w.tx, makeKey(linkBatchPrefix, batch.Through), batch))
}

func (w *ledgerWriter) advanceDiscovered(request *discoveredRequest) error {
	discovered := w.state.getDiscovered(request.LogsHash)
	if request.After > discovered {
		return status.Errorf(status.Conflict, "a discovery starts after sequence %d, expected at most %d", request.After, discovered)
	}
	// Link entries that were attributed to later erasures may have masked rows of a repeated discovery.
	if request.After < w.state.Links.HighestAfter {
		w.state.Links.BlockingSequence = w.state.Head.Sequence
	}
	err := w.updateKeyTimes(request)
	w.state.Links.Discovered, w.state.Links.LogsHash = max(discovered, request.Through), request.LogsHash
	return err
}

// updateKeyTimes sets the time of each key that has changed since the last discovery to the end of request.LinkDelay.
// That delay is uptime, so later discoveries postpone the time by any outage of the controllers within it.
func (w *ledgerWriter) updateKeyTimes(request *discoveredRequest) error {
	hasChanged := w.state.Head.Rules > w.state.Links.Discovered
	if hasChanged {
		if w.rules.KeyTimes == nil {
			w.rules.KeyTimes = map[string]int64{}
		}
		if w.rules.KeyUptimes == nil {
			w.rules.KeyUptimes = map[string]time.Duration{}
		}
		for key, version := range w.rules.KeyVersions {
			if version > w.state.Links.Discovered {
				w.rules.KeyTimes[key], w.rules.KeyUptimes[key] = 0, request.Uptime+request.LinkDelay
				if request.LinkDelay > 0 {
					w.state.Links.OutdatedThrough = max(w.state.Links.OutdatedThrough, request.Uptime)
				}
			}
		}
	}
	for key, uptime := range w.rules.KeyUptimes {
		keyTime, hasPassed := w.tx.Time().Add(uptime-request.Uptime).UnixNano(), uptime <= request.Uptime
		if hasPassed || keyTime > w.rules.KeyTimes[key]+int64(maxKeyTimeError) {
			w.rules.KeyTimes[key], hasChanged = keyTime, true
		}
		if hasPassed {
			delete(w.rules.KeyUptimes, key)
		}
	}
	if !hasChanged {
		return nil
	}
	return writeValue(w.tx, []byte(rulesKey), w.rules)
}

func (w *ledgerWriter) setUnscannedSince(request *uptimeRequest) error {
	w.state.Links.UnscannedSince = request.Uptime
	return nil
}

// canExpire reports whether every consumer has applied b and its time has passed at uptime.
func (b *linkBatch) canExpire(state ledgerState, uptime time.Duration) bool {
	return b.Through <= state.getAcknowledged().Sequence && b.ExpiresAt <= uptime
}

// expireLinks deletes the oldest link entries. An empty entry carries the decision to the nodes.
func (w *ledgerWriter) expireLinks(request *uptimeRequest) error {
	var expired []uint64
	err := scanLinkBatches(w.tx, 0, func(batch *linkBatch) bool {
		canExpire := batch.canExpire(w.state, request.Uptime)
		if canExpire {
			expired = append(expired, batch.Through)
		}
		return canExpire
	})
	if err != nil || len(expired) == 0 {
		return err
	}
	for _, through := range expired {
		w.tx.Delete(makeKey(linkBatchPrefix, through))
		w.tx.Delete(makeKey(linkPrefix, through))
		w.state.Links.ExpiredThrough = max(w.state.Links.ExpiredThrough, through)
	}
	return errors.Join(expireSharedTraces(w.tx, request.EvidenceCutoff), w.skipSequences(w.state.Head.Sequence+1))
}
