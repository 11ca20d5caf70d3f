package transport

import (
	"errors"
	"fmt"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/version"
)

var (
	errOtherRelease = errors.New("the releases are incompatible")
	// errUnsupported is the errOtherRelease of the side whose binary must be replaced.
	errUnsupported = fmt.Errorf("%w: this node cannot join the cluster of the peer", errOtherRelease)
)

// Release returns the release of this node.
func (t *Transport) Release() version.Release { return t.config.Release }

// GetPeerRelease returns the release that the node id ran at its last handshake, or the zero Release if there was none.
func (t *Transport) GetPeerRelease(id cluster.NodeID) version.Release {
	if id == t.config.LocalID {
		return t.config.Release
	}
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.announced[id].release
}

// ClusterVersion returns the highest committed cluster version that this node knows, or 0.
func (t *Transport) ClusterVersion() version.Version { return version.Version(t.clusterVersion.Load()) }

// RaiseClusterVersion raises ClusterVersion to at least committed.
func (t *Transport) RaiseClusterVersion(committed version.Version) {
	for known := t.ClusterVersion(); known < committed; known = t.ClusterVersion() {
		t.clusterVersion.CompareAndSwap(uint32(known), uint32(committed))
	}
}

// checkCompatibility returns an error that wraps errOtherRelease unless both nodes can run in one cluster.
// A cluster version below an overlapping range is left to the controllers, because a node may know an outdated one.
func checkCompatibility(local, peer hello) error {
	overlaps := local.release.Versions.Overlaps(peer.release.Versions)
	checkSide := func(release version.Release, clusterVersion version.Version) error {
		if clusterVersion == 0 || overlaps && clusterVersion <= release.Versions.Max {
			return nil
		}
		return release.CheckSupport(clusterVersion)
	}
	if err := checkSide(local.release, peer.clusterVersion); err != nil {
		return fmt.Errorf("%w: %w", errUnsupported, err)
	}
	if err := checkSide(peer.release, local.clusterVersion); err != nil {
		return fmt.Errorf("%w: node %s: %w", errOtherRelease, peer.id, err)
	}
	if !overlaps {
		return fmt.Errorf("%w: build %s of node %s supports cluster version %s, and build %s of this node %s",
			errOtherRelease, peer.release.Build, peer.id, peer.release.Versions, local.release.Build, local.release.Versions)
	}
	return nil
}
