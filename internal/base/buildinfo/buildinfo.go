// Package buildinfo identifies the running binary.
package buildinfo

import "runtime/debug"

// GetVersion returns the version that the Go toolchain derived from the repository:
// its tag, or else the time and hash of its commit. Without either it is "(devel)".
func GetVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
