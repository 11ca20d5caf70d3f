package harness

import "syscall"

// newProcessAttributes makes a child receive signal if the test binary dies
// without cleanup, as it does on a test timeout.
func newProcessAttributes(signal syscall.Signal) *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: signal}
}
