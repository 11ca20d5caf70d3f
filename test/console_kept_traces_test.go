package test

import (
	"fmt"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/test/harness"
)

func TestConsoleShowsWhatAnErasureDoesNotDecide(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	const rider = "48213007"
	browser := harness.StartBrowser(t)
	node, bodies := harness.StartCluster(t, harness.Options{Config: "cut_interval: 100ms\n"}).Nodes[0], []string{"user_id=" + rider, "joined user_" + rider}
	for index := range 8 {
		bodies = append(bodies, fmt.Sprint("user_id=", 7100001+index))
	}
	sendTraceLogs(t, node, "job", bodies...)
	sendBatch(t, node, newJSONLogBatch(t, "booking", `{"user.id": "48213007", "rider_id": "48213007"}`))
	waitForCount(t, node, client.SignalLogs, "user.id", rider, 3)
	proxy := startConsoleProxy(t, node)
	browser.Open(proxy.url + "/console/#/erasures/new")
	browser.WaitForText("One person")
	browser.TypeKeys(rider, harness.KeyEnter)
	for _, text := range []string{"1 record matches by a mention alone", "1 shared trace is kept", ": rider_id."} {
		browser.WaitForText(text)
	}
	erasureID := fileErasure(t, node, rider)
	waitUntilErased(t, node, erasureID)
	browser.Open(proxy.url + "/console/#/erasures/" + erasureID)
	browser.WaitForText("Shared traces kept")
	browser.WaitForText("1 trace named more than 8 people")
	if messages := browser.ListScriptErrors(); len(messages) > 0 {
		t.Errorf("the browser reports %q", messages)
	}
}
