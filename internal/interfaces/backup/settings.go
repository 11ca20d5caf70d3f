package backup

import (
	"cmp"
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
func (s *Service) ReadRestoredSettings(ctx context.Context) (settings.Values, error) {
	return readRestoredSettings(ctx, s.group)
}

// readRestoredSettings falls back on the last audited changes, since a backup of an earlier release lacks settingsKey.
func readRestoredSettings(ctx context.Context, reader control.Reader) (values settings.Values, err error) {
	if isSaved, err := control.GetJSON(reader, []byte(settingsKey), &values); err != nil || isSaved {
		return values, err
	}
	_, err = audit.ContainsEvent(ctx, reader, func(event *audit.Event) bool {
		if event.Action == audit.ActionChangeSettings {
			// A setting that the event lacks parses as 0.
			retention, _ := time.ParseDuration(event.Details["retention"])
			linkHorizon, _ := time.ParseDuration(event.Details["link_horizon"])
			copyCount, _ := strconv.Atoi(event.Details["storage_copies"])
			values.Retention, values.LinkHorizon, values.StorageCopies = cmp.Or(values.Retention, retention), cmp.Or(values.LinkHorizon, linkHorizon), cmp.Or(values.StorageCopies, copyCount)
		}
		return false
	})
	return values, err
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
			return event.Action == audit.ActionChangeSettings && event.Time.After(savedAt) && event.Details[raise.name] != ""
		})
		if err == nil && !isChanged {
			err = s.registry.ChangeSettings(ctx, &controller.SettingsRequest{SettingsRequest: raise.request, Caller: "offline"})
		}
		if status.Is(err, status.Conflict) {
			s.env.Logger.Error("a higher setting of the backup is not in effect", "setting", raise.name, "error", err)
		} else if err != nil {
			return err
		}
	}
	return nil
}
