package node

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/client"
)

func TestFileIsFiledAgainOnceAfterItsExemptKeyBecomesAnAlias(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// From cluster version 3 on, the merge extends the first erasure.
		c := startTestCluster(t, withVersions(1, 2))
		fileRows := func(expectedReplays ...bool) []client.ErasureFileRow {
			t.Helper()
			content := encodeBase64("reference,driver.id,user.id\nCASE-1,d-1000050,\nCASE-2,,r-1000051\nCASE-3,,r-1000051\n")
			_, response := c.sendRequest("a", http.MethodPost, "/api/v1/erasures/file", `{"content":"`+content+`"}`, http.StatusOK)
			rows := decodeJSON[client.ErasureFileResponse](t, response).Rows
			for index, expected := range expectedReplays {
				if rows[index].ID == "" || rows[index].Replayed != expected {
					t.Fatalf("row %d = %+v, expected an erasure and a replay: %t", index, rows[index], expected)
				}
			}
			time.Sleep(10 * time.Second)
			return rows
		}
		c.postExpectingText("/rules", `{"keys":[{"key":"driver.id"}],"exempt_keys":["driver.id"]}`, http.StatusOK, "")
		c.expectIngest("first", formatLogs("", `{"body":{"stringValue":"paid d-1000050"}}`, 1), false)
		fileRows(false, false, false)
		fileRows(true, true, true)
		c.postExpectingText("/rules", `{"keys":[{"key":"user.id","aliases":["driver.id"]}]}`, http.StatusOK, "")
		c.expectLogCount(1)
		if first, second := fileRows(false, true, true), fileRows(true, true, true); first[0].ID != second[0].ID {
			t.Errorf("the repeated row has the erasure %s, expected %s", second[0].ID, first[0].ID)
		}
		c.expectLogCount(0)
	})
}

func TestMergeOfAnExemptKeyExtendsItsErasures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const subjects = `{"subjects":[{"key":"driver.id","value":"d-1000050"}]}`
		c := startTestCluster(t)
		c.postExpectingText("/rules", `{"keys":[{"key":"driver.id"}],"exempt_keys":["driver.id"]}`, http.StatusOK, "")
		c.expectIngest("first", formatLogs("", `{"body":{"stringValue":"paid d-1000050"}}`, 1), false)
		c.postExpectingText("/erasures", subjects, http.StatusAccepted, "")
		time.Sleep(10 * time.Second)
		c.expectLogCount(1)
		c.postExpectingText("/rules", `{"keys":[{"key":"user.id","aliases":["driver.id"]}]}`, http.StatusOK, "")
		c.expectLogCount(0)
		c.postExpectingText("/erasures/lookup", subjects, http.StatusOK, `"is_erased":true`)
	})
}
