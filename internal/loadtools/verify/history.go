// Package verify records what clients send to a cluster and get back, and checks
// that record against the promises in docs/guarantees.md.
//
// It is independent of the server: it uses the public API, and the result of
// "tombline inspect" through a callback. It touches no file and opens no
// connection of its own, and all its timers come from package time, so it runs
// inside a testing/synctest bubble.
//
// A Recorder owns its batches and subjects. Instants are compared only within
// one History. Histories are related to each other by ledger sequences, erasure
// IDs and log positions alone.
package verify

import (
	"fmt"
	"math"
	"net/http"
	"time"

	"github.com/torvik/tombline/client"
)

// HistoryVersion is the version of the JSON form of a History.
const HistoryVersion = 1

// Instant is a reading of a Recorder's monotonic clock, in nanoseconds since its
// creation. No two readings are equal.
type Instant = time.Duration

// never is the Instant of an event that did not happen.
const never Instant = math.MaxInt64

// History is everything that one Recorder sent and received.
type History struct {
	Version int    `json:"version"`
	Name    string `json:"name"`
	// Epoch is the wall time of Instant 0 and the origin of the event times. Only a
	// LedgerLoss is compared with it.
	Epoch      time.Time   `json:"epoch"`
	Batches    []Batch     `json:"batches"`
	Operations []Operation `json:"operations"`
	// SubjectsPerAlias is Config.SubjectsPerAlias.
	SubjectsPerAlias int `json:"subjects_per_alias,omitempty"`
	// HasLateAliases is Config.HasLateAliases.
	HasLateAliases bool `json:"late_aliases,omitempty"`
	// MergedKeyCount aliases, from the second on, were subject keys before they became aliases.
	MergedKeyCount int `json:"merged_key_count,omitempty"`
	// LinkHorizon is Config.LinkHorizon.
	LinkHorizon time.Duration `json:"link_horizon,omitempty"`
	// RaisedLinkHorizon and SpansUpgrade are those of Config.
	RaisedLinkHorizon time.Duration `json:"raised_link_horizon,omitempty"`
	SpansUpgrade      bool          `json:"spans_upgrade,omitempty"`
	// NotUpgradedAt is the start of the last read of the rules that preceded that upgrade, or 0.
	NotUpgradedAt Instant `json:"not_upgraded_at,omitempty"`
	// LinksLostBefore is the end of the last recovery that has reported lost links. The
	// batches that were sent before it need not link. A Recorder leaves it 0.
	LinksLostBefore Instant `json:"links_lost_before,omitempty"`
	// TracesWithLostLinks, unless nil, limits LinksLostBefore to the traces that it contains.
	TracesWithLostLinks map[int]bool `json:"traces_with_lost_links,omitzero"`
	// Retention and ExpiryDelay are those of Config.
	Retention   time.Duration `json:"retention,omitempty"`
	ExpiryDelay time.Duration `json:"expiry_delay,omitempty"`
	// keptSubjects holds the subjects whose tombstone has outlived a LedgerLoss.
	keptSubjects map[int]subjectFacts
}

// MayHaveLostLinks reports whether a recovery can have lost a link of the trace of record id that was sent at sentAt.
func (h *History) MayHaveLostLinks(id RecordID, sentAt Instant) bool {
	trace := h.Batches[id.batchIndex()].getContext(id.ordinal()).Trace
	return sentAt < h.LinksLostBefore && (h.TracesWithLostLinks == nil || h.TracesWithLostLinks[trace])
}

// noSubject is the subject index of a record that names nobody.
const noSubject = -1

// Batch describes one payload. Its index in History.Batches identifies it.
type Batch struct {
	// IngestID is empty for a batch that is sent without one. Batches that share
	// an ID conflict.
	IngestID string `json:"ingest_id,omitempty"`
	Signal   string `json:"signal"`
	// Subjects holds the subject index of the rider of each record.
	Subjects []int `json:"subjects"`
	// Contexts is parallel to Subjects. Missing elements are zero.
	Contexts []Context `json:"contexts,omitempty"`
	// LogRecoveryCount is the number of log recoveries that may have lost its idempotency record.
	// After each, one retry can store it again, which counts and receipts include. A Recorder leaves it 0.
	LogRecoveryCount int `json:"log_recovery_count,omitempty"`
	// DropsLostBefore is the end of the last recovery of a log that may have held its drop counts.
	DropsLostBefore Instant `json:"drops_lost_before,omitempty"`
	// OmissibleOrdinals lists the records that a retry after the loss of the batch may have rejected as possibly erased. A Recorder leaves it empty.
	OmissibleOrdinals []int `json:"omissible_ordinals,omitempty"`
}

// Context relates a record to other records and subjects.
type Context struct {
	// Trace numbers the traces from 1. It is 0 for the zero trace ID and for a data point.
	Trace int `json:"trace,omitempty"`
	// ReferencedTrace, unless 0, is the trace of a span link or an exemplar.
	ReferencedTrace int `json:"referenced_trace,omitempty"`
	// Session, unless 0, is the subject index of a session that the record names.
	Session int `json:"session,omitempty"`
	// IsKeyless is set if the record mentions its rider without a key.
	IsKeyless bool `json:"keyless,omitempty"`
	// IsMention is set if the record has its rider as a mention of SubjectKey, which an identity in its trace vetoes.
	IsMention bool `json:"mention,omitempty"`
	// HasDriver is set if the record has the attribute that a KindOtherParty marks.
	HasDriver bool `json:"driver,omitempty"`
	// IsMalformed is set if ingest must reject the record, which still links its trace.
	IsMalformed bool `json:"malformed,omitempty"`
}

func (b *Batch) getContext(ordinal int) Context {
	if ordinal >= len(b.Contexts) {
		return Context{}
	}
	return b.Contexts[ordinal]
}

// listSubjects returns the indexes of the subjects that occur in a record.
func (b *Batch) listSubjects(ordinal int) (subjectIndexes []int) {
	if rider := b.Subjects[ordinal]; rider != noSubject {
		subjectIndexes = append(subjectIndexes, rider)
	}
	if session := b.getContext(ordinal).Session; session != 0 {
		subjectIndexes = append(subjectIndexes, session)
	}
	return subjectIndexes
}

// maxBatchSize bounds the records of a Batch.
const maxBatchSize = 32

// RecordID is the batch index times maxBatchSize, plus the ordinal in the batch.
type RecordID int

func newRecordID(batchIndex, ordinal int) RecordID {
	return RecordID(batchIndex*maxBatchSize + ordinal)
}

func (id RecordID) batchIndex() int { return int(id) / maxBatchSize }
func (id RecordID) ordinal() int    { return int(id) % maxBatchSize }

func (id RecordID) String() string { return fmt.Sprintf("%d.%d", id.batchIndex(), id.ordinal()) }

// Selector is the set of records that a read asks for.
type Selector struct {
	Signal string `json:"signal"`
	// FirstBatch is inclusive and EndBatch exclusive.
	FirstBatch int `json:"first_batch"`
	EndBatch   int `json:"end_batch"`
	// Subject is a subject index, or noSubject to select every record.
	Subject int `json:"subject"`
	// StartTime (inclusive) and EndTime (exclusive) are event times relative to
	// History.Epoch. They apply unless they are equal.
	StartTime time.Duration `json:"start_time,omitempty"`
	EndTime   time.Duration `json:"end_time,omitempty"`
	// Trace, unless 0, selects the records with that Context.Trace.
	Trace int `json:"trace,omitempty"`
	// IsErrorOnly selects the spans with the status error.
	IsErrorOnly bool `json:"error_only,omitempty"`
}

// Kind is the kind of an Operation.
type Kind string

// The kinds of operations.
const (
	KindIngest Kind = "ingest"
	KindErase  Kind = "erase"
	// KindEraseConflict reuses the idempotency key of an erasure with another reference.
	KindEraseConflict Kind = "erase_conflict"
	KindStatus        Kind = "erasure_status"
	KindList          Kind = "erasure_list"
	KindDrops         Kind = "drop_count"
	KindReceipt       Kind = "receipt"
	// KindPage is one request of a search, and KindQuery all its pages together.
	KindPage         Kind = "query_page"
	KindQuery        Kind = "query"
	KindCount        Kind = "count"
	KindTrace        Kind = "trace_lookup"
	KindExportCreate Kind = "export_create"
	KindExportStatus Kind = "export_status"
	KindExportDelete Kind = "export_delete"
	KindDownload     Kind = "download"
	// With a Selector.Subject, KindLokiQuery and KindPrometheusQuery find only the records that have it as a label.
	KindLokiQuery       Kind = "loki_query"
	KindLokiCount       Kind = "loki_count"
	KindPrometheusQuery Kind = "prometheus_query"
	// KindHistogram is a count by service and time bucket, which needs no attribute of a record.
	KindHistogram Kind = "histogram"
	// KindErasedCount counts the records of the subject of a listed erasure, whichever recorder filed it.
	KindErasedCount Kind = "erased_count"
	// KindRuleChange adds the alias of Operation.Subject to the matching rules.
	KindRuleChange Kind = "rule_change"
	// KindOtherParty marks the key of Context.HasDriver as another party's.
	KindOtherParty Kind = "other_party"
	// KindHorizonRaise sets History.RaisedLinkHorizon.
	KindHorizonRaise Kind = "horizon_raise"
	// KindUpgrade is the first read of the rules after the scan of the upgrade to cluster version 3.
	KindUpgrade Kind = "upgrade"
	// KindRevision is the content of all parts that one ready status listed. It has
	// the instants of that status request.
	KindRevision Kind = "export_revision"
	// KindAbsence is an interval in which a node was certainly not running or not reachable.
	KindAbsence Kind = "absence"
	// KindAudit searches a disk for erased subjects, and KindControlAudit for retained ones.
	KindAudit        Kind = "audit"
	KindControlAudit Kind = "control_audit"
	// KindFinish is the wait, after the last fault, for every open operation.
	KindFinish Kind = "finish"
)

// ErasureState is what an answer said about one erasure.
type ErasureState struct {
	ID          string `json:"id"`
	Sequence    uint64 `json:"sequence"`
	IsCompleted bool   `json:"completed,omitempty"`
}

// Operation is one request and its outcome. Kind decides which fields are set.
type Operation struct {
	Kind Kind `json:"kind"`
	// Node is the URL or gRPC target that was called, or the name of an absent or audited node.
	Node  string  `json:"node,omitempty"`
	Start Instant `json:"start"`
	End   Instant `json:"end"`
	// Status is the HTTP status, or 0 if no whole answer arrived. A request with
	// status 0 or 503 may take effect at any later time.
	Status int    `json:"status"`
	Error  string `json:"error,omitempty"`
	// Defect describes an answer that is wrong whatever else happened, such as a
	// record with other content than was sent.
	Defect string `json:"defect,omitempty"`

	Batch         int    `json:"batch,omitempty"`
	Position      string `json:"position,omitempty"`
	IsGRPC        bool   `json:"grpc,omitempty"`
	IsReplayed    bool   `json:"replayed,omitempty"`
	RejectedCount int    `json:"rejected_count,omitempty"`
	// KeepsDrops exempts the attempt from Batch.DropsLostBefore. A Recorder leaves it false.
	KeepsDrops bool `json:"keeps_drops,omitempty"`
	// MayStoreAgain is set if a loss has freed the ID, so that the attempt can start a new retention. A Recorder leaves it false.
	MayStoreAgain bool `json:"may_store_again,omitempty"`
	// Digest identifies the body of an ingest answer, a receipt or a part.
	Digest string `json:"digest,omitempty"`

	Subject  int            `json:"subject,omitempty"`
	Erasures []ErasureState `json:"erasures,omitempty"`
	// IsListHead is set if a KindList asked for the newest erasures of any state.
	IsListHead bool `json:"list_head,omitempty"`
	// DownloadedExports and UncheckedExports hold the export IDs in a receipt.
	DownloadedExports []string `json:"downloaded_exports,omitempty"`
	UncheckedExports  []string `json:"unchecked_exports,omitempty"`
	// Removed is the count of a receipt.
	Removed client.RemovedRecords `json:"removed,omitzero"`
	// Count is a drop count, or the match count of an audit or a KindErasedCount.
	Count int `json:"count,omitempty"`
	// HeadSequence, unless it is 0, is the newest erasure's sequence as read during
	// an absence. Erasures holds what was read later in the same absence.
	HeadSequence uint64 `json:"head_sequence,omitempty"`

	Selector *Selector  `json:"selector,omitempty"`
	Records  []RecordID `json:"records,omitempty"`
	// BatchCounts maps a batch index to its number of counted records.
	BatchCounts       map[int]int `json:"batch_counts,omitempty"`
	MissingPartitions []uint32    `json:"missing_partitions,omitempty"`
	// BucketCounts maps the start of a time bucket, in Unix seconds, to its number of
	// records. If StepSeconds is 0, the only bucket is 0.
	BucketCounts map[int64]int `json:"bucket_counts,omitempty"`
	StepSeconds  int64         `json:"step_seconds,omitempty"`

	Export      string `json:"export,omitempty"`
	ExportState string `json:"export_state,omitempty"`
	Revision    int    `json:"revision,omitempty"`
	Part        string `json:"part,omitempty"`
}

func (o *Operation) isSuccess() bool { return o.Status/100 == 2 }

// isUnknown reports whether the request may or may not take effect.
func (o *Operation) isUnknown() bool {
	return o.Status == 0 || o.Status == http.StatusServiceUnavailable
}
