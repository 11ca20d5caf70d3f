package layout

import "github.com/torvik/tombline/internal/base/logpos"

// RunLoss tells the holder of the run of a failed round whether an erasure can have removed one of its rows from
// a later shard without a link tombstone. That needs an owner which the run lacks, and a lost or expired link row.
type RunLoss struct {
	// IsTotal is set if no row shard that can have held the rows has outlasted a link shard.
	IsTotal bool
	// HasExpiredLinks is set if the link rows of a window that can have held them have expired.
	HasExpiredLinks bool
	// LinkedThrough is a sequence whose erasures have completed before any of those link rows was lost or had expired.
	LinkedThrough logpos.Sequence
}
