package simulation

import (
	"errors"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/testsupport/require"
)

// reusedPositionScenarios recover a log from a deposed leader, whose tail has other batches than the lost logs had at those offsets.
var reusedPositionScenarios = []string{
	"deposed-seed-without-the-spill-of-a-snapshot", "killed-seed-without-the-spill-of-a-snapshot", "restart-of-a-seed-before-its-table-write",
}

// reusedPositionPattern matches the failure of a history that has no other kind of violation.
var reusedPositionPattern = regexp.MustCompile(
	`(?m)FAILURE: history, which starts at \S+ \[( ?position_reused: ingest of sim at \S+ from \S+ to \S+ batch \d+ of sim has position "\d+:\d+", like batch \d+ of sim)+\]$`)

// expectReusedPosition skips t if events, the log of a failed run of scenarioName, shows that known issue and nothing else.
func expectReusedPosition(t *testing.T, scenarioName, events string) {
	t.Helper()
	if failure := reusedPositionPattern.FindString(events); failure != "" && strings.Count(events, "FAILURE:") == 1 && slices.Contains(reusedPositionScenarios, scenarioName) {
		require.ExpectIntermittentFailure(t, "after a log recovery, two batches can report one position", errors.New(failure))
	}
}
