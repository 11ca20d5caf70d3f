package client

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/platform"
)

func openTestBuffer(t *testing.T, fs vfs.FS, config BufferConfig) *Buffer {
	t.Helper()
	buffer, err := openBuffer(fs, "/buffer", config)
	if err != nil {
		t.Fatal(err)
	}
	return buffer
}

func newNumberedBatch(index int) Batch {
	return Batch{ID: fmt.Sprint("batch-", index), Signal: bufferSignals[index%3], Body: bytes.Repeat([]byte{byte(index)}, 5000)}
}

func appendNumberedBatches(t *testing.T, buffer *Buffer, first, last int) {
	t.Helper()
	for index := first; index <= last; index++ {
		if _, err := buffer.Append(newNumberedBatch(index)); err != nil {
			t.Fatal(err)
		}
	}
}

func TestBufferSurvivesACrashAtEveryOperation(t *testing.T) {
	type crashImage struct {
		fs                            *vfs.MemFS
		appendedCount, deliveredCount int
	}
	var images []crashImage
	var appendedCount, deliveredCount int
	memory, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	takeImages := func(errorfs.Op) error {
		for _, percent := range []int{0, 50, 100} {
			images = append(images, crashImage{memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}), appendedCount, deliveredCount})
		}
		return nil
	}
	buffer := openTestBuffer(t, errorfs.Wrap(memory, errorfs.InjectorFunc(takeImages)), BufferConfig{})
	for range 2 {
		for range 3 {
			appendNumberedBatches(t, buffer, appendedCount, appendedCount)
			appendedCount++
		}
		if _, err := buffer.Drain(t.Context(), func(context.Context, Batch) error { deliveredCount++; return nil }); err != nil {
			t.Fatal(err)
		}
	}
	_ = takeImages(errorfs.Op{})

	for imageIndex, image := range images {
		var indexes []int
		result, err := openTestBuffer(t, image.fs, BufferConfig{}).Drain(t.Context(), func(_ context.Context, batch Batch) error {
			indexes = append(indexes, int(batch.Body[0]))
			if !reflect.DeepEqual(batch, newNumberedBatch(int(batch.Body[0]))) {
				t.Errorf("image %d: batch %s differs from the appended one", imageIndex, batch.ID)
			}
			return nil
		})
		if err != nil || result.CorruptCount != 0 || !slices.IsSorted(indexes) {
			t.Fatalf("image %d: Drain() = %+v, %v with batches %v", imageIndex, result, err, indexes)
		}
		for index := image.deliveredCount; index < image.appendedCount; index++ {
			if !slices.Contains(indexes, index) {
				t.Fatalf("image %d lost batch %d", imageIndex, index)
			}
		}
		if imageIndex >= len(images)-3 && len(indexes) > 0 {
			t.Fatalf("batches %v are on disk after Drain returned", indexes)
		}
		if names, _ := image.fs.List("/buffer"); !slices.Equal(names, []string{bufferLockName}) {
			t.Fatalf("image %d: files after Drain = %v, expected only the lock", imageIndex, names)
		}
	}
}

func TestDrainKeepsOnlyBatchesThatCanStillSucceed(t *testing.T) {
	fs := vfs.NewMem()
	buffer := openTestBuffer(t, fs, BufferConfig{})
	appendNumberedBatches(t, buffer, 0, 4)
	corrupt := encodeBatchFile(newNumberedBatch(1))
	corrupt[100] ^= 1
	if err := platform.WriteFileAtomically(fs, buffer.getPath(1), corrupt); err != nil {
		t.Fatal(err)
	}
	errorsByID := map[string]error{"batch-2": &APIError{StatusCode: http.StatusConflict}, "batch-3": &APIError{StatusCode: http.StatusUnauthorized}}
	result, err := buffer.Drain(t.Context(), func(_ context.Context, batch Batch) error { return errorsByID[batch.ID] })
	if result != (DrainResult{1, 1, 1}) || !HasStatus(err, http.StatusUnauthorized) || buffer.Len() != 2 {
		t.Fatalf("Drain() = %+v, %v with %d batches left, expected one of each count, HTTP 401 and 2", result, err, buffer.Len())
	}
}

func TestBufferKeepsAFileOfANewerVersion(t *testing.T) {
	fs := vfs.NewMem()
	buffer := openTestBuffer(t, fs, BufferConfig{})
	appendNumberedBatches(t, buffer, 0, 0)
	data := []byte(bufferMagic + "\x02future")
	if err := platform.WriteFileAtomically(fs, buffer.getPath(0), binary.LittleEndian.AppendUint32(data, codec.ComputeChecksum(data))); err != nil {
		t.Fatal(err)
	}
	if _, err := buffer.Drain(t.Context(), nil); err == nil || buffer.Len() != 1 {
		t.Fatalf("Drain() = %v with %d batches left, expected an error and 1", err, buffer.Len())
	}
}

func TestBufferEnforcesItsLimitAndLock(t *testing.T) {
	fs, config := vfs.NewMem(), BufferConfig{MaxBytes: 12000}
	buffer := openTestBuffer(t, fs, config)
	appendNumberedBatches(t, buffer, 0, 1)
	if _, err := openBuffer(fs, "/buffer", config); err == nil {
		t.Error("a second open succeeded")
	}
	if err := buffer.Close(); err != nil {
		t.Fatal(err)
	}
	buffer = openTestBuffer(t, fs, config)
	if _, err := buffer.Append(newNumberedBatch(2)); !errors.Is(err, ErrBufferFull) {
		t.Fatalf("Append() = %v, expected ErrBufferFull", err)
	}
	if _, err := buffer.Drain(t.Context(), func(context.Context, Batch) error { return nil }); err != nil {
		t.Fatal(err)
	}
	appendNumberedBatches(t, buffer, 2, 3)
}

func TestBatchFileMatchesTheGoldenBytes(t *testing.T) {
	const expected = "544c534201020269640a00defbd729"
	if actual := hex.EncodeToString(encodeBatchFile(Batch{ID: "id", Signal: SignalLogs, Body: []byte{0x0a, 0}})); actual != expected {
		t.Fatalf("encodeBatchFile() = %s, expected %s", actual, expected)
	}
}

func FuzzDecodeBatchFile(f *testing.F) {
	f.Add([]byte(bufferMagic + "\x01\x02\x02idbody"))
	f.Fuzz(func(t *testing.T, content []byte) {
		data := binary.LittleEndian.AppendUint32(slices.Clone(content), codec.ComputeChecksum(content))
		if batch, err := decodeBatchFile(data); err == nil && !bytes.Equal(encodeBatchFile(batch), data) {
			t.Fatal("the decoded batch encodes to other bytes")
		}
	})
}
