package simulation

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/loadtools/verify"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// intermittentIssues lists the open bugs that some runs of scenarioNames show. failurePattern matches a failure that is nothing else.
var intermittentIssues = []struct {
	name           string
	scenarioNames  []string
	failurePattern *regexp.Regexp
}{{
	name: "a failed run omits records with a trace if the window after their lost one survives, and an erasure follows the loss", scenarioNames: []string{"last-copy-in-a-failed-round-beside-a-later-erasure"},
	failurePattern: regexp.MustCompile(`FAILURE: history, which starts at [^ ]+ \[missing_record: .*`),
}, {
	name: "the run of a failed round returns no record of lost storage replicas", scenarioNames: []string{"run-of-lost-storage"},
	failurePattern: regexp.MustCompile(`FAILURE: (the count of the large batch is 0,|recovery in the history, .* which a surviving disk has held)`),
}, {
	name: "a controller leader that loses large packets can keep its leadership", scenarioNames: []string{"partial-lost-large-packets-of-each-node"},
	failurePattern: regexp.MustCompile(`FAILURE: all links of the controller leader \w+: a count through \w+ fails for 1m0s: cannot read the erasure ledger`),
}}

// violationPattern matches the start of a verify.Violation, and captures its rule.
var violationPattern = regexp.MustCompile(`(\w+): \S* of \S* at \S* from `)

// hasSeveralRules reports whether failure lists the violations of more than one rule.
func hasSeveralRules(failure string) bool {
	matches := violationPattern.FindAllStringSubmatch(failure, -1)
	return slices.ContainsFunc(matches, func(match []string) bool { return match[1] != matches[0][1] })
}

func TestKnownIssueHidesNoViolationOfAnotherRule(t *testing.T) {
	missing := verify.Violation{Rule: "missing_record", Kind: "query", History: "first", Node: "n1", Description: "a record is absent"}
	other := missing
	other.Rule = "erased_record"
	if hasSeveralRules(fmt.Sprint([]verify.Violation{missing, missing})) || !hasSeveralRules(fmt.Sprint([]verify.Violation{missing, other})) {
		t.Fatal("hasSeveralRules does not tell one rule from two")
	}
}

// expectKnownIssue skips t if events, the log of a failed run of scenarioName, shows one of intermittentIssues and no other failure.
func expectKnownIssue(t *testing.T, scenarioName, events string) {
	t.Helper()
	for _, issue := range intermittentIssues {
		if failure := issue.failurePattern.FindString(events); failure != "" && !hasSeveralRules(failure) &&
			strings.Count(events, "FAILURE:") == 1 && slices.Contains(issue.scenarioNames, scenarioName) {
			require.ExpectIntermittentFailure(t, issue.name, errors.New(failure))
		}
	}
}
