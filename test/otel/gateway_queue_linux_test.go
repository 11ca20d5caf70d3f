package otel

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/bbolt"
	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

const queueMetadataKey = "qmv0"

var queueBucket = []byte("default")

// updateQueue runs update in one transaction on the queue file at path.
func updateQueue(t *testing.T, path string, options bbolt.Options, update func(bucket *bbolt.Bucket) error) {
	options.NoSync, options.NoFreelistSync = true, true
	database, err := bbolt.Open(path, 0o600, &options)
	require.NoError(t, err)
	require.NoError(t, database.Update(func(transaction *bbolt.Tx) error {
		for err := range transaction.Check() {
			t.Error(err)
		}
		bucket, err := transaction.CreateBucketIfNotExists(queueBucket)
		require.NoError(t, err)
		return update(bucket)
	}))
	require.NoError(t, database.Close())
}

// encodeQueueMetadata returns a PersistentMetadata of the Collector.
func encodeQueueMetadata(readIndex, writeIndex uint64, dispatched []uint64) []byte {
	encoded := binary.LittleEndian.AppendUint64([]byte{2<<3 | 1}, 4711)
	encoded = binary.LittleEndian.AppendUint64(append(encoded, 3<<3|1), readIndex)
	encoded = binary.LittleEndian.AppendUint64(append(encoded, 4<<3|1), writeIndex)
	if len(dispatched) > 0 {
		encoded = binary.AppendUvarint(append(encoded, 5<<3|2), uint64(8*len(dispatched)))
	}
	for _, index := range dispatched {
		encoded = binary.LittleEndian.AppendUint64(encoded, index)
	}
	return encoded
}

func rewindQueue(t *testing.T, path string) (output string, err error) {
	text, err := exec.CommandContext(t.Context(), "../../deploy/collector/rewind-queue", path).CombinedOutput()
	return string(text), err
}

// Inline buckets, overflow pages, trees of several levels, and both meta pages occur.
func TestRewindChangesOnlyTheMetadataOfAQueue(t *testing.T) {
	for seed, batchCount := range []int{1, 2, 12, 40, 700, 20_000} {
		t.Run(fmt.Sprint(batchCount), func(t *testing.T) {
			t.Parallel()
			random, path := rand.New(rand.NewPCG(uint64(seed), 0)), filepath.Join(t.TempDir(), "queue")
			firstIndex, expected := uint64(seed)*random.Uint64N(1<<33), map[string][]byte{}
			var dispatched []uint64
			for index := range uint64(batchCount) {
				expected[fmt.Sprint(firstIndex+index)] = bytes.Repeat([]byte{byte(index)}, 1+random.IntN(min(batchCount*200, 4_000_000/batchCount)))
				if index < 40 {
					dispatched = slices.Insert(dispatched, random.IntN(len(dispatched)+1), firstIndex+index)
				}
			}
			writeIndex := firstIndex + uint64(batchCount)
			expected[queueMetadataKey] = encodeQueueMetadata(slices.Max(dispatched)+1, writeIndex, dispatched)
			for range 1 + seed%2 {
				updateQueue(t, path, bbolt.Options{PageSize: 4096 << (seed % 3)}, func(bucket *bbolt.Bucket) error {
					for _, key := range slices.Sorted(maps.Keys(expected)) {
						require.NoError(t, bucket.Put([]byte(key), expected[key]))
					}
					return nil
				})
			}
			if output, err := rewindQueue(t, path); err != nil || output != "" {
				t.Fatalf("rewind-queue: %v: %s", err, output)
			}
			expected[queueMetadataKey] = encodeQueueMetadata(firstIndex, writeIndex, nil)
			updateQueue(t, path, bbolt.Options{}, func(bucket *bbolt.Bucket) error {
				for key, value := range expected {
					if !bytes.Equal(bucket.Get([]byte(key)), value) {
						t.Errorf("key %s has an unexpected value", key)
					}
				}
				return nil
			})
		})
	}
}

func TestRewindLeavesUnknownAndLockedQueuesUnchanged(t *testing.T) {
	t.Parallel()
	metadata := encodeQueueMetadata(2, 2, []uint64{1})
	createQueue := func(key string, value []byte) string {
		path := filepath.Join(t.TempDir(), "queue")
		updateQueue(t, path, bbolt.Options{PageSize: 4096}, func(bucket *bbolt.Bucket) error { return bucket.Put([]byte(key), value) })
		return path
	}
	truncatedPath, damagedPath, lockedPath := createQueue(queueMetadataKey, metadata), createQueue(queueMetadataKey, metadata), createQueue(queueMetadataKey, metadata)
	require.NoError(t, os.Truncate(truncatedPath, 8192))
	content, err := os.ReadFile(damagedPath)
	require.NoError(t, err)
	content[40], content[4096+40] = 1, 1
	require.NoError(t, os.WriteFile(damagedPath, content, 0o600))
	database, err := bbolt.Open(lockedPath, 0o600, nil)
	require.NoError(t, err)
	defer database.Close()
	for path, expected := range map[string]string{
		createQueue("qmv1", metadata):                                         "unknown key",
		createQueue(queueMetadataKey, append(slices.Clone(metadata), 48, 1)):  "unknown fields",
		createQueue(queueMetadataKey, encodeQueueMetadata(2, 2, []uint64{2})): "its write index",
		truncatedPath: "it ends before",
		damagedPath:   "no bbolt database",
		lockedPath:    "is locked",
	} {
		before, err := os.ReadFile(path)
		require.NoError(t, err)
		output, rewindError := rewindQueue(t, path)
		after, err := os.ReadFile(path)
		require.NoError(t, err)
		if !strings.Contains(output, expected) || (rewindError != nil) != (path == lockedPath) || !bytes.Equal(before, after) {
			t.Errorf("rewind-queue: %v: %s, expected %q and an unchanged file", rewindError, output, expected)
		}
	}
}

// A compaction of the running Collector replaces the file, and unlocks the old one, while the script waits.
func TestStartScriptLeavesARunningGatewayUnchanged(t *testing.T) {
	queueDirectory := t.TempDir()
	t.Setenv("GATEWAY_QUEUE_DIRECTORY", queueDirectory)
	t.Setenv("GATEWAY_START_BYTES", fmt.Sprint(1<<20))
	t.Setenv("GATEWAY_ALLOW_SHARED_VOLUME", "true")
	queuePath, compactedPath := filepath.Join(queueDirectory, "exporter_otlp_http__traces"), filepath.Join(queueDirectory, "tempdb")
	openQueue := func(path string) *bbolt.DB {
		updateQueue(t, path, bbolt.Options{}, func(bucket *bbolt.Bucket) error {
			return bucket.Put([]byte(queueMetadataKey), encodeQueueMetadata(2, 2, []uint64{1}))
		})
		database, err := bbolt.Open(path, 0o600, nil)
		require.NoError(t, err)
		return database
	}
	original, compacted := openQueue(queuePath), openQueue(compactedPath)
	defer compacted.Close()
	before, err := os.ReadFile(compactedPath)
	require.NoError(t, err)
	result := make(chan error, 1)
	go func() { result <- reserveQueueSpace(t) }()
	time.Sleep(2 * time.Second)
	require.NoError(t, errors.Join(os.Rename(compactedPath, queuePath), original.Close()))
	if err := <-result; err == nil || !strings.Contains(err.Error(), "is locked") {
		t.Errorf("reserve-queue-space returned %v, expected a locked queue", err)
	}
	if after, err := os.ReadFile(queuePath); err != nil || !bytes.Equal(before, after) {
		t.Errorf("the queue has changed, or cannot be read: %v", err)
	}
	if reserve, err := os.Stat(filepath.Join(queueDirectory, "start.reserve")); err != nil || reserve.Size() == 0 {
		t.Errorf("the reserve is missing or empty: %v", err)
	}
}

// The first batch stays in flight while later ones are delivered. The test then leaves the queue as a Collector
// does that is killed during its start: without the batches that the metadata lists as in flight.
func TestGatewayKeepsItsQueueAcrossAnInterruptedStart(t *testing.T) {
	const batchCount = 30
	queueDirectory := t.TempDir()
	t.Setenv("GATEWAY_QUEUE_DIRECTORY", queueDirectory)
	t.Setenv("GATEWAY_START_BYTES", fmt.Sprint(1<<20))
	t.Setenv("GATEWAY_ALLOW_SHARED_VOLUME", "true")
	var isOnline atomic.Bool
	var mutex sync.Mutex
	var delivered []string
	address, configURIs := configureOfflineGateway(t, func(w http.ResponseWriter, r *http.Request) {
		body, readError := io.ReadAll(r.Body)
		logs, err := (&plog.ProtoUnmarshaler{}).UnmarshalLogs(body)
		if readError != nil || err != nil || !isOnline.Load() && bytes.Contains(body, []byte("refused")) {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else if logs.LogRecordCount() > 0 {
			mutex.Lock()
			defer mutex.Unlock()
			delivered = append(delivered, logs.ResourceLogs().At(0).ScopeLogs().At(0).LogRecords().At(0).Body().Str())
		}
	})
	waitForDeliveries := func(expectedCount int) {
		harness.WaitUntil(t, "the batches are delivered", func() error {
			mutex.Lock()
			defer mutex.Unlock()
			if len(delivered) < expectedCount {
				return fmt.Errorf("%d batches have arrived, expected %d", len(delivered), expectedCount)
			}
			return nil
		})
	}
	require.NoError(t, reserveQueueSpace(t))
	stop := runCollector(t, configURIs...)
	var expected []string
	for index := range batchCount {
		text := fmt.Sprint("refused ", index)
		if index >= 1 && index <= 5 {
			text = fmt.Sprint("accepted ", index)
		}
		if expected = append(expected, text); !postJSON(t, "http://"+address+"/v1/logs", fmt.Sprintf(logRequestFormat, text)) {
			t.Fatalf("the gateway refuses batch %d", index)
		}
	}
	waitForDeliveries(5)
	stop()

	require.NoError(t, reserveQueueSpace(t))
	updateQueue(t, filepath.Join(queueDirectory, "exporter_otlp_http__logs"), bbolt.Options{}, func(bucket *bbolt.Bucket) error {
		const integerFieldBytes = 4 * 9
		metadata := slices.Clone(bucket.Get([]byte(queueMetadataKey)))
		for index := range slices.Chunk(metadata[min(len(metadata), integerFieldBytes+2):], 8) {
			require.NoError(t, bucket.Delete(fmt.Append(nil, binary.LittleEndian.Uint64(index))))
		}
		return nil
	})

	isOnline.Store(true)
	require.NoError(t, reserveQueueSpace(t))
	stop = runCollector(t, configURIs...)
	waitForDeliveries(batchCount)
	stop()
	if !slices.Equal(slices.Sorted(slices.Values(delivered)), slices.Sorted(slices.Values(expected))) {
		t.Errorf("the delivered batches are %q, expected each of %q once", delivered, expected)
	}
}
