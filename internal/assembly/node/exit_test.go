package node

import (
	"context"
	"errors"
	"testing"

	"github.com/torvik/tombline/internal/roles/membership"
)

func TestShutdownHidesEveryErrorButADecommission(t *testing.T) {
	for runError, expected := range map[error]error{
		context.Canceled:             nil,
		membership.ErrRestart:        nil,
		membership.ErrDecommissioned: membership.ErrDecommissioned,
	} {
		if mustExit, err := decideExit(true, runError, nil); !mustExit || !errors.Is(err, expected) {
			t.Errorf("decideExit(true, %v, nil) = %t, %v, expected true, %v", runError, mustExit, err, expected)
		}
	}
}
