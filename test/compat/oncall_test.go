package compat

import (
	"net/http"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/loadtools/oncall"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/test/harness"
)

// TestOnCallQueriesMatchTheirModel checks each query of the read benchmark while rounds move the records.
func TestOnCallQueriesMatchTheirModel(t *testing.T) {
	harness.SkipUnlessSlow(t)
	cluster := harness.StartCluster(t, harness.Options{PartitionCount: 3, Config: "regroup_interval: 500ms\nregroup_delay: 1s\n"})
	f := &fixture{cluster: cluster, url: cluster.Nodes[0].HTTPURL}
	dataset := oncall.Dataset{Seed: 1, End: time.Now().Truncate(time.Minute), RecordCount: 30_000}
	for batch := range dataset.GenerateBatches(record.Signals[:]...) {
		f.send(t, client.Signal(batch.Signal.String()), batch.Body, nil)
	}
	queries, _ := dataset.ListQueries()
	for _, query := range queries {
		for _, request := range query.Requests {
			method := http.MethodGet
			if request.JSONBody != nil {
				method = http.MethodPost
			}
			harness.WaitUntil(t, query.Name+" has the expected answer", func() error {
				_, reply := sendRequest(t, method, f.url+request.Path, string(request.JSONBody), http.Header{"Content-Type": {"application/json"}})
				return request.CheckResponse([]byte(reply))
			})
		}
	}
}
