package partition

// BurstTracker has no function. It goes with its last reference.
type BurstTracker struct{}
