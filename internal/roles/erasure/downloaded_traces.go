package erasure

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/links/discovery"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	// A key with traceSetPrefix or traceHashesPrefix ends in the Head and the Number of a traceSet.
	// traceHashesPrefix sorts first, so a restore adds no set before its hashes.
	traceHashesPrefix  = "e/h/"
	traceSetPrefix     = "e/u/"
	traceHashesVersion = 1
	traceHashBytes     = 8
	// maxTraceSetBytes keeps a command with two sets near 0.5 MB.
	maxTraceSetBytes     = 192 << 10
	traceSetScanInterval = 5 * time.Second
	// A lookup takes sets until it has targetLookupTraceCount traces, whose subjects need about 30 MB.
	targetLookupTraceCount = 256 << 10
)

// TraceHashes is the concatenation of ascending big-endian results of record.TraceDigest.Hash.
type TraceHashes []byte

// EncodeTraceHashes encodes the sorted hashes.
func EncodeTraceHashes(hashes []uint64) TraceHashes { return makeKey("", hashes...) }

func (h TraceHashes) countHashes() int { return len(h) / traceHashBytes }

func (h TraceHashes) getHash(index int) uint64 {
	return binary.BigEndian.Uint64(h[index*traceHashBytes:])
}

// traceSet describes traces of a downloaded part, whose rows lack the owners that later links
// give them. While it exists, each new link tombstone is compared with it. Once no further link
// can arrive, the leader replaces it with the subjects of its traces.
type traceSet struct {
	// Head is the head sequence at the download, and Number a hash of the content.
	Head   uint64                  `json:"head"`
	Number uint64                  `json:"number"`
	Export client.DownloadedExport `json:"export"`
	// IsUnchecked is set for DownloadReport.IdentifiedTraces.
	IsUnchecked bool `json:"is_unchecked,omitempty"`
	// NextLookupAt and FinalLookupAt are cluster uptimes. The first lookup sets them.
	NextLookupAt  time.Duration `json:"next_lookup_at,omitempty"`
	FinalLookupAt time.Duration `json:"final_lookup_at,omitempty"`
}

func (s *traceSet) makeKey(prefix string) []byte { return makeKey(prefix, s.Head, s.Number) }

// addTraceSets stores the traces of report, and compares them with the link tombstones that its rows were not checked against.
func addTraceSets(tx *control.Tx, head uint64, report *DownloadReport) error {
	var sets []*traceSet
	for index, hashes := range [...]TraceHashes{report.AnonymousTraces, report.IdentifiedTraces} {
		if len(hashes) == 0 {
			continue
		}
		number := xxh3.HashSeed(hashes, xxh3.HashStringSeed(formatDownloadID(report.Export), uint64(index)))
		set := &traceSet{Head: head, Number: number, Export: report.Export, IsUnchecked: index == 1}
		tx.Set(set.makeKey(traceHashesPrefix), append([]byte{traceHashesVersion}, hashes...))
		if _, err := writeIfAbsent(tx, set.makeKey(traceSetPrefix), set); err != nil {
			return err
		}
		sets = append(sets, set)
	}
	for after := report.CheckedSequence; len(sets) > 0; {
		batch, err := findLinkBatch(tx, after)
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

// listTraceSets returns the sets whose Head is at least minHead.
func listTraceSets(reader control.Reader, minHead uint64) (sets []*traceSet, err error) {
	err = scanValues(reader, []byte(traceSetPrefix), makeKey(traceSetPrefix, minHead), func(set *traceSet) bool {
		sets = append(sets, set)
		return true
	})
	return sets, err
}

// ListUnresolvedExports returns the IDs of the exports whose downloaded traces await their final lookup. An ID may repeat.
func ListUnresolvedExports(reader control.Reader) (ids []string, err error) {
	sets, err := listTraceSets(reader, 0)
	for _, set := range sets {
		ids = append(ids, set.Export.ExportID)
	}
	return ids, err
}

// readHashes returns nil if s is deleted.
func (s *traceSet) readHashes(reader control.Reader) (TraceHashes, error) {
	encoded, found, err := reader.Get(s.makeKey(traceHashesPrefix))
	if !found {
		return nil, err
	}
	if len(encoded) == 0 || encoded[0] != traceHashesVersion {
		return nil, fmt.Errorf("the trace hashes of export %s do not start with version %d", s.Export.ExportID, traceHashesVersion)
	}
	return encoded[1:], nil
}

// matchTraceSets returns a report for each of sets that links tie to a further subject or erasure.
func matchTraceSets(reader control.Reader, sets []*traceSet, links []tombstone.Link) (reports []DownloadReport, err error) {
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
		hashes, err := set.readHashes(reader)
		if err != nil {
			return nil, err
		}
		report := DownloadReport{Export: set.Export, IsUnchecked: set.IsUnchecked}
		for _, erased := range sorted {
			hash := erased.Trace.Hash()
			if hashes = hashes.skipBelow(hash); hashes.countHashes() == 0 || hashes.getHash(0) != hash {
				continue
			}
			if link.GetKind(erased.Owner) == link.Subject {
				report.Fingerprints = append(report.Fingerprints, getFingerprint(erased.Owner.Digest))
			} else {
				report.Sequences = append(report.Sequences, erased.Erasure)
			}
		}
		if err := report.removeDuplicates(reader); err != nil {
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
	for end < h.countHashes() && h.getHash(end) < hash {
		end = 2*end + 1
	}
	return h[traceHashBytes*sort.Search(min(end, h.countHashes()), func(index int) bool { return h.getHash(index) >= hash }):]
}

// recordLinkedDownloads compares sets with the link entries of the command that ended at the sequence through.
func recordLinkedDownloads(tx *control.Tx, sets []*traceSet, through uint64) error {
	if len(sets) == 0 {
		return nil
	}
	links, err := appendStoredLinks(nil, tx, through)
	if err != nil {
		return err
	}
	reports, err := matchTraceSets(tx, sets, links)
	if err != nil {
		return err
	}
	return cmp.Or(recordMatches(tx, reports...), recordHeldDownloads(tx, reports))
}

// traceLookupResult is the result of one lookup of the traces of Set.
type traceLookupResult struct {
	Set     traceSet       `json:"set"`
	Report  DownloadReport `json:"report"`
	IsFinal bool           `json:"is_final"`
}

func (w *ledgerWriter) applyTraceLookup(result *traceLookupResult) error {
	if key := result.Set.makeKey(traceSetPrefix); result.IsFinal {
		w.tx.Delete(key)
		w.tx.Delete(result.Set.makeKey(traceHashesPrefix))
	} else if err := writeValue(w.tx, key, result.Set); err != nil {
		return err
	}
	return recordMatches(w.tx, result.Report)
}

// runTraceLookups looks up the trace sets that are due while this controller leads. No erasure waits
// for it. Neither does retention, so the sets share lookups: the fixed cost of each is seconds.
func (s *Service) runTraceLookups(ctx context.Context) {
	for delay, hasFailed := traceSetScanInterval, false; platform.Sleep(ctx, delay) == nil; {
		startedAt := time.Now()
		hasBacklog, err := s.lookUpDueTraceSets(ctx)
		if err != nil && !hasFailed && ctx.Err() == nil {
			s.env.Logger.Warn("the lookup of downloaded traces has failed and will be retried", "error", err)
		}
		if delay, hasFailed = traceSetScanInterval, err != nil; hasBacklog && !hasFailed {
			// The pause halves the load on the storage nodes.
			delay = time.Since(startedAt)
		}
	}
}

// lookUpDueTraceSets runs at most one early and one final lookup. An early lookup reads only
// the link rows that retention may remove before the final one.
func (s *Service) lookUpDueTraceSets(ctx context.Context) (hasBacklog bool, err error) {
	sets, err := listTraceSets(s.group, 0)
	if err != nil {
		return false, err
	}
	now, horizon, retention := s.links.Clock.GetUptime(), s.links.Horizon, s.links.Retention
	early, final := traceLookup{}, traceLookup{isFinal: true}
	for _, set := range sets {
		// A restored set can have the uptimes of another cluster.
		if latest := link.ComputeSettledThrough(now, horizon) + horizon; set.FinalLookupAt == 0 || set.FinalLookupAt > latest {
			set.FinalLookupAt = latest
		} else if now < set.NextLookupAt {
			continue
		}
		if now >= set.FinalLookupAt {
			final.sets = append(final.sets, set)
			continue
		}
		if early.sets, set.NextLookupAt = append(early.sets, set), set.FinalLookupAt; retention > 0 {
			set.NextLookupAt, early.maxArrival = min(set.FinalLookupAt, now+retention/2), max(early.maxArrival, set.FinalLookupAt+horizon-retention)
		}
	}
	for _, lookup := range [...]traceLookup{early, final} {
		setCount, lookupError := s.runTraceLookup(ctx, lookup)
		hasBacklog, err = hasBacklog || setCount < len(lookup.sets), errors.Join(err, lookupError)
	}
	return hasBacklog, err
}

// traceLookup lists the sets that are due for an early lookup, or for the final one.
type traceLookup struct {
	sets    []*traceSet
	isFinal bool
	// maxArrival is discovery.SubjectRequest.MaxArrival. If it is 0, an early lookup reads nothing.
	maxArrival time.Duration
}

// runTraceLookup records the subjects of the traces of the first setCount sets of lookup.
func (s *Service) runTraceLookup(ctx context.Context, lookup traceLookup) (setCount int, err error) {
	request, hashesBySet := discovery.SubjectRequest{MaxArrival: lookup.maxArrival}, make([]TraceHashes, len(lookup.sets))
	for ; setCount < len(lookup.sets) && len(request.TraceHashes) < targetLookupTraceCount; setCount++ {
		if !lookup.isFinal && lookup.maxArrival == 0 {
			continue
		}
		if hashesBySet[setCount], err = lookup.sets[setCount].readHashes(s.group); err != nil {
			return 0, err
		}
		for index := range hashesBySet[setCount].countHashes() {
			request.TraceHashes = append(request.TraceHashes, hashesBySet[setCount].getHash(index))
		}
	}
	subjectsByHash, err := s.findSubjects(ctx, request)
	if err != nil {
		return 0, err
	}
	for setIndex, set := range lookup.sets[:setCount] {
		result := &traceLookupResult{Set: *set, Report: DownloadReport{Export: set.Export, IsUnchecked: set.IsUnchecked}, IsFinal: lookup.isFinal}
		for index := range hashesBySet[setIndex].countHashes() {
			for _, owner := range subjectsByHash[hashesBySet[setIndex].getHash(index)] {
				result.Report.Fingerprints = append(result.Report.Fingerprints, getFingerprint(owner.Digest))
			}
		}
		if err := result.Report.removeDuplicates(s.group); err != nil {
			return 0, err
		}
		if err := propose(ctx, s.traceLookupCommand, result); err != nil {
			return 0, err
		}
	}
	return setCount, nil
}

// findSubjects completes request, whose TraceHashes may be unsorted and repeated, and runs it.
func (s *Service) findSubjects(ctx context.Context, request discovery.SubjectRequest) (map[uint64][]record.Owner, error) {
	if len(request.TraceHashes) == 0 {
		return nil, nil
	}
	request.Head = s.Head()
	if err := s.waitUntilCurrent(ctx); err != nil {
		return nil, err
	}
	slices.Sort(request.TraceHashes)
	groups, err := readKeyGroups(s.group)
	if err != nil {
		return nil, err
	}
	request.Map, request.TraceHashes, request.KeyGroups = s.controller.Map(), slices.Compact(request.TraceHashes), groups
	return s.links.Finder.FindSubjects(ctx, request)
}
