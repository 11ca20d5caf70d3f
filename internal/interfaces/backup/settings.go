package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"strconv"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/audit"
	"github.com/torvik/tombline/internal/roles/controller"
	"github.com/torvik/tombline/internal/roles/erasure/restore"
)

// settingsKey holds the settings.Values of the cluster in a backup. It is among the keys
// of the ledger, which every release copies without knowing them.
const settingsKey = "e/settings"

// raiseCaller is the caller in the audit event of a setting that an added backup has raised.
const raiseCaller = "offline"

// scanLedger visits the section of the ledger, which ends with the committed settings.
func (s *Service) scanLedger(reader control.Reader, visit func(control.Pair) error) error {
	if err := restore.ScanBackup(reader, func(pair control.Pair) error {
		if string(pair.Key) == settingsKey {
			return nil // It is that of an earlier restore.
		}
		return visit(pair)
	}); err != nil {
		return err
	}
	// The settings of a superseded controller are adopted with its map, which tells their age.
	committed, err := controller.ReadSettings(reader)
	if err != nil || !committed.IsFinal || s.isSuperseded {
		return err
	}
	encoded, _ := json.Marshal(committed.Values) // It holds only numbers and text.
	return visit(control.Pair{Key: []byte(settingsKey), Value: encoded})
}

// ReadRestoredSettings implements controller.Ledger.
func (s *Service) ReadRestoredSettings() (values settings.Values, err error) {
	_, err = control.GetJSON(s.group, []byte(settingsKey), &values)
	return values, err
}

// auditedSettings supplies settingsKey for a backup of an earlier release, from its last audited changes.
type auditedSettings struct {
	values settings.Values
	// isComplete is set if the backup needs no further pair.
	isComplete bool
}

// completeBlock must be called with each block of the backup in order, and returns the block to restore.
func (a *auditedSettings) completeBlock(block []byte, isLast bool) []byte {
	if a.isComplete {
		return block
	}
	pairs, _ := decodePairs(block) // The command rejects a malformed block.
	for _, pair := range pairs {
		if string(pair.Key) == settingsKey {
			a.isComplete = true
			return block
		}
		var event audit.Event
		if !bytes.HasPrefix(pair.Key, []byte(audit.KeyPrefix)) || !bytes.Contains(pair.Value, []byte(audit.ActionChangeSettings)) ||
			json.Unmarshal(pair.Value, &event) != nil || event.Action != audit.ActionChangeSettings {
			continue
		}
		// A setting that the event lacks parses as 0.
		retention, _ := time.ParseDuration(event.Details["retention"])
		linkHorizon, _ := time.ParseDuration(event.Details["link_horizon"])
		copyCount, _ := strconv.Atoi(event.Details["storage_copies"])
		a.values.Retention, a.values.LinkHorizon = cmp.Or(retention, a.values.Retention), cmp.Or(linkHorizon, a.values.LinkHorizon)
		a.values.StorageCopies = cmp.Or(copyCount, a.values.StorageCopies)
	}
	if !isLast || a.values == (settings.Values{}) {
		return block
	}
	// The pairs of the ledger come first in a block.
	encoded, _ := json.Marshal(a.values) // It holds only numbers and text.
	return append(codec.AppendSized(codec.AppendSized(nil, []byte(settingsKey)), encoded), block...)
}

// raiseSettings gives a formed cluster the higher settings in block, if it has any, except
// those that an operator has changed after savedAt. Lower ones would delete records.
func (s *Service) raiseSettings(ctx context.Context, block []byte, savedAt time.Time) error {
	pairs, _ := decodePairs(block) // The command rejects a malformed block.
	index := slices.IndexFunc(pairs, func(pair control.Pair) bool { return string(pair.Key) == settingsKey })
	var saved settings.Values
	if index < 0 || json.Unmarshal(pairs[index].Value, &saved) != nil {
		return nil
	}
	current, err := controller.ReadSettings(s.group)
	if err != nil {
		return err
	}
	for _, raise := range []struct {
		name     string
		isHigher bool
		request  client.SettingsRequest
	}{
		{"retention", saved.Retention > current.Retention, client.SettingsRequest{Retention: saved.Retention.String()}},
		{"link_horizon", saved.LinkHorizon > current.LinkHorizon, client.SettingsRequest{LinkHorizon: saved.LinkHorizon.String()}},
		{"storage_copies", saved.StorageCopies > current.StorageCopies, client.SettingsRequest{StorageCopies: &saved.StorageCopies}},
	} {
		if !raise.isHigher {
			continue
		}
		isChanged, err := audit.ContainsEvent(ctx, s.group, func(event *audit.Event) bool {
			return event.Action == audit.ActionChangeSettings && event.Caller != raiseCaller && event.Time.After(savedAt) && event.Details[raise.name] != ""
		})
		if err == nil && !isChanged {
			err = s.registry.ChangeSettings(ctx, &controller.SettingsRequest{SettingsRequest: raise.request, Caller: raiseCaller})
		}
		if status.Is(err, status.Conflict) {
			s.env.Logger.Error("a higher setting of the backup is not in effect", "setting", raise.name, "error", err)
		} else if err != nil {
			return err
		}
	}
	return nil
}
