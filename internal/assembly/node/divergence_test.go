package node

import (
	"context"
	"testing"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/replication/multiraft"
)

func TestDivergedControllerStopsOnlyForARequestOfAUser(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for name, isFailureExpected := range map[string]bool{"erasure.file": true, "erasure.complete": false, "erasure.merge_bucket": false} {
		var failure error
		n := &node{env: platform.Env{Fail: func(err error) { failure = err }}}
		// The header of a command starts with its format version and ends in the length of its name.
		entry := multiraft.Entry{Data: append([]byte{0: 1, 17: byte(len(name))}, name...)}
		n.handleControlDivergence(ctx, &multiraft.DivergenceError{Entries: []multiraft.Entry{entry}})
		if (failure != nil) != isFailureExpected {
			t.Errorf("the diverged command %s stops the node with %v, expected a failure: %t", name, failure, isFailureExpected)
		}
	}
}
