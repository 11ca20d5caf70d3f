package transport

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

// startReplies makes replier reply to each message of sender, and returns the number of replies that have arrived.
func startReplies(sender, replier *testNode, clusterVersion version.Version) *atomic.Int32 {
	replyCount := new(atomic.Int32)
	sender.RaiseClusterVersion(clusterVersion)
	replier.RaiseClusterVersion(clusterVersion)
	replier.HandleMessages("test", func(from cluster.NodeID, payload []byte) { replier.Reply(from, "test", payload) })
	sender.HandleMessages("test", func(from cluster.NodeID, _ []byte) {
		if from == replier.LocalID() {
			replyCount.Add(1)
		}
	})
	return replyCount
}

func TestRepliesShareTheConnectionWhileThePeerCanBeDialed(t *testing.T) {
	for clusterVersion, expectedCount := range map[version.Version]int{2: 3, 3: 2} {
		runPair(t, func(t *testing.T, network *testNetwork, sender, replier *testNode) {
			replyCount := startReplies(sender, replier, clusterVersion)
			sendMessages := func(count int) {
				for range count {
					sender.Send(To(2), "test", []byte{1})
					replier.Send(To(1), "one-way", []byte{1})
					time.Sleep(250 * time.Millisecond)
				}
			}
			require.NoError(t, replier.callEcho(t.Context(), To(1), nil))
			sendMessages(1000)
			require.Equal(t, 1000, replyCount.Load())
			require.Equal(t, expectedCount, replier.countConnections())

			network.SetLinkFault("n2", "n1", simnet.LinkFault{DropsConnections: true})
			if sendMessages(40); replyCount.Load() > 1010 {
				t.Errorf("%d replies have passed a dropped link, expected those of %v at most", replyCount.Load()-1000, maxDialedSilence)
			}
			network.Heal()
			time.Sleep(2 * idleTimeout)
			replier.mutex.RLock()
			defer replier.mutex.RUnlock()
			require.Equal(t, 0, len(replier.incoming))
		})
	}
}
