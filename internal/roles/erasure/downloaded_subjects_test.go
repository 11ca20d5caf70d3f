package erasure

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// makeDownload returns one of four downloads an hour.
func makeDownload(index int) client.DownloadedExport {
	return client.DownloadedExport{ExportID: fmt.Sprintf("ex-%04d", index), Caller: "analyst", DownloadedAt: time.Unix(int64(index)*secondsPerHour/4, 0)}
}

func (l *indexedLedger) addSubjects(export client.DownloadedExport, fingerprints []uint64, isPacked bool) {
	slices.Sort(fingerprints)
	report, number := DownloadReport{Export: export, Fingerprints: fingerprints}, l.random.Uint64()
	if isPacked {
		report.Fingerprints, report.PackedFingerprints = nil, EncodeSortedHashes(fingerprints)
	}
	encoded, err := json.Marshal(recordedDownload{Export: export})
	require.NoError(l, err)
	batch := l.database.NewBatch()
	// Set fails only in an indexed batch.
	set := func(key, value []byte) { _ = batch.Set(key, value, nil) }
	set(makeKey(recordedDownloadPrefix, number), append([]byte{valueVersion}, encoded...))
	report.writeSubjects(set, number)
	require.NoError(l, batch.Commit(pebble.NoSync))
}

func TestDownloadedSubjectsAreFoundInBothForms(t *testing.T) {
	l := openIndexedLedger(t, vfs.NewMem(), "")
	fingerprints := []uint64{0, 1<<56 - 1, 1 << 56, math.MaxUint64}
	for range 500 {
		fingerprints = append(fingerprints, l.random.Uint64())
	}
	expectedIDs := map[uint64][]string{}
	for index := range 12 {
		var present, absent []uint64
		export := makeDownload(index)
		for _, fingerprint := range fingerprints {
			if l.random.IntN(2) == 0 {
				absent = append(absent, fingerprint)
			} else {
				present, expectedIDs[fingerprint] = append(present, fingerprint), append(expectedIDs[fingerprint], export.ExportID)
			}
		}
		for part := range slices.Chunk(present, 100) {
			l.addSubjects(export, part, len(part) == 100)
		}
		report := DownloadReport{Export: export, Fingerprints: slices.Clone(fingerprints)}
		require.NoError(t, report.removeDuplicates(l))
		if slices.Sort(absent); !slices.Equal(report.Fingerprints, absent) {
			t.Fatalf("removeDuplicates leaves %x, expected %x", report.Fingerprints, absent)
		}
	}
	for _, subjectCount := range []int{1, 200} {
		for subjects := range slices.Chunk(fingerprints, subjectCount) {
			downloads, err := listSubjectDownloads(l, subjects)
			require.NoError(t, err)
			var actual, expected []string
			for _, download := range downloads {
				actual = append(actual, download.Export.ExportID)
			}
			for _, fingerprint := range subjects {
				expected = append(expected, expectedIDs[fingerprint]...)
			}
			slices.Sort(actual)
			if slices.Sort(expected); !slices.Equal(actual, expected) {
				t.Fatalf("listSubjectDownloads(%x) = %v, expected %v", subjects, actual, expected)
			}
		}
	}

	require.NoError(t, l.database.Set(makeKey(subjectBucketPrefix, 0, 0, 0, 0), []byte{sortedHashesVersion + 1}, pebble.NoSync))
	if _, err := listSubjectDownloads(l, []uint64{0}); err == nil {
		t.Error("listSubjectDownloads accepts a bucket of a newer version, expected an error")
	}
}

func TestSubjectBucketFormat(t *testing.T) {
	report := DownloadReport{Export: makeDownload(9), PackedFingerprints: EncodeSortedHashes([]uint64{7<<56 | 1, 7<<56 | 2})}
	var actual string
	report.writeSubjects(func(key, value []byte) { actual += fmt.Sprintf("%s%x=%x", key[:4], key[4:], value) }, 5)
	const expected = "e/m/0000000000000002=e/w/00000000000000020000000000000007f5e888188872ae420000000000000005=0107000000000000010700000000000002"
	if actual != expected {
		t.Errorf("writeSubjects sets %s, expected %s", actual, expected)
	}
}

// A download has 80 parts with 5,000 subjects each, and a receipt one subject that none of them holds.
func BenchmarkReceiptDownloads(b *testing.B) {
	for _, form := range []string{"trie", "buckets", "keys"} {
		b.Run(form, func(b *testing.B) {
			l, addedCount := openIndexedLedger(b, vfs.Default, b.TempDir()), 0
			for _, downloadCount := range []int{4, 16, 64, 256} {
				startedAt, firstIndex := time.Now(), addedCount
				for fingerprints := make([]uint64, 5000); addedCount < downloadCount; addedCount++ {
					for range 80 {
						for index := range fingerprints {
							fingerprints[index] = l.random.Uint64()
						}
						l.addSubjects(makeDownload(addedCount), fingerprints, form != "keys")
					}
				}
				if form == "trie" {
					l.mergeBuckets(math.MaxUint64)
				}
				recordDuration := time.Since(startedAt) / time.Duration(addedCount-firstIndex)
				b.Run(fmt.Sprint("downloads=", downloadCount), func(b *testing.B) {
					for b.Loop() {
						_, err := listSubjectDownloads(l, []uint64{l.random.Uint64()})
						require.NoError(b, err)
					}
					b.ReportMetric(recordDuration.Seconds()*1000, "recording-ms/download")
				})
			}
		})
	}
}
