package test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/test/harness"
)

const (
	// markupText becomes an element with the ID "injected" if it is parsed as HTML.
	markupText = `<b id="injected">x</b><script>document.body.id="injected"</script>`
	// Every subject value of the console test starts with subjectPrefix.
	subjectPrefix = "private-"
	// longInteger is rounded by a double.
	longInteger = 9007199254740993
)

// newConsoleBatch returns one trace: a span with a user.id, its child with a
// user.email, and a span without a subject that is its own parent.
func newConsoleBatch(t *testing.T, ingestID string) client.Batch {
	traces := ptrace.NewTraces()
	resourceSpans := traces.ResourceSpans().AppendEmpty()
	resourceSpans.Resource().Attributes().PutStr("service.name", markupText)
	spans := resourceSpans.ScopeSpans().AppendEmpty().Spans()
	for index, name := range []string{"root span", "child span", "anonymous span " + markupText} {
		span, start := spans.AppendEmpty(), pcommon.NewTimestampFromTime(time.Now().Add(-time.Minute))
		span.SetName(name)
		span.SetTraceID(pcommon.TraceID{7})
		span.SetSpanID(pcommon.SpanID{byte(index + 1)})
		span.SetStartTimestamp(start)
		span.SetEndTimestamp(start + 5_000_000)
	}
	spans.At(0).Attributes().PutStr("user.id", subjectPrefix+"1")
	spans.At(1).Attributes().PutStr("user.email", subjectPrefix+"1@example.com")
	spans.At(1).SetParentSpanID(spans.At(0).SpanID())
	spans.At(2).SetParentSpanID(spans.At(2).SpanID())
	spans.At(2).Attributes().PutInt(markupText, longInteger)
	body, err := (&ptrace.ProtoMarshaler{}).MarshalTraces(traces)
	if err != nil {
		t.Fatal(err)
	}
	return client.Batch{ID: ingestID, Signal: client.SignalTraces, Body: body}
}

func expectNoInjectedElement(t *testing.T, browser *harness.Browser) {
	t.Helper()
	if element := browser.Evaluate(`document.getElementById("injected")`); element != "null" {
		t.Fatalf("markupText became %s, expected text", element)
	}
}

func TestConsoleFollowsErasureToReceipt(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	browser := harness.StartBrowser(t)
	cluster := harness.StartCluster(t, harness.Options{})
	node, failingNode := cluster.Nodes[0], cluster.Nodes[2]
	sendBatch(t, node, newConsoleBatch(t, "first"))
	waitForCount(t, node, client.SignalTraces, "service.name", markupText, 3)

	browser.Open(node.HTTPURL)
	browser.WaitForText("No erasure has been filed yet")
	searchRecords(t, browser)
	exportRecords(t, browser)

	// From here on, the form is operated with the keyboard.
	failingNode.Kill()
	browser.Click("Erasures")
	browser.Click("File an erasure")
	browser.WaitForText("One person")
	browser.TypeKeys(subjectPrefix+"1", harness.KeyTab, harness.KeyEnter, subjectPrefix+"1@example.com", harness.KeyTab, harness.KeyTab, harness.KeyTab, markupText, harness.KeyEnter)
	browser.WaitForText("This cannot be undone", subjectPrefix+"1@example.com")
	retryUntilText(t, browser, "Erase permanently", "The records are hidden")
	browser.WaitForText("The node is down or cut off", "Restart or reconnect the node", "6 of 9 confirmed", markupText)
	erasureURL := browser.Evaluate("location.href")
	browser.Click("Cluster")
	browser.WaitForText("2 of 3", "n3 down", "under-replicated")

	securedURL, credentialsDirectory := failingNode.StartSecured()
	browser.Open(erasureURL)
	browser.WaitForText("gone from every copy", "9 of 9 confirmed", "2 identifiers: user.email, user.id", "had already been downloaded")
	expectNoInjectedElement(t, browser)
	browser.Click("Download signed receipt")
	var signed client.SignedReceipt
	if err := json.Unmarshal(browser.WaitForDownload("receipt-*.json"), &signed); err != nil {
		t.Fatal(err)
	}
	receipt, err := signed.Verify(harness.Retry(t, node.Client.GetReceiptKey).PublicKey)
	if err != nil || receipt.Reference != markupText {
		t.Fatalf("Verify() = %+v, %v, expected a receipt with the typed reference", receipt, err)
	}

	sendBatch(t, node, newConsoleBatch(t, "replay"))
	// Each retry of the batch counts again.
	dropCount := harness.Retry(t, func(ctx context.Context) (uint64, error) {
		return node.Client.GetDroppedRecordCount(ctx, receipt.ErasureID)
	})
	browser.WaitForText(fmt.Sprintf("Later arrivals dropped\n%d\n", max(dropCount, 3)))
	browser.Click("Search")
	browser.WaitForText("0 spans")
	if text := browser.GetText(); strings.Contains(text, "root span") || strings.Contains(text, "child span") || strings.Contains(text, "anonymous span") {
		t.Errorf("the search shows an erased span:\n%s", text)
	}
	eraseSeveralPeople(t, browser)
	if stored := browser.Evaluate("localStorage.length + sessionStorage.length + document.cookie"); stored != "0" {
		t.Errorf("the browser stores %q, expected nothing", stored)
	}
	signIn(t, browser, securedURL, filepath.Join(credentialsDirectory, "cluster.secret"))

	urls := browser.ListURLs()
	if !slices.Contains(urls, erasureURL) {
		t.Errorf("the recorded URLs %q lack %s", urls, erasureURL)
	}
	for _, url := range urls {
		isOwn := strings.HasPrefix(url, node.HTTPURL) || strings.HasPrefix(url, securedURL) || !strings.HasPrefix(url, "http")
		if !isOwn || strings.Contains(url, subjectPrefix) {
			t.Errorf("the URL %s names another host or a subject", url)
		}
	}
	if messages := browser.ListScriptErrors(); len(messages) > 0 {
		t.Errorf("the browser reports %q", messages)
	}
}

// retryUntilText clicks label until the page shows expectedText, as a user does after a 503.
func retryUntilText(t *testing.T, browser *harness.Browser, label, expectedText string) {
	t.Helper()
	browser.Click(label)
	harness.WaitUntil(t, "the page shows "+expectedText, func() error {
		text := browser.GetText()
		if strings.Contains(text, expectedText) {
			return nil
		}
		if browser.Evaluate(`document.querySelector("[role=alert] .notice") && !document.querySelector("button:disabled")`) == "true" && strings.Contains(text, label) {
			browser.Click(label)
		}
		return fmt.Errorf("the page shows:\n%s", text)
	})
}

func searchRecords(t *testing.T, browser *harness.Browser) {
	browser.Click("Search")
	browser.WaitForText("3 spans", "Select a bar", "root span", markupText)
	browser.Click("anonymous span")
	browser.WaitForText(fmt.Sprint(longInteger))
	expectNoInjectedElement(t, browser)
	browser.Click("Open the trace")
	browser.WaitForText("Service and name", "root span", "child span", "anonymous span "+markupText)
	expectNoInjectedElement(t, browser)

	browser.Click("Back to the search")
	browser.Click("Add filter")
	browser.TypeKeys("user.id", harness.KeyTab, harness.KeyTab, subjectPrefix+"1", harness.KeyEnter)
	browser.WaitForText("1 span\n", "root span")
}

func exportRecords(t *testing.T, browser *harness.Browser) {
	browser.Click("Exports")
	browser.Click("Create export")
	browser.WaitForText("1 part")
	browser.Click("Delete")
	browser.TypeKeys(harness.KeyTab, harness.KeyEnter)
	browser.WaitForText("Deleted")

	browser.Click("Exports")
	browser.Click("OTLP JSON")
	browser.Click("Create export")
	browser.Click("Download")
	if content := browser.WaitForDownload("*.jsonl"); !bytes.Contains(content, []byte("child span")) {
		t.Errorf("the downloaded part is %s, expected the spans", content)
	}
}

func eraseSeveralPeople(t *testing.T, browser *harness.Browser) {
	browser.Click("Erasures")
	browser.Click("File an erasure")
	browser.Click("Several people")
	browser.Click("one person on each line")
	browser.TypeKeys(subjectPrefix+"2", harness.KeyEnter, "1.23E+15")
	browser.Click("Review")
	browser.WaitForText("None: check the spelling", "as a spreadsheet formats it", "1 line is refused")
	browser.Click("Back")
	browser.Click("Take the values literally")
	browser.Click("Review")
	retryUntilText(t, browser, "Erase 2 people", "2 erasures filed")
	browser.Click("Follow the erasures")
	browser.WaitForText("er-4-", "er-3-", markupText)
}

func signIn(t *testing.T, browser *harness.Browser, url, secretPath string) {
	token, err := exec.Command(harness.GetBinary(t, "tombline"), "token", "create", "--name", "officer", "--scopes", "erase", "--secret-file", secretPath).Output()
	if err != nil {
		t.Fatal(err)
	}
	browser.Open(url + "/console/#/search")
	browser.WaitForText("needs an access token")
	browser.TypeKeys("invalid", harness.KeyEnter)
	browser.WaitForText("The token was refused")
	browser.TypeKeys(strings.TrimSpace(string(token)), harness.KeyEnter)
	browser.WaitForText("Your token does not allow this")
	browser.Click("Erasures")
	browser.WaitForText("er-3-")
	browser.Click("Sign out")
	browser.WaitForText("needs an access token")
}
