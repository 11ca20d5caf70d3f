package controller

import (
	"context"

	"github.com/torvik/tombline/internal/audit"
)

// recoveryGap exceeds the number of registry changes and epochs that a surviving
// controller can have missed. Skipping it keeps their numbers from being reused.
const recoveryGap = 1 << 24

// RecoverRegistry follows control.Group.Recover on the leader. It moves every
// counter beyond those of the lost controllers, and makes each node that holds
// an earlier map restart and fetch the whole map again.
func (s *Service) RecoverRegistry(ctx context.Context) error {
	return s.update(ctx, func(d *draft) error {
		d.Header.MapVersion += recoveryGap
		d.Header.NextEpoch += recoveryGap
		d.Header.RecoveredMapVersion = d.Header.MapVersion
		d.AuditEvent = &audit.Event{Action: audit.ActionRecoverControllers, Caller: "offline", Target: s.localID.String()}
		return nil
	})
}
