package leader

import (
	"bytes"
	"compress/gzip"
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/roles/partition/batches"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func compressGzip(body []byte, comment string) []byte {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	writer.Comment = comment
	_, _ = writer.Write(body)
	_ = writer.Close()
	return compressed.Bytes()
}

// receiveGzip returns the request as the leader has it after the forwarding of input.
func receiveGzip(t *testing.T, signal record.Signal, input []byte) (*protocol.AppendRequest, error) {
	node := NewNode(nil, Config{})
	node.DigestPayload = func(_ record.Signal, body []byte) protocol.Digest { return protocol.Digest(body) }
	request := &inflatedRequest{AppendRequest: *forwardRequest(t, &protocol.AppendRequest{Signal: signal, Gzip: input})}
	t.Cleanup(func() {
		if node.releaseRequest(request, false); node.forwardedBudget.GetUsed() != 0 {
			t.Error("the request keeps a part of the budget")
		}
	})
	var err error
	if request.reservedBytes, err = node.reserveFromBudget(t.Context(), &request.AppendRequest); err == nil {
		err = node.inflateRequest(request)
	}
	return &request.AppendRequest, err
}

func TestGzipBodyIsLoggedOnlyIfRowsHoldAllOfIt(t *testing.T) {
	sample := newSampleRequest()
	for name, c := range map[string]struct {
		body                 []byte
		isModified, isLogged bool
	}{
		"intact":        {body: sample.Body, isLogged: true},
		"dropped row":   {body: sample.Body, isModified: true},
		"unknown field": {body: wire.AppendBytes(slices.Clone(sample.Body), 99, "r-1000050")},
	} {
		input := compressGzip(c.body, "")
		stream := input[10:]
		copy(input[4:], "r-1050") // The modification time, the extra flags and the system.
		request, err := receiveGzip(t, sample.Signal, input)
		if err != nil || request.PayloadDigest != protocol.Digest(c.body) || request.RecordCount != sample.RecordCount {
			t.Fatalf("%s: digest %x, %d records and %v, expected those of the body", name, request.PayloadDigest, request.RecordCount, err)
		}
		var decoded batches.Decoded
		require.NoError(t, decoded.Load(request, nil))
		if decoded.IsModified = c.isModified; c.isModified {
			decoded.Batch.Rows = decoded.Batch.Rows[1:]
		}
		var logged record.Batch
		data := decoded.EncodeEntry(request, new(idempotency.Record))
		require.NoError(t, logentry.DecodeRows(&logged, data))
		if bytes.Contains(data, stream) != c.isLogged || !reflect.DeepEqual(logged.Rows, decoded.Batch.Rows) {
			t.Errorf("%s: the entry has %d rows and the body: %t, expected %d and %t", name, len(logged.Rows), bytes.Contains(data, stream), len(decoded.Batch.Rows), c.isLogged)
		}
		if bytes.Contains(data, []byte("r-1050")) {
			t.Errorf("%s: the entry has the fields of the gzip header", name)
		}
	}
}

func TestLeaderRefusesGzipWithMoreThanItsContent(t *testing.T) {
	sample := newSampleRequest()
	plain := compressGzip(sample.Body, "")
	for name, input := range map[string][]byte{
		"comment":       compressGzip(sample.Body, "r-1000050"),
		"extra field":   slices.Concat(plain[:3], []byte{4}, plain[4:10], []byte("\x09\x00r-1000050"), plain[10:]),
		"name":          slices.Concat(plain[:3], []byte{8}, plain[4:10], []byte("r-1000050\x00"), plain[10:]),
		"reserved flag": slices.Concat(plain[:3], []byte{0x80}, plain[4:]),
		"trailing data": slices.Concat(plain, []byte("r-1000050"), plain[len(plain)-4:]),
		"empty member":  slices.Concat(compressGzip(nil, "r-1000050"), plain),
		"two members":   slices.Concat(plain, plain),
		"wrong size":    slices.Concat(plain[:len(plain)-4], []byte{0, 0, 1, 0}),
		"too many rows": compressGzip(wire.AppendBytes(nil, 1, wire.AppendBytes(nil, 2, bytes.Repeat([]byte{0x12, 0}, 400_000))), ""),
	} {
		if _, err := receiveGzip(t, sample.Signal, input); !errors.Is(err, protocol.ErrNeedsBody) {
			t.Errorf("%s: error is %v, expected ErrNeedsBody", name, err)
		}
	}
}
