// Package require holds the assertions that the tests of several packages share.
// Only tests import it. Each function ends the test when its condition does not hold.
package require

import (
	"testing"
	"time"
)

// NoError fails t if err is not nil.
func NoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// WaitUntil evaluates condition at each pollInterval until it is true, and fails t after timeout.
func WaitUntil(t testing.TB, timeout, pollInterval time.Duration, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout of %v while waiting until %s", timeout, description)
		}
	}
}

// Equal ends the test unless actual equals expected.
func Equal[T comparable](t testing.TB, expected, actual T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("got %v, expected %v", actual, expected)
	}
}
