package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/audit"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// DigestBytes is the size of each digest in Filing.Digests.
const DigestBytes = len(record.SubjectDigest{})

// BatchRecord is the idempotency record of a FileRequest.
type BatchRecord struct {
	Payload         []byte          `json:"payload"`
	AttemptID       uint64          `json:"attempt_id"`
	ReplayedThrough logpos.Sequence `json:"replayed_through"`
	// Differences holds each sequence of the outcome minus the previous one, which compresses well.
	Differences []int64 `json:"differences"`
	// Refusals is nil in a record that does not tell which requests Differences belongs to.
	Refusals *BatchRefusals `json:"refusals,omitempty"`
}

func (w *Writer) appendErasure(request Filing) (sequence logpos.Sequence, err error) {
	if len(request.Digests) == 0 || len(request.Digests)%DigestBytes != 0 {
		return 0, status.Errorf(status.InvalidArgument, "a filing has %d digest bytes, expected a positive multiple of %d", len(request.Digests), DigestBytes)
	}
	added := Entry{Reference: request.Reference, Keys: request.Keys, SubjectCount: len(request.Digests)/DigestBytes - request.KeylessCount}
	for _, key := range request.Keys {
		added.Rules = max(added.Rules, w.Rules.KeyVersions[key])
	}
	w.State.Head.Sequence++
	w.chunk.Entries = append(w.chunk.Entries, added)
	for digest := range slices.Chunk(request.Digests, DigestBytes) {
		w.tombstones = append(w.tombstones, tombstone.Tombstone{Sequence: w.State.Head.Sequence, Digest: record.SubjectDigest(digest)})
	}
	if len(w.chunk.Entries) == maxChunkEntryCount {
		err = w.FlushChunk()
	}
	return w.State.Head.Sequence, err
}

// loadTokens reads the idempotency records of filings into w.tokens.
func (w *Writer) loadTokens(filings []Filing) error {
	var keys []string
	for _, item := range filings {
		if item.Token != nil {
			keys = append(keys, IdempotencyPrefix+string(item.Token.Key))
		}
	}
	slices.Sort(keys)
	w.tokens = make(map[string][]byte, len(keys))
	for _, key := range keys {
		stored, found, err := w.Tx.Get([]byte(key))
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
func (w *Writer) appendOnce(request Filing) (logpos.Sequence, error) {
	if request.Token == nil {
		return w.appendErasure(request)
	}
	key := IdempotencyPrefix + string(request.Token.Key)
	if stored, found := w.tokens[key]; found {
		if len(stored) != len(request.Token.Payload)+8 {
			return 0, fmt.Errorf("an idempotency record of the ledger has %d bytes, expected %d", len(stored), len(request.Token.Payload)+8)
		}
		if !request.Token.hasPayload(stored[:len(stored)-8]) {
			return 0, nil
		}
		return logpos.Sequence(GetLastNumber(stored)), nil
	}
	sequence, err := w.appendErasure(request)
	w.tokens[key] = binary.BigEndian.AppendUint64(slices.Clip(request.Token.Payload), uint64(sequence))
	w.indexWrites = append(w.indexWrites, keyValue{[]byte(key), w.tokens[key]})
	return sequence, err
}

// ApplyFile applies Commands.File.
func (r *Replica) ApplyFile(tx *control.Tx, request *FileRequest) (*FileResult, error) {
	batchKey := append([]byte(BatchPrefix), request.Token.Key...)
	var batch BatchRecord
	if found, err := ReadValue(tx, batchKey, &batch); err != nil {
		return nil, err
	} else if found {
		return batch.replay(request)
	}
	writer, err := NewWriter(tx)
	if err != nil {
		return nil, err
	}
	if writer.State.IsRestoring {
		return nil, ErrRestoring
	}
	// An exemption removes a digest, and a merge adds one.
	if request.RuleVersion != nil && *request.RuleVersion < writer.State.Head.Rules {
		return &FileResult{RequiredRuleVersion: writer.State.Head.Rules}, nil
	}
	if err := writer.loadTokens(request.Filings); err != nil {
		return nil, err
	}
	outcome := &FileResult{ReplayedThrough: writer.State.Head.Sequence}
	batch = BatchRecord{Payload: request.Token.Payload, AttemptID: request.AttemptID, ReplayedThrough: outcome.ReplayedThrough, Refusals: request.Refusals}
	var previous logpos.Sequence
	for _, item := range request.Filings {
		sequence, err := writer.appendOnce(item)
		if err != nil {
			return nil, err
		}
		outcome.Sequences = append(outcome.Sequences, sequence)
		batch.Differences, previous = append(batch.Differences, int64(sequence-previous)), sequence
	}
	if last := writer.State.Head.Sequence; last > outcome.ReplayedThrough {
		err = audit.Append(tx, audit.Event{
			Action: audit.ActionErase, Caller: request.Caller, Target: strconv.FormatUint(uint64(outcome.ReplayedThrough+1), 10),
			Details: map[string]string{"last_sequence": strconv.FormatUint(uint64(last), 10)},
		})
	}
	return outcome, errors.Join(err, WriteValue(tx, batchKey, batch), r.Commit(writer))
}

func (b *BatchRecord) replay(request *FileRequest) (*FileResult, error) {
	isSame := request.Token.hasPayload(b.Payload)
	if b.Refusals == nil || request.Refusals == nil {
		isSame = isSame && len(b.Differences) == len(request.Filings)
	} else if len(b.Refusals.Groups) > 0 {
		isSame = isSame && bytes.Equal(b.Refusals.Content, request.Refusals.Content)
	}
	if !isSame {
		return nil, NewConflictError()
	}
	outcome := &FileResult{ReplayedThrough: math.MaxUint64, Refusals: b.Refusals}
	if b.AttemptID == request.AttemptID {
		outcome.ReplayedThrough = b.ReplayedThrough
	}
	var sequence logpos.Sequence
	for _, difference := range b.Differences {
		sequence += logpos.Sequence(difference)
		outcome.Sequences = append(outcome.Sequences, sequence)
	}
	return outcome, nil
}

// NewConflictError returns the error for an idempotency key that is used with a second payload.
func NewConflictError() error {
	return status.Errorf(status.Conflict, "the idempotency key was used for a request with another payload")
}

// IdempotencyToken holds the keyed digests of an idempotency key and of its payload.
type IdempotencyToken struct {
	Key     []byte `json:"key"`
	Payload []byte `json:"payload"`
	// OrderedPayload, unless it is nil, covers the subjects as they were sent. Records of earlier releases hold that digest.
	OrderedPayload []byte `json:"ordered_payload,omitempty"`
}

func (t *IdempotencyToken) hasPayload(stored []byte) bool {
	return bytes.Equal(stored, t.Payload) || t.OrderedPayload != nil && bytes.Equal(stored, t.OrderedPayload)
}

// Filing is an erasure request in which digests have replaced the values.
type Filing struct {
	Reference string `json:"reference,omitempty"`
	// Keys is sorted and distinct.
	Keys []string `json:"keys"`
	// Digests is the concatenation of the distinct subject digests.
	Digests []byte `json:"digests"`
	// KeylessCount of them are the second digest of a subject, for its value without a key.
	KeylessCount int               `json:"keyless_count,omitempty"`
	Token        *IdempotencyToken `json:"token,omitempty"`
}

// FileRequest is a batch of filings. Its Token is random unless the caller gave the batch a key.
type FileRequest struct {
	Token IdempotencyToken `json:"token"`
	// AttemptID tells a retry by control.Call from a second call with the same Token.
	AttemptID uint64   `json:"attempt_id"`
	Filings   []Filing `json:"filings"`
	Caller    string   `json:"caller"`
	// RuleVersion is the version under which Filings were digested. It is nil in a logged command of an earlier release.
	RuleVersion *logpos.Sequence `json:"rule_version,omitempty"`
	// Refusals is set if the caller gave the batch a key.
	Refusals *BatchRefusals `json:"refusals,omitempty"`
}

// FileResult is the result of the file command.
type FileResult struct {
	// Sequences has one element for each filing: 0 if its idempotency key has another payload.
	Sequences []logpos.Sequence `json:"sequences"`
	// ReplayedThrough is the highest sequence that an earlier call had filed.
	ReplayedThrough logpos.Sequence `json:"replayed_through"`
	// RequiredRuleVersion, unless 0, is above FileRequest.RuleVersion. Nothing is filed then.
	RequiredRuleVersion logpos.Sequence `json:"required_rule_version,omitempty"`
	// Refusals is set in a replay. Sequences then belongs to the filings of the first call.
	Refusals *BatchRefusals `json:"refusals,omitempty"`
}

// BatchRefusals lists the requests of a batch that the receiving node refused. Whether a
// request is valid depends on the rules, so the answer to a replay comes from this record.
type BatchRefusals struct {
	// Content is a keyed digest of the batch with the options that permit a request,
	// which the payload digest omits.
	Content []byte         `json:"content"`
	Groups  []RefusalGroup `json:"groups,omitempty"`
}

// RefusalGroup holds the indexes of the requests that have one error.
type RefusalGroup struct {
	Error   status.Error `json:"error"`
	Indexes []int        `json:"indexes"`
}

// ListUnfiledDigests returns the concatenated Digests of those filings of request that are no replays.
func ListUnfiledDigests(reader control.Reader, request *FileRequest) (digests []byte, _ error) {
	if _, isReplay, err := reader.Get(append([]byte(BatchPrefix), request.Token.Key...)); err != nil || isReplay {
		return nil, err
	}
	for _, filing := range request.Filings {
		if filing.Token != nil {
			if _, isReplay, err := reader.Get(append([]byte(IdempotencyPrefix), filing.Token.Key...)); err != nil {
				return nil, err
			} else if isReplay {
				continue
			}
		}
		digests = append(digests, filing.Digests...)
	}
	return digests, nil
}
