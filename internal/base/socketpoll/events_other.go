//go:build !linux

package socketpoll

import (
	"errors"
	"net"
)

// eventQueue cannot be created here, so no socket is ever detached.
type eventQueue struct{}

func newEventQueue() (*eventQueue, error) { return nil, errors.ErrUnsupported }

func (*eventQueue) close() {}

func (*eventQueue) addDuplicate(*net.TCPConn, int32) (int, error) { return 0, errors.ErrUnsupported }

func (*eventQueue) remove(int) {}

func (*eventQueue) forEachEvent(func(int32, bool)) int { return 0 }

func receiveBytes(int, []byte) (int, error) { return 0, errors.ErrUnsupported }

func sendBytes(int, []byte) (int, error) { return 0, errors.ErrUnsupported }
