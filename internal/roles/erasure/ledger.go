package erasure

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// The keys of the ledger. docs/format/ledger.md describes them.
const (
	stateKey                = "e/state"
	rulesKey                = "e/rules"
	attestationPrefix       = "e/a/"
	batchPrefix             = "e/b/"
	completionPrefix        = "e/c/"
	downloadPrefix          = "e/d/"
	entryPrefix             = "e/e/"
	idempotencyPrefix       = "e/i/"
	recordedDownloadPrefix  = "e/p/"
	downloadedSubjectPrefix = "e/s/"
	referencePrefix         = "e/r/"
	deltaPrefix             = "e/t/"
	downloadRulesPrefix     = "e/v/"
)

const (
	// valueVersion is the first byte of every JSON value of the ledger. Version 1 only lacks some fields.
	valueVersion = 2
	// maxChunkEntryCount trades the number of keys against the cost of reading one entry.
	maxChunkEntryCount = 128
	// maxDeltaTombstoneCount keeps a delta near 0.5 MB.
	maxDeltaTombstoneCount = 32 << 10
)

// ledgerState is the value of stateKey.
type ledgerState struct {
	// Head holds the newest sequence and the newest rule version.
	Head watermark.Stamp `json:"head"`
	// Acknowledged is the minimum over the consumers, which sets their floors. Completed
	// is the part of it whose link entries are acknowledged too.
	Acknowledged watermark.Stamp `json:"acknowledged,omitzero"`
	Completed    watermark.Stamp `json:"completed"`
	Links        linkState       `json:"links,omitzero"`
	// IsRestoring is set from BeginRestore to FinishRestore.
	IsRestoring bool `json:"is_restoring,omitempty"`
	// RestoredSequence is the head at the end of the last restore. Completed does not
	// advance to less, which would precede a restored completion and change its receipts.
	RestoredSequence uint64         `json:"restored_sequence,omitempty"`
	Relocated        relocatedRange `json:"relocated,omitzero"`
	// CountsOverlapThrough is the highest countedRemovals.OverlapsThrough.
	CountsOverlapThrough uint64 `json:"counts_overlap_through,omitempty"`
	// DownloadsLostAt is the time, in Unix nanoseconds, of the last completeRequest with HasLostDownloads.
	DownloadsLostAt int64 `json:"downloads_lost_at,omitempty"`
}

// ruleState is the value of rulesKey.
type ruleState struct {
	Rules subject.Rules `json:"rules"`
	// Versions lists the sequence of every rule change.
	Versions []uint64 `json:"versions"`
	// KeyVersions holds the newest version that added probes to each key.
	KeyVersions map[string]uint64 `json:"key_versions"`
	// KeyTimes holds a time, in Unix nanoseconds, after which the arriving records have their links under the newest version of
	// each key through linkState.Discovered. KeyUptimes holds that instant as an uptime until a discovery has passed it.
	KeyTimes   map[string]int64         `json:"key_times,omitempty"`
	KeyUptimes map[string]time.Duration `json:"key_uptimes,omitempty"`
}

// chunk holds consecutive erasures of one command. Its key ends in its last sequence.
type chunk struct {
	After       uint64      `json:"after"`
	RequestedAt int64       `json:"requested_at"`
	Entries     []entry     `json:"entries"`
	Relocation  *relocation `json:"relocation,omitempty"`
}

type entry struct {
	Reference    string   `json:"reference,omitempty"`
	Keys         []string `json:"keys"`
	SubjectCount int      `json:"count"`
	// Rules is the rule version that the erasure needs backfilled.
	Rules uint64 `json:"rules,omitempty"`
}

// erasureRecord is an entry with the fields that its chunk holds for it.
type erasureRecord struct {
	entry
	sequence    uint64
	requestedAt int64
	relocation  *relocation
}

// getRequiredStamp returns what the completed stamp must cover.
func (e erasureRecord) getRequiredStamp() watermark.Stamp {
	if e.relocation != nil {
		return watermark.Stamp{Sequence: e.sequence + e.relocation.Shift, Rules: e.relocation.Rules}
	}
	return watermark.Stamp{Sequence: e.sequence, Rules: e.Rules}
}

func (c *chunk) getThrough() uint64 { return c.After + uint64(len(c.Entries)) }

func (c *chunk) contains(sequence uint64) bool {
	return c.After < sequence && sequence <= c.getThrough()
}

func (c *chunk) getRecord(sequence uint64) erasureRecord {
	return erasureRecord{entry: c.Entries[sequence-c.After-1], sequence: sequence, requestedAt: c.RequestedAt, relocation: c.Relocation}
}

// parseChunkTime returns chunk.RequestedAt from the first bytes of the ledger value encoded.
// If isParsed is false, the caller must decode the whole value.
func parseChunkTime(encoded []byte) (requestedAt int64, isParsed bool) {
	if !hasKnownVersion(encoded) {
		return 0, false
	}
	rest, hasAfter := bytes.CutPrefix(encoded[1:], []byte(`{"after":`))
	rest, hasTime := bytes.CutPrefix(bytes.TrimLeft(rest, "0123456789"), []byte(`,"requested_at":`))
	if !hasAfter || !hasTime {
		return 0, false
	}
	digits, _, isComplete := bytes.Cut(rest, []byte(","))
	requestedAt, err := strconv.ParseInt(string(digits), 10, 64)
	return requestedAt, isComplete && err == nil
}

// completion is one advance of the completed stamp, which is also its key.
type completion struct {
	Stamp       watermark.Stamp `json:"stamp"`
	CompletedAt int64           `json:"completed_at"`
	Consumers   map[string]int  `json:"consumers"`
	// LinkedSince is linkState.Since, or 0 in a completion that did not wait for linked records.
	LinkedSince int64 `json:"linked_since,omitempty"`
	// KeyTimes is ruleState.KeyTimes.
	KeyTimes map[string]int64 `json:"key_times,omitempty"`
	// LinksLostAt is controller.FindLastLinkLoss.
	LinksLostAt time.Time `json:"links_lost_at,omitzero"`
	// DownloadsLostAt is that of the ledgerState.
	DownloadsLostAt int64 `json:"downloads_lost_at,omitempty"`
	// Removals is nil in a completion that did not count the removed records.
	Removals *removalSummary `json:"removals,omitempty"`
}

// citedAttestation is an attestation with the first completion that relied on it.
type citedAttestation struct {
	Disk  client.AttestedDisk `json:"disk"`
	Stamp watermark.Stamp     `json:"stamp"`
}

func makeKey(prefix string, numbers ...uint64) []byte {
	key := append(make([]byte, 0, len(prefix)+8*len(numbers)), prefix...)
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

func getLastNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

func hashReference(reference string) uint64 { return xxh3.HashString(reference) }

func encodeValue(key []byte, value any) ([]byte, error) {
	encoded, err := json.Marshal(value)
	if err != nil {
		return nil, fmt.Errorf("encode ledger value %q: %w", key, err)
	}
	return append([]byte{valueVersion}, encoded...), nil
}

func writeValue(tx *control.Tx, key []byte, value any) error {
	encoded, err := encodeValue(key, value)
	if err == nil {
		tx.Set(key, encoded)
	}
	return err
}

func hasKnownVersion(encoded []byte) bool {
	return len(encoded) > 0 && encoded[0] != 0 && encoded[0] <= valueVersion
}

func decodeValue(key, encoded []byte, value any) error {
	if !hasKnownVersion(encoded) {
		return fmt.Errorf("ledger value %q does not have a version from 1 to %d", key, valueVersion)
	}
	if err := json.Unmarshal(encoded[1:], value); err != nil {
		return fmt.Errorf("decode ledger value %q: %w", key, err)
	}
	return nil
}

// readValue leaves value unchanged if key does not exist.
func readValue(reader control.Reader, key []byte, value any) (found bool, err error) {
	encoded, found, err := reader.Get(key)
	if err != nil || !found {
		return false, err
	}
	return true, decodeValue(key, encoded, value)
}

// scanValues visits the values from key lower to the end of prefix until visit returns false.
func scanValues[Value any](reader control.Reader, prefix, lower []byte, visit func(*Value) bool) error {
	var decodeError error
	err := reader.Scan(lower, control.PrefixEnd(prefix), false, func(key, encoded []byte) bool {
		value := new(Value)
		decodeError = decodeValue(key, encoded, value)
		return decodeError == nil && visit(value)
	})
	return cmp.Or(err, decodeError)
}

func readState(reader control.Reader) (state ledgerState, err error) {
	_, err = readValue(reader, []byte(stateKey), &state)
	return state, err
}

func readRuleState(reader control.Reader) (ruleState, error) {
	var rules ruleState
	found, err := readValue(reader, []byte(rulesKey), &rules)
	if !found && err == nil {
		rules.KeyVersions = map[string]uint64{}
		rules.Rules, err = readInitialRules(reader)
	}
	return rules, err
}

func readRuleSet(reader control.Reader) (*client.RuleSet, error) {
	state, stateError := readState(reader)
	rules, err := readRuleState(reader)
	return &client.RuleSet{Rules: rules.Rules, Version: state.Head.Rules, BackfilledVersion: state.Completed.Rules}, cmp.Or(stateError, err)
}

// scanErasures visits the erasures with a sequence above after, in order, until visit returns false.
func scanErasures(reader control.Reader, after uint64, visit func(erasureRecord) bool) error {
	return scanValues(reader, []byte(entryPrefix), makeKey(entryPrefix, after+1), func(current *chunk) bool {
		for sequence := max(after, current.After) + 1; sequence <= current.getThrough(); sequence++ {
			if !visit(current.getRecord(sequence)) {
				return false
			}
		}
		return true
	})
}

// recordFinder looks up erasures by sequence. It keeps the last chunk, so consecutive lookups decode it once.
type recordFinder struct {
	reader  control.Reader
	current chunk
}

func (f *recordFinder) find(sequence uint64) (erasureRecord, error) {
	if !f.current.contains(sequence) {
		err := scanValues(f.reader, []byte(entryPrefix), makeKey(entryPrefix, sequence), func(first *chunk) bool {
			f.current = *first
			return false
		})
		if err != nil {
			return erasureRecord{}, err
		}
		if !f.current.contains(sequence) {
			return erasureRecord{}, newNotFoundError()
		}
	}
	return f.current.getRecord(sequence), nil
}

var errNoCompletion = errors.New("the ledger has no completion")

// findCompletion returns the first completion under prefix that covers required, or errNoCompletion.
func findCompletion(reader control.Reader, prefix string, required watermark.Stamp) (result completion, err error) {
	decodeError := fmt.Errorf("%w for sequence %d", errNoCompletion, required.Sequence)
	err = reader.Scan(makeKey(prefix, required.Sequence), control.PrefixEnd([]byte(prefix)), false, func(key, encoded []byte) bool {
		if getLastNumber(key) < required.Rules {
			return true
		}
		decodeError = decodeValue(key, encoded, &result)
		return false
	})
	return result, cmp.Or(err, decodeError)
}

// findOpenStart returns a sequence at or below which every erasure is completed.
func findOpenStart(reader control.Reader, state ledgerState) (uint64, error) {
	after := state.Completed.Sequence
	if state.hasOpenRelocation() {
		after = min(after, state.Relocated.After)
	}
	if state.Completed.Rules >= state.Head.Rules {
		return after, nil
	}
	rules, err := readRuleState(reader)
	for _, version := range rules.Versions {
		if version > state.Completed.Rules {
			return min(version, after), nil
		}
	}
	return 0, err
}

// scanDeltas visits the stored deltas that end above the sequence after, in order, until visit returns false. They have no links.
func scanDeltas(reader control.Reader, after uint64, visit func(*tombstone.Delta) (bool, error)) error {
	var visitError error
	err := reader.Scan(makeKey(deltaPrefix, after+1), control.PrefixEnd([]byte(deltaPrefix)), false, func(_, encoded []byte) (continues bool) {
		var part tombstone.Delta
		if visitError = part.UnmarshalBinary(encoded); visitError == nil && part.After > after {
			visitError = fmt.Errorf("the ledger has a gap after sequence %d", after)
		}
		if after = part.Through; visitError == nil {
			continues, visitError = visit(&part)
		}
		return continues && visitError == nil
	})
	return cmp.Or(err, visitError)
}

// readDelta returns whole chunks, link entries and rule changes that follow sequence after. The
// result can start before after.
func readDelta(reader control.Reader, after uint64) (*tombstone.Delta, error) {
	result := &tombstone.Delta{After: after, Through: after}
	scanError := scanDeltas(reader, after, func(part *tombstone.Delta) (continues bool, err error) {
		result.After, result.Through = min(result.After, part.After), part.Through
		result.Tombstones = append(result.Tombstones, part.Tombstones...)
		result.RuleChanges = append(result.RuleChanges, part.RuleChanges...)
		if len(part.Tombstones) == 0 {
			result.Links, err = appendStoredLinks(result.Links, reader, part.Through)
		}
		return result.CountTombstones() < maxDeltaTombstoneCount && len(part.RuleChanges) == 0, err
	})
	// This is read last, so that it covers an entry that expired during the scan.
	state, err := readState(reader)
	result.LinksExpiredThrough = state.Links.ExpiredThrough
	return result, cmp.Or(scanError, err)
}
