package test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/test/harness"
)

func TestConsoleShowsCurrentAnswers(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	browser := harness.StartBrowser(t)
	cluster := harness.StartCluster(t, harness.Options{PartitionCount: 1, Config: "cut_interval: 300ms\n"})
	node := cluster.Nodes[0]
	proxy := startConsoleProxy(t, node)
	open := func(route string) {
		browser.Open(proxy.url + "/console/#/" + route)
		browser.Reload()
	}
	sendBatch(t, node, newConsoleBatch(t, "trace"))
	sendBatch(t, node, newBatch(t, "other-trace", client.SignalTraces, "r-8"))
	records := slices.Concat(
		slices.Repeat([]string{`{"user.id": 1234567890123456789, "severityText": "ERROR", "tags": ["new", "vip"]}`}, 3),
		slices.Repeat([]string{`{"user.id": "1234567890123456789", "severityText": "error"}`}, 2), []string{`{"user.id": "1234567890123456789", "severityText": "INFO"}`})
	sendBatch(t, node, newJSONLogBatch(t, "logs", records...))
	waitForCount(t, node, client.SignalLogs, "batch", "logs", len(records))

	open("search")
	testReturnToSearch(t, browser)
	open("search")
	testGroupCounts(t, browser)
	open("exports")
	testEndedExport(t, browser, node)
	open("erasures")
	testListAfterInvalidFilter(t, browser, node)
	open("erasures/lookup")
	testLateLookup(t, browser, proxy)
	testLookupOfBlockedErasure(t, browser, cluster)
	testBackfillProgress(t, browser, node)
	if messages := browser.ListScriptErrors(); len(messages) > 0 {
		t.Errorf("the browser reports %q", messages)
	}
}

func testReturnToSearch(t *testing.T, browser *harness.Browser) {
	browser.Click("root span")
	browser.Click("Open the trace")
	browser.Click("Logs of this trace")
	browser.WaitForText("0 log records")
	browser.GoBack()
	browser.Click("Back to the search")
	browser.WaitForScript(`document.querySelector("#signal") !== null`)
	if signal := browser.Evaluate(`document.querySelector("#signal").value`); signal != "traces" {
		t.Errorf("the search is one of %s, expected traces", signal)
	}
}

func testGroupCounts(t *testing.T, browser *harness.Browser) {
	browser.Click("Logs")
	browser.Click("Group by")
	browser.TypeKeys("user.id", harness.KeyEnter)
	browser.WaitForText("\n1234567890123456789\t3\t3\t100.0%", "\"1234567890123456789\"\t3\t2\t66.7%", "Errors are red", "INFO")
	expectTextAbsent(t, browser, "UNSPECIFIED")
	browser.WaitForScript(`document.querySelector(".bars button").title.endsWith("6 records, 5 errors")`)
	browser.Evaluate(`document.querySelector("#group-key").value = "tags"`)
	browser.Evaluate(`document.querySelector("#search").click()`)
	browser.Click("vip")
	browser.WaitForText("3 log records")
}

func testEndedExport(t *testing.T, browser *harness.Browser, node *harness.Node) {
	browser.Click("Any time")
	browser.Click("OTLP JSON")
	browser.Click("Create export")
	browser.Click("Download")
	browser.WaitForText("Saved")
	id := browser.Evaluate(`location.hash.split("/").at(-1)`)
	// The part has a record of another trace, so that a second revision follows.
	waitUntilErased(t, node, fileErasure(t, node, subjectPrefix+"1"))
	browser.WaitForText("Ready, files withdrawn", "1 withdrawn by erasures")
	browser.Click("Download")
	browser.WaitForText("Saved")
	fileName := browser.Evaluate(`document.querySelector("tbody .code").textContent`)
	expectTextAbsent(t, browser, "no longer check")
	harness.Retry(t, func(ctx context.Context) (*client.Export, error) { return node.Client.DeleteExport(ctx, id) })
	browser.Reload()
	browser.WaitForText("Deleted, files withdrawn", "Revision\n2\n1 withdrawn by erasures", "delete every copy of them too:\n\n"+fileName)
}

func testListAfterInvalidFilter(t *testing.T, browser *harness.Browser, node *harness.Node) {
	setFirstDay := func(day string) {
		browser.Evaluate(fmt.Sprintf(`document.querySelectorAll("[type=date]").forEach((input, index) => { input.value = [%q, "2200-01-01"][index]; })`, day))
		browser.Evaluate("performance.clearResourceTimings()")
		browser.Click("Find")
	}
	setFirstDay("2201-01-01")
	browser.WaitForText("The request is invalid")
	// The second request is that of the poll.
	browser.WaitForScript(`performance.getEntriesByType("resource").filter((entry) => entry.name.includes("2201")).length > 1`)
	setFirstDay("2000-01-01")
	browser.WaitForText("er-")
	browser.WaitForText(fileErasure(t, node, "r-2"))

	browser.Click("Case reference")
	browser.TypeKeys("CASE-9", harness.KeyEnter)
	browser.WaitForText("No erasure matches")
	browser.Click("File an erasure")
	browser.Click("Several people")
	browser.Click("one person on each line")
	browser.PasteText("r-3\tCASE-3\nr-4\tCASE-4")
	retryUntilText(t, browser, "Review", "This cannot be undone")
	retryUntilText(t, browser, "Erase 2 people", "2 erasures filed")
	browser.Click("Follow the erasures")
	browser.WaitForText("Filed from", "CASE-3", "CASE-4")
}

func testLateLookup(t *testing.T, browser *harness.Browser, proxy *consoleProxy) {
	browser.WaitForText("A receipt names nobody")
	isLookup := func(request string) bool { return strings.Contains(request, "/erasures/lookup") }
	held := proxy.holdAnswer(t, isLookup, func() { browser.TypeKeys("r-2", harness.KeyEnter) })
	browser.TypeKeys("5")
	deliverAnswer(browser, held, "/erasures/lookup")
	expectTextAbsent(t, browser, "er-")
}

// testLookupOfBlockedErasure continues with r-25 in the field.
func testLookupOfBlockedErasure(t *testing.T, browser *harness.Browser, cluster *harness.Cluster) {
	cluster.Nodes[2].Kill()
	retryUntilText(t, browser, "Look up", fileErasure(t, cluster.Nodes[0], "r-25"))
	browser.WaitForText("An erasure is filed, but not completed")
	expectTextAbsent(t, browser, "This identifier is erased")
	expectCommandOutput(t, cluster.Nodes[0], "erase lookup user.id=r-25", "not completed")
}

// testBackfillProgress needs a node that is down. A real scan of this cluster ends too soon, so it adds the progress to the responses.
func testBackfillProgress(t *testing.T, browser *harness.Browser, node *harness.Node) {
	browser.Evaluate(`(original => { window.fetch = async (...request) => {
		const response = await original(...request), body = await response.clone().json().catch(() => null);
		if (!body?.blockers) return response;
		for (const blocker of body.blockers) blocker.backfill = { scanned_bytes: 2 ** 32, remaining_bytes: 2 ** 33, estimated_remaining_seconds: 180 };
		return Response.json(body);
	}; })(window.fetch.bind(window))`)
	browser.Evaluate(fmt.Sprintf(`location.hash = "#/erasures/%s"`, fileErasure(t, node, "r-26")))
	browser.WaitForText("4.0 GiB scanned, 8.0 GiB left, about 3 min")
}
