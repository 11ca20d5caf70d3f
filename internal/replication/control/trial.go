package control

import (
	"fmt"

	"github.com/torvik/tombline/internal/base/status"
)

// WithTrial returns c as a command that the leader applies and discards before it proposes it. A request at which every
// replica would halt then fails with status.InvalidArgument. That doubles the work of the leader, so it is for the commands
// that merge another copy of the state, whose content no handler can validate.
func (c Command[Request, Response]) WithTrial() Command[Request, Response] {
	c.hasTrial = true
	return c
}

// tryEntry returns an error if the log entry with data would halt the replica in its current state.
func (g *Group) tryEntry(data []byte) (err error) {
	command, err := decodeCommandEntry(data)
	if err != nil {
		return err
	}
	if err := g.acquireDatabase(); err != nil {
		return err
	}
	defer g.users.Done()
	g.applyLock.AcquireUninterruptibly()
	defer g.applyLock.Release()
	tx := &Tx{batch: g.database.NewIndexedBatch(), index: g.appliedIndex + 1, time: command.time}
	defer tx.batch.Close()
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v", cause)
		}
		switch {
		case tx.storageError != nil:
			err = status.Errorf(status.Unavailable, "try command %s: %v", command.name, tx.storageError)
		case isRejection(err):
			err = nil // The entries before it in the log may change that.
		case err != nil:
			err = status.Errorf(status.InvalidArgument, "command %s cannot be applied: %v", command.name, err)
		}
	}()
	return g.commands[command.name](tx, command).err
}
