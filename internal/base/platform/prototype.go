package platform

import (
	"os"
	"time"
)

// The switches of the prototypes of the first stage.
var (
	// Stage is "memory", "one-copy", "colocated" or empty.
	Stage         = os.Getenv("TOMBLINE_STAGE")
	BuildDelay, _ = time.ParseDuration(os.Getenv("TOMBLINE_BUILD_DELAY"))
	SweepPause, _ = time.ParseDuration(os.Getenv("TOMBLINE_SWEEP_PAUSE"))
)

// HasOneStorageReplica reports whether Stage keeps one storage replica of a partition.
func HasOneStorageReplica() bool { return Stage == "memory" || Stage == "one-copy" }
