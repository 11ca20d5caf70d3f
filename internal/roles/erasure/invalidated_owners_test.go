package erasure_test

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/roles/links/discovery"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// fakeOwnerSearch determines the result of fakeFinder.InvalidateOwners.
type fakeOwnerSearch struct {
	failure            error
	durationPerSubject time.Duration
	links              []tombstone.Link
}

func (f *fakeFinder) InvalidateOwners(ctx context.Context, request discovery.Request, subjects []byte) error {
	var search fakeOwnerSearch
	f.update(func() { search = f.ownerSearch })
	if err := cmp.Or(search.failure, platform.Sleep(ctx, search.durationPerSubject*time.Duration(len(subjects)/ledger.DigestBytes))); err != nil {
		return err
	}
	_, err := request.Commit(ctx, discovery.Findings{Links: slices.Clone(search.links)})
	return err
}

func (f *fakeFinder) setOwnerSearch(search fakeOwnerSearch) {
	f.update(func() { f.ownerSearch = search })
}

func makeInvalidation() []tombstone.Link {
	return []tombstone.Link{{Erasure: 1, Trace: makeTrace(1), IsShared: true, InvalidatesOwner: true}}
}

func TestFilingIsRefusedWhileItsOwnerSearchFails(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		node := c.nodes[3]
		fileRider := func(rider string) *httptest.ResponseRecorder {
			return node.send(http.MethodPost, "/api/v1/erasures", `{"subjects":[{"key":"user.id","value":"`+rider+`"}]}`, "Idempotency-Key", "key-"+rider)
		}
		failing := fakeOwnerSearch{failure: errors.New("shard 7 has no copy")}
		c.finder.setOwnerSearch(failing)
		// The rule change of a recovery changes no key.
		require.NoError(t, c.nodes[c.findLeaderIndex()].service.Recoverer.SkipLostSequences(t.Context(), 0))
		c.finder.isBlocked.Store(true)
		if response := fileRider("r-1"); response.Code != http.StatusAccepted {
			t.Fatalf("a filing without a changed key returned %d %s, expected 202", response.Code, response.Body)
		}

		node.addAlias(t)
		response := fileRider("r-2")
		if response.Code != http.StatusServiceUnavailable || !strings.Contains(response.Body.String(), failing.failure.Error()) {
			t.Fatalf("a filing whose search fails returned %d %s, expected 503 with the cause", response.Code, response.Body)
		}
		if response := fileRider("r-1"); response.Code != http.StatusAccepted {
			t.Errorf("a replay returned %d %s, expected 202", response.Code, response.Body)
		}
		if erasures := must(node.api.ListErasures(t.Context(), client.ErasureFilter{})).Erasures; len(erasures) != 1 {
			t.Errorf("the ledger has %d erasures, expected 1", len(erasures))
		}
		c.finder.setOwnerSearch(fakeOwnerSearch{})
		if response := fileRider("r-2"); response.Code != http.StatusAccepted {
			t.Errorf("the retry returned %d %s, expected 202", response.Code, response.Body)
		}
	})
}

func TestFilingIsAcceptedWhileItsOwnerSearchFails(t *testing.T) {
	var violation error
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		c.finder.setOwnerSearch(fakeOwnerSearch{failure: errors.New("shard 7 has no copy")})
		c.finder.isBlocked.Store(true)
		c.nodes[3].addAlias(t)
		if _, violation = c.nodes[3].ledger.File(t.Context(), makeRequests(0, 1), ""); violation != nil && !status.Is(violation, status.Unavailable) {
			t.Fatalf("File() = %v, expected nil or %s", violation, status.Unavailable)
		}
	})
	require.ExpectFailure(t, "after a rule change a filing needs every earlier shard", violation)
}

func TestRetriesOfALargeFilingShareOneOwnerSearch(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		node, requests := c.nodes[3], makeRequests(0, 3000)
		node.addAlias(t)
		c.finder.setOwnerSearch(fakeOwnerSearch{durationPerSubject: 100 * time.Millisecond})
		if _, err := node.ledger.File(t.Context(), requests, ""); !status.Is(err, status.Unavailable) {
			t.Fatalf("File() = %v before the end of the search, expected %s", err, status.Unavailable)
		}
		must(node.ledger.File(t.Context(), makeRequests(len(requests), 1), ""))
		require.WaitUntil(t, 20*time.Minute, time.Minute, "the batch is filed", func() bool {
			_, err := node.ledger.File(t.Context(), requests, "")
			return err == nil
		})
	})
}

func TestFilingRepeatsASearchWhoseInvalidationsHaveExpired(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		node, requests := c.nodes[3], makeRequests(0, 1)
		node.addAlias(t)
		c.finder.setOwnerSearch(fakeOwnerSearch{durationPerSubject: 20 * time.Second, links: makeInvalidation()})
		if _, err := node.ledger.File(t.Context(), requests, ""); err == nil {
			t.Fatal("File() succeeded before the end of the search")
		}
		c.finder.setOwnerSearch(fakeOwnerSearch{links: makeInvalidation()})
		time.Sleep(2 * linkHorizon)
		countBefore := node.countLinks()
		node.waitForCompletion(must(node.ledger.File(t.Context(), requests, ""))[0].Erasure)
		if countBefore != 0 || node.countLinks() != 1 {
			t.Errorf("the node has %d link tombstones before the retry and %d after it, expected 0 and 1", countBefore, node.countLinks())
		}
	})
}

func TestInvalidationOutlivesTheOutageOfAConsumerThatLacksItsErasure(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		const invalidationSequence = 2
		node := c.nodes[3]
		node.addAlias(t)
		node.holdBack(cluster.ConsumerReader, watermark.Stamp{Sequence: invalidationSequence, Rules: 1})
		c.finder.setOwnerSearch(fakeOwnerSearch{links: makeInvalidation()})
		filed := node.erase("user.id", "r-1")
		time.Sleep(5 * linkHorizon)
		if filed.Sequence != invalidationSequence+1 || node.countLinks() != 1 {
			t.Fatalf("a consumer that has not applied erasure %d has %d link tombstones, expected erasure 3 and 1", filed.Sequence, node.countLinks())
		}
		node.setAdjustment(nil)
		waitUntil(t, "the invalidation expires", func() bool { return node.countLinks() == 0 })
	})
}
