package erasure

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func (l *indexedLedger) Set(key, value []byte) {
	if err := l.database.Set(key, value, pebble.NoSync); err != nil {
		l.Fatal(err)
	}
}

func (l *indexedLedger) Delete(key []byte) {
	if err := l.database.Delete(key, pebble.NoSync); err != nil {
		l.Fatal(err)
	}
}

func (l *indexedLedger) mergeBuckets(endHour uint64) {
	hours, err := listUnmergedHours(l)
	require.NoError(l, err)
	for _, hour := range hours {
		if hour < endHour {
			require.NoError(l, mergeHour(l, hour, func(request *mergeBucketRequest) error { return mergeBucket(l, request) }))
		}
	}
}

func TestSubjectRecordedDuringAMergeIsFound(t *testing.T) {
	l := openIndexedLedger(t, vfs.NewMem(), "")
	l.addSubjects(makeDownload(0), []uint64{1}, true)
	require.NoError(t, mergeHour(l, 0, func(request *mergeBucketRequest) error {
		if request.Bucket == bucketCount {
			l.addSubjects(makeDownload(1), []uint64{1}, true)
		}
		return mergeBucket(l, request)
	}))
	for _, expectedHourCount := range []int{1, 0} {
		downloads, err := listSubjectDownloads(l, []uint64{1})
		require.NoError(t, err)
		hours, err := listUnmergedHours(l)
		require.NoError(t, err)
		if len(downloads) != 2 || len(hours) != expectedHourCount {
			t.Errorf("the ledger has %d downloads and %d unmerged hours, expected 2 and %d", len(downloads), len(hours), expectedHourCount)
		}
		l.mergeBuckets(1)
	}
}

type byteCountingReader struct {
	control.Reader
	byteCount int
}

func (r *byteCountingReader) Scan(start, end []byte, isReverse bool, visit func(key, value []byte) bool) error {
	return r.Reader.Scan(start, end, isReverse, func(key, value []byte) bool {
		r.byteCount += len(key) + len(value)
		return visit(key, value)
	})
}

func TestMergedSubjectsAreFoundWithBoundedReads(t *testing.T) {
	const downloadCount, probeCount = 60, 40
	// With 8 leading zeros, the subjects share a bucket. With 24, they share a leaf, whose size has no bound.
	for zeroCount, maxByteCount := range map[int]int{bucketBits: 4 * maxTrieNodeBytes, trieLeafBits: math.MaxInt} {
		l, expectedIDs := openIndexedLedger(t, vfs.NewMem(), ""), map[uint64][]string{}
		probes := []uint64{0, math.MaxUint64 >> zeroCount, math.MaxUint64}
		for len(probes) < probeCount {
			probes = append(probes, l.random.Uint64()>>zeroCount)
		}
		expectDownloads := func(subjectCount, maxByteCount int) {
			t.Helper()
			for subjects := range slices.Chunk(probes, subjectCount) {
				reader := &byteCountingReader{Reader: l}
				downloads, err := listSubjectDownloads(reader, subjects)
				require.NoError(t, err)
				var actual, expected []string
				for _, download := range downloads {
					actual = append(actual, download.Export.ExportID)
				}
				for _, fingerprint := range subjects {
					expected = append(expected, expectedIDs[fingerprint]...)
				}
				slices.Sort(actual)
				slices.Sort(expected)
				actual, expected = slices.Compact(actual), slices.Compact(expected)
				if !slices.Equal(actual, expected) || reader.byteCount > maxByteCount {
					t.Fatalf("listSubjectDownloads(%x) = %v from %d bytes, expected %v from at most %d", subjects, actual, reader.byteCount, expected, maxByteCount)
				}
			}
		}
		backup := map[string][]byte{}
		for index := range downloadCount {
			export, fingerprints := makeDownload(index), make([]uint64, l.random.IntN(10_000))
			for index := range fingerprints {
				fingerprints[index] = l.random.Uint64() >> zeroCount
			}
			for _, fingerprint := range probes {
				if l.random.IntN(10) == 0 {
					fingerprints, expectedIDs[fingerprint] = append(fingerprints, fingerprint), append(expectedIDs[fingerprint], export.ExportID)
				}
			}
			l.addSubjects(export, fingerprints, true)
			l.mergeBuckets(getUnixHour(export.DownloadedAt))
			expectDownloads(10, math.MaxInt)
			if index == downloadCount/2 {
				require.NoError(t, control.ScanPrefix(l, KeyPrefix, func(pair control.Pair) error {
					backup[string(pair.Key)] = slices.Clone(pair.Value)
					return nil
				}))
			}
		}
		l.mergeBuckets(math.MaxUint64)
		expectDownloads(1, maxByteCount)

		for key, value := range backup {
			l.Set([]byte(key), value)
		}
		l.mergeBuckets(math.MaxUint64)
		expectDownloads(1, math.MaxInt)
	}
}

func TestSubjectRunFormat(t *testing.T) {
	l := openIndexedLedger(t, vfs.NewMem(), "")
	require.NoError(t, insertSubjects(l, []subjectEntry{{7<<56 | 2, 5}, {7<<56 | 1, 6}}))
	var actual string
	require.NoError(t, control.ScanPrefix(l, KeyPrefix, func(pair control.Pair) error {
		actual += fmt.Sprintf("%s%x=%x", pair.Key[:4], pair.Key[4:], pair.Value)
		return nil
	}))
	const expected = "e/x/000000000000000800000000000000076a0219bfdf208ce7=010700000000000001000000000000000607000000000000020000000000000005"
	if actual != expected {
		t.Errorf("insertSubjects sets %s, expected %s", actual, expected)
	}
	for _, invalid := range [][]byte{nil, {subjectRunVersion + 1}, {subjectRunVersion, 0}} {
		l.Set(makeKey(subjectTriePrefix, bucketBits, 0, 0), invalid)
		if _, err := listSubjectDownloads(l, []uint64{0}); err == nil {
			t.Errorf("listSubjectDownloads accepts the run %x, expected an error", invalid)
		}
	}
}

// A subject that every part holds makes its leaf grow without a bound.
func TestMergeCommandReadsNoLeaf(t *testing.T) {
	const commandCount, maxByteCount = 40, 10 * maxTrieNodeBytes
	l := openIndexedLedger(t, vfs.NewMem(), "")
	for commandIndex := range commandCount {
		entries := make([]subjectEntry, targetMergeEntryCount)
		for index := range entries {
			entries[index] = subjectEntry{1, l.random.Uint64()}
		}
		tx := &byteCountingWriter{byteCountingReader{Reader: l}, l}
		require.NoError(t, insertSubjects(tx, entries))
		if tx.byteCount > maxByteCount {
			t.Fatalf("command %d reads %d bytes, expected at most %d", commandIndex, tx.byteCount, maxByteCount)
		}
	}
}

type byteCountingWriter struct {
	byteCountingReader
	ledger *indexedLedger
}

func (w *byteCountingWriter) Set(key, value []byte) { w.ledger.Set(key, value) }

func (w *byteCountingWriter) Delete(key []byte) { w.ledger.Delete(key) }

// The backup and the ledger share half of their downloads, and each has applied a different number of merge commands.
func TestRestoreDuringAMergeKeepsEveryDownload(t *testing.T) {
	const subjectCount = 3000
	commandCounts := []int{0, 3, 10}
	getSubject := func(index int) uint64 { return uint64(index) * 0x9e3779b97f4a7c15 >> bucketBits }
	applyMerges := func(tx *control.Tx, commandCount int) (err error) {
		for range commandCount {
			err = errors.Join(err, mergeBucket(tx, &mergeBucketRequest{}), mergeBucket(tx, &mergeBucketRequest{Bucket: bucketCount}))
		}
		return err
	}
	// The download with index holds subjectCount subjects, starting at index.
	recordDownloads := func(tx *control.Tx, firstIndex int) (err error) {
		for index := firstIndex; index < firstIndex+12; index++ {
			export, fingerprints := makeDownload(index), make([]uint64, subjectCount)
			for offset := range fingerprints {
				fingerprints[offset] = getSubject(index + offset)
			}
			slices.Sort(fingerprints)
			export.DownloadedAt = makeDownload(0).DownloadedAt
			err = errors.Join(err, recordMatches(tx, DownloadReport{Export: export, PackedFingerprints: EncodeSortedHashes(fingerprints)}))
		}
		return err
	}
	checkDownloads := func(tx *control.Tx) error {
		for index := range 18 {
			downloads, err := listSubjectDownloads(tx, []uint64{getSubject(index)})
			var ids []string
			for _, download := range downloads {
				ids = append(ids, download.Export.ExportID)
			}
			slices.Sort(ids)
			if ids = slices.Compact(ids); err != nil || len(ids) != index+1 || ids[index] != makeDownload(index).ExportID {
				return errors.Join(err, fmt.Errorf("subject %d has the downloads %v, expected 0 to %[1]d", index, ids))
			}
		}
		return nil
	}
	for _, backupCommandCount := range commandCounts {
		var pairs []control.Pair
		runOnEmptyLedger(t, func(_ *Service, tx *control.Tx) error {
			return errors.Join(recordDownloads(tx, 0), applyMerges(tx, backupCommandCount), ScanBackup(tx, func(pair control.Pair) error {
				pairs = append(pairs, control.Pair{Key: slices.Clone(pair.Key), Value: slices.Clone(pair.Value)})
				return nil
			}))
		})
		for _, commandCount := range commandCounts {
			runOnEmptyLedger(t, func(s *Service, tx *control.Tx) error {
				mergeError := errors.Join(recordDownloads(tx, 6), applyMerges(tx, commandCount), s.BeginRestore(tx), s.MergeBackup(tx, pairs))
				_, err := s.FinishRestore(tx, false)
				return errors.Join(mergeError, err, checkDownloads(tx), applyMerges(tx, 10), checkDownloads(tx))
			})
		}
	}
}
