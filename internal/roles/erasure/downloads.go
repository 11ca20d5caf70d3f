package erasure

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// DownloadReport tells the ledger which receipts must list a downloaded export.
type DownloadReport struct {
	Export client.DownloadedExport `json:"export"`
	// Sequences lists the open erasures that match a downloaded row.
	Sequences []uint64 `json:"sequences"`
	// Fingerprints lists the subjects of the downloaded rows, for later erasures. Each is
	// the first 8 bytes of a digest as a little-endian integer.
	Fingerprints []uint64 `json:"fingerprints,omitempty"`
	// Rules is the rule version under which the rows were matched.
	Rules uint64 `json:"rules,omitempty"`
	// OwnerRules, unless nil, is the earlier version under which the rows got their owners.
	OwnerRules *uint64 `json:"owner_rules,omitempty"`
	// AnonymousTraces lists the traces of the downloaded rows without a subject or an owner,
	// which are linked to every subject of their trace. IdentifiedTraces lists those of the
	// other rows, which may name a value that prevents the link.
	AnonymousTraces  TraceHashes `json:"anonymous_traces,omitempty"`
	IdentifiedTraces TraceHashes `json:"identified_traces,omitempty"`
	// CheckedSequence is the sequence through which no link tombstone erases those rows.
	CheckedSequence uint64 `json:"checked_sequence,omitempty"`
	// IsUnchecked is set if Sequences and Fingerprints were found through IdentifiedTraces.
	IsUnchecked bool `json:"is_unchecked,omitempty"`
}

// UnknownRules is the DownloadReport.Rules of a download whose subjects are lost. Every later receipt lists it.
const UnknownRules = math.MaxUint64

func getFingerprint(digest record.SubjectDigest) uint64 { return binary.LittleEndian.Uint64(digest[:]) }

// RecordDownload commits report. An export consumer calls it before it acknowledges
// report.Sequences; it has no effect on a completed erasure. The first call for an
// ExportID and Caller sets the time of the download.
func (c *Client) RecordDownload(ctx context.Context, report DownloadReport) error {
	for {
		request := report
		request.Sequences, report.Sequences = splitElements(report.Sequences, maxDownloadElementCount)
		request.Fingerprints, report.Fingerprints = splitElements(report.Fingerprints, maxDownloadElementCount)
		request.AnonymousTraces, report.AnonymousTraces = splitElements(report.AnonymousTraces, maxTraceSetBytes)
		request.IdentifiedTraces, report.IdentifiedTraces = splitElements(report.IdentifiedTraces, maxTraceSetBytes)
		_, err := callLeader(ctx, c, writeTimeout, recordDownloadMethod, &request)
		if err != nil || len(report.Sequences)+len(report.Fingerprints)+len(report.AnonymousTraces)+len(report.IdentifiedTraces) == 0 {
			return err
		}
	}
}

func splitElements[Element any](elements []Element, maxCount int) (first, rest []Element) {
	count := min(len(elements), maxCount)
	return elements[:count], elements[count:]
}

// recordedDownload is the value of a key with recordedDownloadPrefix or downloadRulesPrefix.
type recordedDownload struct {
	Export client.DownloadedExport `json:"export"`
	// After is the sequence that was completed when the download was recorded. Only
	// later receipts list it, so a receipt never changes.
	After       uint64 `json:"after"`
	IsUnchecked bool   `json:"is_unchecked,omitempty"`
}

// listedDownload is the value of a key with downloadPrefix.
type listedDownload struct {
	client.DownloadedExport
	IsUnchecked bool `json:"is_unchecked,omitempty"`
}

func formatDownloadID(export client.DownloadedExport) string {
	return export.ExportID + "\x00" + export.Caller
}

func applyRecordDownload(tx *control.Tx, request *DownloadReport) (*struct{}, error) {
	state, err := readState(tx)
	if err != nil {
		return nil, err
	}
	download := recordedDownload{Export: request.Export, After: state.Completed.Sequence}
	_, err = writeIfAbsent(tx, append(makeKey(downloadRulesPrefix, *cmp.Or(request.OwnerRules, &request.Rules)), formatDownloadID(request.Export)...), download)
	return &struct{}{}, cmp.Or(err, recordMatches(tx, *request), addTraceSets(tx, state.Head.Sequence, request))
}

// recordMatches stores the Sequences and Fingerprints of reports. It skips completed erasures, so that a receipt never changes.
func recordMatches(tx *control.Tx, reports ...DownloadReport) error {
	state, err := readState(tx)
	if err != nil {
		return err
	}
	finder := recordFinder{reader: tx}
	for _, report := range reports {
		content := []byte(formatDownloadID(report.Export))
		if report.IsUnchecked {
			content = append(content, 0)
		}
		for _, sequence := range report.Sequences {
			erasure, err := finder.find(sequence)
			// The moved tombstones of a fork have no erasure under their sequence.
			isMoved := status.Is(err, status.NotFound) && state.hasOpenRelocation() && sequence > state.Relocated.TombstonesAfter
			if isMoved || err == nil && !state.Completed.Covers(erasure.getRequiredStamp()) {
				_, err = writeIfAbsent(tx, append(makeKey(downloadPrefix, sequence), content...), listedDownload{report.Export, report.IsUnchecked})
			}
			if err != nil && !status.Is(err, status.NotFound) {
				return err
			}
		}
		if len(report.Fingerprints) == 0 {
			continue
		}
		number := xxh3.Hash(append(content, makeKey("", report.Fingerprints...)...))
		isNew, err := writeIfAbsent(tx, makeKey(recordedDownloadPrefix, number), recordedDownload{report.Export, state.Completed.Sequence, report.IsUnchecked})
		if err != nil {
			return err
		}
		if isNew {
			for _, fingerprint := range report.Fingerprints {
				tx.Set(makeKey(downloadedSubjectPrefix, fingerprint, number), nil)
			}
		}
	}
	return nil
}

func writeIfAbsent(tx *control.Tx, key []byte, value any) (isNew bool, err error) {
	if _, found, err := tx.Get(key); err != nil || found {
		return false, err
	}
	return true, writeValue(tx, key, value)
}

// listSubjectDownloads returns the recorded downloads of the subject with fingerprint. cache holds decoded values by their number.
func listSubjectDownloads(reader control.Reader, fingerprint uint64, cache map[uint64]*recordedDownload) (downloads []*recordedDownload, err error) {
	var numbers []uint64
	prefix := makeKey(downloadedSubjectPrefix, fingerprint)
	if err := reader.Scan(prefix, control.PrefixEnd(prefix), false, func(key, _ []byte) bool {
		numbers = append(numbers, getLastNumber(key))
		return true
	}); err != nil {
		return nil, err
	}
	for _, number := range numbers {
		if cache[number] == nil {
			cache[number] = new(recordedDownload)
			if _, err := readValue(reader, makeKey(recordedDownloadPrefix, number), cache[number]); err != nil {
				return nil, err
			}
		}
		downloads = append(downloads, cache[number])
	}
	return downloads, nil
}

// removeDuplicates removes the repeated elements of r, and the Fingerprints for which the ledger lists its download already.
func (r *DownloadReport) removeDuplicates(reader control.Reader) (err error) {
	slices.Sort(r.Sequences)
	slices.Sort(r.Fingerprints)
	r.Sequences = slices.Compact(r.Sequences)
	cache := map[uint64]*recordedDownload{}
	r.Fingerprints = slices.DeleteFunc(slices.Compact(r.Fingerprints), func(fingerprint uint64) bool {
		downloads, listError := listSubjectDownloads(reader, fingerprint, cache)
		err = cmp.Or(err, listError)
		return slices.ContainsFunc(downloads, func(recorded *recordedDownload) bool {
			return recorded.Export.ExportID == r.Export.ExportID && recorded.Export.Caller == r.Export.Caller && (r.IsUnchecked || !recorded.IsUnchecked)
		})
	})
	return err
}

// listDownloads returns the downloads that held a subject of the completed erasure, or one of its traces.
func listDownloads(reader control.Reader, erasure erasureRecord) (listed []listedDownload, err error) {
	tombstoneSequence := erasure.getRequiredStamp().Sequence
	bound := erasure.sequence
	// This ledger served the subjects until it had the moved tombstones, even if the fork had completed the erasure.
	if erasure.relocation != nil && erasure.relocation.ListsLaterDownloads {
		bound = tombstoneSequence
	}
	for _, sequence := range slices.Compact([]uint64{erasure.sequence, bound}) {
		key := makeKey(downloadPrefix, sequence)
		if err := scanValues(reader, key, key, func(download *listedDownload) bool {
			listed = append(listed, *download)
			return true
		}); err != nil {
			return nil, err
		}
	}
	var tombstones []tombstone.Tombstone
	if err := scanDeltas(reader, tombstoneSequence-1, func(first *tombstone.Delta) (bool, error) {
		tombstones = first.Tombstones
		return false, nil
	}); err != nil {
		return nil, err
	}
	cache := map[uint64]*recordedDownload{}
	for _, erased := range tombstones {
		if erased.Sequence != tombstoneSequence {
			continue
		}
		downloads, err := listSubjectDownloads(reader, getFingerprint(erased.Digest), cache)
		if err != nil {
			return nil, err
		}
		for _, download := range downloads {
			if download.After < bound {
				listed = append(listed, listedDownload{download.Export, download.IsUnchecked})
			}
		}
	}
	return listed, nil
}

// listOlderRuleDownloads returns the downloads whose rows were matched under older rules than erasure needs, or under UnknownRules.
// Rows that were removed before the rule change, by an erasure or with their export, cannot be matched again.
func listOlderRuleDownloads(reader control.Reader, erasure erasureRecord, bound uint64) (exports []client.DownloadedExport, err error) {
	var decodeError error
	visit := func(key, encoded []byte) bool {
		var download recordedDownload
		decodeError = decodeValue(key, encoded, &download)
		if download.After < bound {
			exports = append(exports, download.Export)
		}
		return decodeError == nil
	}
	err = reader.Scan(makeKey(downloadRulesPrefix, UnknownRules), control.PrefixEnd([]byte(downloadRulesPrefix)), false, visit)
	if err == nil && decodeError == nil && erasure.Rules > 0 {
		err = reader.Scan([]byte(downloadRulesPrefix), makeKey(downloadRulesPrefix, erasure.Rules), false, visit)
	}
	return exports, cmp.Or(err, decodeError)
}

// listReceiptDownloads returns the DownloadedExports and the UncheckedExports of the receipt of erasure.
func listReceiptDownloads(reader control.Reader, erasure erasureRecord) (matching, unchecked []client.DownloadedExport, err error) {
	bound, err := getDownloadBound(reader, erasure)
	if err != nil {
		return nil, nil, err
	}
	listed, listError := listDownloads(reader, erasure)
	unchecked, err = listOlderRuleDownloads(reader, erasure, bound)
	matching, isMatching := []client.DownloadedExport{}, map[string]bool{}
	for _, download := range listed {
		if export := download.DownloadedExport; download.IsUnchecked {
			unchecked = append(unchecked, export)
		} else {
			matching, isMatching[formatDownloadID(export)] = append(matching, export), true
		}
	}
	unchecked = slices.DeleteFunc(unchecked, func(export client.DownloadedExport) bool { return isMatching[formatDownloadID(export)] })
	return selectFirstDownloads(matching), selectFirstDownloads(unchecked), cmp.Or(listError, err)
}

// selectFirstDownloads sorts exports and keeps the earliest for each ExportID and Caller.
func selectFirstDownloads(exports []client.DownloadedExport) []client.DownloadedExport {
	slices.SortFunc(exports, func(a, b client.DownloadedExport) int {
		return cmp.Or(cmp.Compare(formatDownloadID(a), formatDownloadID(b)), a.DownloadedAt.Compare(b.DownloadedAt))
	})
	return slices.CompactFunc(exports, func(a, b client.DownloadedExport) bool { return formatDownloadID(a) == formatDownloadID(b) })
}
