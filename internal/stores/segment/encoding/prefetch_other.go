//go:build !amd64

package encoding

// Prefetch is a hint that only amd64 implements.
func Prefetch([]byte) {}
