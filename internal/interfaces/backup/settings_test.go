package backup

import (
	"errors"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/audit"
	"github.com/torvik/tombline/internal/testsupport/controltest"
)

func TestBackupWithoutSettingsYieldsItsLastAuditedChanges(t *testing.T) {
	var actual settings.Values
	controltest.RunFirstCommand(t, func(tx *control.Tx) (err error) {
		for _, details := range []map[string]string{{"retention": "100h", "storage_copies": "3"}, {"retention": "2160h", "previous_retention": "100h"}, {"window": "2h"}} {
			err = errors.Join(err, audit.Append(tx, audit.Event{Action: audit.ActionChangeSettings, Details: details}))
		}
		if err == nil {
			actual, err = readRestoredSettings(t.Context(), tx)
		}
		return err
	})
	if expected := (settings.Values{Retention: 2160 * time.Hour, StorageCopies: 3}); actual != expected {
		t.Errorf("the settings are %+v, expected %+v", actual, expected)
	}
}
