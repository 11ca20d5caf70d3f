//go:build !linux

package harness

import "syscall"

// newProcessAttributes returns nil: only Linux signals a child when its parent dies.
func newProcessAttributes(syscall.Signal) *syscall.SysProcAttr { return nil }
