package test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/loadtools/load"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/subject/subjecttest"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

// caseList is every matching case once, with subjects and an hour of event time of its own.
type caseList struct {
	name      string
	cases     []subjecttest.Case
	eventTime time.Time
	// exportIDs holds one export for each signal. They are made once, and must follow later erasures.
	exportIDs map[client.Signal]string
}

func newCaseList(seed uint16, name string) *caseList {
	eventTime := time.Date(2027, 1, 7, int(seed), 30, 0, 0, time.UTC)
	return &caseList{name: name, cases: subjecttest.ListCases(seed, eventTime), eventTime: eventTime, exportIDs: map[client.Signal]string{}}
}

// casePredicate reports whether the record or the exemplar of a case is expected to be removed.
type casePredicate func(subjecttest.Case) bool

func TestEveryLocationAndSpellingIsErased(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{StorageNodeCount: 2, PartitionCount: 1, Config: "cut_interval: 300ms\n"})
	entry, storage := cluster.Nodes[0], cluster.Nodes[3]
	stored, late := newCaseList(1, "stored"), newCaseList(2, "late")
	lateUnderRules, storedUnderRules := newCaseList(3, "late under operator rules"), newCaseList(4, "stored under operator rules")
	none := func(subjecttest.Case) bool { return false }
	// allow_new_key adds the key driver.id, but none of the aliases and markers.
	byDefault := func(c subjecttest.Case) bool {
		return c.IsErased && (!c.NeedsOperatorRules || c.Name == "operator/key")
	}
	byOperatorRules := func(c subjecttest.Case) bool { return c.IsErased }

	stored.send(t, entry, none)
	stored.expectRemaining(t, entry, none)
	eraseCases(t, entry, stored, late, lateUnderRules)
	late.send(t, entry, byDefault)
	for _, list := range []*caseList{stored, late} {
		list.expectRemaining(t, entry, byDefault)
		list.expectNoBytes(t, cluster, byDefault)
	}

	// No erasure is filed again: the backfill alone removes what the rules now match.
	rules := harness.Retry(t, func(ctx context.Context) (*client.RuleSet, error) {
		return entry.Client.AddRules(ctx, subjecttest.OperatorRules())
	})
	harness.WaitUntil(t, "the backfill is done", func() error {
		current, err := entry.Client.GetRules(t.Context())
		if err == nil && current.BackfilledVersion < rules.Version {
			err = fmt.Errorf("backfilled_version = %d, expected %d", current.BackfilledVersion, rules.Version)
		}
		return err
	})
	stored.expectNoBytes(t, cluster, byOperatorRules)
	lateUnderRules.send(t, entry, byOperatorRules)
	storedUnderRules.send(t, entry, none)
	storedUnderRules.expectRemaining(t, entry, none)
	storedUnderRules.expectLookupsToAgree(t, entry, storage)
	eraseCases(t, entry, storedUnderRules)
	for _, list := range []*caseList{stored, late, lateUnderRules, storedUnderRules} {
		list.expectRemaining(t, entry, byOperatorRules)
		list.expectNoBytes(t, cluster, byOperatorRules)
	}
	t.Logf("each list has %d cases, of which %d are erased", len(stored.cases), len(stored.listSubjects(byOperatorRules)))
}

func (l *caseList) send(t *testing.T, node *harness.Node, isDropped casePredicate) {
	t.Helper()
	var group errgroup.Group
	group.SetLimit(trafficStreamCount)
	for _, c := range l.cases {
		group.Go(func() error {
			ack, err := node.Send(client.Batch{Signal: client.Signal(c.Signal.String()), Body: c.Request})
			if err == nil && (ack.RejectedCount == 1) != (isDropped(c) && c.RemovesRecord()) {
				t.Errorf("%s, case %s: %d records were rejected on arrival", l.name, c.Name, ack.RejectedCount)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatalf("%s: send the cases through %s: %v", l.name, node.Name, err)
	}
}

// eraseCases erases the subject of every case, near misses included, and waits for completion.
func eraseCases(t *testing.T, node *harness.Node, lists ...*caseList) {
	t.Helper()
	var requests []client.ErasureRequest
	for _, list := range lists {
		for _, c := range list.cases {
			requests = append(requests, client.ErasureRequest{Subjects: []client.Subject{{Key: c.Key, Value: c.Value}}, AllowNewKey: c.NeedsOperatorRules})
		}
	}
	for index, result := range harness.Retry(t, func(ctx context.Context) ([]client.ErasureResult, error) {
		return node.Client.FileErasures(ctx, requests)
	}) {
		if result.Error != nil {
			t.Fatalf("erasure %+v: %v", requests[index], result.Error)
		}
		waitUntilErased(t, node, result.ID)
	}
}

func (l *caseList) newSelection(signal client.Signal) client.Selection {
	return client.Selection{Signal: string(signal), Start: l.eventTime.Add(-time.Minute), End: l.eventTime.Add(time.Minute)}
}

// expectRemaining checks that exports and queries return each case once, except those for which isRemoved holds.
func (l *caseList) expectRemaining(t *testing.T, node *harness.Node, isRemoved casePredicate) {
	t.Helper()
	expected, exported, queried := map[string]int{}, map[string]int{}, map[string]int{}
	for _, c := range l.cases {
		if !isRemoved(c) || !c.RemovesRecord() {
			expected[c.Name] = 1
		}
	}
	for _, signal := range allSignals {
		if l.exportIDs[signal] == "" {
			l.exportIDs[signal] = createExport(t, node, client.ExportRequest{Selection: l.newSelection(signal)})
		}
	}
	for _, signal := range allSignals {
		directory := t.TempDir()
		export := downloadExport(t, node, l.exportIDs[signal], directory, nil)
		for _, part := range export.Parts {
			for _, row := range readPartRows(t, directory, export, part) {
				exported[row.getAttribute(t, subjecttest.NameKey)]++
			}
		}
	}
	if !maps.Equal(exported, expected) {
		t.Fatalf("%s: the exports differ in %q", l.name, listDifferingKeys(exported, expected))
	}
	harness.WaitUntil(t, "queries return the remaining cases", func() error {
		clear(queried)
		for _, signal := range allSignals {
			request := client.CountRequest{QueryRequest: client.QueryRequest{Selection: l.newSelection(signal)}, GroupBy: []string{subjecttest.NameKey}}
			for _, group := range harness.Retry(t, func(ctx context.Context) (*client.CountResponse, error) { return node.Client.Count(ctx, request) }).Groups {
				name := fmt.Sprint(group.Keys[subjecttest.NameKey])
				if queried[name] += int(group.Count); queried[name] > expected[name] {
					t.Fatalf("%s: a query counts %d records of case %s, expected %d", l.name, queried[name], name, expected[name])
				}
			}
		}
		if !maps.Equal(queried, expected) {
			return fmt.Errorf("%s: missing are %q", l.name, listDifferingKeys(queried, expected))
		}
		return nil
	})
}

func listDifferingKeys(a, b map[string]int) []string {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(a)), maps.Keys(b))
	slices.Sort(keys)
	return slices.DeleteFunc(slices.Compact(keys), func(key string) bool { return a[key] == b[key] })
}

// expectLookupsToAgree checks that a query for the subject of a case, and inspect
// of storage, find its record exactly if an erasure must remove it.
func (l *caseList) expectLookupsToAgree(t *testing.T, entry, storage *harness.Node) {
	t.Helper()
	for _, c := range l.cases {
		if count := countRecords(t, entry, client.Signal(c.Signal.String()), c.Key, c.Value); (count == 1) != c.RemovesRecord() {
			t.Errorf("case %s: a query for its subject counts %d records", c.Name, count)
		}
	}
	storage.Kill()
	defer storage.Restart()
	for _, c := range l.cases {
		if matchCount, report := storage.Inspect(c.Key, c.Value); (matchCount > 0) != c.IsErased {
			t.Errorf("case %s: inspect reports %s", c.Name, report)
		}
	}
}

func (l *caseList) listSubjects(isRemoved casePredicate) (subjects []client.Subject) {
	for _, c := range l.cases {
		if isRemoved(c) {
			subjects = append(subjects, client.Subject{Key: c.Key, Value: c.Value})
		}
	}
	return subjects
}

func (l *caseList) expectNoBytes(t *testing.T, cluster *harness.Cluster, isRemoved casePredicate) {
	t.Helper()
	for _, node := range cluster.Nodes {
		if matchCount, report := node.InspectSubjects(l.listSubjects(isRemoved)); matchCount != 0 {
			t.Fatalf("%s: inspect finds %d matches on %s: %s", l.name, matchCount, node.Name, report)
		}
	}
}

func TestErasureRemovesTheVariantsOfAnIDOnlyInItsTraces(t *testing.T) {
	t.Parallel()
	const otherRiderCount = 2
	entry := harness.StartCluster(t, harness.Options{Config: "cut_interval: 100ms\n"}).Nodes[0]
	bodies := []string{"user_id=48213007_profile", "GET /users/48213007-ada-lovelace", "user_id=48213008_profile", "user.id=svc-Xk29", "user.id=48213007"}
	sendTraceLogs(t, entry, "regrouped", bodies...)
	regroupRecords(t, entry)
	sendTraceLogs(t, entry, "recent", bodies...)
	sendTraceLogs(t, entry, "unlinked", bodies[:len(bodies)-1]...)
	waitForCount(t, entry, client.SignalLogs, "label", "recent", len(bodies))
	if row := runDryRun(t, entry, "48213007"); *row.MatchCount != 2 || *row.LinkedCount != 4 && !row.LinkedCountIsLowerBound {
		t.Errorf("the dry run has %d matching and %d linked records, expected 2 and 4", *row.MatchCount, *row.LinkedCount)
	}
	waitUntilErased(t, entry, fileErasure(t, entry, "48213007"))
	if rejectedCount := sendTraceLogs(t, entry, "later", bodies...); rejectedCount != len(bodies)-otherRiderCount {
		t.Errorf("%d later records are dropped, expected %d", rejectedCount, len(bodies)-otherRiderCount)
	}
	expectTraceLogCounts(t, entry, map[string]int{"regrouped": otherRiderCount, "recent": otherRiderCount, "unlinked": len(bodies) - 1})
}

func TestErasureRemovesATraceWithEightVariantsOfItsRider(t *testing.T) {
	t.Parallel()
	entry := harness.StartCluster(t, harness.Options{Config: "cut_interval: 100ms\n"}).Nodes[0]
	bodies := []string{"user.id=48213007", "address"}
	for _, suffix := range []string{"profile", "prefs", "cart", "trips", "cards", "flags", "home", "work"} {
		bodies = append(bodies, "GET user:48213007_"+suffix)
	}
	sendTraceLogs(t, entry, "trip", bodies...)
	waitUntilErased(t, entry, fileErasure(t, entry, "48213007"))
	expectTraceLogCounts(t, entry, map[string]int{"trip": 0})
}

// A link row has only digests, and each suffixed identity can be another person.
func TestEightSuffixedIdentitiesShareTheTraceOfTheirRider(t *testing.T) {
	t.Parallel()
	entry := harness.StartCluster(t, harness.Options{Config: "cut_interval: 100ms\n"}).Nodes[0]
	bodies := []string{"user.id=48213007", "address"}
	for index := range 8 {
		bodies = append(bodies, fmt.Sprintf("user.id=48213007_%c", 'a'+index))
	}
	sendTraceLogs(t, entry, "seven", bodies[:9]...)
	sendTraceLogs(t, entry, "eight", bodies...)
	sendTraceLogs(t, entry, "separate", bodies[:2]...)
	sendTraceLogs(t, entry, "separate", bodies[2:]...)
	sendTraceLogs(t, entry, "other", bodies[1:3]...)
	// Each batch becomes queryable with the cut of its own partition.
	for label, count := range map[string]int{"seven": 9, "eight": 10, "separate": 10, "other": 2} {
		waitForCount(t, entry, client.SignalLogs, "label", label, count)
	}
	dryRunCount := *runDryRun(t, entry, "48213007").KeptSharedTraceCount
	harness.Retry(t, func(ctx context.Context) (*client.RuleSet, error) {
		return entry.Client.AddRules(ctx, client.Rules{Keys: []client.KeyRule{{Key: "user.id", ValuePattern: "[0-9]{8}"}}})
	})
	sendTraceLogs(t, entry, "pattern", bodies...)
	erasureID := fileErasure(t, entry, "48213007")
	waitUntilErased(t, entry, erasureID)
	expectTraceLogCounts(t, entry, map[string]int{"seven": 0, "eight": 9, "separate": 9, "pattern": 0})
	// Outside a trace of the erased ID, a suffixed identity is another person.
	expectTraceLogCounts(t, entry, map[string]int{"other": 2})
	receipt := getVerifiedReceipt(t, entry, erasureID, harness.Retry(t, entry.Client.GetReceiptKey))
	if statusCount := getErasure(t, entry, erasureID).KeptSharedTraceCount; statusCount != 2 || receipt.KeptSharedTraceCount != 2 {
		t.Errorf("the status counts %d kept traces and the receipt %d, expected 2", statusCount, receipt.KeptSharedTraceCount)
	}
	if dryRunCount != 2 {
		t.Errorf("the dry run counts %d kept traces, expected 2", dryRunCount)
	}
}

func TestCountsAreExactWithEveryWayToNameARider(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	traits := workload.RealisticTraits
	traits.DeviceAndSessionIDs, traits.NonPersonFraction, traits.MergedKeyFraction = true, 0.3, 0.5
	traits.LateRootFraction, traits.MaxLateRootDelay = 0.1, 2*time.Second
	report, err := load.RunServices(t.Context(), load.ServicesConfig{
		Target:   load.Target{URLs: harness.StartCluster(t, harness.Options{}).ListURLs(), Timeout: harness.Timeout},
		Workload: workload.Config{Seed: 1, BatchSize: 50, RiderCount: 500, Traits: traits},
		Duration: 15 * time.Second, Rate: 3000, Concurrency: 16, GeneratorCount: 1, RetryFraction: 0.1, ErasureRate: 1, Verify: true, SkipUsage: true,
	})
	require.NoError(t, err)
	if !report.Verified || report.ErasureCount == 0 {
		t.Errorf("%d erasures with the violations %+v, expected some erasures and no violation", report.ErasureCount, report.Violations)
	}
}
