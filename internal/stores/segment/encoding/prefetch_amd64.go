package encoding

// Prefetch starts loading the cache lines of data, and does not wait for them.
//
//go:noescape
func Prefetch(data []byte)
