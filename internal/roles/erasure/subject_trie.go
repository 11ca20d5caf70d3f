package erasure

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/replication/control"
)

// The leader merges the buckets of past hours into a buffered trie, so that a receipt reads one node
// of each level, whatever the number of downloads (journal/downloaded-subjects.md). A node is a set
// of sorted runs. The key of a run ends in the hash of its value, so a restore can only add entries.
const (
	// subjectTriePrefix sorts after recordedDownloadPrefix, so a restore adds no run before its downloads.
	subjectTriePrefix = "e/x/"
	subjectRunVersion = 1
	subjectEntryBytes = 16
	bucketCount       = 1 << bucketBits
	// Each bucket is a root. The leaves reach maxTrieNodeBytes at 1 TiB in total, and then grow.
	trieLevelBits = 4
	trieLeafBits  = 24
	// A node above maxTrieNodeBytes is flushed to its children. A run counts runOverheadBytes more than its value.
	maxTrieNodeBytes = 64 << 10
	runOverheadBytes = 256
	// One command takes values of a bucket until it has targetMergeEntryCount entries.
	targetMergeEntryCount = 4 << 10
	subjectMergeInterval  = time.Minute
)

// subjectEntry states that the recordedDownload with number held the subject with fingerprint.
type subjectEntry struct{ fingerprint, number uint64 }

// subjectRun is the concatenation of ascending big-endian entries.
type subjectRun []byte

func (r subjectRun) countEntries() int { return len(r) / subjectEntryBytes }

func (r subjectRun) getEntry(index int) subjectEntry {
	encoded := r[index*subjectEntryBytes:]
	return subjectEntry{binary.BigEndian.Uint64(encoded), binary.BigEndian.Uint64(encoded[hashBytes:])}
}

// trieNode holds entries whose fingerprints start with the bitCount bits of path.
type trieNode struct{ bitCount, path uint64 }

func getTrieNode(fingerprint, bitCount uint64) trieNode {
	return trieNode{bitCount, fingerprint >> (64 - bitCount)}
}

// scanRuns calls visit with each run of n. Its arguments are valid only during the call.
func (n trieNode) scanRuns(reader control.Reader, visit func(key []byte, run subjectRun)) error {
	var decodeError error
	prefix := makeKey(subjectTriePrefix, n.bitCount, n.path)
	err := reader.Scan(prefix, control.PrefixEnd(prefix), false, func(key, encoded []byte) bool {
		if len(encoded)%subjectEntryBytes != 1 || encoded[0] != subjectRunVersion {
			decodeError = fmt.Errorf("ledger value %q of %d bytes is not a run of subjects of version %d", key, len(encoded), subjectRunVersion)
			return false
		}
		visit(key, encoded[1:])
		return true
	})
	return cmp.Or(err, decodeError)
}

// scanTrie reads each node on the paths of the sorted fingerprints once.
func (f *downloadFinder) scanTrie(fingerprints []uint64) {
	for bitCount := uint64(bucketBits); bitCount <= trieLeafBits; bitCount += trieLevelBits {
		for rest := fingerprints; len(rest) > 0 && f.err == nil; {
			node := getTrieNode(rest[0], bitCount)
			end := sort.Search(len(rest), func(index int) bool { return getTrieNode(rest[index], bitCount) != node })
			f.keepError(node.scanRuns(f.reader, func(_ []byte, run subjectRun) {
				for _, fingerprint := range rest[:end] {
					index := sort.Search(run.countEntries(), func(index int) bool { return run.getEntry(index).fingerprint >= fingerprint })
					for ; index < run.countEntries() && run.getEntry(index).fingerprint == fingerprint; index++ {
						f.visitMatch(fingerprint, run.getEntry(index).number)
					}
				}
			}))
			rest = rest[end:]
		}
	}
}

// readWriter is the part of control.Tx that a merge uses.
type readWriter interface {
	control.Reader
	Set(key, value []byte)
	Delete(key []byte)
}

// appendRuns sorts entries and adds them to the nodes with bitCount bits. It returns the largest of those nodes, unless they are leaves.
func appendRuns(tx readWriter, entries []subjectEntry, bitCount uint64) (largest trieNode, largestBytes int, err error) {
	slices.SortFunc(entries, func(a, b subjectEntry) int {
		if a.fingerprint != b.fingerprint {
			return cmp.Compare(a.fingerprint, b.fingerprint)
		}
		return cmp.Compare(a.number, b.number)
	})
	var encoded []byte
	for entries = slices.Compact(entries); len(entries) > 0 && err == nil; {
		node, nodeBytes := getTrieNode(entries[0].fingerprint, bitCount), 0
		encoded = append(encoded[:0], subjectRunVersion)
		for ; len(entries) > 0 && getTrieNode(entries[0].fingerprint, bitCount) == node; entries = entries[1:] {
			encoded = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(encoded, entries[0].fingerprint), entries[0].number)
		}
		tx.Set(makeKey(subjectTriePrefix, node.bitCount, node.path, xxh3.Hash(encoded)), encoded)
		if bitCount == trieLeafBits {
			continue // A leaf is never flushed, and its size has no bound.
		}
		err = node.scanRuns(tx, func(_ []byte, run subjectRun) { nodeBytes += len(run) + runOverheadBytes })
		if nodeBytes > largestBytes {
			largest, largestBytes = node, nodeBytes
		}
	}
	return largest, largestBytes, err
}

// insertSubjects adds entries of one bucket to the trie. Siblings reach maxTrieNodeBytes
// together, so it flushes only the largest of each level, which bounds the work of a command.
func insertSubjects(tx readWriter, entries []subjectEntry) error {
	for bitCount := uint64(bucketBits); ; bitCount += trieLevelBits {
		node, nodeBytes, err := appendRuns(tx, entries, bitCount)
		if err != nil || nodeBytes <= maxTrieNodeBytes {
			return err
		}
		entries = entries[:0]
		if err := node.scanRuns(tx, func(key []byte, run subjectRun) {
			for index := range run.countEntries() {
				entries = append(entries, run.getEntry(index))
			}
			tx.Delete(key)
		}); err != nil {
			return err
		}
	}
}

type mergeBucketRequest struct {
	Hour   uint64 `json:"hour"`
	Bucket uint64 `json:"bucket"`
}

func (w *ledgerWriter) applyMergeBucket(request *mergeBucketRequest) error {
	return mergeBucket(w.tx, request)
}

// mergeBucket moves the first values of the bucket of request into the trie. With the Bucket
// bucketCount, it marks the Hour as merged, unless a late report has added a bucket meanwhile.
func mergeBucket(tx readWriter, request *mergeBucketRequest) error {
	if request.Bucket == bucketCount {
		isFound, err := hasKeyWithPrefix(tx, makeKey(subjectBucketPrefix, request.Hour))
		if err == nil && !isFound {
			tx.Delete(makeKey(unmergedHourPrefix, request.Hour))
		}
		return err
	}
	var entries []subjectEntry
	var decodeError error
	prefix := makeKey(subjectBucketPrefix, request.Hour, request.Bucket)
	scanError := tx.Scan(prefix, control.PrefixEnd(prefix), false, func(key, encoded []byte) bool {
		var fingerprints SortedHashes
		fingerprints, decodeError = decodeSortedHashes(key, encoded)
		for index := range fingerprints.countHashes() {
			entries = append(entries, subjectEntry{fingerprints.getHash(index), getLastNumber(key)})
		}
		tx.Delete(key)
		return decodeError == nil && len(entries) < targetMergeEntryCount
	})
	if err := cmp.Or(scanError, decodeError); err != nil {
		return err
	}
	return insertSubjects(tx, entries)
}

func hasKeyWithPrefix(reader control.Reader, prefix []byte) (isFound bool, err error) {
	err = reader.Scan(prefix, control.PrefixEnd(prefix), false, func(_, _ []byte) bool {
		isFound = true
		return false
	})
	return isFound, err
}

// mergeHour calls commit, which must apply mergeBucket, with each request that hour needs.
func mergeHour(reader control.Reader, hour uint64, commit func(*mergeBucketRequest) error) error {
	for bucket := uint64(0); bucket < bucketCount; {
		isFound, err := hasKeyWithPrefix(reader, makeKey(subjectBucketPrefix, hour, bucket))
		if err != nil {
			return err
		}
		if !isFound {
			bucket++
		} else if err := commit(&mergeBucketRequest{hour, bucket}); err != nil {
			return err
		}
	}
	return commit(&mergeBucketRequest{hour, bucketCount})
}

// runSubjectMerges merges the buckets of past hours while this controller leads. Nothing waits for it.
func (s *Service) runSubjectMerges(ctx context.Context) {
	for hasFailed := false; platform.Sleep(ctx, subjectMergeInterval) == nil; {
		err := s.mergePastBuckets(ctx)
		if err != nil && !hasFailed && ctx.Err() == nil {
			s.env.Logger.Warn("the merge of downloaded subjects has failed and will be retried", "error", err)
		}
		hasFailed = err != nil
	}
}

// mergePastBuckets stops at the first hour with a trace set, because removeDuplicates reads its buckets.
func (s *Service) mergePastBuckets(ctx context.Context) error {
	endHour := getUnixHour(s.env.Now())
	hours, err := listUnmergedHours(s.group)
	if err != nil || len(hours) == 0 || hours[0] >= endHour {
		return err
	}
	if err := scanValues(s.group, []byte(traceSetPrefix), []byte(traceSetPrefix), func(set *traceSet) bool {
		endHour = min(endHour, getUnixHour(set.Export.DownloadedAt))
		return true
	}); err != nil {
		return err
	}
	for index := 0; err == nil && index < len(hours) && hours[index] < endHour; index++ {
		err = mergeHour(s.group, hours[index], func(request *mergeBucketRequest) error {
			startedAt := time.Now()
			if err := propose(ctx, s.mergeBucketCommand, request); err != nil {
				return err
			}
			// The pause leaves the control log idle for half of the time.
			return platform.Sleep(ctx, time.Since(startedAt))
		})
	}
	return err
}
