package partition

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/require"
)

type scheduledEvent struct {
	dueAt time.Time
	run   func()
}

// burstModel runs the senders of one payload, one BurstTracker and a leader in a single goroutine, so a seed fixes the history.
type burstModel struct {
	random    *rand.Rand
	events    []scheduledEvent
	body      []byte
	tracker   BurstTracker
	emissions *recentEmissions
	storedIDs map[Digest]bool
	// remainingRefusalCount bounds the history. queuedLineCount is the number of lines without a first attempt.
	remainingRefusalCount, queuedLineCount int
	storedCount, acknowledgedCount         int
}

func newBurstModel(seed uint64) *burstModel {
	// An ExportLogsServiceRequest with one record, which has only time_unix_nano.
	body := binary.LittleEndian.AppendUint64([]byte{0x0a, 13, 0x12, 11, 0x12, 9, 0x09}, uint64(time.Now().Truncate(time.Millisecond).UnixNano()))
	return &burstModel{random: rand.New(rand.NewPCG(seed, 0)), body: body, emissions: new(recentEmissions), storedIDs: map[Digest]bool{}}
}

func (m *burstModel) scheduleEvent(minDelay, maxDelay time.Duration, run func()) {
	delay := minDelay + time.Duration(m.random.Int64N(int64(maxDelay-minDelay)))>>m.random.IntN(8)
	m.events = append(m.events, scheduledEvent{time.Now().Add(delay), run})
	slices.SortStableFunc(m.events, func(a, b scheduledEvent) int { return a.dueAt.Compare(b.dueAt) })
}

func (m *burstModel) runEvents() {
	for len(m.events) > 0 {
		event := m.events[0]
		m.events = m.events[1:]
		time.Sleep(time.Until(event.dueAt))
		event.run()
	}
}

func (m *burstModel) newRequest() *AppendRequest {
	return &AppendRequest{
		ID: Digest{1}, PayloadDigest: Digest{1}, IDIsDerived: true, Signal: record.Logs, Body: m.body, RecordCount: 1,
		ReceivedAt: time.Duration(time.Now().UnixNano()),
	}
}

func (m *burstModel) beginRequest() (*AppendRequest, func(*AppendResponse)) {
	request := m.newRequest()
	return request, m.tracker.BeginRequest(request, 0, time.Now(), func() bool { return false })
}

func (m *burstModel) appendRequest(request *AppendRequest) *AppendResponse {
	isDuplicate := m.storedIDs[request.ID]
	if isRepetition := request.canBeEmittedTwice(time.Now()) && m.emissions.recordArrival(request, time.Now(), maxRepetitionInterval, isDuplicate); isDuplicate && !isRepetition {
		return &AppendResponse{Replayed: true}
	}
	m.storedIDs[request.ID] = true
	m.storedCount++
	return &AppendResponse{}
}

func (m *burstModel) sendWithoutFault() {
	request, endRequest := m.beginRequest()
	endRequest(m.appendRequest(request))
}

func (m *burstModel) scheduleNewLines(maxDelay time.Duration) {
	for range min(m.random.IntN(3), m.queuedLineCount) {
		m.queuedLineCount--
		m.scheduleEvent(0, maxDelay, m.sendLine)
	}
}

// sendLine retries one line until it is acknowledged. A refused attempt may have been stored.
func (m *burstModel) sendLine() {
	request, endRequest := m.beginRequest()
	m.scheduleNewLines(maxRepetitionInterval)
	m.scheduleEvent(0, 5*time.Second, func() {
		if isElection := m.random.IntN(10) == 0; isElection {
			m.emissions = new(recentEmissions)
		}
		if m.remainingRefusalCount == 0 || m.random.IntN(3) == 0 {
			endRequest(m.appendRequest(request))
			m.acknowledgedCount++
			m.scheduleNewLines(maxRepetitionInterval)
			return
		}
		m.remainingRefusalCount--
		if m.random.IntN(2) == 0 {
			m.appendRequest(request)
		}
		endRequest(nil)
		m.scheduleEvent(800*time.Millisecond, unansweredRetention, m.sendLine)
		m.scheduleNewLines(unansweredRetention)
	})
}

func TestEachAcknowledgedEqualLineIsStoredInAnyInterleaving(t *testing.T) {
	for seed := range uint64(3000) {
		synctest.Test(t, func(t *testing.T) {
			m := newBurstModel(seed)
			m.remainingRefusalCount, m.queuedLineCount = m.random.IntN(20), m.random.IntN(30)
			m.sendLine()
			m.runEvents()
			expectedCount := m.acknowledgedCount
			if m.storedCount != expectedCount {
				t.Fatalf("seed %d: %d lines are stored, expected %d", seed, m.storedCount, expectedCount)
			}
			time.Sleep(unansweredRetention + time.Millisecond)
			if m.sendWithoutFault(); m.storedCount != expectedCount {
				t.Fatalf("seed %d: a request after unansweredRetention was stored, expected a replay", seed)
			}
		})
	}
}

func TestReplayBeforeARefusalCausesNoReuseOfOrdinals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newBurstModel(0)
		_, endStalledRequest := m.beginRequest()
		for range 3 {
			m.sendWithoutFault()
		}
		time.Sleep(2 * time.Second)
		_, endReplay := m.beginRequest()
		endStalledRequest(nil)
		endReplay(&AppendResponse{Replayed: true})
		// The retry of the stalled request and two new lines.
		for range 3 {
			time.Sleep(2 * time.Second)
			m.sendWithoutFault()
		}
		require.NoError(t, m.checkStoredCount(6))
	})
}

func (m *burstModel) checkStoredCount(expected int) error {
	if m.storedCount != expected {
		return fmt.Errorf("%d lines are stored, expected %d", m.storedCount, expected)
	}
	return nil
}

// refuseAndRetryTwice sends one line whose first attempt is refused and whose second answer is lost.
func (m *burstModel) refuseAndRetryTwice() {
	_, endRequest := m.beginRequest()
	endRequest(nil)
	for range 2 {
		time.Sleep(2 * time.Second)
		m.sendWithoutFault()
	}
}

func TestSecondRetryOfARefusedLineWithANanosecondTimeIsAReplay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newBurstModel(0)
		m.body[len(m.body)-8]++
		m.refuseAndRetryTwice()
		require.NoError(t, m.checkStoredCount(1))
	})
}

const duplicateAfterRefusalIssue = "a retry of a log line without an ingest ID can be stored twice after a refusal"

func TestSecondRetryOfARefusedLineIsAReplay(t *testing.T) {
	var violation error
	synctest.Test(t, func(*testing.T) {
		m := newBurstModel(0)
		m.refuseAndRetryTwice()
		violation = m.checkStoredCount(1)
	})
	require.ExpectFailure(t, duplicateAfterRefusalIssue, violation)
}

// refuseStoredFirstLine sends three lines. The retry of the first, which was stored, follows the third at once.
func refuseStoredFirstLine(t *testing.T, isLeaderReplaced bool) (violation error) {
	synctest.Test(t, func(*testing.T) {
		m := newBurstModel(0)
		request, endRequest := m.beginRequest()
		if m.appendRequest(request); isLeaderReplaced {
			m.emissions = new(recentEmissions)
		}
		time.Sleep(500 * time.Millisecond)
		m.sendWithoutFault()
		time.Sleep(500 * time.Millisecond)
		m.sendWithoutFault()
		endRequest(nil)
		time.Sleep(500 * time.Millisecond)
		m.sendWithoutFault()
		violation = m.checkStoredCount(3)
	})
	return violation
}

func TestFirstLineThatIsStoredButRefusedDuringABurstIsStoredOnce(t *testing.T) {
	require.NoError(t, refuseStoredFirstLine(t, false))
	require.NoError(t, refuseStoredFirstLine(t, true))
}

func TestRefusedLinesThatFollowAStoredBurstAreStored(t *testing.T) {
	// After a single line, the refused request may be its retry.
	for _, testCase := range []struct{ firstCount, refusedCount, expectedCount int }{{10, 8, 18}, {2, 8, 10}, {1, 1, 1}} {
		synctest.Test(t, func(t *testing.T) {
			m := newBurstModel(0)
			for range testCase.firstCount {
				m.sendWithoutFault()
			}
			time.Sleep(3 * time.Second)
			endFunctions := make([]func(*AppendResponse), testCase.refusedCount)
			for index := range endFunctions {
				_, endFunctions[index] = m.beginRequest()
			}
			for _, endRequest := range endFunctions {
				endRequest(nil)
			}
			for range testCase.refusedCount {
				time.Sleep(time.Second)
				m.sendWithoutFault()
			}
			require.NoError(t, m.checkStoredCount(testCase.expectedCount))
		})
	}
}

func TestRefusalsOfAnOverloadEvictNoBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newBurstModel(0)
		_, endRequest := m.beginRequest()
		endRequest(nil)
		for bodyHash := range uint64(2 * maxBurstCount) {
			m.tracker.RecordRefusal(bodyHash, time.Now())
		}
		if burstCount := len(m.tracker.burstsByBodyHash); burstCount > maxBurstCount {
			t.Errorf("the tracker has %d bursts, expected at most %d", burstCount, maxBurstCount)
		}
		for range 2 {
			time.Sleep(2 * time.Second)
			m.sendWithoutFault()
		}
		require.NoError(t, m.checkStoredCount(2))
	})
}

func TestLinesWithoutATimeOfSendersThatLeaveGetDistinctIDs(t *testing.T) {
	m := newBurstModel(0)
	// An ExportLogsServiceRequest with one empty record.
	m.body = []byte{0x0a, 4, 0x12, 2, 0x12, 0}
	for range 3 {
		request := m.newRequest()
		m.tracker.BeginRequest(request, 0, time.Now(), func() bool { return true })(nil)
		m.appendRequest(request)
	}
	require.NoError(t, m.checkStoredCount(3))
}
