package protocol

import (
	"context"
	"reflect"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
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

func (leaderView) LocalID() cluster.NodeID { return 1 }

func (leaderView) Map() *cluster.Map { return &cluster.Map{} }

// mockLeader is node 2. It numbers a batch by the first byte of its ID, which is also its offset.
type mockLeader struct {
	network    *simnet.Network
	forwarder  *Forwarder
	transports [4]*transport.Transport
	// grants, unless nil, supplies the credit for each reservation.
	grants chan struct{}
	// appendResult, unless nil, decides about a batch that arrives alone.
	appendResult func(*AppendRequest) (isCongested bool, err error)

	mutex                        sync.Mutex
	groupCount, reservationCount int
	aloneCounts, inGroups        [256]int
}

func startMockLeader(t *testing.T, handleGroup func(*mockLeader, []AppendRequest) ([]MemberResult, error)) *mockLeader {
	l, secret := &mockLeader{network: simnet.New(1)}, security.GenerateSecret()
	transports := &l.transports
	for id := cluster.NodeID(1); id <= 3; id++ {
		started, err := transport.New(l.network.AddHost(id.String()).NewEnv(nil), transport.Config{
			LocalID: id, ListenAddress: id.String() + ":1", Secret: secret,
			ResolveAddress: func(id cluster.NodeID) (string, bool) { return id.String() + ":1", true },
		})
		require.NoError(t, err)
		t.Cleanup(func() { _ = started.Close() })
		transports[id] = started
	}
	AppendMethod.Handle(transports[2], func(_ context.Context, _ cluster.NodeID, request *AppendRequest) (_ *AppendResponse, err error) {
		l.mutex.Lock()
		l.aloneCounts[request.ID[0]]++
		response, appendResult := &AppendResponse{Offset: logpos.Offset(request.ID[0])}, l.appendResult
		l.mutex.Unlock()
		if time.Sleep(20 * time.Millisecond); appendResult != nil {
			response.IsCongested, err = appendResult(request)
		}
		return response, err
	})
	ReserveMethod.Handle(transports[2], func(ctx context.Context, _ cluster.NodeID, _ *ReserveRequest) (*ReserveResponse, error) {
		l.mutex.Lock()
		l.reservationCount++
		grants := l.grants
		l.mutex.Unlock()
		if grants != nil {
			select {
			case <-grants:
			case <-ctx.Done():
			}
		}
		return &ReserveResponse{GrantID: 1}, ctx.Err()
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
	l.forwarder = NewForwarder(leaderView{}, routing.NewRouter(leaderView{}), transports[1])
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
				result := MemberResult{Response: AppendResponse{Offset: logpos.Offset(member.ID[0])}}
				if code := codes[int(member.ID[0])%len(codes)]; code != "" && (code != status.NotLeader || member.Credit.GrantID == 0) {
					result.Failure = &status.Error{Code: code}
				}
				results = append(results, result)
			}
			return results, nil
		})
		l.sendBatches(t, minGroupConcurrency-1+2*maxGroupSize, func(number int, response *AppendResponse, err error) {
			code, isGrouped := codes[number%len(codes)], number >= minGroupConcurrency-1
			isResent := isGrouped && (code == status.NotLeader || code == status.OutOfRange)
			if arrivalCount := l.aloneCounts[number] + l.inGroups[number]; isResent != (arrivalCount == 2) || arrivalCount > 2 || isGrouped != (l.inGroups[number] > 0) {
				t.Errorf("batch %d arrived %d times alone and %d times in a group", number, l.aloneCounts[number], l.inGroups[number])
			}
			if isStored := !isGrouped || isResent || code == ""; isStored && (err != nil || response.Offset != logpos.Offset(number)) || !isStored && !status.Is(err, code) {
				t.Errorf("batch %d got %+v, %v, expected its offset or the code %q", number, response, err, code)
			}
		})
		if l.groupCount != 3 {
			t.Errorf("%d groups arrived, expected 2 and one of resent batches", l.groupCount)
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
	data, _ := (&GroupResponse{[]MemberResult{
		{Response: AppendResponse{Offset: 1}}, {Response: AppendResponse{QueueDelay: 2, Binding: &Binding{TargetSlot: 3}}}, {Failure: &status.Error{Code: status.Conflict, Message: "used"}},
	}}).AppendBinary(nil)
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
