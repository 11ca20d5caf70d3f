package partition

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/testsupport/require"
)

const modelBodyHash = 1

// senderModel is burstModel with senders that time out, and several nodes. Equal lines have their first attempts in
// one burst, a retry follows a failure by at least 0.8 s, and a success that finds its sender waiting reaches it.
// A node refuses a request before or after it forwards it, or reads it after its sender has left.
// A forwarded request can reach the leader after its own failure and after its retry.
type senderModel struct {
	*burstModel
	senderModelConfig
	trackers []*BurstTracker
}

type senderModelConfig struct {
	maxLineCount, nodeCount, maxFaultCount int
	hasElections, hasRestarts              bool
	// hasStaleRequests lets a forwarded request outlast emissionRetention, and the leader of its retry.
	hasStaleRequests bool
}

func (m *senderModel) drawFault(inverseProbability int) bool {
	isFault := m.remainingRefusalCount > 0 && m.random.IntN(inverseProbability) == 0
	if isFault {
		m.remainingRefusalCount--
	}
	return isFault
}

// emitLine sends one line, and then each further one of m.queuedLineCount.
func (m *senderModel) emitLine() {
	if m.queuedLineCount--; m.queuedLineCount > 0 {
		m.scheduleEvent(0, maxRepetitionInterval/2, m.emitLine)
	}
	m.sendAttempt(0)
}

func (m *senderModel) sendRetry() {
	var maxPause time.Duration
	if m.drawFault(4) {
		maxPause = 15 * time.Second
	}
	m.sendAttempt(maxPause)
}

// sendAttempt makes one request, which its node reads after a pause of up to maxPause.
func (m *senderModel) sendAttempt(maxPause time.Duration) {
	hasEnded := false
	endAttempt := func(isSuccess bool) {
		if !hasEnded && isSuccess {
			m.acknowledgedCount++
		} else if !hasEnded {
			m.scheduleEvent(800*time.Millisecond, 30*time.Second, m.sendRetry)
		}
		hasEnded = true
	}
	m.scheduleEvent(time.Second, 10*time.Second, func() { endAttempt(false) })
	nodeIndex := m.random.IntN(m.nodeCount)
	m.scheduleEvent(0, maxPause+1, func() {
		if m.hasRestarts && m.drawFault(10) {
			m.trackers[nodeIndex] = new(BurstTracker)
		}
		if m.drawFault(4) {
			m.trackers[nodeIndex].RecordRefusal(modelBodyHash, time.Now())
			endAttempt(false)
			return
		}
		request := m.newRequest()
		endRequest := m.trackers[nodeIndex].BeginRequest(request, modelBodyHash, time.Now(), func() bool { return hasEnded })
		m.forwardRequest(request, func(response *AppendResponse) {
			endRequest(response)
			endAttempt(response != nil)
		})
	})
}

func (m *senderModel) forwardRequest(request *AppendRequest, respond func(*AppendResponse)) {
	if m.hasElections && m.drawFault(10) {
		m.emissions = new(recentEmissions)
	}
	leader, maxDelay := m.emissions, emissionRetention
	if m.hasStaleRequests {
		maxDelay *= 2
	}
	appendRequest := func() *AppendResponse {
		if leader != m.emissions && !m.hasStaleRequests {
			return nil
		}
		return m.appendRequest(request)
	}
	switch {
	case !m.drawFault(2):
		m.scheduleEvent(0, 50*time.Millisecond, func() { respond(appendRequest()) })
	case m.random.IntN(3) == 0:
		m.scheduleEvent(0, maxDelay, func() { respond(appendRequest()) })
	default:
		if m.scheduleEvent(0, maxDelay, func() { respond(nil) }); m.random.IntN(2) == 0 {
			m.scheduleEvent(0, maxDelay, func() { appendRequest() })
		}
	}
}

// modelResult counts lines over all seeds.
type modelResult struct{ lineCount, lostCount, duplicateCount int }

func runSenderModel(t *testing.T, config senderModelConfig) (result modelResult) {
	for seed := range uint64(3000) {
		synctest.Test(t, func(*testing.T) {
			m := &senderModel{burstModel: newBurstModel(seed), senderModelConfig: config}
			for range config.nodeCount {
				m.trackers = append(m.trackers, new(BurstTracker))
			}
			m.remainingRefusalCount, m.queuedLineCount = m.random.IntN(config.maxFaultCount+1), 1+m.random.IntN(config.maxLineCount)
			m.emitLine()
			m.runEvents()
			result.lineCount += m.acknowledgedCount
			result.lostCount += max(m.acknowledgedCount-m.storedCount, 0)
			result.duplicateCount += max(m.storedCount-m.acknowledgedCount, 0)
		})
	}
	t.Logf("%+v: %+v", config, result)
	return result
}

func (r modelResult) checkLosses() error {
	if r.lostCount > 0 {
		return fmt.Errorf("%d of %d acknowledged lines are lost, expected 0", r.lostCount, r.lineCount)
	}
	return nil
}

func (r modelResult) checkDuplicates() error {
	if r.duplicateCount > 0 {
		return fmt.Errorf("%d of %d acknowledged lines are stored again, expected 0", r.duplicateCount, r.lineCount)
	}
	return nil
}

func TestModelOfSendersStoresEachLineOnce(t *testing.T) {
	for name, config := range map[string]senderModelConfig{
		"a unique line with any faults": {maxLineCount: 1, nodeCount: 2, maxFaultCount: 20, hasElections: true, hasRestarts: true, hasStaleRequests: true},
		"equal lines without faults":    {maxLineCount: 20, nodeCount: 3},
		"equal lines at one node":       {maxLineCount: 20, nodeCount: 1, maxFaultCount: 20, hasElections: true},
	} {
		t.Run(name, func(t *testing.T) {
			result := runSenderModel(t, config)
			require.NoError(t, result.checkLosses())
			require.NoError(t, result.checkDuplicates())
		})
	}
}

// journal/equal-log-lines-decidability.md shows why no node can count these lines.
func TestModelOfSendersInUndecidableHistories(t *testing.T) {
	const lossIssue = "equal requests without an ingest ID"
	severalNodes := runSenderModel(t, senderModelConfig{maxLineCount: 20, nodeCount: 3, maxFaultCount: 20})
	if maxLostCount := severalNodes.lineCount / 25; severalNodes.lostCount > maxLostCount {
		t.Errorf("%d lines that failed at several nodes are lost, expected at most %d", severalNodes.lostCount, maxLostCount)
	}
	t.Run("a refused line is retried at another node", func(t *testing.T) {
		require.ExpectFailure(t, lossIssue, severalNodes.checkLosses())
	})
	t.Run("a stored line is retried at another node", func(t *testing.T) {
		require.ExpectFailure(t, duplicateAfterRefusalIssue, severalNodes.checkDuplicates())
	})
	t.Run("the node restarts before a retry", func(t *testing.T) {
		result := runSenderModel(t, senderModelConfig{maxLineCount: 20, nodeCount: 1, maxFaultCount: 20, hasRestarts: true})
		require.ExpectFailure(t, lossIssue, result.checkLosses())
	})
	t.Run("an attempt reaches a leader that does not know its retry", func(t *testing.T) {
		result := runSenderModel(t, senderModelConfig{maxLineCount: 20, nodeCount: 1, maxFaultCount: 20, hasElections: true, hasStaleRequests: true})
		require.NoError(t, result.checkLosses())
		require.ExpectFailure(t, duplicateAfterRefusalIssue, result.checkDuplicates())
	})
}
