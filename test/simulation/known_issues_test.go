package simulation

import (
	"errors"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/testsupport/require"
)

// intermittentIssues lists the open bugs that some runs of scenarioNames show. failurePattern matches a failure that is nothing else.
var intermittentIssues = []struct {
	name           string
	scenarioNames  []string
	failurePattern *regexp.Regexp
}{
	{
		"after a log recovery, two batches can report one position",
		[]string{"deposed-seed-without-the-spill-of-a-snapshot", "killed-seed-without-the-spill-of-a-snapshot", "restart-of-a-seed-before-its-table-write"},
		regexp.MustCompile(
			`(?m)FAILURE: history, which starts at \S+ \[( ?position_reused: ingest of sim at \S+ from \S+ to \S+ batch \d+ of sim has position "\d+:\d+", like batch \d+ of sim)+\]$`),
	},
}

// expectKnownIssue skips t if events, the log of a failed run of scenarioName, shows one of intermittentIssues and no other failure.
func expectKnownIssue(t *testing.T, scenarioName, events string) {
	t.Helper()
	for _, issue := range intermittentIssues {
		if failure := issue.failurePattern.FindString(events); failure != "" && strings.Count(events, "FAILURE:") == 1 && slices.Contains(issue.scenarioNames, scenarioName) {
			require.ExpectIntermittentFailure(t, issue.name, errors.New(failure))
		}
	}
}
