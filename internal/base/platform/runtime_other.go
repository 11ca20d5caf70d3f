//go:build !linux

package platform

// raiseTimerSlack does nothing: only Linux has a timer slack.
func raiseTimerSlack() {}

func readCPUAffinity() func(index int) bool { return func(int) bool { return true } }
