package node

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
)

const confirmationLength = 8

// recoveryAttempt is the content of the file datadir.ControlRecovery. A supervisor repeats a
// command that has exited, and no repetition may make a recovery that the first call has not.
type recoveryAttempt struct {
	// Confirmation is the only Options.RecoveryConfirmation that permits another attempt.
	Confirmation string `json:"confirmation"`
	// IsCommitted is set before the control log is changed. The attempt must then be continued.
	IsCommitted  bool            `json:"is_committed,omitempty"`
	IsFinished   bool            `json:"is_finished,omitempty"`
	KeptSequence logpos.Sequence `json:"kept_sequence,omitempty"`
}

// RefusedRecoveryError is an error of RecoverControllers that has left the control group unchanged.
type RefusedRecoveryError struct {
	error
	// Confirmation is the Options.RecoveryConfirmation of the next attempt.
	Confirmation string
}

func (e *RefusedRecoveryError) Unwrap() error { return e.error }

// readRecoveryAttempt returns the zero value if there was none since the node has run.
func (n *node) readRecoveryAttempt() (attempt recoveryAttempt, err error) {
	data, err := platform.ReadFile(n.env.FS, n.getPath(datadir.ControlRecovery))
	if err == nil {
		err = json.Unmarshal(data, &attempt)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return attempt, fmt.Errorf("read %s: %w", n.getPath(datadir.ControlRecovery), err)
	}
	return attempt, nil
}

func (n *node) writeRecoveryAttempt(attempt recoveryAttempt) error {
	data, _ := json.Marshal(attempt) // It holds only text, numbers and booleans.
	return platform.WriteFileAtomically(n.env.FS, n.getPath(datadir.ControlRecovery), data)
}

// beginRecoveryAttempt returns the attempt to make or continue. It uses up n.RecoveryConfirmation.
func (n *node) beginRecoveryAttempt() (recoveryAttempt, error) {
	previous, err := n.readRecoveryAttempt()
	if err != nil || previous.IsCommitted {
		return previous, err
	}
	attempt := previous
	isConfirmed := n.RecoveryConfirmation == previous.Confirmation
	if isConfirmed || previous.Confirmation == "" {
		attempt.Confirmation = rand.Text()[:confirmationLength]
		if err := n.writeRecoveryAttempt(attempt); err != nil {
			return attempt, err
		}
	}
	switch {
	case isConfirmed && n.IsSupervised && n.RecoveryConfirmation == "":
		err = errors.New("a supervisor has started this command, so its flag may have been added long before")
	case isConfirmed:
		return attempt, nil
	case n.RecoveryConfirmation == "":
		err = errors.New("an earlier attempt was refused or interrupted, and this one may be an automatic restart")
	default:
		err = fmt.Errorf("the confirmation %q is not that of the last attempt", n.RecoveryConfirmation)
	}
	return attempt, &RefusedRecoveryError{err, attempt.Confirmation}
}

// endRecoveryAttempts precedes a run of the node, which shows that the flag has been removed.
func (n *node) endRecoveryAttempts() error {
	attempt, err := n.readRecoveryAttempt()
	switch {
	case err != nil:
		n.env.Logger.Warn("ignoring the last attempt to recover the controllers", "error", err)
	case attempt == recoveryAttempt{}:
		return nil
	case attempt.IsCommitted && !attempt.IsFinished:
		return errors.New("the recovery of the controllers was interrupted: run --recover-controllers again")
	}
	return platform.RemoveDirectory(n.env.FS, n.getPath(datadir.ControlRecovery))
}
