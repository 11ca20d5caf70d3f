package erasure

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/audit"
	"github.com/torvik/tombline/internal/roles/controller"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const digestBytes = len(record.SubjectDigest{})

// batchRecord is the idempotency record of a fileRequest.
type batchRecord struct {
	Payload         []byte `json:"payload"`
	AttemptID       uint64 `json:"attempt_id"`
	ReplayedThrough uint64 `json:"replayed_through"`
	// Differences holds each sequence of the outcome minus the previous one, which compresses well.
	Differences []int64 `json:"differences"`
	// Refusals is nil in a record that does not tell which requests Differences belongs to.
	Refusals *batchRefusals `json:"refusals,omitempty"`
}

// completeRequest proposes Stamp as the minimum over the registry of RegistryVersion.
type completeRequest struct {
	Stamp           watermark.Stamp `json:"stamp"`
	RegistryVersion uint64          `json:"registry_version"`
	Consumers       map[string]int  `json:"consumers"`
	// LogsHash is hashLogs of that registry. It is 0 in a logged command that did not wait for
	// linked records, whose replay must complete the same erasures.
	LogsHash uint64 `json:"logs_hash,omitempty"`
	// Removals is nil in a logged command that did not count the removed records.
	Removals *countedRemovals `json:"removals,omitempty"`
	// HasLostDownloads is the result of checkDownloadsLost.
	HasLostDownloads bool `json:"has_lost_downloads,omitempty"`
	// HasLostLinks is the result of checkLinksLost.
	HasLostLinks bool `json:"has_lost_links,omitempty"`
}

// ledgerWriter appends entries within one command.
type ledgerWriter struct {
	tx    *control.Tx
	state ledgerState
	rules ruleState
	// followsClock is false in a command of an earlier release, whose skips must replay as they applied.
	followsClock bool
	// chunk and tombstones hold the erasures that flushChunk has not written yet.
	chunk      chunk
	tombstones []tombstone.Tombstone
	// tokens and indexWrites let a batch read and write its random keys in key order,
	// which keeps the key-value store within its caches.
	tokens      map[string][]byte
	indexWrites []keyValue
}

type keyValue struct{ key, value []byte }

func newLedgerWriter(tx *control.Tx) (*ledgerWriter, error) {
	state, stateError := readState(tx)
	rules, err := readRuleState(tx)
	return &ledgerWriter{tx: tx, state: state, rules: rules}, cmp.Or(stateError, err)
}

func (w *ledgerWriter) appendErasure(request filing) (sequence uint64, err error) {
	if len(request.Digests) == 0 || len(request.Digests)%digestBytes != 0 {
		return 0, status.Errorf(status.InvalidArgument, "a filing has %d digest bytes, expected a positive multiple of %d", len(request.Digests), digestBytes)
	}
	added := entry{Reference: request.Reference, Keys: request.Keys, SubjectCount: len(request.Digests)/digestBytes - request.KeylessCount}
	for _, key := range request.Keys {
		added.Rules = max(added.Rules, w.rules.KeyVersions[key])
	}
	w.state.Head.Sequence++
	w.chunk.Entries = append(w.chunk.Entries, added)
	for digest := range slices.Chunk(request.Digests, digestBytes) {
		w.tombstones = append(w.tombstones, tombstone.Tombstone{Sequence: w.state.Head.Sequence, Digest: record.SubjectDigest(digest)})
	}
	if len(w.chunk.Entries) == maxChunkEntryCount {
		err = w.flushChunk()
	}
	return w.state.Head.Sequence, err
}

func (w *ledgerWriter) flushChunk() error {
	if len(w.chunk.Entries) == 0 {
		return nil
	}
	through := w.state.Head.Sequence
	w.chunk.After, w.chunk.RequestedAt = through-uint64(len(w.chunk.Entries)), w.tx.Time().UnixNano()
	previousReference := ""
	for _, added := range w.chunk.Entries {
		if added.Reference != "" && added.Reference != previousReference {
			w.indexWrites = append(w.indexWrites, keyValue{key: makeKey(referencePrefix, hashReference(added.Reference), through)})
			previousReference = added.Reference
		}
	}
	err := errors.Join(
		writeValue(w.tx, makeKey(entryPrefix, through), w.chunk),
		w.writeDelta(tombstone.Delta{After: w.chunk.After, Through: through, Tombstones: w.tombstones}),
	)
	w.chunk.Entries, w.tombstones = w.chunk.Entries[:0], w.tombstones[:0]
	return err
}

func (w *ledgerWriter) writeDelta(delta tombstone.Delta) error {
	encoded, err := delta.AppendBinary(nil)
	w.tx.Set(makeKey(deltaPrefix, delta.Through), encoded)
	return err
}

// appendRuleChange makes rules, which added probes to changedKeys, the next entry.
func (w *ledgerWriter) appendRuleChange(rules subject.Rules, changedKeys []string) error {
	if err := w.flushChunk(); err != nil {
		return err
	}
	version := w.state.Head.Sequence + 1
	w.state.Head = watermark.Stamp{Sequence: version, Rules: version}
	w.rules.Rules, w.rules.Versions = rules, append(w.rules.Versions, version)
	for _, key := range changedKeys {
		w.rules.KeyVersions[key] = version
	}
	return errors.Join(
		writeValue(w.tx, []byte(rulesKey), w.rules),
		w.writeDelta(tombstone.Delta{After: version - 1, Through: version, RuleChanges: []tombstone.RuleChange{{Sequence: version, Rules: rules}}}),
	)
}

// loadTokens reads the idempotency records of filings into w.tokens.
func (w *ledgerWriter) loadTokens(filings []filing) error {
	var keys []string
	for _, item := range filings {
		if item.Token != nil {
			keys = append(keys, idempotencyPrefix+string(item.Token.Key))
		}
	}
	slices.Sort(keys)
	w.tokens = make(map[string][]byte, len(keys))
	for _, key := range keys {
		stored, found, err := w.tx.Get([]byte(key))
		if err != nil {
			return err
		}
		if found {
			w.tokens[key] = stored
		}
	}
	return nil
}

// appendOnce appends request unless its idempotency key is in w.tokens. It returns
// 0 if the key is there with another payload.
func (w *ledgerWriter) appendOnce(request filing) (uint64, error) {
	if request.Token == nil {
		return w.appendErasure(request)
	}
	key := idempotencyPrefix + string(request.Token.Key)
	if stored, found := w.tokens[key]; found {
		if len(stored) != len(request.Token.Payload)+8 {
			return 0, fmt.Errorf("an idempotency record of the ledger has %d bytes, expected %d", len(stored), len(request.Token.Payload)+8)
		}
		if !request.Token.hasPayload(stored[:len(stored)-8]) {
			return 0, nil
		}
		return getLastNumber(stored), nil
	}
	sequence, err := w.appendErasure(request)
	w.tokens[key] = binary.BigEndian.AppendUint64(slices.Clip(request.Token.Payload), sequence)
	w.indexWrites = append(w.indexWrites, keyValue{[]byte(key), w.tokens[key]})
	return sequence, err
}

// commit writes what is pending, and publishes the state once tx has committed.
func (s *Service) commit(w *ledgerWriter) error {
	state := w.state
	w.tx.AfterCommit(func() { s.publishState(state) })
	err := errors.Join(w.flushChunk(), writeValue(w.tx, []byte(stateKey), state))
	slices.SortFunc(w.indexWrites, func(a, b keyValue) int { return bytes.Compare(a.key, b.key) })
	for _, write := range w.indexWrites {
		w.tx.Set(write.key, write.value)
	}
	return err
}

func (s *Service) applyFile(tx *control.Tx, request *fileRequest) (*fileOutcome, error) {
	batchKey := append([]byte(batchPrefix), request.Token.Key...)
	var batch batchRecord
	if found, err := readValue(tx, batchKey, &batch); err != nil {
		return nil, err
	} else if found {
		return batch.replay(request)
	}
	writer, err := newLedgerWriter(tx)
	if err != nil {
		return nil, err
	}
	if writer.state.IsRestoring {
		return nil, errRestoring
	}
	// An exemption removes a digest, and a merge adds one.
	if request.RuleVersion != nil && *request.RuleVersion < writer.state.Head.Rules {
		return &fileOutcome{RequiredRuleVersion: writer.state.Head.Rules}, nil
	}
	if err := writer.loadTokens(request.Filings); err != nil {
		return nil, err
	}
	outcome := &fileOutcome{ReplayedThrough: writer.state.Head.Sequence}
	batch = batchRecord{Payload: request.Token.Payload, AttemptID: request.AttemptID, ReplayedThrough: outcome.ReplayedThrough, Refusals: request.Refusals}
	var previous uint64
	for _, item := range request.Filings {
		sequence, err := writer.appendOnce(item)
		if err != nil {
			return nil, err
		}
		outcome.Sequences = append(outcome.Sequences, sequence)
		batch.Differences, previous = append(batch.Differences, int64(sequence-previous)), sequence
	}
	if last := writer.state.Head.Sequence; last > outcome.ReplayedThrough {
		err = audit.Append(tx, audit.Event{
			Action: audit.ActionErase, Caller: request.Caller, Target: strconv.FormatUint(outcome.ReplayedThrough+1, 10),
			Details: map[string]string{"last_sequence": strconv.FormatUint(last, 10)},
		})
	}
	return outcome, errors.Join(err, writeValue(tx, batchKey, batch), s.commit(writer))
}

func (b *batchRecord) replay(request *fileRequest) (*fileOutcome, error) {
	isSame := request.Token.hasPayload(b.Payload)
	if b.Refusals == nil || request.Refusals == nil {
		isSame = isSame && len(b.Differences) == len(request.Filings)
	} else if len(b.Refusals.Groups) > 0 {
		isSame = isSame && bytes.Equal(b.Refusals.Content, request.Refusals.Content)
	}
	if !isSame {
		return nil, newConflictError()
	}
	outcome := &fileOutcome{ReplayedThrough: math.MaxUint64, Refusals: b.Refusals}
	if b.AttemptID == request.AttemptID {
		outcome.ReplayedThrough = b.ReplayedThrough
	}
	var sequence uint64
	for _, difference := range b.Differences {
		sequence += uint64(difference)
		outcome.Sequences = append(outcome.Sequences, sequence)
	}
	return outcome, nil
}

func (s *Service) applyAddRules(tx *control.Tx, request *rulesRequest) (*client.RuleSet, error) {
	writer, err := newLedgerWriter(tx)
	if err != nil {
		return nil, err
	}
	if writer.state.IsRestoring {
		return nil, errRestoring
	}
	if request.RuleVersion != nil && *request.RuleVersion != writer.state.Head.Rules {
		return nil, status.Errorf(status.Conflict, "the rules have version %d, expected %d", writer.state.Head.Rules, *request.RuleVersion)
	}
	extended, changedKeys, err := writer.rules.Rules.Extend(request.Addition)
	if err != nil {
		return nil, err
	}
	if len(changedKeys) > 0 {
		event := audit.Event{
			Action: audit.ActionChangeRules, Caller: request.Caller, Target: strconv.FormatUint(writer.state.Head.Sequence+1, 10),
			Details: map[string]string{"changed_keys": strings.Join(changedKeys, ",")},
		}
		if err := errors.Join(writer.appendRuleChange(extended, changedKeys), s.commit(writer), audit.Append(tx, event)); err != nil {
			return nil, err
		}
	}
	return readRuleSet(tx)
}

// applyComplete commits the minimum over the consumers and the completion that follows from it, unless
// the registry has changed since the leader computed it (I6). The response tells whether a stamp advanced.
func (s *Service) applyComplete(tx *control.Tx, request *completeRequest) (*bool, error) {
	writer, err := newLedgerWriter(tx)
	if err != nil {
		return nil, err
	}
	if writer.state.IsRestoring || request.Stamp.Sequence < writer.state.RestoredSequence {
		return new(false), nil
	}
	if !request.Stamp.Covers(writer.state.getAcknowledged()) || request.Stamp == writer.state.Completed || !writer.state.Head.Covers(request.Stamp) {
		return new(false), nil
	}
	if isAccepted, err := controller.AdvanceCompleted(tx, s.controller, request.Stamp, request.RegistryVersion); err != nil || !isAccepted {
		return new(false), err
	}
	writer.state.Acknowledged = request.Stamp
	if request.HasLostDownloads {
		writer.state.DownloadsLostAt = tx.Time().UnixNano()
	}
	if request.HasLostLinks {
		writer.state.Links.LostAt = tx.Time().UnixNano()
	}
	added := completion{Stamp: request.Stamp, CompletedAt: tx.Time().UnixNano(), Consumers: request.Consumers, DownloadsLostAt: writer.state.DownloadsLostAt}
	if request.LogsHash != 0 {
		added.LinkedSince, added.KeyTimes = writer.state.Links.Since, writer.rules.KeyTimes
		if added.Stamp, err = computeCompleted(tx, writer.state, request.Stamp, request.LogsHash); err != nil {
			return nil, err
		}
		if added.LinksLostAt, err = controller.FindLastLinkLoss(tx); err != nil {
			return nil, err
		}
		if lostAt := writer.state.Links.LostAt; lostAt != 0 && convertTime(lostAt).After(added.LinksLostAt) {
			added.LinksLostAt = convertTime(lostAt)
		}
	}
	if request.Removals != nil {
		added.Stamp, added.Removals = request.Removals.limitCompletion(writer.state, added.Stamp), &request.Removals.removalSummary
		writer.state.CountsOverlapThrough = max(writer.state.CountsOverlapThrough, request.Removals.OverlapsThrough)
	}
	if added.Stamp == writer.state.Completed {
		return new(true), s.commit(writer)
	}
	writer.state.Completed = added.Stamp
	return new(true), errors.Join(
		writeValue(tx, makeKey(completionPrefix, added.Stamp.Sequence, added.Stamp.Rules), added),
		recordAttestations(tx, added.Stamp),
		cmp.Or(request.Removals, &countedRemovals{}).writeCounts(tx),
		s.commit(writer),
	)
}

// isAdvance reports whether candidate may replace completed. The component-wise
// maximum would not do: {10, 0} and {9, 5} do not imply {10, 5}.
func isAdvance(completed, candidate watermark.Stamp) bool {
	return candidate != completed && candidate.Covers(completed)
}

// recordAttestations marks the attestations that no earlier completion relied on with stamp.
func recordAttestations(tx *control.Tx, stamp watermark.Stamp) error {
	attestations, err := controller.ListAttestations(tx)
	if err != nil {
		return err
	}
	for _, attestation := range attestations {
		if _, err := writeIfAbsent(tx, makeKey(attestationPrefix, uint64(attestation.NodeID)), citeAttestation(attestation, stamp)); err != nil {
			return err
		}
	}
	return nil
}

func citeAttestation(attestation controller.Attestation, stamp watermark.Stamp) citedAttestation {
	disk := client.AttestedDisk{NodeID: attestation.NodeID.String(), Node: attestation.NodeName, AttestedBy: attestation.AttestedBy, AttestedAt: attestation.Time.UTC()}
	disk.Fate, disk.WasEncrypted = attestation.Disk.Fate, attestation.Disk.WasEncrypted
	return citedAttestation{Disk: disk, Stamp: stamp}
}

func newConflictError() error {
	return status.Errorf(status.Conflict, "the idempotency key was used for a request with another payload")
}

func newNotFoundError() error { return status.Errorf(status.NotFound, "no erasure has this ID") }
