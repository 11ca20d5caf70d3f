//go:build !amd64

package segment

// prefetch is a hint that only amd64 implements.
func prefetch([]byte) {}
