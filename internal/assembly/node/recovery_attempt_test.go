package node

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/testsupport/require"
)

func (c *recoveryCluster) requireRefusedRecovery(confirmation string) (nextConfirmation string) {
	c.t.Helper()
	err := c.attemptRecovery("x", func(options *Options) { options.RecoveryConfirmation = confirmation })
	refused, isRefused := errors.AsType[*RefusedRecoveryError](err)
	if !isRefused {
		c.t.Fatalf("a recovery with the confirmation %q returns %v, expected a refusal", confirmation, err)
	}
	return refused.Confirmation
}

func TestRepeatedCommandMakesNoRecoveryThatItsFirstCallHasNot(t *testing.T) {
	runRecoveryCluster(t, controllerRoles, func(t *testing.T, c *recoveryCluster) {
		c.stopNodes("x")
		used := c.requireRefusedRecovery("")
		c.requireRefusedRecovery(used)
		c.stopNodes("y", "z")
		c.requireRefusedRecovery("")
		confirmation := c.requireRefusedRecovery(used)
		for range 2 {
			require.NoError(t, c.attemptRecovery("x", func(options *Options) { options.RecoveryConfirmation = confirmation }))
		}
		c.startNodes("x")
		time.Sleep(40 * time.Second)
		if body := string(c.fetchBody("/api/v1/audit")); strings.Count(body, "controllers.recover") != 1 {
			t.Errorf("the audit log is %s, expected one recovery", body)
		}

		c.stopNodes("x")
		c.requireRefusedRecovery(confirmation)
	})
}
