package test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/roles/audit"
	"github.com/torvik/tombline/test/harness"
)

func TestOnlyAConfirmedDestructionReleasesAnErasure(t *testing.T) {
	t.Parallel()
	const confirmation = `{"node_id":"%s","machine_terminated":true,"disk_destroyed":true,"evidence":"volume 7 deleted"}`
	var format atomic.Value
	var checkCount atomic.Int64
	format.Store("%s")
	infrastructure := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request map[string]any
		_ = json.NewDecoder(r.Body).Decode(&request)
		fmt.Fprintf(w, format.Load().(string), request["node_id"])
		checkCount.Add(1)
	}))
	defer infrastructure.Close()
	cluster := harness.StartCluster(t, harness.Options{NodeCount: 4, Config: fmt.Sprintf("machine_check: {url: %q, interval: 200ms}\n", infrastructure.URL)})
	entry, lost := cluster.Nodes[0], cluster.Nodes[3]
	lost.Kill()
	request := client.ErasureRequest{Subjects: []client.Subject{{Key: "user.id", Value: "rider-on-a-lost-machine"}}, IdempotencyKey: "case-1"}
	erasureID := harness.Retry(t, func(ctx context.Context) (*client.Erasure, error) { return entry.Client.FileErasure(ctx, request) }).ID
	var lostID string
	for _, response := range []string{"%s is gone", `{"node_id":"%s","machine_terminated":true,"disk_destroyed":false}`} {
		format.Store(response)
		expectedCount := checkCount.Load() + 3
		harness.WaitUntil(t, "the cluster repeats the check", func() error {
			if count := checkCount.Load(); count < expectedCount {
				return fmt.Errorf("%d checks, expected %d", count, expectedCount)
			}
			return nil
		})
		lostID = waitUntilBlockedOnlyBy(t, entry, erasureID, []*harness.Node{lost}).Blockers[0].NodeID
	}

	// On a loaded machine, another node may be counted as down. Only the lost one is confirmed.
	expected := fmt.Sprintf(confirmation, lostID)
	format.Store(expected + "%.0s")
	waitUntilErased(t, entry, erasureID)
	disks := getVerifiedReceipt(t, entry, erasureID, harness.Retry(t, entry.Client.GetReceiptKey)).AttestedDisks
	if len(disks) != 1 || disks[0].NodeID != lostID || disks[0].Fate != client.DiskDestroyed || disks[0].Confirmation != expected || disks[0].AttestedBy != "machine_check "+infrastructure.URL {
		t.Errorf("attested_disks = %+v, expected the confirmation %s", disks, expected)
	}
	var log struct{ Events []audit.Event }
	harness.WaitUntil(t, "the audit log is read", func() error {
		return entry.Client.DoJSON(t.Context(), http.MethodGet, "/api/v1/audit?action=node.attest", nil, &log)
	})
	if events := log.Events; len(events) != 1 || events[0].Caller != "machine_check" || events[0].Details["confirmation"] != expected {
		t.Errorf("audit events = %+v, expected the confirmation %s", events, expected)
	}
}
