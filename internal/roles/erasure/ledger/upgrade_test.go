package ledger

import (
	"errors"
	"testing"

	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/testsupport/controltest"
)

func TestUpgradeWaitsForARestore(t *testing.T) {
	controltest.RunFirstCommand(t, func(tx *control.Tx) error {
		err := errors.Join(tx.SetJSON([]byte("m/header"), map[string]int{"cluster_id": 1}), WriteValue(tx, []byte(StateKey), State{IsRestoring: true}))
		if request, err := prepareUpgrade(tx, subject.MatcherVersion); !errors.Is(err, ErrRestoring) {
			t.Errorf("prepareUpgrade = %+v, %v during a restore, expected %v", request, err, ErrRestoring)
		}
		return err
	})
}
