package traffic

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

const (
	testToken = 7
	testLimit = 10_000
)

type testView struct {
	cluster.View
	id         cluster.NodeID
	clusterMap *cluster.Map
}

func (v testView) LocalID() cluster.NodeID  { return v.id }
func (v testView) Map() *cluster.Map        { return v.clusterMap }
func (testView) IsDown(cluster.NodeID) bool { return false }

func startLimiters(t *testing.T, network *simnet.Network, nodeCount int) (limiters []*Limiter) {
	clusterMap := &cluster.Map{IngestRules: settings.IngestRules{TokenLimits: []settings.TokenLimit{{Token: testToken, RecordsPerSecond: testLimit}}}}
	secret := security.GenerateSecret()
	for id := cluster.NodeID(1); int(id) <= nodeCount; id++ {
		node, err := transport.New(network.AddHost(id.String()).NewEnv(vfs.NewMem()), transport.Config{
			LocalID: id, ListenAddress: ":4319", Secret: secret, ResolveAddress: func(id cluster.NodeID) (string, bool) { return id.String() + ":4319", true },
		})
		require.NoError(t, err)
		t.Cleanup(func() { _ = node.Close() })
		node.RaiseClusterVersion(3)
		clusterMap.Nodes = append(clusterMap.Nodes, cluster.Node{ID: id})
		limiters = append(limiters, NewLimiter(testView{id: id, clusterMap: clusterMap}, node))
	}
	return limiters
}

// offerLoad offers offeredRate records a second in batches that go to limiters in turn, for a minute or 600 batches.
func offerLoad(t *testing.T, limiters []*Limiter, offeredRate, batchSize, recordBytes int) (admittedRate float64) {
	duration := max(time.Minute, 600*time.Duration(batchSize)*time.Second/time.Duration(offeredRate))
	var admittedCount atomic.Int64
	var requests sync.WaitGroup
	for index := range offeredRate * int(duration.Seconds()) / batchSize {
		requests.Go(func() {
			charge, err := limiters[index%len(limiters)].Admit(testToken, batchSize*recordBytes)
			if limited, isLimitError := errors.AsType[*LimitError](err); err == nil {
				time.Sleep(20 * time.Millisecond)
				charge.Correct(batchSize)
				admittedCount.Add(int64(batchSize))
			} else if !isLimitError || limited.Delay <= 0 {
				t.Errorf("Admit() = %v, expected a LimitError with a delay", err)
			}
		})
		time.Sleep(time.Duration(batchSize) * time.Second / time.Duration(offeredRate))
	}
	requests.Wait()
	return float64(admittedCount.Load()) / duration.Seconds()
}

func TestAdmittedRateIsTheLimitForAnyNodesAndBatches(t *testing.T) {
	for _, load := range []struct{ usedNodeCount, offeredRate, batchSize, recordBytes int }{
		{1, 3 * testLimit, 100, 150}, {12, 3 * testLimit, 100, 150}, {12, 10 * testLimit, 2000, 20}, {12, 3 * testLimit, 2000, 700}, {3, 3 * testLimit, 30_000, 150},
		// Each node sees one request in 12 s, so it uses a delayed lease long after its grant.
		{12, 2 * testLimit, 20_000, 150},
		{1, testLimit * 9 / 10, 500, 150}, {12, testLimit * 9 / 10, 50, 600},
	} {
		t.Run(fmt.Sprintf("%+v", load), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				rate := offerLoad(t, startLimiters(t, simnet.New(1), 12)[:load.usedNodeCount], load.offeredRate, load.batchSize, load.recordBytes)
				if load.offeredRate < testLimit && rate != float64(load.offeredRate) {
					t.Errorf("%.0f records a second were admitted, expected all %d", rate, load.offeredRate)
				} else if load.offeredRate > testLimit && (rate < 0.95*testLimit || rate > 1.1*testLimit) {
					t.Errorf("%.0f records a second were admitted, expected about %d", rate, testLimit)
				}
			})
		})
	}
}

func TestLimitHoldsWhileTheOwnerOfItsBucketIsUnreachable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New(1)
		limiters := startLimiters(t, network, 5)
		owner := limiters[0].selectOwner(testToken)
		network.Isolate(owner.String())
		if rate := offerLoad(t, append(limiters[:owner-1], limiters[owner:]...), 3*testLimit, 100, 150); rate < 0.9*testLimit || rate > 1.1*testLimit {
			t.Errorf("%.0f records a second were admitted, expected about %d", rate, testLimit)
		}
	})
}

func TestLimitChargesTheRecordsOfARequestInsteadOfItsEstimate(t *testing.T) {
	for _, first := range []struct{ bodyBytes, recordCount, minAdmittedCount, maxAdmittedCount int }{
		{300_000_000, 100, 6 * testLimit, 9 * testLimit}, {300_000_000, 0, 6 * testLimit, 9 * testLimit}, {1000, 100 * testLimit, 0, 0},
	} {
		for nodeIndex := range 2 {
			synctest.Test(t, func(t *testing.T) {
				limiters := startLimiters(t, simnet.New(1), 2)
				charge, err := limiters[0].Admit(testToken, first.bodyBytes)
				if require.NoError(t, err); first.recordCount == 0 {
					charge.Refund()
				} else {
					charge.Correct(first.recordCount)
				}
				admittedCount := 0
				for range 500 {
					if charge, err := limiters[nodeIndex].Admit(testToken, 1000*typicalRecordBytes); err == nil {
						charge.Correct(1000)
						admittedCount += 1000
					}
					time.Sleep(10 * time.Millisecond)
				}
				if admittedCount < first.minAdmittedCount || admittedCount > first.maxAdmittedCount {
					t.Errorf("after %+v, node %d has admitted %d records in 5 s", first, nodeIndex, admittedCount)
				}
			})
		}
	}
}

func TestUnderestimatedBatchesUseUpTheLeasedRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, admittedCount := startLimiters(t, simnet.New(1), 1)[0], 0
		for index := range 500 {
			bodyBytes := testLimit
			if index == 0 {
				bodyBytes = 30_000 * testLimit
			}
			if charge, err := limiter.Admit(testToken, bodyBytes); err == nil {
				charge.Correct(testLimit)
				admittedCount += testLimit
			}
			time.Sleep(10 * time.Millisecond)
		}
		if admittedCount > 9*testLimit {
			t.Errorf("%d records were admitted in 5 s, expected at most %d", admittedCount, 9*testLimit)
		}
	})
}
