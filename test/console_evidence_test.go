package test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

func TestConsoleGivesEvidence(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	browser := harness.StartBrowser(t)
	cluster := harness.StartCluster(t, harness.Options{NodeCount: 4, Config: "cut_interval: 300ms\n"})
	node := cluster.Nodes[0]
	sendRiderWithDevices(t, node, subjectPrefix+"ada")
	sendRiderWithDevices(t, node, subjectPrefix+"bo")
	browser.Open(node.HTTPURL + "/console/#/erasures/new")

	eraseWithRelatedIdentifiers(t, browser, node)
	keepDraftAndResults(t, browser)
	findErasures(t, browser, node)
	doubleClickDownload(t, browser)
	attestStolenDisk(t, browser, cluster)

	if stored := browser.Evaluate("localStorage.length + sessionStorage.length + document.cookie"); stored != "0" {
		t.Errorf("the browser stores %q, expected nothing", stored)
	}
	if urls := strings.Join(browser.ListURLs(), " "); strings.Contains(urls, subjectPrefix) || strings.Count(urls, "/parts/") != 1 {
		t.Errorf("the URLs are %s, expected no subject and one download of a part", urls)
	}
	if messages := browser.ListScriptErrors(); len(messages) > 0 {
		t.Errorf("the browser reports %q", messages)
	}
}

func expectNoSubjectInHistory(t *testing.T, browser *harness.Browser) {
	t.Helper()
	if state := browser.Evaluate("JSON.stringify(history.state)"); strings.Contains(state, subjectPrefix) {
		t.Errorf("history.state = %s, expected no subject", state)
	}
}

func eraseWithRelatedIdentifiers(t *testing.T, browser *harness.Browser, node *harness.Node) {
	browser.WaitForText("One person")
	browser.TypeKeys(subjectPrefix+"ada", harness.KeyTab, harness.KeyEnter)
	checkWidths(t, browser, "filing")
	browser.Click("Case reference")
	browser.TypeKeys("CASE-1042", harness.KeyEnter)
	browser.WaitForText("ada-phone\ndevice.id\nWith nobody else\n\t2", "ada-kiosk\ndevice.id\nAlso with someone else\n\t1", "ada-session")
	browser.Click("Select those that occur with nobody else")
	checkWidths(t, browser, "review")
	retryUntilText(t, browser, "Erase permanently", "Later arrivals dropped")
	browser.WaitForText("gone from every copy", "Records removed\n5\n")
	// Before the completion, a partition could still store the record, and the erasure would remove it.
	sendBatch(t, node, newServiceBatch(t, "replay", "legacy-billing", "device.id="+subjectPrefix+"ada-phone"))
}

func keepDraftAndResults(t *testing.T, browser *harness.Browser) {
	const draft = subjectPrefix + "ada\n" + subjectPrefix + "bo\n" + subjectPrefix + "boo"
	browser.Click("Erasures")
	browser.Click("File an erasure")
	browser.Click("Several people")
	browser.SetViewport(390, 300)
	browser.Evaluate(`document.querySelector("form").requestSubmit()`)
	browser.WaitForText("Enter at least one identifier")
	browser.WaitForScript(`(({ top, bottom }) => top >= 0 && bottom <= innerHeight + 1)(document.querySelector(".notice").getBoundingClientRect())`)
	browser.SetViewport(1280, 1000)
	browser.Click("one person on each line")
	browser.PasteText(draft)
	browser.Click("Review")
	browser.WaitForText("Already erased", "None: check the spelling", "bo-phone\ndevice.id · line 2")
	expectNoSubjectInHistory(t, browser)
	checkWidths(t, browser, "review-several")
	browser.SetViewport(390, 300)
	browser.WaitForScript(`[...document.querySelectorAll(".table")].every((table) => table.scrollWidth <= table.clientWidth)`)
	browser.SetViewport(1280, 1000)
	for range 2 { // To the form, and from another page.
		browser.GoBack()
		browser.WaitForScript(`document.querySelector("#people")?.offsetHeight > 0 && people.value === ` + "`" + draft + "`")
		browser.Click("Exports")
	}
	browser.GoBack()
	browser.Click("Review")
	browser.Click("bo-phone")
	retryUntilText(t, browser, "Erase 3 people", "3 erasures filed")
	expectNoSubjectInHistory(t, browser)
	checkWidths(t, browser, "results")

	browser.Evaluate(`document.querySelector("tbody tr:last-child a").click()`)
	browser.WaitForText("This erasure removed no record", "check the spelling")
	browser.GoBack()
	browser.WaitForText("3 erasures filed", "With other identifiers")
	browser.Click("er-")
	browser.WaitForText("This erasure removed no record", "An identifier was already erased")
	checkWidths(t, browser, "erasure-repeated")
}

func findErasures(t *testing.T, browser *harness.Browser, node *harness.Node) {
	browser.Click("Erasures")
	browser.Click("Summarize")
	browser.WaitForText("Erasures\n4\n4 completed", "Records removed\n10\n")
	checkWidths(t, browser, "erasures")
	browser.Click("Case reference")
	browser.TypeKeys("case 104")
	browser.Click("Download receipts")
	var signed client.SignedReceipt
	require.NoError(t, json.Unmarshal(browser.WaitForDownload("receipts.jsonl"), &signed))
	if receipt, err := signed.Verify(harness.Retry(t, node.Client.GetReceiptKey).PublicKey); err != nil || receipt.Reference != "CASE-1042" {
		t.Errorf("Verify() = %+v, %v, expected only the receipt of CASE-1042", receipt, err)
	}
	browser.Evaluate(`document.querySelectorAll("[type=date]")[1].value = "2020-01-01"`)
	browser.Click("Find")
	browser.WaitForText("No erasure matches")

	browser.Click("Later arrivals")
	browser.WaitForText("legacy-billing\nLast at")
	checkWidths(t, browser, "drops")
	browser.GoBack()
	browser.Click("Look up a person")
	browser.WaitForText("A receipt names nobody")
	browser.TypeKeys(subjectPrefix+"ad", harness.KeyEnter)
	browser.WaitForText("No erasure covers this identifier")
	browser.TypeKeys("a", harness.KeyEnter)
	browser.WaitForText("This identifier is erased", "CASE-1042")
	checkWidths(t, browser, "lookup")
	browser.Click("er-")
	browser.WaitForText("Services that still send", "legacy-billing", "Stored records removed\n5")
	checkWidths(t, browser, "erasure")
}

func doubleClickDownload(t *testing.T, browser *harness.Browser) {
	browser.Click("Exports")
	browser.Click("Logs")
	browser.Click("OTLP JSON")
	browser.Click("Create export")
	browser.WaitForText("1 part", "Time range\nFrom ", "UTC by dev")
	browser.Evaluate(`[1, 2].forEach((detail) => document.querySelector("tbody button").dispatchEvent(new MouseEvent("click", { detail })))`)
	browser.WaitForText("Saved")
	checkWidths(t, browser, "export")
	browser.Click("Exports")
	browser.WaitForText("by dev")
	checkWidths(t, browser, "exports")
}

func attestStolenDisk(t *testing.T, browser *harness.Browser, cluster *harness.Cluster) {
	node := cluster.Nodes[0]
	cluster.Nodes[3].Kill()
	browser.Open(node.HTTPURL + "/console/#/erasures/" + fileErasure(t, node, subjectPrefix+"cy"))
	browser.WaitForText("The node is down or cut off", "a fault delays their removal")
	checkWidths(t, browser, "erasure-blocked")
	browser.Click("Attest that its disk is gone")
	browser.Click("Stolen")
	browser.Click("Not encrypted")
	browser.Click("Attested by")
	browser.TypeKeys("ops, OPS-7")
	checkWidths(t, browser, "attestation")
	browser.Click("Attest permanently")
	browser.WaitForText("stolen, not encrypted. Attested by ops, OPS-7", "Stored records removed\nUnknown")
}
