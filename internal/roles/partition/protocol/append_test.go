package protocol

import (
	"reflect"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func newSampleRequest() *AppendRequest {
	var batch workload.Batch
	workload.New(workload.Config{Seed: 1, BatchSize: 20}).NewGenerator(0).Next(&batch, time.Unix(1e9, 0))
	return &AppendRequest{RecordCount: 20, Partition: 3, Signal: batch.Signal, ID: Digest{1}, IDIsDerived: true, PayloadDigest: Digest{2}, Body: batch.Body}
}

func forwardRequest(t testing.TB, request *AppendRequest) *AppendRequest {
	data, err := request.AppendBinary([]byte("prefix"))
	received := new(AppendRequest)
	if err == nil {
		err = received.UnmarshalBinary(data[len("prefix"):])
	}
	if err != nil {
		t.Fatal(err)
	}
	return received
}

func FuzzForwardedRequest(f *testing.F) {
	offered, diverted := newSampleRequest(), newSampleRequest()
	offered.Target, diverted.Binding = &Target{Slot: 4, QueueDelay: 5}, &Binding{OriginalSlot: 6, TargetSlot: 7, Owner: 8, RecoveryCount: 9}
	for _, sample := range []*AppendRequest{newSampleRequest(), offered, diverted} {
		if received := forwardRequest(f, sample); !reflect.DeepEqual(received.Target, sample.Target) || !reflect.DeepEqual(received.Binding, sample.Binding) {
			f.Fatalf("forwarding %+v gave %+v", sample, received)
		}
		data, _ := sample.AppendBinary(nil)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var request AppendRequest
		if request.UnmarshalBinary(data) != nil {
			return
		}
		if again := forwardRequest(t, &request); !reflect.DeepEqual(*again, request) {
			t.Fatalf("forwarding %+v gave %+v", request, again)
		}
		_, _ = request.DecodeRows(new(record.Batch))
	})
}

func FuzzResendRequest(f *testing.F) {
	sample := &ResendRequest{
		Batch: *newSampleRequest(), DroppedLinks: []byte{1}, Drops: []logentry.DropCount{{Sequence: 2, Count: 3}},
		Record: &idempotency.Record{Offset: 4}, IsOverwritten: true,
	}
	checkRoundTrip := func(t testing.TB, request *ResendRequest) []byte {
		data, err := request.AppendBinary(nil)
		require.NoError(t, err)
		if decoded := new(ResendRequest); decoded.UnmarshalBinary(data) != nil || !reflect.DeepEqual(decoded, request) {
			t.Fatalf("%+v is decoded as %+v", request, decoded)
		}
		return data
	}
	sample.Batch = *forwardRequest(f, &sample.Batch)
	f.Add(checkRoundTrip(f, sample))
	f.Fuzz(func(t *testing.T, data []byte) {
		if request := new(ResendRequest); request.UnmarshalBinary(data) == nil {
			checkRoundTrip(t, request)
		}
	})
}
