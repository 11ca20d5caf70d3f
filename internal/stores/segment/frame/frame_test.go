package frame

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/testsupport/require"
)

func createFile(t *testing.T, data []byte) *File {
	file, err := vfs.NewMem().Create("segment", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(data, 0)
	require.NoError(t, err)
	return NewFile(file)
}

func requireBytes(t *testing.T, name string, f *File, expected []byte) {
	t.Helper()
	sizeBytes, err := f.ReadSize()
	require.NoError(t, err)
	actual := make([]byte, sizeBytes)
	if require.NoError(t, f.ReadAt(actual, 0)); !bytes.Equal(actual, expected) {
		t.Fatalf("the %d bytes of the %s file differ from the expected %d", len(actual), name, len(expected))
	}
}

func generateBytes(random *rand.Rand, count int) []byte {
	data := make([]byte, count)
	for index := range data {
		data[index] = byte(1 + random.IntN(255))
	}
	return data
}

func TestParseLinkedAcceptsOnlyTheReferencedFrame(t *testing.T) {
	encoded := append(Begin(nil, KindPageDetail), "payload"...)
	End(encoded)
	checksum := GetChecksum(encoded)
	if payload, err := ParseLinked(encoded, KindPageDetail, checksum); err != nil || string(payload) != "payload" {
		t.Fatalf("ParseLinked() = %q, %v, expected the payload", payload, err)
	}
	invalid := [][]byte{EncodeFixed(KindPageDetail, []byte("another")), EncodeFixed(KindPageSummary, []byte("payload"))}
	for index := range encoded {
		damaged := slices.Clone(encoded)
		damaged[index] ^= 1
		invalid = append(invalid, damaged, encoded[:index])
	}
	for _, data := range invalid {
		if _, err := ParseLinked(data, KindPageDetail, checksum); !errors.Is(err, ErrCorrupt) {
			t.Errorf("ParseLinked(%x) error = %v, expected ErrCorrupt", data, err)
		}
	}
}

func TestJoinedSeparateAndReplayedWritesGiveTheSameBytes(t *testing.T) {
	const fileBytes = 3 * MaxChunkBytes
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		expected := generateBytes(random, fileBytes)
		joined, separate, replayed := createFile(t, expected), createFile(t, expected), createFile(t, expected)
		var writes []Write
		for end := 0; len(writes) < 40; {
			// A write is adjacent to the previous one, follows a short gap, or is anywhere.
			offset := [...]int{end, end + random.IntN(300), random.IntN(fileBytes)}[random.IntN(3)] % fileBytes
			end = min(offset+random.IntN(2*MaxChunkBytes)>>random.IntN(16), fileBytes)
			data := generateBytes(random, random.IntN(end-offset+1))
			writes = append(writes, Write{Offset: int64(offset), Data: data, ZeroCount: end - offset - len(data)})
			clear(expected[offset+copy(expected[offset:], data) : end])
		}
		require.NoError(t, joined.ApplyJoinedWrites(writes, fileBytes))
		require.NoError(t, separate.ApplySeparateWrites(writes))
		require.NoError(t, ReplayWrites(replayed.file, AppendWrites(nil, writes)))
		for name, f := range map[string]*File{"joined": joined, "separate": separate, "replayed": replayed} {
			requireBytes(t, name, f, expected)
		}
	}
}

func TestWriterGivesTheSameBytesInAFileAndThroughAStream(t *testing.T) {
	header, content := EncodeFixed(KindHeader, uint64(7)), generateBytes(rand.New(rand.NewPCG(1, 0)), 2*MaxChunkBytes+100)
	expected := slices.Concat(header, content)
	expected = append(expected, make([]byte, -len(expected)&1023)...)
	expected = SealEntry(append(expected, 1, 2, 0, 0), 8, int64(len(expected)))
	var stream bytes.Buffer
	var direct, streamed Writer
	written, received := createFile(t, nil), createFile(t, nil)
	direct.Reset(t.Context(), written.file, int64(len(header)))
	streamed.Reset(t.Context(), NewStreamWriter(&stream), int64(len(header)))
	for _, w := range []*Writer{&direct, &streamed} {
		w.WriteBytes(content)
		w.WritePadding(1024)
		w.WriteEntry([]byte{1, 2}, 8)
		require.NoError(t, w.Finish(header))
	}
	require.NoError(t, ReceiveChunks(&stream, received.file, uint64(len(header)), nil))
	requireBytes(t, "written", written, expected)
	requireBytes(t, "received", received, expected)
}

func TestWriterWritesNoHeaderAfterItsContextHasEnded(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var w Writer
	f := createFile(t, nil)
	w.Reset(ctx, f.file, HeaderBytes)
	w.WriteBytes([]byte("content"))
	cancel()
	if err := w.Finish(EncodeFixed(KindHeader)); !errors.Is(err, context.Canceled) {
		t.Errorf("Finish() = %v, expected context.Canceled", err)
	}
	if sizeBytes, err := f.ReadSize(); sizeBytes != 0 || err != nil {
		t.Errorf("ReadSize() = %d, %v, expected an empty file", sizeBytes, err)
	}
}
