package require

import "testing"

// ExpectFailure marks the test of an open bug. violation describes the broken promise, and is nil
// if the promise held. The test is skipped while the bug shows, and fails once it does not,
// so that knownIssue leaves the README together with this call.
func ExpectFailure(t testing.TB, knownIssue string, violation error) {
	t.Helper()
	ExpectIntermittentFailure(t, knownIssue, violation)
	t.Fatalf("the known issue %q did not show: assert the promise, and remove the issue from the README", knownIssue)
}

// ExpectIntermittentFailure is ExpectFailure for a race: it returns if violation is nil.
func ExpectIntermittentFailure(t testing.TB, knownIssue string, violation error) {
	t.Helper()
	if violation != nil {
		t.Skipf("expected failure of the known issue %q: %v", knownIssue, violation)
	}
}
