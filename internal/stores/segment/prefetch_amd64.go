package segment

// prefetch starts loading the cache lines of data, and does not wait for them.
//
//go:noescape
func prefetch(data []byte)
