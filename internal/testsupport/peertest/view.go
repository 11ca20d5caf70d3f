package peertest

import (
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/watermark"
)

// StableView has the methods of a cluster.View in which no node is down, no erasure is completed, no leader
// is known and the map signals no change. A type that embeds it adds LocalID and Map.
type StableView struct{}

// MapChanged returns a channel that is never closed.
func (StableView) MapChanged() <-chan struct{} { return nil }

// Completed returns the zero stamp.
func (StableView) Completed() watermark.Stamp { return watermark.Stamp{} }

// GuessLeader returns 0.
func (StableView) GuessLeader(cluster.PartitionID) cluster.NodeID { return 0 }

// IsDown returns false.
func (StableView) IsDown(cluster.NodeID) bool { return false }
