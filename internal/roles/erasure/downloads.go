package erasure

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/status"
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
}

// RecordDownload commits report. An export consumer calls it before it acknowledges
// report.Sequences; it has no effect on a completed erasure. The first call for an
// ExportID and Caller sets the time of the download.
func (c *Client) RecordDownload(ctx context.Context, report DownloadReport) error {
	for {
		request := report
		request.Sequences, report.Sequences = splitElements(report.Sequences)
		request.Fingerprints, report.Fingerprints = splitElements(report.Fingerprints)
		_, err := callLeader(ctx, c, writeTimeout, recordDownloadMethod, &request)
		if err != nil || len(report.Sequences)+len(report.Fingerprints) == 0 {
			return err
		}
	}
}

func splitElements(elements []uint64) (first, rest []uint64) {
	count := min(len(elements), maxDownloadElementCount)
	return elements[:count], elements[count:]
}

// recordedDownload is the value of a key with recordedDownloadPrefix or downloadRulesPrefix.
type recordedDownload struct {
	Export client.DownloadedExport `json:"export"`
	// After is the sequence that was completed when the download was recorded. Only
	// later receipts list it, so a receipt never changes.
	After uint64 `json:"after"`
}

func formatDownloadID(export client.DownloadedExport) string {
	return export.ExportID + "\x00" + export.Caller
}

// applyRecordDownload skips completed erasures, so that a receipt never changes.
func applyRecordDownload(tx *control.Tx, request *DownloadReport) (*struct{}, error) {
	state, err := readState(tx)
	if err != nil {
		return nil, err
	}
	finder := recordFinder{reader: tx}
	for _, sequence := range request.Sequences {
		erasure, err := finder.find(sequence)
		if err == nil && !state.Completed.Covers(erasure.getRequiredStamp()) {
			_, err = writeIfAbsent(tx, append(makeKey(downloadPrefix, sequence), formatDownloadID(request.Export)...), request.Export)
		}
		if err != nil && !status.Is(err, status.NotFound) {
			return nil, err
		}
	}
	download := recordedDownload{Export: request.Export, After: state.Completed.Sequence}
	_, err = writeIfAbsent(tx, append(makeKey(downloadRulesPrefix, request.Rules), formatDownloadID(request.Export)...), download)
	if err != nil || len(request.Fingerprints) == 0 {
		return &struct{}{}, err
	}
	content := []byte(formatDownloadID(request.Export))
	for _, fingerprint := range request.Fingerprints {
		content = binary.BigEndian.AppendUint64(content, fingerprint)
	}
	number := xxh3.Hash(content)
	isNew, err := writeIfAbsent(tx, makeKey(recordedDownloadPrefix, number), download)
	if isNew {
		for _, fingerprint := range request.Fingerprints {
			tx.Set(makeKey(downloadedSubjectPrefix, fingerprint, number), nil)
		}
	}
	return &struct{}{}, err
}

func writeIfAbsent(tx *control.Tx, key []byte, value any) (isNew bool, err error) {
	if _, found, err := tx.Get(key); err != nil || found {
		return false, err
	}
	return true, writeValue(tx, key, value)
}

// listDownloads returns the first download by each caller of each export that held a
// subject of the completed erasure.
func listDownloads(reader control.Reader, erasure erasureRecord) ([]client.DownloadedExport, error) {
	sequence, tombstoneSequence := erasure.sequence, erasure.getRequiredStamp().Sequence
	exports, key := []client.DownloadedExport{}, makeKey(downloadPrefix, sequence)
	if err := scanValues(reader, key, key, func(export *client.DownloadedExport) bool {
		exports = append(exports, *export)
		return true
	}); err != nil {
		return nil, err
	}
	var tombstones []tombstone.Tombstone
	if err := scanDeltas(reader, tombstoneSequence-1, func(first *tombstone.Delta) (bool, error) {
		tombstones = first.Tombstones
		return false, nil
	}); err != nil {
		return nil, err
	}
	var numbers []uint64
	for _, erased := range tombstones {
		if erased.Sequence != tombstoneSequence {
			continue
		}
		prefix := makeKey(downloadedSubjectPrefix, binary.LittleEndian.Uint64(erased.Digest[:]))
		if err := reader.Scan(prefix, control.PrefixEnd(prefix), false, func(key, _ []byte) bool {
			numbers = append(numbers, getLastNumber(key))
			return true
		}); err != nil {
			return nil, err
		}
	}
	for _, number := range numbers {
		var download recordedDownload
		if _, err := readValue(reader, makeKey(recordedDownloadPrefix, number), &download); err != nil {
			return nil, err
		}
		if download.After < sequence {
			exports = append(exports, download.Export)
		}
	}
	return selectFirstDownloads(exports), nil
}

// listUncheckedDownloads returns the downloads, other than those in matching, whose rows
// were matched under older rules than erasure needs. Rows that were removed before the
// rule change, by an erasure or with their export, cannot be matched again.
func listUncheckedDownloads(reader control.Reader, erasure erasureRecord, matching []client.DownloadedExport) ([]client.DownloadedExport, error) {
	if erasure.Rules == 0 {
		return nil, nil
	}
	isMatching := map[string]bool{}
	for _, export := range matching {
		isMatching[formatDownloadID(export)] = true
	}
	var exports []client.DownloadedExport
	var decodeError error
	err := reader.Scan([]byte(downloadRulesPrefix), makeKey(downloadRulesPrefix, erasure.Rules), false, func(key, encoded []byte) bool {
		var download recordedDownload
		decodeError = decodeValue(key, encoded, &download)
		if download.After < erasure.sequence && !isMatching[formatDownloadID(download.Export)] {
			exports = append(exports, download.Export)
		}
		return decodeError == nil
	})
	return selectFirstDownloads(exports), cmp.Or(err, decodeError)
}

// selectFirstDownloads sorts exports and keeps the earliest for each ExportID and Caller.
func selectFirstDownloads(exports []client.DownloadedExport) []client.DownloadedExport {
	slices.SortFunc(exports, func(a, b client.DownloadedExport) int {
		return cmp.Or(cmp.Compare(formatDownloadID(a), formatDownloadID(b)), a.DownloadedAt.Compare(b.DownloadedAt))
	})
	return slices.CompactFunc(exports, func(a, b client.DownloadedExport) bool { return formatDownloadID(a) == formatDownloadID(b) })
}
