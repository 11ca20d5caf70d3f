package simulation

import (
	"errors"
	"testing"

	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

func TestErasureOfAnUncommittedBatchCompletesOnFullDisks(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	const name = "erasure-across-a-restart-before-a-resend"
	var violation error
	if runSeedProcess(t, scenarios[name].Seed, name)["overwritten files that outlast a fault"] > 0 {
		violation = errors.New("the holder of the batch blocks the erasure after 45 s, expected its completion")
	}
	// A tick can store the commit of the batch before the crash.
	require.ExpectIntermittentFailure(t, "an uncommitted batch blocks its erasure while the leader has no disk space", violation)
}
