//go:build !linux

package platform

import (
	"io"
	"net"
)

// NewSocketStream returns socket.
func NewSocketStream(socket net.Conn) io.ReadWriter { return socket }
