package simulation

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

const violationPrefix = "violation of a known issue: "

// knownIssues has the open bug that a scenario shows, by the name of that scenario.
var knownIssues = map[string]string{}

// reportViolation records that the known issue of the scenario has shown. The run continues with all other checks.
func reportViolation(i simulator.Injector, format string, arguments ...any) {
	i.AddToTotal(violationPrefix+fmt.Sprintf(format, arguments...), 1)
}

// expectReportedViolation calls require.ExpectFailure if scenarioName is in knownIssues. totals is the result of its run.
func expectReportedViolation(t *testing.T, scenarioName string, totals map[string]int) {
	t.Helper()
	var violation error
	for name := range totals {
		if message, isViolation := strings.CutPrefix(name, violationPrefix); isViolation {
			violation = errors.Join(violation, errors.New(message))
		}
	}
	if issue, isKnown := knownIssues[scenarioName]; isKnown {
		require.ExpectFailure(t, issue, violation)
	}
	require.NoError(t, violation)
}
