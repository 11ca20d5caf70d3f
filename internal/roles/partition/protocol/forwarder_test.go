package protocol

import (
	"context"
	"reflect"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/routing"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

// leaderView has node 2 as the leader of every partition.
type leaderView struct{ cluster.View }

func (leaderView) GuessLeader(cluster.PartitionID) cluster.NodeID { return 2 }
func (leaderView) IsDown(cluster.NodeID) bool                     { return false }

// mockLeader is node 2. It numbers a batch by the first byte of its ID, which is also its offset.
type mockLeader struct {
	network   *simnet.Network
	forwarder *Forwarder

	mutex                 sync.Mutex
	groupCount            int
	aloneCounts, inGroups [256]int
}

func startMockLeader(t *testing.T, handleGroup func(*mockLeader, []AppendRequest) ([]MemberResult, error)) *mockLeader {
	l, secret := &mockLeader{network: simnet.New(1)}, security.GenerateSecret()
	var transports [3]*transport.Transport
	for id := cluster.NodeID(1); id <= 2; id++ {
		started, err := transport.New(l.network.AddHost(id.String()).NewEnv(nil), transport.Config{
			LocalID: id, ListenAddress: id.String() + ":1", Secret: secret,
			ResolveAddress: func(id cluster.NodeID) (string, bool) { return id.String() + ":1", true },
		})
		require.NoError(t, err)
		t.Cleanup(func() { _ = started.Close() })
		transports[id] = started
	}
	AppendMethod.Handle(transports[2], func(_ context.Context, _ cluster.NodeID, request *AppendRequest) (*AppendResponse, error) {
		l.mutex.Lock()
		l.aloneCounts[request.ID[0]]++
		l.mutex.Unlock()
		time.Sleep(20 * time.Millisecond)
		return &AppendResponse{Offset: uint64(request.ID[0])}, nil
	})
	AppendGroupMethod.Handle(transports[2], func(_ context.Context, _ cluster.NodeID, request *GroupRequest) (*GroupResponse, error) {
		members, err := request.DecodeMembers()
		require.NoError(t, err)
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.groupCount++
		for index := range members {
			l.inGroups[members[index].ID[0]]++
		}
		results, err := handleGroup(l, members)
		return &GroupResponse{results}, err
	})
	l.forwarder = NewForwarder(routing.NewRouter(leaderView{}), transports[1])
	return l
}

// sendBatches sends the batches 0 to count-1 at once, and passes their results to check.
func (l *mockLeader) sendBatches(t *testing.T, count int, check func(number int, response *AppendResponse, err error)) {
	sample := newSampleRequest()
	responses, errs := make([]*AppendResponse, count), make([]error, count)
	var senders sync.WaitGroup
	for number := range count {
		request := *sample
		request.ID[0] = byte(number)
		senders.Go(func() {
			responses[number], errs[number] = l.forwarder.Append(t.Context(), &request, time.Now().Add(time.Minute))
		})
		synctest.Wait()
	}
	senders.Wait()
	time.Sleep(time.Second)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for number := range count {
		check(number, responses[number], errs[number])
	}
}

func TestMembersOfAGroupGetTheirOwnResponses(t *testing.T) {
	codes := []status.Code{"", status.Conflict, status.NotLeader, status.OutOfRange, status.Unavailable}
	synctest.Test(t, func(t *testing.T) {
		l := startMockLeader(t, func(_ *mockLeader, members []AppendRequest) (results []MemberResult, _ error) {
			for _, member := range members {
				result := MemberResult{Response: AppendResponse{Offset: uint64(member.ID[0])}}
				if code := codes[int(member.ID[0])%len(codes)]; code != "" {
					result.Failure = &status.Error{Code: code}
				}
				results = append(results, result)
			}
			return results, nil
		})
		l.sendBatches(t, minGroupConcurrency-1+2*maxGroupSize, func(number int, response *AppendResponse, err error) {
			code, isGrouped := codes[number%len(codes)], number >= minGroupConcurrency-1
			isSentAlone := !isGrouped || code == status.NotLeader || code == status.OutOfRange
			if isSentAlone != (l.aloneCounts[number] == 1) || isGrouped != (l.inGroups[number] == 1) {
				t.Errorf("batch %d arrived %d times alone and %d times in a group", number, l.aloneCounts[number], l.inGroups[number])
			}
			if isStored := isSentAlone || code == ""; isStored && (err != nil || response.Offset != uint64(number)) || !isStored && !status.Is(err, code) {
				t.Errorf("batch %d got %+v, %v, expected its offset or the code %q", number, response, err, code)
			}
		})
		if l.groupCount != 2 {
			t.Errorf("%d groups arrived, expected 2", l.groupCount)
		}
	})
}

func TestGroupIsNotResentAfterAReset(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startMockLeader(t, func(l *mockLeader, members []AppendRequest) ([]MemberResult, error) {
			l.network.ResetConnections(cluster.NodeID(2).String())
			return make([]MemberResult, len(members)), nil
		})
		l.sendBatches(t, 2*minGroupConcurrency, func(number int, _ *AppendResponse, err error) {
			if arrivalCount := l.aloneCounts[number] + l.inGroups[number]; arrivalCount != 1 || l.inGroups[number] == 1 && !status.Is(err, status.Unavailable) {
				t.Errorf("batch %d got %v after %d arrivals, expected unavailable after 1", number, err, arrivalCount)
			}
		})
	})
}

func FuzzGroupMessages(f *testing.F) {
	data, _ := (&GroupResponse{[]MemberResult{{Response: AppendResponse{Offset: 1}}, {Failure: &status.Error{Code: status.Conflict, Message: "used"}}}}).AppendBinary(nil)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = (&GroupRequest{data}).DecodeMembers()
		var response, again GroupResponse
		if response.UnmarshalBinary(data) != nil {
			return
		}
		encoded, _ := response.AppendBinary(nil)
		if err := again.UnmarshalBinary(encoded); err != nil || !reflect.DeepEqual(again, response) {
			t.Fatalf("%+v is decoded as %+v, %v", response, again, err)
		}
	})
}

func TestForwarderLimitsOnlyAnOverloadedPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startMockLeader(t, func(_ *mockLeader, members []AppendRequest) ([]MemberResult, error) {
			return nil, NewOverloadedError(members[0].Partition)
		})
		sample := newSampleRequest()
		checkSentCount := func(request AppendRequest, offeredCount, expectedCount int) {
			t.Helper()
			for range offeredCount {
				go func() { _, _ = l.forwarder.Append(t.Context(), &request, time.Now().Add(time.Minute)) }()
			}
			time.Sleep(groupDelay + time.Millisecond)
			l.mutex.Lock()
			defer l.mutex.Unlock()
			if sentCount := l.aloneCounts[1] + l.inGroups[1]; sentCount != expectedCount {
				t.Errorf("%d of %d batches reached partition %d, expected %d", sentCount, offeredCount, request.Partition, expectedCount)
			}
			l.aloneCounts[1], l.inGroups[1] = 0, 0
		}
		checkSentCount(*sample, 1, 1)
		time.Sleep(time.Second)
		// The last batch forms a group, which is refused while the others are in flight.
		checkSentCount(*sample, minGroupConcurrency, minGroupConcurrency)
		checkSentCount(*sample, 8, 0)
		other := *sample
		other.Partition++
		checkSentCount(other, 100, 100)
		time.Sleep(OverloadDuration)
		checkSentCount(*sample, 100, 100)
		time.Sleep(time.Second)
	})
}

func TestForwarderBacksOffWhileItsLeaderStaysOverloaded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const offerInterval, maxInterval = 10 * time.Millisecond, 4 * time.Second
		limiter := &NewForwarder(nil, nil).limiter
		countSent := func(duration time.Duration, result error) (sentCount int) {
			for range duration / offerInterval {
				if isAcquired, _ := limiter.tryAcquire(callerKey{}); isAcquired {
					limiter.release(callerKey{}, result)
					sentCount++
				}
				time.Sleep(offerInterval)
			}
			return sentCount
		}
		// The second overload starts without the backoff of the first.
		for range 2 {
			time.Sleep(OverloadDuration)
			// The first batches go at 0, 0.25, 0.75, 1.75 and 3.75 s.
			if first, later := countSent(maxInterval, NewOverloadedError(0)), countSent(10*maxInterval, NewOverloadedError(0)); first != 5 || later != 10 {
				t.Errorf("an overloaded leader got %d batches and then %d, expected 5 and 10", first, later)
			}
		}
		countSent(maxInterval, nil)
		if sentCount := countSent(100*offerInterval, nil); sentCount != 100 {
			t.Errorf("the leader got %d of 100 batches %s after its overload", sentCount, maxInterval)
		}
	})
}
