//go:build !linux

package platform

import "context"

// AdviseHugePages does nothing outside Linux.
func AdviseHugePages(context.Context) {}

// raiseTimerSlack does nothing: only Linux has a timer slack.
func raiseTimerSlack() {}
