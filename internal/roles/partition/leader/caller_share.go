package leader

import (
	"sync"
	"time"

	"github.com/torvik/tombline/internal/roles/partition/protocol"
)

const (
	// Shares are measured over the last one or two shareInterval.
	shareInterval = 5 * time.Second
	// lightCallerTimeout replaces the timeouts of a leader's waits. It leaves time for a commit within that of the forwarder.
	lightCallerTimeout = 4 * time.Second
)

// callerShares measures the bytes that each caller offers to the leaders of a node.
type callerShares struct {
	mutex     sync.Mutex
	rotatedAt time.Time
	// current has been counting one shareInterval longer than next.
	current, next shareCounts
}

type shareCounts struct {
	totalBytes    int64
	bytesByCaller map[uint32]int64
}

func (c *shareCounts) addRequest(request *protocol.AppendRequest) {
	if c.bytesByCaller == nil {
		c.bytesByCaller = map[uint32]int64{}
	}
	bodyBytes := int64(request.GetBodyBytes())
	c.totalBytes += bodyBytes
	c.bytesByCaller[request.CallerHash] += bodyBytes
}

func (s *callerShares) addRequest(request *protocol.AppendRequest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.rotatedAt) >= shareInterval {
		s.rotatedAt, s.current, s.next = time.Now(), s.next, shareCounts{}
	}
	s.current.addRequest(request)
	s.next.addRequest(request)
}

// isLight reports whether a caller has offered less than half of an equal share.
func (s *callerShares) isLight(callerHash uint32) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return 2*s.current.bytesByCaller[callerHash]*int64(len(s.current.bytesByCaller)) < s.current.totalBytes
}

// selectWaitLimits returns waiters and timeout, or for a light caller a limiter that no flood fills and a longer timeout.
func (n *Node) selectWaitLimits(request *protocol.AppendRequest, waiters *waiterLimiter, timeout time.Duration) (*waiterLimiter, time.Duration) {
	if n.callerShares.isLight(request.CallerHash) && n.lightWaiters.getWaiterCount() < maxOverloadedWaiterCount {
		return &n.lightWaiters, lightCallerTimeout
	}
	return waiters, timeout
}
