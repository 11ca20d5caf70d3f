package diskspace

import (
	"sync"
	"time"
)

// MinErrorAge is how long an operation must fail without a success until its error counts as lasting.
const MinErrorAge = 3 * time.Second

// ErrorTracker records the disk operations of one replica that fail and are retried.
// The zero value is ready for use, and a nil tracker records nothing.
type ErrorTracker struct {
	mutex    sync.Mutex
	failures map[string]failure
}

type failure struct {
	err       error
	startedAt time.Time
}

// RecordResult records the last attempt of operation. An err of nil ends its run of failures.
func (t *ErrorTracker) RecordResult(operation string, err error) {
	if t == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err == nil {
		delete(t.failures, operation)
		return
	}
	current, isFailing := t.failures[operation]
	if !isFailing {
		current.startedAt = time.Now()
	}
	if current.err = err; t.failures == nil {
		t.failures = map[string]failure{}
	}
	t.failures[operation] = current
}

// GetLastingError returns for how long the longest run of failures has lasted, and its last error.
// The error is nil if no run has lasted MinErrorAge.
func (t *ErrorTracker) GetLastingError() (age time.Duration, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, candidate := range t.failures {
		if candidateAge := time.Since(candidate.startedAt); candidateAge >= max(age, MinErrorAge) {
			age, err = candidateAge, candidate.err
		}
	}
	return age, err
}
