package erasure

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/control"
	"github.com/torvik/tombline/internal/status"
)

// recordedDownload is the value of a key with recordedDownloadPrefix.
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
func applyRecordDownload(tx *control.Tx, request *downloadRequest) (*struct{}, error) {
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
	if len(request.Fingerprints) == 0 {
		return &struct{}{}, nil
	}
	content := []byte(formatDownloadID(request.Export))
	for _, fingerprint := range request.Fingerprints {
		content = binary.BigEndian.AppendUint64(content, fingerprint)
	}
	number := xxh3.Hash(content)
	isNew, err := writeIfAbsent(tx, makeKey(recordedDownloadPrefix, number), recordedDownload{Export: request.Export, After: state.Completed.Sequence})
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
// subject of the completed erasure with sequence.
func listDownloads(reader control.Reader, sequence uint64) ([]client.DownloadedExport, error) {
	exports, key := []client.DownloadedExport{}, makeKey(downloadPrefix, sequence)
	if err := scanValues(reader, key, key, func(export *client.DownloadedExport) bool {
		exports = append(exports, *export)
		return true
	}); err != nil {
		return nil, err
	}
	delta, err := readDelta(reader, sequence-1)
	if err != nil {
		return nil, err
	}
	var numbers []uint64
	for _, erased := range delta.Tombstones {
		if erased.Sequence != sequence {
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
	slices.SortFunc(exports, func(a, b client.DownloadedExport) int {
		return cmp.Or(cmp.Compare(formatDownloadID(a), formatDownloadID(b)), a.DownloadedAt.Compare(b.DownloadedAt))
	})
	return slices.CompactFunc(exports, func(a, b client.DownloadedExport) bool { return formatDownloadID(a) == formatDownloadID(b) }), nil
}
