//go:build !linux

package platform

// raiseTimerSlack does nothing: only Linux has a timer slack.
func raiseTimerSlack() {}
