package test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

// heldAnswer is the answer to the next request whose URI and body satisfy matches.
type heldAnswer struct {
	matches func(request string) bool
	isHeld  atomic.Bool
	// outcome receives true to deliver the answer, or false to cut it.
	outcome chan bool
}

// consoleProxy forwards to a node, and can hold an answer after the node has processed its request.
type consoleProxy struct {
	url  string
	next atomic.Pointer[heldAnswer]
}

func startConsoleProxy(t *testing.T, node *harness.Node) *consoleProxy {
	target, err := url.Parse(node.HTTPURL)
	require.NoError(t, err)
	p, forwarder := new(consoleProxy), httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // The node refuses an incomplete body.
		r.Body = io.NopCloser(bytes.NewReader(body))
		held := p.next.Load()
		if held == nil || !held.matches(r.RequestURI+" "+string(body)) || !p.next.CompareAndSwap(held, nil) {
			forwarder.ServeHTTP(w, r)
			return
		}
		answer := httptest.NewRecorder()
		for forwarder.ServeHTTP(answer, r); answer.Code == http.StatusServiceUnavailable; forwarder.ServeHTTP(answer, r) {
			answer, r.Body = httptest.NewRecorder(), io.NopCloser(bytes.NewReader(body))
		}
		held.isHeld.Store(true)
		select {
		case isDelivered := <-held.outcome:
			if !isDelivered {
				answer = &httptest.ResponseRecorder{Code: http.StatusGatewayTimeout, Body: new(bytes.Buffer)}
			}
			w.WriteHeader(answer.Code)
			_, _ = w.Write(answer.Body.Bytes()) // The browser may have left the page.
		case <-t.Context().Done():
		}
	}))
	t.Cleanup(server.Close)
	p.url = server.URL
	return p
}

// holdAnswer calls send, and returns once the node has answered the request that satisfies matches.
func (p *consoleProxy) holdAnswer(t *testing.T, matches func(request string) bool, send func()) *heldAnswer {
	t.Helper()
	held := &heldAnswer{matches: matches, outcome: make(chan bool, 1)}
	p.next.Store(held)
	send()
	harness.WaitUntil(t, "the node answers", func() error {
		if !held.isHeld.Load() {
			return fmt.Errorf("no answer is held")
		}
		return nil
	})
	return held
}

// deliverAnswer returns once the page has processed held, whose URL ends with suffix.
func deliverAnswer(browser *harness.Browser, held *heldAnswer, suffix string) {
	browser.Evaluate("performance.clearResourceTimings()")
	held.outcome <- true
	browser.WaitForScript(fmt.Sprintf(`performance.getEntriesByType("resource").some((entry) => entry.name.endsWith(%q) && performance.now() > entry.responseEnd + 300)`, suffix))
}

func isFileRequest(request string) bool { return strings.Contains(request, "/erasures/file") }

func isFilingRequest(request string) bool {
	return isFileRequest(request) && !strings.Contains(request, "dry_run")
}

func expectErased(t *testing.T, node *harness.Node, isExpected bool, key, value string) {
	t.Helper()
	results := harness.Retry(t, func(ctx context.Context) ([]client.SubjectErasures, error) {
		return node.Client.LookUpSubjects(ctx, []client.Subject{{Key: key, Value: value}})
	})
	if results[0].IsErased != isExpected {
		t.Errorf("is_erased of %s=%s is %t, expected %t", key, value, results[0].IsErased, isExpected)
	}
}

func TestConsoleFilesOnlyWhatWasReviewed(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	browser := harness.StartBrowser(t)
	node := harness.StartCluster(t, harness.Options{Config: "cut_interval: 300ms\n"}).Nodes[0]
	records := []string{
		`{"user.id": "r-1", "device.id": "Ada's iPhone"}`, `{"user.id": "r-1", "driver.email": "dag@x.org", "driver.device.id": "phone-9"}`,
		`{"user.id": "r-2", "device.id": "phone-2"}`, `{"user.id": "r-3", "device.id": "phone-3"}`, `{"user.id": "r-4"}`,
	}
	sendBatch(t, node, newJSONLogBatch(t, "riders", records...))
	waitForCount(t, node, client.SignalLogs, "batch", "riders", len(records))
	proxy := startConsoleProxy(t, node)
	for _, test := range []func(*testing.T, *harness.Browser, *harness.Node, *consoleProxy){
		testDoubleClickOnReview, testLateReview, testEraseButtonWaitsForCounts, testRiderServiceDeclaration, testPastedListWithHeader,
		testLostFilingOfOnePerson, testAbandonedFilingOfSeveralPeople,
	} {
		browser.Open(proxy.url + "/console/#/erasures/new")
		browser.Reload()
		browser.WaitForText("One person")
		test(t, browser, node, proxy)
	}
	if messages := browser.ListScriptErrors(); len(messages) > 0 {
		t.Errorf("the browser reports %q", messages)
	}
}

func testDoubleClickOnReview(t *testing.T, browser *harness.Browser, node *harness.Node, _ *consoleProxy) {
	browser.TypeKeys("r-8")
	// Whatever the layout, both buttons are under the pointer.
	const coverViewport = `Object.assign(document.querySelector(%q).style, { position: "fixed", inset: 0, width: "100%%", height: "100%%" })`
	browser.Evaluate(fmt.Sprintf(coverViewport, "button.primary"))
	browser.DoubleClick(300, 300, func() {
		browser.WaitForScript(`document.querySelector("button.danger:enabled") !== null`)
		browser.Evaluate(fmt.Sprintf(coverViewport, "button.danger"))
	})
	if browser.Evaluate(`document.querySelector("button.danger")?.disabled`) != "false" {
		t.Errorf("the second click on Review has started the erasure:\n%s", browser.GetText())
	}
	expectErased(t, node, false, "user.id", "r-8")
}

func testLateReview(t *testing.T, browser *harness.Browser, _ *harness.Node, proxy *consoleProxy) {
	held := proxy.holdAnswer(t, isFileRequest, func() { browser.TypeKeys("r-7", harness.KeyEnter) })
	browser.TypeKeys("1")
	retryUntilText(t, browser, "Review", "This cannot be undone")
	browser.WaitForScript(`!document.body.innerText.includes("Looking for other identifiers")`)
	deliverAnswer(browser, held, "/erasures/file")
	if entered := browser.Evaluate(`document.querySelector(".entered").textContent`); entered != "r-71" {
		t.Errorf("the review shows %q, expected r-71", entered)
	}
}

func testEraseButtonWaitsForCounts(t *testing.T, browser *harness.Browser, _ *harness.Node, proxy *consoleProxy) {
	browser.TypeKeys("r-1")
	for _, member := range []string{"count_matches", "find_related"} {
		held := proxy.holdAnswer(t, func(request string) bool { return strings.Contains(request, member) }, func() {
			retryUntilText(t, browser, "Review", "This cannot be undone")
		})
		if browser.Evaluate(`document.querySelector("button.danger").disabled`) != "true" {
			t.Errorf("the erase button is enabled before the response to %s", member)
		}
		held.outcome <- true
		browser.WaitForScript(`document.querySelector("button.danger:enabled") !== null`)
		browser.Click("Back")
		browser.WaitForText("One person")
	}
}

// testRiderServiceDeclaration leaves the service trips declared.
func testRiderServiceDeclaration(t *testing.T, browser *harness.Browser, _ *harness.Node, _ *consoleProxy) {
	browser.TypeKeys("r-2")
	retryUntilText(t, browser, "Review", "This cannot be undone")
	browser.WaitForText("phone-2\ndevice.id\nMay belong to someone else\nNot a rider service: trips")
	expectTextAbsent(t, browser, "Select those that occur with nobody else")
	browser.SaveScreenshot("undeclared-service")
	browser.Click("services that only riders use")
	declareService := func(name string) {
		browser.WaitForText("No service is declared")
		browser.Click("Service name")
		browser.TypeKeys(name, harness.KeyEnter)
		browser.Click("Only riders use it")
		browser.WaitForText("Revoke")
	}
	declareService("mobile")
	browser.Click("Revoke")
	declareService("trips")
	browser.SaveScreenshot("rider-services")
}

func testPastedListWithHeader(t *testing.T, browser *harness.Browser, node *harness.Node, _ *consoleProxy) {
	const list = "Rider ID\tCase\nr-4\tCASE-4\nr-5\tCASE-5\nr-4\tCASE-6\n"
	expectCommandResult(t, node, "erase --file - --dry-run", list, 2, `the column "Rider ID"`, "--key user.id")
	expectCommandResult(t, node, "erase --file - --dry-run --key user.id", list, 0, "Rows: 3. Refused: 0. People: 2. Matching records: 1.")
	expectCommandResult(t, node, "erase --file - --key user.id", "Driver ID\nr-4\n", 2, "line 1 is refused")
	expectErased(t, node, false, "user.id", "r-4")

	browser.Click("Several people")
	browser.Click("one person on each line")
	browser.PasteText(list)
	retryUntilText(t, browser, "Review", "This cannot be undone")
	browser.WaitForText(`Read the column "Rider ID" as user.id.`, "Same person as line 2", "None: check the spelling")
	browser.SaveScreenshot("pasted-list")
	retryUntilText(t, browser, "Erase 2 people", "3 erasures filed for 2 people")
	expectErasureCount(t, node, "CASE-6", 1)
}

func testLostFilingOfOnePerson(t *testing.T, browser *harness.Browser, node *harness.Node, proxy *consoleProxy) {
	review := func() {
		browser.TypeKeys("r-1", harness.KeyTab, harness.KeyTab, "CASE-1")
		retryUntilText(t, browser, "Review", "This cannot be undone")
	}
	review()
	browser.WaitForText("Ada's iPhone\ndevice.id\nWith nobody else", "dag@x.org\ndriver.email\nMay belong to someone else", "phone-9\ndriver.device.id\nMay belong to someone else")
	browser.Click("Select those that occur with nobody else")
	proxy.holdAnswer(t, isFilingRequest, func() { browser.Click("Erase permanently") }).outcome <- false
	browser.WaitForText("The erasure may have been filed")
	browser.Reload()
	browser.WaitForText("One person")
	review()
	retryUntilText(t, browser, "Erase permanently", "Ledger entry")
	expectErasureCount(t, node, "CASE-1", 1)
	expectErased(t, node, true, "device.id", "Ada's iPhone")
	expectErased(t, node, false, "device.id", "phone-9")
}

func testAbandonedFilingOfSeveralPeople(t *testing.T, browser *harness.Browser, node *harness.Node, proxy *consoleProxy) {
	review := func() {
		browser.Click("Several people")
		browser.Click("one person on each line")
		browser.PasteText("r-2\tCASE-2\nr-3\tCASE-2\n7c9e6679-7425-40de-944b-e07fc1f90ae7\tCASE-2\n7C9E6679-7425-40DE-944B-E07FC1F90AE7\tCASE-2")
		retryUntilText(t, browser, "Review", "Duplicate of line 3")
	}
	review()
	browser.Click("Select those that occur with nobody else")
	held := proxy.holdAnswer(t, isFilingRequest, func() { browser.Click("Erase 3 people") })
	browser.Click("Exports")
	held.outcome <- false
	expectErased(t, node, true, "device.id", "phone-2")
	expectErased(t, node, true, "device.id", "phone-3")
	browser.Open(proxy.url + "/console/#/erasures/new")
	browser.Reload()
	review()
	retryUntilText(t, browser, "Erase 3 people", "3 erasures filed")
	expectErasureCount(t, node, "CASE-2", 3)

	// A selection that differs from that of the first attempt must not be lost.
	request := client.ErasureFileRequest{Content: []byte("user.id,reference\nr-2,CASE-2\n"), AdditionalSubjects: map[int][]client.Subject{2: {{Key: "device.id", Value: "tablet-2"}}}}
	for range 2 {
		harness.Retry(t, func(ctx context.Context) (*client.ErasureFileResponse, error) {
			return node.Client.EraseFile(ctx, request)
		})
	}
	expectErased(t, node, true, "device.id", "tablet-2")
	expectErasureCount(t, node, "CASE-2", 4)
}
