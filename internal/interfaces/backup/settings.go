package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"
	"strconv"
	"time"

	"github.com/torvik/tombline/client"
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

// auditedSettings supplies settingsKey for a backup of an earlier release, from its latest audited changes.
type auditedSettings struct {
	// latestChanges has the latest event with each detail. An added backup appends older events, so their order does not tell.
	latestChanges map[string]*audit.Event
	// isComplete is set if the backup needs no further pair.
	isComplete bool
}

// completeBlock must be called with each block of the backup in order, and returns the block to restore.
func (a *auditedSettings) completeBlock(block []byte, isLast bool) []byte {
	if a.isComplete {
		return block
	}
	pairs, err := decodePairs(block)
	if err != nil {
		return block // The command rejects it.
	}
	pairs = slices.DeleteFunc(pairs, func(pair control.Pair) bool { return string(pair.Key) == settingsKey })
	for _, pair := range pairs {
		a.recordChange(pair)
	}
	if values := a.parseValues(); isLast && values != (settings.Values{}) {
		// The pairs of the ledger come first in a block.
		encoded, _ := json.Marshal(values) // It holds only numbers and text.
		pairs = slices.Insert(pairs, 0, control.Pair{Key: []byte(settingsKey), Value: encoded})
	}
	completed := make([]byte, 0, len(block))
	for _, pair := range pairs {
		completed = appendPair(completed, pair)
	}
	return completed
}

// recordChange ignores a pair that is no audited change of settings.
func (a *auditedSettings) recordChange(pair control.Pair) {
	if !bytes.HasPrefix(pair.Key, []byte(audit.KeyPrefix)) || !bytes.Contains(pair.Value, []byte(audit.ActionChangeSettings)) {
		return
	}
	var event audit.Event
	if json.Unmarshal(pair.Value, &event) != nil || event.Action != audit.ActionChangeSettings {
		return
	}
	if a.latestChanges == nil {
		a.latestChanges = map[string]*audit.Event{}
	}
	for name := range event.Details {
		if latest := a.latestChanges[name]; latest == nil || !event.Time.Before(latest.Time) {
			a.latestChanges[name] = &event
		}
	}
}

// parseValues returns 0 for a setting without a change.
func (a *auditedSettings) parseValues() (values settings.Values) {
	getText := func(name string) string {
		if event := a.latestChanges[name]; event != nil {
			return event.Details[name]
		}
		return ""
	}
	values.Retention, _ = time.ParseDuration(getText("retention"))
	values.LinkHorizon, _ = time.ParseDuration(getText("link_horizon"))
	values.StorageCopies, _ = strconv.Atoi(getText("storage_copies"))
	return values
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
