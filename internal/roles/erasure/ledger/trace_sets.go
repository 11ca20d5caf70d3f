package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	// A key with traceSetPrefix or traceHashesPrefix ends in the Head and the Number of a TraceSet.
	// traceHashesPrefix sorts first, so a restore adds no set before its hashes.
	traceHashesPrefix  = "e/h/"
	traceSetPrefix     = "e/u/"
	traceHashesVersion = 1
	traceHashBytes     = 8
)

// TraceHashes is the concatenation of ascending big-endian results of record.TraceDigest.Hash.
type TraceHashes []byte

// EncodeTraceHashes encodes the sorted hashes.
func EncodeTraceHashes(hashes []uint64) TraceHashes { return MakeKey("", hashes...) }

// CountHashes returns the number of hashes in h.
func (h TraceHashes) CountHashes() int { return len(h) / traceHashBytes }

// GetHash returns the hash at index.
func (h TraceHashes) GetHash(index int) uint64 {
	return binary.BigEndian.Uint64(h[index*traceHashBytes:])
}

// TraceSet describes traces of a downloaded part, whose rows lack the owners that later links
// give them. While it exists, each new link tombstone is compared with it. Once no further link
// can arrive, the leader replaces it with the subjects of its traces.
type TraceSet struct {
	// Head is the head sequence at the download, and Number a hash of the content.
	Head   logpos.Sequence         `json:"head"`
	Number uint64                  `json:"number"`
	Export client.DownloadedExport `json:"export"`
	// IsUnchecked is set for DownloadReport.IdentifiedTraces.
	IsUnchecked bool `json:"is_unchecked,omitempty"`
	// NextLookupAt and FinalLookupAt are cluster uptimes. The first lookup sets them.
	NextLookupAt  time.Duration `json:"next_lookup_at,omitempty"`
	FinalLookupAt time.Duration `json:"final_lookup_at,omitempty"`
}

func (s *TraceSet) makeKey(prefix string) []byte { return MakeKey(prefix, uint64(s.Head), s.Number) }

// addTraceSets stores the traces of report, and compares them with the link tombstones that its rows were not checked against.
func addTraceSets(tx *control.Tx, head logpos.Sequence, report *DownloadReport) error {
	var sets []*TraceSet
	for index, hashes := range [...]TraceHashes{report.AnonymousTraces, report.IdentifiedTraces} {
		if len(hashes) == 0 {
			continue
		}
		number := xxh3.HashSeed(hashes, xxh3.HashStringSeed(FormatDownloadID(report.Export), uint64(index)))
		set := &TraceSet{Head: head, Number: number, Export: report.Export, IsUnchecked: index == 1}
		tx.Set(set.makeKey(traceHashesPrefix), append([]byte{traceHashesVersion}, hashes...))
		if _, err := WriteIfAbsent(tx, set.makeKey(traceSetPrefix), set); err != nil {
			return err
		}
		sets = append(sets, set)
	}
	for after := report.CheckedSequence; len(sets) > 0; {
		batch, err := FindLinkBatch(tx, after)
		if batch == nil {
			return err
		}
		after = batch.Through
		if err := recordLinkedDownloads(tx, sets, after); err != nil {
			return err
		}
	}
	return nil
}

// ListTraceSets returns the sets whose Head is at least minHead.
func ListTraceSets(reader control.Reader, minHead logpos.Sequence) (sets []*TraceSet, err error) {
	err = ScanValues(reader, []byte(traceSetPrefix), MakeKey(traceSetPrefix, uint64(minHead)), func(set *TraceSet) bool {
		sets = append(sets, set)
		return true
	})
	return sets, err
}

// ListUnresolvedExports returns the IDs of the exports whose downloaded traces await their final lookup. An ID may repeat.
func ListUnresolvedExports(reader control.Reader) (ids []string, err error) {
	sets, err := ListTraceSets(reader, 0)
	for _, set := range sets {
		ids = append(ids, set.Export.ExportID)
	}
	return ids, err
}

// ReadHashes returns nil if s is deleted.
func (s *TraceSet) ReadHashes(reader control.Reader) (TraceHashes, error) {
	encoded, found, err := reader.Get(s.makeKey(traceHashesPrefix))
	if !found {
		return nil, err
	}
	if len(encoded) == 0 || encoded[0] != traceHashesVersion {
		return nil, fmt.Errorf("the trace hashes of export %s do not start with version %d", s.Export.ExportID, traceHashesVersion)
	}
	return encoded[1:], nil
}

// MatchTraceSets returns a report for each of sets that links tie to a further subject or erasure.
func MatchTraceSets(reader control.Reader, sets []*TraceSet, links []tombstone.Link) (reports []DownloadReport, err error) {
	var sorted []*tombstone.Link
	for index := 0; index < len(links) && len(sets) > 0; index++ {
		if !links[index].IsShared {
			sorted = append(sorted, &links[index])
		}
	}
	if len(sorted) == 0 {
		return nil, nil
	}
	slices.SortFunc(sorted, func(first, second *tombstone.Link) int { return cmp.Compare(first.Trace.Hash(), second.Trace.Hash()) })
	for _, set := range sets {
		hashes, err := set.ReadHashes(reader)
		if err != nil {
			return nil, err
		}
		report := DownloadReport{Export: set.Export, IsUnchecked: set.IsUnchecked}
		for _, erased := range sorted {
			hash := erased.Trace.Hash()
			if hashes = hashes.skipBelow(hash); hashes.CountHashes() == 0 || hashes.GetHash(0) != hash {
				continue
			}
			if link.GetKind(erased.Owner) == link.Subject {
				report.Fingerprints = append(report.Fingerprints, GetFingerprint(erased.Owner.Digest))
			} else {
				report.Sequences = append(report.Sequences, erased.Erasure)
			}
		}
		if err := report.RemoveDuplicates(reader); err != nil {
			return nil, err
		}
		if len(report.Fingerprints)+len(report.Sequences) > 0 {
			reports = append(reports, report)
		}
	}
	return reports, nil
}

// skipBelow returns the hashes of h that are at least hash, by exponential search.
func (h TraceHashes) skipBelow(hash uint64) TraceHashes {
	end := 0
	for end < h.CountHashes() && h.GetHash(end) < hash {
		end = 2*end + 1
	}
	return h[traceHashBytes*sort.Search(min(end, h.CountHashes()), func(index int) bool { return h.GetHash(index) >= hash }):]
}

// recordLinkedDownloads compares sets with the link entries of the command that ended at the sequence through.
func recordLinkedDownloads(tx *control.Tx, sets []*TraceSet, through logpos.Sequence) error {
	if len(sets) == 0 {
		return nil
	}
	links, err := appendStoredLinks(nil, tx, through)
	if err != nil {
		return err
	}
	reports, err := MatchTraceSets(tx, sets, links)
	if err != nil {
		return err
	}
	return cmp.Or(recordMatches(tx, reports...), recordBlockedDownloads(tx, reports))
}

// TraceLookupResult is the result of one lookup of the traces of Set.
type TraceLookupResult struct {
	Set     TraceSet       `json:"set"`
	Report  DownloadReport `json:"report"`
	IsFinal bool           `json:"is_final"`
}

func (w *Writer) applyTraceLookup(result *TraceLookupResult) error {
	if key := result.Set.makeKey(traceSetPrefix); result.IsFinal {
		w.Tx.Delete(key)
		w.Tx.Delete(result.Set.makeKey(traceHashesPrefix))
	} else if err := WriteValue(w.Tx, key, result.Set); err != nil {
		return err
	}
	return recordMatches(w.Tx, result.Report)
}
