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
}{{
	name: "a failed run omits records with a trace if the window after their lost one survives, and an erasure follows the loss", scenarioNames: []string{"last-copy-in-a-failed-round-beside-a-later-erasure"},
	failurePattern: regexp.MustCompile(`FAILURE: history, which starts at [^ ]+ \[missing_record: `),
}}

// expectKnownIssue skips t if events, the log of a failed run of scenarioName, shows one of intermittentIssues and no other failure.
func expectKnownIssue(t *testing.T, scenarioName, events string) {
	t.Helper()
	for _, issue := range intermittentIssues {
		if failure := issue.failurePattern.FindString(events); failure != "" && strings.Count(events, "FAILURE:") == 1 && slices.Contains(issue.scenarioNames, scenarioName) {
			require.ExpectIntermittentFailure(t, issue.name, errors.New(failure))
		}
	}
}
