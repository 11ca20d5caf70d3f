// Package version defines the cluster version, which lets nodes of different releases run together.
//
// Invariants:
//   - The controllers commit the cluster version. It never falls, and rises only to a
//     version that the committed boot of every registered node supports.
//   - A node whose Range lacks the cluster version neither joins nor connects to one that knows that version.
//   - No node sends, proposes or stores anything of a Gate above the cluster version that it knows.
package version

import (
	"fmt"

	"github.com/torvik/tombline/internal/base/buildinfo"
)

// Version is a set of commands, messages and stored formats. 0 is unknown.
type Version uint32

// Baseline is the first cluster version. What it includes needs no Gate.
const Baseline Version = 1

// Supported is the Range of this build. A release that adds a Gate raises Max by one.
var Supported = Range{Min: Baseline, Max: 3}

// Range is the cluster versions from Min to Max, both inclusive.
type Range struct {
	Min Version `json:"min"`
	Max Version `json:"max"`
}

// Overlaps reports whether r and other have a version in common.
func (r Range) Overlaps(other Range) bool { return max(r.Min, other.Min) <= min(r.Max, other.Max) }

func (r Range) String() string {
	if r.Min == r.Max {
		return fmt.Sprint(r.Min)
	}
	return fmt.Sprintf("%d to %d", r.Min, r.Max)
}

// Release describes the binary of a node.
type Release struct {
	Versions Range  `json:"versions"`
	Build    string `json:"build"`
}

// GetRelease returns the Release of this binary.
func GetRelease() Release { return Release{Versions: Supported, Build: buildinfo.GetVersion()} }

// CheckSupport returns an error for an operator unless a node with r may run in a cluster of clusterVersion.
func (r Release) CheckSupport(clusterVersion Version) error {
	switch {
	case clusterVersion > r.Versions.Max:
		return fmt.Errorf("build %s supports cluster version %s, but the cluster has version %d: install a newer release", r.Build, r.Versions, clusterVersion)
	case clusterVersion < r.Versions.Min:
		return fmt.Errorf("build %s supports cluster version %s, but the cluster has version %d: "+
			"upgrade to a release that supports both, and finalize that upgrade first", r.Build, r.Versions, clusterVersion)
	}
	return nil
}
