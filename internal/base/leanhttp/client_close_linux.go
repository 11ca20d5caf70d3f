package leanhttp

import "golang.org/x/sys/unix"

func hasPeerClosed(descriptor uintptr) bool {
	// poll returns EINTR only if no descriptor is ready.
	readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
	return readyCount > 0
}
