//go:build !linux

package leanhttp

func hasPeerClosed(uintptr) bool { return false }
