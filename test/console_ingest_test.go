package test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/test/harness"
)

func TestOperatorFindsAndStopsAFlood(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	browser := harness.StartBrowser(t)
	cluster := harness.StartCluster(t, harness.Options{})
	node := cluster.Nodes[0]
	body := newConsoleBatch(t, "").Body
	ctx, cancel := context.WithCancel(t.Context())
	var sender sync.WaitGroup
	defer sender.Wait()
	defer cancel()
	sender.Go(func() {
		for index := 0; ctx.Err() == nil; index++ {
			postOnce(ctx, cluster.Nodes[index%len(cluster.Nodes)], "/v1/traces", body, "Content-Type", "application/x-protobuf", "Idempotency-Key", fmt.Sprint(index))
			time.Sleep(50 * time.Millisecond)
		}
	})
	waitForTraffic := func(description string, condition func(*client.IngestTraffic) bool) {
		t.Helper()
		harness.WaitUntil(t, description, func() error {
			traffic, err := node.Client.GetIngestTraffic(t.Context(), 1)
			if err == nil && (len(traffic.Services) == 0 || len(traffic.Tokens) == 0 || !condition(traffic)) {
				return fmt.Errorf("the traffic is %+v", traffic)
			}
			return err
		})
	}

	browser.Open(node.HTTPURL)
	browser.Click("Ingest")
	browser.WaitForText(markupText, "No token is limited, and no service is dropped.")
	browser.Click("Drop")
	browser.WaitForText("Its senders do not retry them")
	browser.Click("Drop its records")
	browser.WaitForText("Service dropped")
	waitForTraffic("records are dropped", func(traffic *client.IngestTraffic) bool { return traffic.Services[0].RecordsPerSecond.Dropped > 0 })
	expectCommandResult(t, node, "ingest top", "", 0, "SERVICE DIGEST STORED DUPLICATE ERASED DROPPED "+markupText, "INVALID REQ dev ")
	browser.Click("Limit")
	browser.TypeKeys("1", harness.KeyEnter)
	browser.WaitForText("Token limited to 1 record a second")
	waitForTraffic("requests are limited", func(traffic *client.IngestTraffic) bool { return traffic.Tokens[0].RequestsPerSecond.Limited > 0 })
	checkWidths(t, browser, "ingest")
	expectNoInjectedElement(t, browser)

	expectCommandResult(t, node, "ingest rules", "", 0, "token limit dev 1 ", "service drop ")
	expectCommandResult(t, node, "ingest lift-limit devv", "", 1, `no limit has the token name "devv"`)
	expectCommandResult(t, node, "ingest limit dev 0", "", 2, "from 1 to")
	browser.Click("Lift")
	browser.WaitForScript(`!document.body.innerText.includes("Token limited")`)
	browser.Click("Lift")
	browser.WaitForText("No token is limited, and no service is dropped.")

	expectCommandResult(t, node, "ingest drop absent", "", 0, "no recent traffic under that name", "service drop absent")
	expectCommandResult(t, node, "ingest limit dev 50000", "", 0, "token limit dev 50,000")
	browser.WaitForText("absent", "Token limited to 50,000 records a second")
	expectCommandResult(t, node, "ingest lift-drop absent", "", 0)
	expectCommandResult(t, node, "ingest lift-limit dev", "", 0, "No token is limited, and no service is dropped.")
	if messages := browser.ListScriptErrors(); len(messages) > 0 {
		t.Errorf("the page has the script errors %q", messages)
	}
}
