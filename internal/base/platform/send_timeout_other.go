//go:build !linux

package platform

import (
	"net"
	"time"
)

// SetSendTimeout does nothing: only Linux has this timeout.
func SetSendTimeout(*net.TCPConn, time.Duration) error { return nil }
