package leanhttp

import (
	"context"
	"net"
	"syscall"
)

type socketKey struct{}

// withSocket returns a context for the requests of socket.
func withSocket(ctx context.Context, socket net.Conn) context.Context {
	if wrapper, isWrapper := socket.(interface{ NetConn() net.Conn }); isWrapper {
		socket = wrapper.NetConn()
	}
	return context.WithValue(ctx, socketKey{}, socket)
}

// HasClientClosed reports whether the request with ctx is cancelled, or its client has closed a connection
// of a Server. It asks the kernel, because no goroutine may have read the end of the connection yet.
func HasClientClosed(ctx context.Context) (isClosed bool) {
	if socket, hasDescriptor := ctx.Value(socketKey{}).(syscall.Conn); hasDescriptor {
		if raw, err := socket.SyscallConn(); err == nil && raw.Control(func(descriptor uintptr) { isClosed = hasPeerClosed(descriptor) }) != nil {
			return true
		}
	}
	return isClosed || ctx.Err() != nil
}
