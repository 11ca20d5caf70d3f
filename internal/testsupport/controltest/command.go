package controltest

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

// RunFirstCommand calls apply as the first command of a new control group, and fails t if it returns an error.
func RunFirstCommand(t *testing.T, apply func(*control.Tx) error) {
	synctest.Test(t, func(t *testing.T) {
		method := transport.NewMethod[struct{}, struct{}]("test")
		var applyError error
		client := Start(t, simnet.New(1), func(group *control.Group) {
			control.HandleCommand(group, method, func(tx *control.Tx, request *struct{}) (*struct{}, error) {
				applyError = apply(tx)
				return request, nil
			})
		})
		_, err := control.Call(t.Context(), client, method, &struct{}{})
		require.NoError(t, errors.Join(err, applyError))
	})
}
