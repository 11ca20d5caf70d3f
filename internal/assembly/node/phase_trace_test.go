package node

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestPhaseTraceHasTheSpansThatItsScriptsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t)
		for _, query := range []string{"", "?seconds=0", "?seconds=3601", "?seconds=1s"} {
			c.sendRequest("a", http.MethodGet, "/debug/phases"+query, "", http.StatusBadRequest)
		}
		hosts := []string{"a", "b", "c", "member"}
		traces := make([]string, len(hosts))
		var readers sync.WaitGroup
		for index, host := range hosts {
			readers.Go(func() {
				_, reply := c.sendRequest(host, http.MethodGet, "/debug/phases?seconds=100", "", http.StatusOK)
				traces[index] = string(reply)
			})
		}
		time.Sleep(time.Second)
		c.sendRequest("a", http.MethodGet, "/debug/phases?seconds=1", "", http.StatusConflict)
		c.sendRequest("member", http.MethodPost, "/v1/traces", testSpan, http.StatusOK)
		time.Sleep(80 * time.Second)
		c.sendRequest("member", http.MethodPost, "/api/v1/count", `{"signal": "traces"}`, http.StatusOK)
		c.sendRequest("member", http.MethodPost, "/api/v1/erasures", `{"subjects": [{"key": "user.id", "value": "r-1"}]}`, http.StatusAccepted)
		time.Sleep(10 * time.Second)
		c.sendRequest("member", http.MethodPost, "/v1/traces", strings.ReplaceAll(testSpan, "5b8e", "5b8f"), http.StatusOK)
		readers.Wait()

		allSpans := "\n" + strings.Join(traces, "")
		for name := range strings.FieldsSeq(`trace.start batch.receive batch.forward batch.call batch.append batch.commit batch.late_links
			raft.queue raft.receive raft.write raft.acknowledged call.erasure.settle_markers serve.erasure.settle_markers
			search.total search.leaders search.leaders.node search.links search.links.node search.commit discovery.leaders.node discovery.links.node
			store.build round.plan round.build call.regroup.describe read.head query.count call.query.scan scan.ledger erasure.pass erasure.total watermark.log_replica`) {
			if !strings.Contains(allSpans, "\n"+name+" ") {
				t.Errorf("no node has recorded a span %s", name)
			}
		}
		if strings.Contains(allSpans, "r-1") {
			t.Error("a span has the subject")
		}
	})
}
