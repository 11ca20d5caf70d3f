package erasure

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/replication/control"
)

// A report with few subjects has a ledger key for each. A larger one has a key for each
// bucket, the most significant byte of a fingerprint (journal/downloaded-subjects.md).
const (
	// A key with subjectBucketPrefix continues with the hour of the download, so that no compaction
	// merges it with those of earlier hours. The prefix sorts after recordedDownloadPrefix, so a
	// restore adds no bucket before its download.
	subjectBucketPrefix = "e/w/"
	// unmergedHourPrefix has a key for each hour with buckets, so that a receipt does not scan the
	// deleted keys of merged hours. A restore adds it before those buckets.
	unmergedHourPrefix = "e/m/"
	secondsPerHour     = 3600
	bucketBits         = 8
	// minPackedCount gives a bucket four fingerprints on average.
	minPackedCount = 1024
	// maxPackedBytes bounds DownloadReport.PackedFingerprints in one command.
	maxPackedBytes = 128 << 10
)

func getBucket(fingerprint uint64) uint64 { return fingerprint >> (64 - bucketBits) }

func getUnixHour(t time.Time) uint64 { return uint64(t.Unix() / secondsPerHour) }

// splitByBucket yields each bucket that occurs in h, with its fingerprints.
func (h SortedHashes) splitByBucket(yield func(bucket uint64, fingerprints SortedHashes) bool) {
	for h.countHashes() > 0 {
		bucket := getBucket(h.getHash(0))
		end := hashBytes * sort.Search(h.countHashes(), func(index int) bool { return getBucket(h.getHash(index)) > bucket })
		if !yield(bucket, h[:end]) {
			return
		}
		h = h[end:]
	}
}

// makeBucketPrefix returns the key of bucket without the number of its recordedDownload.
func (r *DownloadReport) makeBucketPrefix(bucket uint64) []byte {
	return makeKey(subjectBucketPrefix, getUnixHour(r.Export.DownloadedAt), bucket, xxh3.HashString(formatDownloadID(r.Export)))
}

// writeSubjects calls set with the pairs that map the subjects of r to the recordedDownload with number.
func (r *DownloadReport) writeSubjects(set func(key, value []byte), number uint64) {
	for _, fingerprint := range r.Fingerprints {
		set(makeKey(downloadedSubjectPrefix, fingerprint, number), nil)
	}
	if len(r.PackedFingerprints) > 0 {
		set(makeKey(unmergedHourPrefix, getUnixHour(r.Export.DownloadedAt)), nil)
	}
	for bucket, fingerprints := range r.PackedFingerprints.splitByBucket {
		set(binary.BigEndian.AppendUint64(r.makeBucketPrefix(bucket), number), fingerprints.encodeValue())
	}
}

// downloadFinder calls visit with each recorded download of the fingerprints that it scans for.
type downloadFinder struct {
	reader control.Reader
	visit  func(fingerprint uint64, download *recordedDownload)
	// downloadsByNumber caches the downloads that were visited.
	downloadsByNumber map[uint64]*recordedDownload
	// err is the first error.
	err error
}

func newDownloadFinder(reader control.Reader, visit func(uint64, *recordedDownload)) *downloadFinder {
	return &downloadFinder{reader: reader, visit: visit, downloadsByNumber: map[uint64]*recordedDownload{}}
}

func (f *downloadFinder) keepError(err error) { f.err = cmp.Or(f.err, err) }

// visitMatch visits the download with number.
func (f *downloadFinder) visitMatch(fingerprint, number uint64) {
	download := f.downloadsByNumber[number]
	if download == nil {
		download = new(recordedDownload)
		f.downloadsByNumber[number] = download
		_, err := readValue(f.reader, makeKey(recordedDownloadPrefix, number), download)
		f.keepError(err)
	}
	f.visit(fingerprint, download)
}

func (f *downloadFinder) scanSubjectKeys(fingerprints []uint64) {
	for _, fingerprint := range fingerprints {
		prefix := makeKey(downloadedSubjectPrefix, fingerprint)
		f.keepError(f.reader.Scan(prefix, control.PrefixEnd(prefix), false, func(key, _ []byte) bool {
			f.visitMatch(fingerprint, getLastNumber(key))
			return f.err == nil
		}))
	}
}

// scanBuckets compares fingerprints with the value of each key that starts with prefix.
func (f *downloadFinder) scanBuckets(prefix []byte, fingerprints SortedHashes) {
	f.keepError(f.reader.Scan(prefix, control.PrefixEnd(prefix), false, func(key, encoded []byte) bool {
		stored, err := decodeSortedHashes(key, encoded)
		f.keepError(err)
		for index := range fingerprints.countHashes() {
			fingerprint := fingerprints.getHash(index)
			if stored = stored.skipBelow(fingerprint); stored.startsWith(fingerprint) {
				f.visitMatch(fingerprint, getLastNumber(key))
			}
		}
		return f.err == nil
	}))
}

// listUnmergedHours returns the hours that may have a bucket, in ascending order.
func listUnmergedHours(reader control.Reader) (hours []uint64, err error) {
	err = control.ScanPrefix(reader, unmergedHourPrefix, func(pair control.Pair) error {
		hours = append(hours, getLastNumber(pair.Key))
		return nil
	})
	return hours, err
}

// listSubjectDownloads returns the recorded downloads of each of fingerprints, which it sorts.
func listSubjectDownloads(reader control.Reader, fingerprints []uint64) (downloads []*recordedDownload, err error) {
	finder := newDownloadFinder(reader, func(_ uint64, download *recordedDownload) { downloads = append(downloads, download) })
	slices.Sort(fingerprints)
	finder.scanSubjectKeys(fingerprints)
	packed := EncodeSortedHashes(fingerprints)
	hours, err := listUnmergedHours(reader)
	finder.keepError(err)
	for _, hour := range hours {
		for bucket, bucketFingerprints := range packed.splitByBucket {
			finder.scanBuckets(makeKey(subjectBucketPrefix, hour, bucket), bucketFingerprints)
		}
	}
	finder.scanTrie(fingerprints)
	return downloads, finder.err
}

// removeDuplicates removes the repeated elements of r, and the Fingerprints for which the ledger lists
// its download already. It reads only the buckets of the hour of r: a duplicate costs only space.
func (r *DownloadReport) removeDuplicates(reader control.Reader) error {
	slices.Sort(r.Sequences)
	slices.Sort(r.Fingerprints)
	r.Sequences, r.Fingerprints = slices.Compact(r.Sequences), slices.Compact(r.Fingerprints)
	recordedFingerprints := map[uint64]bool{}
	isRecorded := func(fingerprint uint64) bool { return recordedFingerprints[fingerprint] }
	finder := newDownloadFinder(reader, func(fingerprint uint64, recorded *recordedDownload) {
		if recorded.Export.ExportID == r.Export.ExportID && recorded.Export.Caller == r.Export.Caller && (r.IsUnchecked || !recorded.IsUnchecked) {
			recordedFingerprints[fingerprint] = true
		}
	})
	for bucket, fingerprints := range EncodeSortedHashes(r.Fingerprints).splitByBucket {
		finder.scanBuckets(r.makeBucketPrefix(bucket), fingerprints)
	}
	r.Fingerprints = slices.DeleteFunc(r.Fingerprints, isRecorded)
	finder.scanSubjectKeys(r.Fingerprints)
	r.Fingerprints = slices.DeleteFunc(r.Fingerprints, isRecorded)
	return finder.err
}
