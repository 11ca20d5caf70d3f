// Package audit keeps the log of who erased, exported, downloaded, attested or
// changed a token, in the control group.
//
// Entries are only appended. An event holds identifiers, counts and token names,
// never a subject value or a query filter (I10).
package audit

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
)

// Action is the kind of an event.
type Action string

// The actions.
const (
	ActionErase               Action = "erasure.request"
	ActionChangeRules         Action = "rules.change"
	ActionDeclareRiderService Action = "rider_service.declare"
	ActionRevokeRiderService  Action = "rider_service.revoke"
	ActionCreateExport        Action = "export.create"
	ActionDeleteExport        Action = "export.delete"
	ActionDownload            Action = "export.download"
	ActionDecommission        Action = "node.decommission"
	ActionAttest              Action = "node.attest"
	ActionRecover             Action = "partition.recover"
	ActionRecoverControllers  Action = "controllers.recover"
	ActionChangeSettings      Action = "settings.change"
	ActionFinalizeUpgrade     Action = "upgrade.finalize"
	ActionCreateToken         Action = "token.create"
	ActionRevokeToken         Action = "token.revoke"
	ActionLimitToken          Action = "token.limit"
	ActionLiftTokenLimit      Action = "token.lift_limit"
	ActionDropService         Action = "service.drop"
	ActionLiftServiceDrop     Action = "service.lift_drop"
	ActionExportLedger        Action = "ledger.export"
	ActionRestoreLedger       Action = "ledger.restore"
	ActionDeclareFreshStart   Action = "ledger.fresh_start"
)

// Event is one entry of the log.
type Event struct {
	// Sequence and Time are set by Append.
	Sequence uint64    `json:"sequence"`
	Time     time.Time `json:"time"`
	Action   Action    `json:"action"`
	// Caller is the name of the token, from api.GetCaller.
	Caller string `json:"caller"`
	// Target is the ID of the erasure, export, node, partition or token, the name of the rider service, or the digest of an ingest rule.
	Target  string            `json:"target"`
	Details map[string]string `json:"details,omitempty"`
}

// The keys in the control group. An event key ends in its big-endian sequence.
const (
	headKey        = "a/head"
	eventKeyPrefix = "a/event/"
)

func getEventKey(sequence uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(eventKeyPrefix), sequence)
}

// Append adds event to the log, atomically with the other writes of tx.
func Append(tx *control.Tx, event Event) error {
	event.Time = tx.Time().UTC()
	return appendEvent(tx, event)
}

// appendEvent stores event under the next sequence.
func appendEvent(tx *control.Tx, event Event) error {
	head, found, err := tx.Get([]byte(headKey))
	if err != nil {
		return fmt.Errorf("read the head of the audit log: %w", err)
	}
	event.Sequence = 1
	if found {
		event.Sequence += binary.BigEndian.Uint64(head)
	}
	if err := tx.SetJSON(getEventKey(event.Sequence), event); err != nil {
		return err
	}
	tx.Set([]byte(headKey), binary.BigEndian.AppendUint64(nil, event.Sequence))
	return nil
}

// maxScanCount bounds the entries that one page examines when a filter rarely matches.
const maxScanCount = 100_000

type listRequest struct {
	// Before is an exclusive upper bound of the sequence.
	Before uint64 `json:"before"`
	Limit  int    `json:"limit"`
	Action Action `json:"action"`
	Target string `json:"target"`
}

type listResponse struct {
	Events []Event `json:"events"`
	// Next is the Before of the next page, or 0.
	Next uint64 `json:"next"`
}

var (
	recordMethod = transport.NewMethod[Event, struct{}]("audit.record")
	listMethod   = transport.NewMethod[listRequest, listResponse]("audit.list")
)

// RegisterService makes a controller serve the log. Call it before group.Start.
func RegisterService(group *control.Group) {
	control.HandleCommand(group, recordMethod, func(tx *control.Tx, event *Event) (*struct{}, error) {
		return &struct{}{}, Append(tx, *event)
	})
	control.HandleRead(group, listMethod, listEvents)
}

// listEvents returns one page, newest first.
func listEvents(reader control.Reader, request *listRequest) (*listResponse, error) {
	response := &listResponse{Events: []Event{}}
	scanCount := 0
	err := control.ScanJSON(reader, getEventKey(0), getEventKey(request.Before), true, func(event *Event) bool {
		if scanCount++; len(response.Events) == request.Limit || scanCount > maxScanCount {
			response.Next = event.Sequence + 1
			return false
		}
		if (request.Action == "" || event.Action == request.Action) && (request.Target == "" || event.Target == request.Target) {
			response.Events = append(response.Events, *event)
		}
		return true
	})
	return response, err
}
