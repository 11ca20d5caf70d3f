package erasure_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/controller"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/testsupport/require"
)

const erasuresPath = "/api/v1/erasures"

func TestRequestsAreValidatedAndNeverEchoed(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		node := c.nodes[0]
		for body, expectedStatus := range map[string]int{
			`{"subjects": [{"key": "userId", "value": " secret-1 "}, {"key": "device.id", "value": "secret-2"}]}`: 202,
			`{"subjects": [{"key": "user.id", "value": 123456789012345678901234567890}]}`:                         202,
			`{"subjects": [{"key": "user.id", "value": "007"}]}`:                                                  202,
			`{"subjects": [{"key": "user.id", "value": 1.5e15}]}`:                                                 400,
			`{"subjects": [{"key": "user.id", "value": ["secret-3"]}]}`:                                           400,
			`{"subjects": [{"key": "user.id"}]}`:                                                                  400,
			`{"subjects": [{"key": "new.key", "value": " "}], "allow_new_key": true}`:                             400,
			`{"subjects": [{"key": " padded", "value": "secret-3"}], "allow_new_key": true}`:                      400,
			`{"subjects": [{"key": "service.name", "value": "secret-3"}]}`:                                        400,
			`{"subjects": [{"key": "secret-3", "value": "user.id"}]}`:                                             400,
			`{"subjects": []}`: 400,
			`{"reference": "CASE-1 secret-4", "subjects": [{"key": "user.id", "value": "secret-4"}]}`:                  202,
			`{"subjects": [{"key": "user.id", "value": "secret-3"}], "reference": "` + strings.Repeat("x", 257) + `"}`: 400,
		} {
			response := node.send("POST", erasuresPath, body, "Idempotency-Key", "secret-key-"+body[len(body)/3:])
			if text := response.Body.String(); response.Code != expectedStatus || strings.Contains(text, "secret") || strings.Contains(text, "1234567890") {
				t.Errorf("%s: status %d with %s, expected %d and no value", body, response.Code, text, expectedStatus)
			}
		}
		for value, isErased := range map[string]bool{"secret-1": true, "123456789012345678901234567890": true, "007": true, "7": false, "secret-2": false, "secret-3": false} {
			if sequence := c.nodes[2].findTombstone("user.id", value); (sequence != 0) != isErased {
				t.Errorf("user.id=%s has sequence %d, expected erased = %t", value, sequence, isErased)
			}
		}
		if head := must(node.ledger.ReadHead(t.Context())); head != 4 {
			t.Errorf("head = %d, expected 4", head)
		}
		require.NoError(t, node.group.Scan(nil, nil, false, func(key, value []byte) bool {
			if bytes.Contains(slices.Concat(key, value), []byte("secret")) {
				t.Errorf("control key %q holds clear text", key)
			}
			return true
		}))
		id := node.erase("user.id", "r-1").ID
		for _, path := range []string{"/x", "/" + strings.Replace(id, "-5-", "-3-", 1), "/" + id + "0/drops", "/er-0-00000000/receipt"} {
			if code := node.send("GET", erasuresPath+path, "").Code; code != http.StatusNotFound {
				t.Errorf("GET %s: status %d, expected 404", path, code)
			}
		}
	})
}

func TestIdempotencyKeyFilesOnce(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		const body = `{"subjects": [{"key": "user.id", "value": "r-1"}], "reference": "A"}`
		var first, second client.Erasure
		response := c.nodes[0].send("POST", erasuresPath, body, "Idempotency-Key", "k")
		require.NoError(t, json.Unmarshal(response.Body.Bytes(), &first))
		if response.Header().Get("Idempotent-Replayed") != "" || first.State != client.ErasureBlocked || first.Reason == "" {
			t.Fatalf("first answer: %v %s", response.Header(), response.Body)
		}
		c.nodes[0].waitForCompletion(&first)
		response = c.nodes[1].send("POST", erasuresPath, body, "Idempotency-Key", "k")
		require.NoError(t, json.Unmarshal(response.Body.Bytes(), &second))
		if response.Code != 202 || response.Header().Get("Idempotent-Replayed") != "true" || second.ID != first.ID || second.State != client.ErasureCompleted {
			t.Fatalf("replayed answer: %v %s", response.Header(), response.Body)
		}
		if code := c.nodes[2].send("POST", erasuresPath, strings.Replace(body, "r-1", "r-2", 1), "Idempotency-Key", "k").Code; code != http.StatusConflict {
			t.Fatalf("other payload: status %d, expected 409", code)
		}

		const batch = `{"requests": [
			{"subjects": [{"key": "user.id", "value": "r-1"}], "reference": "A", "idempotency_key": "k"},
			{"subjects": [{"key": "user.id", "value": "r-2"}], "idempotency_key": "k"},
			{"subjects": [{"key": "user.id", "value": true}]},
			{"subjects": [{"key": "user.id", "value": 3}], "idempotency_key": "m"},
			{"subjects": [{"key": "user.id", "value": "3"}], "idempotency_key": "m"},
			{"subjects": [{"key": "driver.id", "value": "d-1"}], "allow_new_key": true}]}`
		for _, expected := range []string{
			"1 true,conflict,invalid_argument,3 false,3 true,4 false",
			"1 true,conflict,invalid_argument,3 true,3 true,4 true",
		} {
			var reply struct{ Results []client.ErasureResult }
			require.NoError(t, json.Unmarshal(c.nodes[1].send("POST", erasuresPath+"/batch", batch, "Idempotency-Key", "k").Body.Bytes(), &reply))
			var actual []string
			for _, result := range reply.Results {
				if result.Error != nil {
					actual = append(actual, result.Error.Code)
				} else {
					actual = append(actual, fmt.Sprint(result.Sequence, result.Replayed))
				}
			}
			if strings.Join(actual, ",") != expected {
				t.Errorf("batch results = %q, expected %q", actual, expected)
			}
		}
		if _, err := c.nodes[0].api.FileErasures(t.Context(), makeRequests(0, 6), client.WithIdempotencyKey("k")); !client.HasStatus(err, http.StatusConflict) {
			t.Errorf("another batch with the same key: %v, expected 409", err)
		}
	})
}

func TestRetriedProposalsFileOnceAndSurviveCrashes(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		c.network.SetLatency(5*time.Millisecond, 20*time.Millisecond)
		node := c.nodes[3]
		ctx, cancel := context.WithCancel(t.Context())
		var filed []*client.Erasure
		var filer sync.WaitGroup
		filer.Go(func() {
			for ctx.Err() == nil {
				filed = append(filed, node.erase("user.id", fmt.Sprint("r-", len(filed))))
			}
		})
		for round := range 12 {
			time.Sleep(300 * time.Millisecond)
			if index := c.findLeaderIndex(); round%4 == 3 {
				c.startNode(index, c.crashNode(index), "/data")
			} else {
				// The command commits, and its answer is lost.
				c.network.Block(c.nodes[index].name, node.name)
				time.Sleep(100 * time.Millisecond)
				c.network.ResetConnections(node.name)
				c.network.Heal()
			}
		}
		cancel()
		filer.Wait()
		for index, erasure := range filed {
			if sequence := node.findTombstone("user.id", fmt.Sprint("r-", index)); erasure.Sequence != uint64(index+1) || sequence != logpos.Sequence(erasure.Sequence) {
				t.Fatalf("request %d has sequence %d and a tombstone at %d, expected %d", index, erasure.Sequence, sequence, index+1)
			}
		}
		node.waitForCompletion(filed[len(filed)-1])
	})
}

func TestListFiltersAndPages(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		node := c.nodes[0]
		node.holdBack(cluster.ConsumerReader, watermark.Stamp{Sequence: 200})
		requests := makeRequests(1, 400)
		for index := range requests {
			requests[index].Reference = fmt.Sprint("case-", (index+1)%3)
		}
		node.waitForCompletion(must(node.api.FileErasures(t.Context(), requests))[199].Erasure)
		for _, state := range []string{"", client.ErasureBlocked, client.ErasureCompleted} {
			for _, reference := range []string{"", "case-1", "unknown"} {
				var expected, actual []uint64
				for sequence := uint64(400); sequence > 0; sequence-- {
					if (state == "" || (sequence <= 200) == (state == client.ErasureCompleted)) && (reference == "" || requests[sequence-1].Reference == reference) {
						expected = append(expected, sequence)
					}
				}
				for cursor := new(""); cursor != nil; {
					page := must(node.api.ListErasures(t.Context(), client.ErasureFilter{State: state, Reference: reference, Limit: 37, Cursor: *cursor}))
					for _, erasure := range page.Erasures {
						actual = append(actual, erasure.Sequence)
					}
					cursor = page.NextCursor
				}
				if !slices.Equal(actual, expected) {
					t.Errorf("state %q, reference %q: sequences %v, expected %v", state, reference, actual, expected)
				}
			}
		}
		for _, parameters := range []string{"state=done", "cursor=x", "limit=0"} {
			if code := node.send("GET", erasuresPath+"?"+parameters, "").Code; code != http.StatusBadRequest {
				t.Errorf("%s: status %d, expected 400", parameters, code)
			}
		}
	})
}

func TestDropCountNeedsEveryPartition(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		erasure := c.nodes[0].erase("user.id", "r-1")
		servePartitions := func(count cluster.PartitionID) {
			partitionrpc.DropCountMethod.Handle(c.nodes[1].transport, func(_ context.Context, _ cluster.NodeID, request *partitionrpc.DropCountRequest) (*partitionrpc.DropCountResponse, error) {
				if request.Partition >= count {
					return nil, status.Errorf(status.NotLeader, "no leader")
				}
				return &partitionrpc.DropCountResponse{Services: []partitionrpc.ServiceDrops{{Count: uint64(10*request.Sequence + logpos.Sequence(request.Partition))}}}, nil
			})
		}
		servePartitions(partitionCount)
		if count := must(c.nodes[0].api.GetDroppedRecordCount(t.Context(), erasure.ID)); count != 21 {
			t.Errorf("drop count = %d, expected 21", count)
		}
		servePartitions(1)
		if _, err := c.nodes[0].api.GetDroppedRecordCount(t.Context(), erasure.ID); !client.HasStatus(err, 503) || !strings.Contains(err.Error(), "partition 1") {
			t.Errorf("drop count without partition 1: %v, expected a 503 that names it", err)
		}
	})
}

func TestReadHeadIsCurrentAndFailsClosed(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		reader := c.nodes[4]
		ctx, cancel := context.WithCancel(t.Context())
		var background sync.WaitGroup
		// A round trip of another reader is always in flight, and often older than the erasure.
		c.network.SetLatency(time.Millisecond, 60*time.Millisecond)
		background.Go(func() {
			for ctx.Err() == nil {
				_, _ = reader.ledger.ReadHead(ctx)
			}
		})
		for index := range 60 {
			erasure := c.nodes[c.findLeaderIndex()].erase("user.id", fmt.Sprint(index+1))
			if head := must(reader.ledger.ReadHead(ctx)); head < logpos.Sequence(erasure.Sequence) {
				t.Fatalf("head = %d after erasure %d", head, erasure.Sequence)
			}
		}
		cancel()
		background.Wait()

		c.network.Isolate(reader.name)
		missed := c.nodes[3].erase("user.id", "missed")
		must(c.nodes[3].tombstones.WaitFor(t.Context(), logpos.Sequence(missed.Sequence)))
		for index := range controllerCount {
			c.crashNode(index)
		}
		c.network.Heal()
		if _, err := reader.ledger.ReadHead(t.Context()); !status.Is(err, status.Unavailable) {
			t.Errorf("ReadHead without controllers: %v, expected unavailable", err)
		}
		if _, err := reader.api.FileErasure(t.Context(), makeRequest("user.id", "late")); !client.HasStatus(err, 503) {
			t.Errorf("filing without controllers: %v, expected 503", err)
		}
		// Ingest must continue, so the tombstone comes from the peer.
		ctx, cancel = context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		must(reader.tombstones.WaitFor(ctx, logpos.Sequence(missed.Sequence)))
	})
}

func TestReadHeadWaitsForNewPartitions(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		reader := c.nodes[4]
		for expectedCount := partitionCount + 1; expectedCount < partitionCount+5; expectedCount++ {
			must(control.Call(t.Context(), c.nodes[0].controlClient, controller.SetPartitionCountMethod, &client.PartitionCount{Count: expectedCount}))
			must(reader.ledger.ReadHead(t.Context()))
			if count := len(reader.agent.Map().Partitions); count != expectedCount {
				t.Fatalf("the map has %d partitions after ReadHead, expected %d", count, expectedCount)
			}
		}
	})
}

func TestBacklogReachesEveryNode(t *testing.T) {
	runCluster(t, 7, func(t *testing.T, c *testCluster) {
		results := must(c.nodes[0].api.FileErasures(t.Context(), makeRequests(0, 5000)))
		c.nodes[0].waitForCompletion(results[4999].Erasure)
		for _, node := range c.nodes {
			if count := node.readGauge("tombline_tombstones"); count != 5000 || node.findTombstone("user.id", "r-2500") != 2501 {
				t.Errorf("%s has %v tombstones, expected 5000 with the right sequences", node.name, count)
			}
		}
	})
}

// BenchmarkFileBatch files batches of 10,000 through the HTTP handlers of three
// nodes on disk. With -benchtime 1000x it loads 10 million erasures.
func BenchmarkFileBatch(b *testing.B) {
	for _, hasKeys := range []bool{false, true} {
		b.Run(fmt.Sprint("keys_and_references=", hasKeys), func(b *testing.B) {
			node := startCluster(b, 3, func() (vfs.FS, string) { return vfs.Default, b.TempDir() }).nodes[0]
			var last *client.Erasure
			for first := 0; b.Loop(); first += client.MaxErasureBatchSize {
				requests := makeRequests(first, client.MaxErasureBatchSize)
				for index := 0; hasKeys && index < len(requests); index++ {
					requests[index].Reference = fmt.Sprint("CASE-", first+index)
					requests[index].IdempotencyKey = requests[index].Reference
				}
				last = must(node.api.FileErasures(b.Context(), requests))[len(requests)-1].Erasure
			}
			node.waitForCompletion(last)
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			b.ReportMetric(float64(memory.HeapAlloc)/3e6, "heap-MB/node")
		})
	}
}
