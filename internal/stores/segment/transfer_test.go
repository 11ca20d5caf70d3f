package segment_test

import (
	"bytes"
	"testing"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/segmenttest"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func FuzzTransfer(f *testing.F) {
	var stream bytes.Buffer
	require.NoError(f, segmenttest.MustOpenBytes(f, segmenttest.EncodeRows(f, segmenttest.GenerateRows(1, 5), 0)).Send(&stream, segmenttest.Metadata.Stamp, nil))
	f.Add(stream.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := bytes.NewReader(data)
		if _, err := segment.ReadTransferMetadata(reader); err != nil {
			return
		}
		var file segmenttest.MemoryFile
		if _ = segment.ReceiveContent(reader, &file, func(logpos.Sequence) error { return nil }); len(file.Data) > segment.HeaderBytes+len(data) {
			t.Fatalf("a stream of %d bytes wrote a file of %d bytes", len(data), len(file.Data))
		}
	})
}

type writerFunc func(data []byte) (int, error)

func (write writerFunc) Write(data []byte) (int, error) { return write(data) }

func TestSendDeliversAConsistentFileDuringScrubs(t *testing.T) {
	rows := segmenttest.GenerateRows(1, 20000)
	f := segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, rows, 0))
	var stream bytes.Buffer
	erasedCount := 0
	require.NoError(t, f.Send(writerFunc(func(data []byte) (int, error) {
		if erasedCount < 8 {
			require.NoError(t, segmenttest.ScrubFile(f, segmenttest.NewRiderPredicate(erasedCount)))
			erasedCount++
		}
		return stream.Write(data)
	}), segmenttest.Metadata.Stamp, nil))
	_, err := segment.ReadTransferMetadata(&stream)
	require.NoError(t, err)
	var received segmenttest.MemoryFile
	require.NoError(t, segment.ReceiveContent(&stream, &received, nil))
	if erasedCount != 8 || !bytes.Equal(received.Data, segmenttest.ReadFileBytes(t, f)) {
		t.Fatalf("the received file differs from the source after %d scrubs", erasedCount)
	}
}
