//go:build !linux

package segment

// adviseHugePages is a hint that only Linux implements.
func adviseHugePages[T any]([]T) {}
