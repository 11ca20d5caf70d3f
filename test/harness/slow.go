package harness

import (
	"flag"
	"testing"
)

var runsSlowTests = flag.Bool("slow", false, "also run the slow tests")

// IsSlowRun reports whether the flag -slow is set.
func IsSlowRun() bool { return *runsSlowTests }

// SkipUnlessSlow skips t unless the flag -slow is set.
func SkipUnlessSlow(t testing.TB) {
	t.Helper()
	if !IsSlowRun() {
		t.Skip("slow test: run it with -slow")
	}
}
