package erasure

import (
	"bytes"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// The methods of the controller leader. Each is idempotent, because control.Call retries.
var (
	fileMethod           = transport.NewMethod[fileRequest, fileResponse]("erasure.file")
	addRulesMethod       = transport.NewMethod[rulesRequest, client.RuleSet]("erasure.add_rules")
	getRulesMethod       = transport.NewMethod[struct{}, client.RuleSet]("erasure.get_rules")
	readHeadMethod       = transport.NewMethod[struct{}, headResponse]("erasure.read_head")
	readDeltaMethod      = transport.NewMethod[deltaRequest, tombstone.Delta]("erasure.read_delta")
	getStatusMethod      = transport.NewMethod[sequenceRequest, statusList]("erasure.get_status")
	listMethod           = transport.NewMethod[listRequest, listResponse]("erasure.list")
	getReceiptsMethod    = transport.NewMethod[sequencesRequest, []*client.Receipt]("erasure.get_receipts")
	recordDownloadMethod = transport.NewMethod[DownloadReport, struct{}]("erasure.record_download")
)

// readPeerDeltaMethod is served by every node from its own tombstone set.
var readPeerDeltaMethod = transport.NewMethod[deltaRequest, tombstone.Delta]("erasure.read_peer_delta")

// idempotencyToken holds the keyed digests of an idempotency key and of its payload.
type idempotencyToken struct {
	Key     []byte `json:"key"`
	Payload []byte `json:"payload"`
	// OrderedPayload, unless it is nil, covers the subjects as they were sent. Records of earlier releases hold that digest.
	OrderedPayload []byte `json:"ordered_payload,omitempty"`
}

func (t *idempotencyToken) hasPayload(stored []byte) bool {
	return bytes.Equal(stored, t.Payload) || t.OrderedPayload != nil && bytes.Equal(stored, t.OrderedPayload)
}

// filing is an erasure request in which digests have replaced the values.
type filing struct {
	Reference string `json:"reference,omitempty"`
	// Keys is sorted and distinct.
	Keys []string `json:"keys"`
	// Digests is the concatenation of the distinct subject digests.
	Digests []byte `json:"digests"`
	// KeylessCount of them are the second digest of a subject, for its value without a key.
	KeylessCount int               `json:"keyless_count,omitempty"`
	Token        *idempotencyToken `json:"token,omitempty"`
}

// fileRequest is a batch of filings. Its Token is random unless the caller gave the batch a key.
type fileRequest struct {
	Token idempotencyToken `json:"token"`
	// AttemptID tells a retry by control.Call from a second call with the same Token.
	AttemptID uint64   `json:"attempt_id"`
	Filings   []filing `json:"filings"`
	Caller    string   `json:"caller"`
	// RuleVersion is the version under which Filings were digested. It is nil in a logged command of an earlier release.
	RuleVersion *uint64 `json:"rule_version,omitempty"`
	// Refusals is set if the caller gave the batch a key.
	Refusals *batchRefusals `json:"refusals,omitempty"`
}

type rulesRequest struct {
	Addition subject.Rules `json:"addition"`
	Caller   string        `json:"caller"`
	// RuleVersion is the version against which the spellings of Addition were resolved. It is nil in a logged command of an earlier release.
	RuleVersion *uint64 `json:"rule_version,omitempty"`
}

// fileOutcome is the result of the file command.
type fileOutcome struct {
	// Sequences has one element for each filing: 0 if its idempotency key has another payload.
	Sequences []uint64 `json:"sequences"`
	// ReplayedThrough is the highest sequence that an earlier call had filed.
	ReplayedThrough uint64 `json:"replayed_through"`
	// RequiredRuleVersion, unless 0, is above fileRequest.RuleVersion. Nothing is filed then.
	RequiredRuleVersion uint64 `json:"required_rule_version,omitempty"`
	// Refusals is set in a replay. Sequences then belongs to the filings of the first call.
	Refusals *batchRefusals `json:"refusals,omitempty"`
}

type fileResponse struct {
	fileOutcome
	// Statuses has one entry for each element of Sequences that is not 0.
	Statuses statusList `json:"statuses"`
}

type headResponse struct {
	Sequence       uint64         `json:"sequence"`
	PartitionCount int            `json:"partition_count"`
	LayoutVersion  layout.Version `json:"layout_version"`
	// A read waits until Discovered has reached BarrierSequence.
	BarrierSequence uint64 `json:"barrier_sequence,omitempty"`
	Discovered      uint64 `json:"discovered,omitempty"`
	// LacksWitnesses is that of waitForRollbackCheck. It acts as an open read barrier.
	LacksWitnesses bool `json:"lacks_witnesses,omitempty"`
}

type sequenceRequest struct {
	Sequence uint64 `json:"sequence"`
}

type deltaRequest struct {
	After uint64 `json:"after"`
	// Wait asks a peer to fetch the next entry itself if it lacks it.
	Wait bool `json:"wait,omitempty"`
}

// statusList holds the statuses of several erasures. Those that wait for the
// same consumers share one element of BlockerSummaries.
type statusList struct {
	Entries          []entryStatus    `json:"entries"`
	BlockerSummaries []blockerSummary `json:"blocker_summaries"`
}

type entryStatus struct {
	Sequence  uint64 `json:"sequence"`
	Reference string `json:"reference,omitempty"`
	// Shift is that of its relocation.
	Shift uint64 `json:"shift,omitempty"`
	// The times are Unix nanoseconds.
	RequestedAt int64 `json:"requested_at"`
	CompletedAt int64 `json:"completed_at,omitempty"`
	client.RemovedRecords
	// BlockerSummaryIndex is -1 for a completed erasure.
	BlockerSummaryIndex int `json:"blocker_summary_index"`
}

type blockerSummary struct {
	Reason        string           `json:"reason"`
	NeedsOperator bool             `json:"needs_operator"`
	Blockers      []client.Blocker `json:"blockers"`
	BlockerCount  int              `json:"blocker_count"`
	// Progress is set only in a statusList with one entry.
	Progress map[string]client.ConsumerProgress `json:"progress,omitempty"`
}

func convertTime(unixNanoseconds int64) time.Time { return time.Unix(0, unixNanoseconds).UTC() }
