package test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

func TestConsoleReportsMistakesAndFaults(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	browser := harness.StartBrowser(t)
	cluster := harness.StartCluster(t, harness.Options{StorageNodeCount: 2, PartitionCount: 1})
	sendBatch(t, cluster.Nodes[0], newConsoleBatch(t, "first"))
	waitForCount(t, cluster.Nodes[0], client.SignalTraces, "service.name", markupText, 3)
	testPastedList(t, browser, cluster)
	testWithdrawnDownload(t, browser, cluster)
	testUnconfirmedFiling(t, browser, cluster)
	testPausedServingNode(t, browser, cluster)
	testUnreadablePartition(t, browser, cluster)
	if messages := browser.ListScriptErrors(); len(messages) > 0 {
		t.Errorf("the browser reports %q", messages)
	}
}

func expectTextAbsent(t *testing.T, browser *harness.Browser, unexpected string) {
	t.Helper()
	if text := browser.GetText(); strings.Contains(text, unexpected) {
		t.Errorf("the page shows %q:\n%s", unexpected, text)
	}
}

func expectErasureCount(t *testing.T, node *harness.Node, reference string, expectedCount int) {
	t.Helper()
	page := harness.Retry(t, func(ctx context.Context) (*client.ErasurePage, error) {
		return node.Client.ListErasures(ctx, client.ErasureFilter{Reference: reference})
	})
	if len(page.Erasures) != expectedCount {
		t.Errorf("the ledger has %+v, expected %d erasures", page.Erasures, expectedCount)
	}
}

func testPastedList(t *testing.T, browser *harness.Browser, cluster *harness.Cluster) {
	browser.Open(cluster.Nodes[0].HTTPURL + "/console/#/erasures/new")
	reviewList := func(text string) {
		browser.Reload()
		browser.Click("Several people")
		browser.Click("one person on each line")
		browser.PasteText(text)
		browser.SaveScreenshot("filing-entry")
		browser.Click("Review")
	}
	const list = "User ID\tReference\nr-1\tCASE-1\nr-1\tCASE-1\nr-2\tCASE-2\n"
	reviewList(list + "r-3,CASE-3\t\nCASE-4\tr-4\nN/A\tCASE-5\nr-6\tgrace@example.com\n")
	browser.WaitForText("4 lines are refused", "Duplicate of line 2", "has several parts", "order of the columns", "is a placeholder", "looks like an identifier", "None: check")
	browser.SaveScreenshot("filing-refused")
	expectTextAbsent(t, browser, "people permanently")
	reviewList(list)
	retryUntilText(t, browser, "Erase 2 people", "2 erasures filed")
	expectErasureCount(t, cluster.Nodes[0], "", 2)
}

func testWithdrawnDownload(t *testing.T, browser *harness.Browser, cluster *harness.Cluster) {
	node := cluster.Nodes[0]
	browser.Open(node.HTTPURL + "/console/#/exports")
	browser.Click("Create export")
	browser.Click("Download")
	browser.WaitForDownload("*.parquet")
	fileName := regexp.MustCompile(`\w+\.parquet`).FindString(browser.GetText())
	waitUntilErased(t, node, fileErasure(t, node, subjectPrefix+"1"))
	browser.Reload()
	browser.WaitForText("Ready, files withdrawn", fileName+" downloaded by dev")
	browser.SaveScreenshot("export-withdrawn")
	browser.Click("Delete")
	browser.TypeKeys(harness.KeyTab, harness.KeyEnter)
	browser.WaitForText("Deleted")
	browser.Reload()
	browser.WaitForText("Deleted, files withdrawn", fileName)
}

func testUnconfirmedFiling(t *testing.T, browser *harness.Browser, cluster *harness.Cluster) {
	target, err := url.Parse(cluster.Nodes[0].HTTPURL)
	require.NoError(t, err)
	var losesResponses atomic.Bool
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(response *http.Response) error {
		if losesResponses.Load() {
			response.StatusCode = http.StatusGatewayTimeout
		}
		return nil
	}
	server := httptest.NewServer(proxy)
	defer server.Close()
	browser.Open(server.URL + "/console/#/erasures/new")
	reviewPerson := func() {
		browser.Reload()
		browser.WaitForText("One person")
		browser.TypeKeys("r-7", harness.KeyTab, harness.KeyTab, "CASE-7")
		retryUntilText(t, browser, "Review", "This cannot be undone")
	}

	reviewPerson()
	func() {
		for _, controller := range cluster.Nodes[1:3] {
			controller.Pause()
			defer controller.Resume()
		}
		browser.Click("Erase permanently")
		browser.WaitForText("The erasure may have been filed")
		browser.SaveScreenshot("filing-unconfirmed")
	}()

	// This attempt commits, and the browser does not learn it.
	reviewPerson()
	losesResponses.Store(true)
	browser.Click("Erase permanently")
	browser.WaitForText("The erasure may have been filed")
	losesResponses.Store(false)
	expectErasureCount(t, cluster.Nodes[0], "CASE-7", 1)

	reviewPerson()
	retryUntilText(t, browser, "Erase permanently", "Ledger entry")
	expectErasureCount(t, cluster.Nodes[0], "CASE-7", 1)
}

func testPausedServingNode(t *testing.T, browser *harness.Browser, cluster *harness.Cluster) {
	browser.Open(cluster.Nodes[0].HTTPURL + "/console/#/cluster")
	browser.WaitForText("5 of 5")
	func() {
		cluster.Nodes[0].Pause()
		defer cluster.Nodes[0].Resume()
		// The timeout of the request would show another text.
		browser.WaitForText("This page is out of date")
		expectTextAbsent(t, browser, "5 of 5")
		browser.SaveScreenshot("cluster-stale")
	}()
	browser.WaitForText("5 of 5")
}

func testUnreadablePartition(t *testing.T, browser *harness.Browser, cluster *harness.Cluster) {
	browser.Open(cluster.Nodes[0].HTTPURL + "/console/#/cluster")
	browser.WaitForText("5 of 5")
	cluster.Nodes[3].Kill()
	browser.WaitForText("4 of 5", "n4 down", "under-replicated", "Data is intact, with fewer copies", "Writes are accepted", "Readable partitions\n1 of 1")
	expectTextAbsent(t, browser, "unreadable")
	cluster.Nodes[4].Kill()
	browser.WaitForText("Some data is unavailable", "Writes are accepted", "Readable partitions\n0 of 1")
	expectTextAbsent(t, browser, "under-replicated")
	browser.SaveScreenshot("cluster-unreadable")
	if output, _ := runCommand(t, "cluster", "--url", cluster.Nodes[0].HTTPURL); !strings.Contains(string(output), "unreadable") {
		t.Errorf("tombline cluster printed\n%s\nexpected an unreadable partition", output)
	}

	sendBatch(t, cluster.Nodes[0], newBatch(t, "spilled", client.SignalTraces, "r-8", "r-9"))
	harness.WaitUntil(t, "the trace page shows the spilled spans", func() error {
		browser.Open(cluster.Nodes[0].HTTPURL + "/console/#/traces/01" + strings.Repeat("0", 30))
		browser.Reload()
		if browser.WaitForText("This answer is incomplete"); !strings.Contains(browser.GetText(), "Spans\n2\n") {
			return errors.New("the batch is not cut yet")
		}
		return nil
	})
	browser.Click("Search")
	browser.Click("Any time")
	browser.Click("Group by")
	browser.TypeKeys("batch", harness.KeyEnter)
	browser.WaitForText("This answer is incomplete", "At least 2 spans", "spilled")
	browser.SaveScreenshot("search-partial")
}
