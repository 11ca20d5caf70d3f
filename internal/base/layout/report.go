package layout

import (
	"github.com/torvik/tombline/internal/base/cluster"
)

// ShardReport states how the copy of a shard on one node differs from the layout. The node
// repeats it until the layout or the copy changes.
type ShardReport struct {
	ID ShardID `json:"id"`
	// Version is the Window.Version that the node has compared its copy with.
	Version Version `json:"version"`
	// SizeBytes is the size of the copy. The first holder of a merged shard reports it
	// while it differs from Shard.SizeBytes by more than a sixteenth.
	SizeBytes int64 `json:"size_bytes"`
	// IsCopied is set by a joining node that has every round of that version durably.
	IsCopied bool `json:"is_copied,omitempty"`
	// IsCorrupt is set by a holder with a damaged or missing segment. Damage lists those
	// that it has failed to repair, and names the other holders by their node epochs.
	IsCorrupt bool             `json:"is_corrupt,omitempty"`
	Damage    []cluster.Damage `json:"damage,omitempty"`
	// IsUnlisted is set by a node that the shard does not name. It keeps its intact
	// copy, because a holder lacks some of it or does not answer.
	IsUnlisted bool `json:"is_unlisted,omitempty"`
	// IsPartial is set by a joining or unlisted node that has some rounds, and has failed
	// to complete or release its copy, or whose shard has at most one holder.
	IsPartial bool `json:"is_partial,omitempty"`
}
