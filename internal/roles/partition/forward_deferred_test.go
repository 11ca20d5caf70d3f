package partition

import (
	"bytes"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/torvik/tombline/internal/base/status"
)

// channelReceiver blocks each call until its description is received.
type channelReceiver chan string

func (c channelReceiver) CompleteAppend(response *AppendResponse, err error) {
	if err != nil {
		c <- string(status.FromError(err).Code)
	} else {
		c <- fmt.Sprint("offset ", response.Offset)
	}
}

func (c channelReceiver) RetryAppend(gzip []byte) { c <- "retry " + string(gzip) }

func TestDeferredMembersGetTheirOwnAnswersWhileOthersBlock(t *testing.T) {
	codes := []status.Code{"", status.Conflict, status.Unavailable, status.NotLeader, status.OutOfRange, ErrNeedsBody.Code}
	synctest.Test(t, func(t *testing.T) {
		l := startMockLeader(t, func(_ *mockLeader, members []AppendRequest) (results []memberResult, _ error) {
			for _, member := range members {
				result := memberResult{response: AppendResponse{Offset: uint64(member.ID[0])}}
				if code := codes[int(member.ID[0])%len(codes)]; code != "" {
					result.failure = &status.Error{Code: code}
				}
				results = append(results, result)
			}
			return results, nil
		})
		request := AppendRequest{Partition: newSampleRequest().Partition, Gzip: []byte("body")}
		if l.forwarder.TryStartAppend(&request, nil) {
			t.Fatal("TryStartAppend() = true for the only batch in flight, expected false")
		}
		for range minGroupConcurrency {
			l.forwarder.enter(request.Partition)
		}
		receivers := make([]channelReceiver, 2*maxGroupSize)
		for number := range receivers {
			receivers[number], request.ID[0], request.Gzip = make(channelReceiver), byte(number), fmt.Appendf(request.Gzip[:0], "body %d", number)
			if !l.forwarder.TryStartAppend(&request, receivers[number]) {
				t.Fatalf("TryStartAppend() = false for batch %d, expected true", number)
			}
		}
		copy(request.Gzip, bytes.ToUpper(request.Gzip))
		for number := len(receivers) - 1; number >= 0; number-- {
			expected := string(codes[number%len(codes)])
			if expected == "" {
				expected = fmt.Sprint("offset ", number)
			} else if number%len(codes) >= 3 {
				expected = fmt.Sprint("retry body ", number)
			}
			if actual := <-receivers[number]; actual != expected {
				t.Errorf("batch %d got %q, expected %q", number, actual, expected)
			}
		}
		if queue, _ := l.forwarder.enter(request.Partition); queue.inFlightCount != minGroupConcurrency+1 {
			t.Errorf("%d batches are in flight, expected %d", queue.inFlightCount, minGroupConcurrency+1)
		}
	})
}
