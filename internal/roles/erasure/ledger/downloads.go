package ledger

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/control"
)

// UnknownRules is the DownloadReport.Rules of a download whose subjects are lost. Every later receipt lists it.
const UnknownRules = math.MaxUint64

// DownloadReport tells the ledger which receipts must list a downloaded export.
type DownloadReport struct {
	Export client.DownloadedExport `json:"export"`
	// Sequences lists the open erasures that match a downloaded row.
	Sequences []logpos.Sequence `json:"sequences"`
	// Fingerprints lists the subjects of the downloaded rows, for later erasures. Each is
	// the first 8 bytes of a digest as a little-endian integer.
	Fingerprints []uint64 `json:"fingerprints,omitempty"`
	// Rules is the rule version under which the rows were matched.
	Rules logpos.Sequence `json:"rules,omitempty"`
	// OwnerRules, unless nil, is the earlier version under which the rows got their owners.
	OwnerRules *logpos.Sequence `json:"owner_rules,omitempty"`
	// AnonymousTraces lists the traces of the downloaded rows without a subject or an owner,
	// which are linked to every subject of their trace. IdentifiedTraces lists those of the
	// other rows, which may name a value that prevents the link.
	AnonymousTraces  TraceHashes `json:"anonymous_traces,omitempty"`
	IdentifiedTraces TraceHashes `json:"identified_traces,omitempty"`
	// CheckedSequence is the sequence through which no link tombstone erases those rows.
	CheckedSequence logpos.Sequence `json:"checked_sequence,omitempty"`
	// IsUnchecked is set if Sequences and Fingerprints were found through IdentifiedTraces.
	IsUnchecked bool `json:"is_unchecked,omitempty"`
}

// GetFingerprint returns the element of DownloadReport.Fingerprints for digest.
func GetFingerprint(digest record.SubjectDigest) uint64 { return binary.LittleEndian.Uint64(digest[:]) }

// RecordedDownload is the value of a key with recordedDownloadPrefix or DownloadRulesPrefix.
type RecordedDownload struct {
	Export client.DownloadedExport `json:"export"`
	// After is the sequence that was completed when the download was recorded. Only
	// later receipts list it, so a receipt never changes.
	After       logpos.Sequence `json:"after"`
	IsUnchecked bool            `json:"is_unchecked,omitempty"`
}

// ListedDownload is the value of a key with DownloadPrefix.
type ListedDownload struct {
	client.DownloadedExport
	IsUnchecked bool `json:"is_unchecked,omitempty"`
}

// FormatDownloadID identifies all downloads of one export by one caller.
func FormatDownloadID(export client.DownloadedExport) string {
	return export.ExportID + "\x00" + export.Caller
}

// ApplyRecordDownload applies Commands.RecordDownload.
func ApplyRecordDownload(tx *control.Tx, request *DownloadReport) (*struct{}, error) {
	state, err := ReadState(tx)
	if err != nil {
		return nil, err
	}
	download := RecordedDownload{Export: request.Export, After: state.Completed.Sequence}
	_, err = WriteIfAbsent(tx, append(MakeKey(DownloadRulesPrefix, uint64(*cmp.Or(request.OwnerRules, &request.Rules))), FormatDownloadID(request.Export)...), download)
	return &struct{}{}, cmp.Or(err, recordMatches(tx, *request), addTraceSets(tx, state.Head.Sequence, request))
}

// recordMatches stores the Sequences and Fingerprints of reports. It skips completed erasures, so that a receipt never changes.
func recordMatches(tx *control.Tx, reports ...DownloadReport) error {
	state, err := ReadState(tx)
	if err != nil {
		return err
	}
	finder := ErasureFinder{Reader: tx}
	for _, report := range reports {
		content := []byte(FormatDownloadID(report.Export))
		if report.IsUnchecked {
			content = append(content, 0)
		}
		for _, sequence := range report.Sequences {
			erasure, err := finder.Find(sequence)
			// The moved tombstones of a fork have no erasure under their sequence.
			isMoved := status.Is(err, status.NotFound) && state.HasOpenRelocation() && sequence > state.Relocated.TombstonesAfter
			if isMoved || err == nil && !state.Completed.Covers(erasure.GetRequiredStamp()) {
				_, err = WriteIfAbsent(tx, append(MakeKey(DownloadPrefix, uint64(sequence)), content...), ListedDownload{report.Export, report.IsUnchecked})
			}
			if err != nil && !status.Is(err, status.NotFound) {
				return err
			}
		}
		if len(report.Fingerprints) == 0 {
			continue
		}
		number := xxh3.Hash(append(content, MakeKey("", report.Fingerprints...)...))
		isNew, err := WriteIfAbsent(tx, MakeKey(recordedDownloadPrefix, number), RecordedDownload{report.Export, state.Completed.Sequence, report.IsUnchecked})
		if err != nil {
			return err
		}
		if isNew {
			for _, fingerprint := range report.Fingerprints {
				tx.Set(MakeKey(downloadedSubjectPrefix, fingerprint, number), nil)
			}
		}
	}
	return nil
}

// ListSubjectDownloads returns the recorded downloads of the subject with fingerprint. cache holds decoded values by their number.
func ListSubjectDownloads(reader control.Reader, fingerprint uint64, cache map[uint64]*RecordedDownload) (downloads []*RecordedDownload, err error) {
	var numbers []uint64
	prefix := MakeKey(downloadedSubjectPrefix, fingerprint)
	if err := reader.Scan(prefix, control.PrefixEnd(prefix), false, func(key, _ []byte) bool {
		numbers = append(numbers, GetLastNumber(key))
		return true
	}); err != nil {
		return nil, err
	}
	for _, number := range numbers {
		if cache[number] == nil {
			cache[number] = new(RecordedDownload)
			if _, err := ReadValue(reader, MakeKey(recordedDownloadPrefix, number), cache[number]); err != nil {
				return nil, err
			}
		}
		downloads = append(downloads, cache[number])
	}
	return downloads, nil
}

// RemoveDuplicates removes the repeated elements of r, and the Fingerprints for which the ledger lists its download already.
func (r *DownloadReport) RemoveDuplicates(reader control.Reader) (err error) {
	slices.Sort(r.Sequences)
	slices.Sort(r.Fingerprints)
	r.Sequences = slices.Compact(r.Sequences)
	cache := map[uint64]*RecordedDownload{}
	r.Fingerprints = slices.DeleteFunc(slices.Compact(r.Fingerprints), func(fingerprint uint64) bool {
		downloads, listError := ListSubjectDownloads(reader, fingerprint, cache)
		err = cmp.Or(err, listError)
		return slices.ContainsFunc(downloads, func(recorded *RecordedDownload) bool {
			return recorded.Export.ExportID == r.Export.ExportID && recorded.Export.Caller == r.Export.Caller && (r.IsUnchecked || !recorded.IsUnchecked)
		})
	})
	return err
}

// recordBlockedDownloads lists each of reports, whose traces have link tombstones, as unchecked for the erasures that a resend holds.
func recordBlockedDownloads(tx *control.Tx, reports []DownloadReport) error {
	state, err := ReadState(tx)
	if err != nil || len(reports) == 0 || state.Links.HeldThrough == 0 {
		return err
	}
	var sequences []logpos.Sequence
	err = ScanOpenErasures(tx, state, func(erasure Erasure) bool {
		if erasure.Sequence <= state.Links.HeldThrough {
			sequences = append(sequences, erasure.Sequence)
		}
		return erasure.Sequence < state.Links.HeldThrough
	})
	for _, report := range reports {
		if err == nil {
			err = recordMatches(tx, DownloadReport{Export: report.Export, Sequences: sequences, IsUnchecked: true})
		}
	}
	return err
}
