package transport

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/torvik/tombline/internal/base/status"
)

var (
	errClosed       = errors.New("the transport is closed")
	errIdle         = errors.New("the connection was idle")
	errUnresponsive = errors.New("the peer does not answer pings")
	errOtherNode    = errors.New("another node answers")
	errProtocol     = errors.New("protocol violation")
)

// unreachableError is a status.Unavailable that no handler returned.
type unreachableError struct {
	cause error
	// wasSent is set if the request may have left this node.
	wasSent bool
	// isOtherNode and isOtherCluster are set if such a node answers at the address of the callee.
	isOtherNode, isOtherCluster    bool
	isUnknownMethod, isUnsupported bool
	isSilent                       bool
}

func (e unreachableError) Error() string { return e.cause.Error() }
func (e unreachableError) Unwrap() error { return e.cause }

func newUnreachableError(target Target, cause error) unreachableError {
	return unreachableError{
		cause:       status.Errorf(status.Unavailable, "node %s is unreachable: %v", target, cause),
		isOtherNode: errors.Is(cause, errOtherNode), isUnsupported: errors.Is(cause, errUnsupported), isSilent: errors.Is(cause, errUnresponsive),
	}
}

// newOtherClusterError describes a frame of the kind frameOtherCluster with payload.
func newOtherClusterError(target Target, clusterID uint64, payload []byte) error {
	if len(payload) < 8 || binary.LittleEndian.Uint64(payload) == 0 {
		return newUnreachableError(target, errors.New("it has not joined a cluster yet"))
	}
	err := newUnreachableError(target, fmt.Errorf("it runs cluster %016x, but the data directory of this node belongs to cluster %016x", binary.LittleEndian.Uint64(payload), clusterID))
	err.isOtherCluster = true
	return err
}

// IsOtherCluster reports whether err is that of a callee which belongs to another cluster than the caller.
func IsOtherCluster(err error) bool {
	unreachable, _ := errors.AsType[unreachableError](err)
	return unreachable.isOtherCluster
}

// IsUnsupportedVersion reports whether err is that of a callee with a cluster version that the caller does not support.
func IsUnsupportedVersion(err error) bool {
	unreachable, _ := errors.AsType[unreachableError](err)
	return unreachable.isUnsupported
}

// IsOtherNode reports whether err is that of a callee whose address a node with another ID has taken.
func IsOtherNode(err error) bool {
	unreachable, _ := errors.AsType[unreachableError](err)
	return unreachable.isOtherNode
}

// newAbandonedErrorLocked returns the error of the pending calls of c.
func (c *connection) newAbandonedErrorLocked(cause error) error {
	err := newUnreachableError(c.route.target, cause)
	err.wasSent = c.monitor.isEstablished
	// Both ends of a link that is cut one way reach deadPeerTimeout together, and the reset by the peer can come first.
	err.isSilent = err.isSilent || c.monitor.silence >= deadPeerTimeout-messageProbeInterval
	return err
}

func newUnknownMethodError(target Target, name string) error {
	err := newUnreachableError(target, fmt.Errorf("it does not serve method %s", name))
	err.isUnknownMethod = true
	return err
}

// IsUnknownMethod reports whether err is that of a running callee without a handler, such as one that is starting.
func IsUnknownMethod(err error) bool {
	unreachable, _ := errors.AsType[unreachableError](err)
	return unreachable.isUnknownMethod
}

// IsUnreachable reports whether a call failed without an answer from its
// handler: the callee is down, paused or cut off, has another ID or cluster, or does not
// serve the method. Such an error has the code status.Unavailable.
func IsUnreachable(err error) bool {
	_, ok := errors.AsType[unreachableError](err)
	return ok
}

// IsSilent reports whether err is that of a callee which has not answered pings. A further call may wait as long again.
func IsSilent(err error) bool {
	unreachable, _ := errors.AsType[unreachableError](err)
	return unreachable.isSilent
}

// IsOutcomeUnknown reports whether err is that of an unreachable callee whose
// handler may have run, or may still run.
func IsOutcomeUnknown(err error) bool {
	unreachable, _ := errors.AsType[unreachableError](err)
	return unreachable.wasSent
}

// newContextError returns a status.Unavailable that also wraps contextError.
func newContextError(target Target, name string, contextError error) error {
	return fmt.Errorf("%w: %w", status.Errorf(status.Unavailable, "call %s on node %s", name, target), contextError)
}

func encodeError(err error) []byte {
	encoded, _ := json.Marshal(status.FromError(err)) // A status.Error holds only strings and a number.
	return encoded
}

func decodeError(encoded []byte) error {
	decoded := new(status.Error)
	if err := json.Unmarshal(encoded, decoded); err != nil {
		return status.Errorf(status.Unavailable, "decode the error of a peer: %v", err)
	}
	return decoded
}
