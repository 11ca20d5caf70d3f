package backup

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/roles/audit"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func encodeBlock(t *testing.T, key string, value any) []byte {
	encoded, err := json.Marshal(value)
	require.NoError(t, err)
	return codec.AppendSized(codec.AppendSized(nil, []byte(key)), encoded)
}

func TestBackupWithoutSettingsYieldsItsLastAuditedChanges(t *testing.T) {
	for _, hasSettings := range []bool{false, true} {
		audited := auditedSettings{isComplete: hasSettings}
		if hasSettings {
			audited.completeBlock(encodeBlock(t, settingsKey, settings.Values{Retention: time.Hour}), false)
		}
		changes := []map[string]string{{"retention": "3000h", "storage_copies": "3"}, {"retention": "2160h", "previous_retention": "3000h"}, {"window": "2h"}}
		for index, details := range changes {
			block, isLast := encodeBlock(t, "a/event/1", audit.Event{Action: audit.ActionChangeSettings, Details: details}), index == len(changes)-1
			expected := block
			if isLast && !hasSettings {
				expected = append(encodeBlock(t, settingsKey, settings.Values{Retention: 2160 * time.Hour, StorageCopies: 3}), block...)
			}
			if actual := audited.completeBlock(block, isLast); !bytes.Equal(actual, expected) {
				t.Errorf("block %d with hasSettings = %v is %q, expected %q", index, hasSettings, actual, expected)
			}
		}
	}
}

// Release 0.4.0 exports the settingsKey that an earlier restore has left, and appends older events of an added backup to its audit log.
func TestBackupOfAnEarlierReleaseYieldsTheLatestChangeOfEachSetting(t *testing.T) {
	encodeChange := func(seconds int64, details map[string]string) []byte {
		return encodeBlock(t, "a/event/1", audit.Event{Time: time.Unix(seconds, 0), Action: audit.ActionChangeSettings, Details: details})
	}
	later := encodeChange(2, map[string]string{"retention": "300h"})
	earlier := encodeChange(1, map[string]string{"retention": "200h", "storage_copies": "3"})
	copied := encodeBlock(t, settingsKey, settings.Values{Retention: 100 * time.Hour})
	for _, prefix := range [][]byte{nil, copied} {
		var audited auditedSettings
		expected := slices.Concat(encodeBlock(t, settingsKey, settings.Values{Retention: 300 * time.Hour, StorageCopies: 3}), later, earlier)
		if actual := audited.completeBlock(slices.Concat(prefix, later, earlier), true); !bytes.Equal(actual, expected) {
			t.Errorf("the block with the prefix %q is %q, expected %q", prefix, actual, expected)
		}
	}
}
