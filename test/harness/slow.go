package harness

import (
	"flag"
	"testing"
)

var runsSlowTests = flag.Bool("slow", false, "also run the slow fault tests")

// SkipUnlessSlow skips t unless the flag -slow is set.
func SkipUnlessSlow(t testing.TB) {
	t.Helper()
	if !*runsSlowTests {
		t.Skip("slow fault test: run it with -slow")
	}
}
