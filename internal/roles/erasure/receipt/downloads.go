package receipt

import (
	"cmp"
	"slices"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// listDownloads returns the downloads that held a subject of the completed erasure, or one of its traces.
func listDownloads(reader control.Reader, erasure ledger.Erasure) (listed []ledger.ListedDownload, err error) {
	tombstoneSequence := erasure.GetRequiredStamp().Sequence
	bound := erasure.Sequence
	// This ledger served the subjects until it had the moved tombstones, even if the fork had completed the erasure.
	if erasure.Relocation != nil && erasure.Relocation.ListsLaterDownloads {
		bound = tombstoneSequence
	}
	for _, sequence := range slices.Compact([]logpos.Sequence{erasure.Sequence, bound}) {
		key := ledger.MakeKey(ledger.DownloadPrefix, uint64(sequence))
		if err := ledger.ScanValues(reader, key, key, func(download *ledger.ListedDownload) bool {
			listed = append(listed, *download)
			return true
		}); err != nil {
			return nil, err
		}
	}
	var tombstones []tombstone.Tombstone
	if err := ledger.ScanDeltas(reader, tombstoneSequence-1, func(first *tombstone.Delta) (bool, error) {
		tombstones = first.Tombstones
		return false, nil
	}); err != nil {
		return nil, err
	}
	cache := map[uint64]*ledger.RecordedDownload{}
	for _, erased := range tombstones {
		if erased.Sequence != tombstoneSequence {
			continue
		}
		downloads, err := ledger.ListSubjectDownloads(reader, ledger.GetFingerprint(erased.Digest), cache)
		if err != nil {
			return nil, err
		}
		for _, download := range downloads {
			if download.After < bound {
				listed = append(listed, ledger.ListedDownload{DownloadedExport: download.Export, IsUnchecked: download.IsUnchecked})
			}
		}
	}
	return listed, nil
}

// listOlderRuleDownloads returns the downloads whose rows were matched under older rules than erasure needs, or under ledger.UnknownRules.
// Rows that were removed before the rule change, by an erasure or with their export, cannot be matched again.
func listOlderRuleDownloads(reader control.Reader, erasure ledger.Erasure, bound logpos.Sequence) (exports []client.DownloadedExport, err error) {
	var decodeError error
	visit := func(key, encoded []byte) bool {
		var download ledger.RecordedDownload
		decodeError = ledger.DecodeValue(key, encoded, &download)
		if download.After < bound {
			exports = append(exports, download.Export)
		}
		return decodeError == nil
	}
	err = reader.Scan(ledger.MakeKey(ledger.DownloadRulesPrefix, ledger.UnknownRules), control.PrefixEnd([]byte(ledger.DownloadRulesPrefix)), false, visit)
	if err == nil && decodeError == nil && erasure.Rules > 0 {
		err = reader.Scan([]byte(ledger.DownloadRulesPrefix), ledger.MakeKey(ledger.DownloadRulesPrefix, uint64(erasure.Rules)), false, visit)
	}
	return exports, cmp.Or(err, decodeError)
}

// listReceiptDownloads returns the DownloadedExports and the UncheckedExports of the receipt of erasure.
func listReceiptDownloads(reader control.Reader, erasure ledger.Erasure) (matching, unchecked []client.DownloadedExport, err error) {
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
			matching, isMatching[ledger.FormatDownloadID(export)] = append(matching, export), true
		}
	}
	unchecked = slices.DeleteFunc(unchecked, func(export client.DownloadedExport) bool { return isMatching[ledger.FormatDownloadID(export)] })
	return selectFirstDownloads(matching), selectFirstDownloads(unchecked), cmp.Or(listError, err)
}

// selectFirstDownloads sorts exports and keeps the earliest for each ExportID and Caller.
func selectFirstDownloads(exports []client.DownloadedExport) []client.DownloadedExport {
	slices.SortFunc(exports, func(a, b client.DownloadedExport) int {
		return cmp.Or(cmp.Compare(ledger.FormatDownloadID(a), ledger.FormatDownloadID(b)), a.DownloadedAt.Compare(b.DownloadedAt))
	})
	return slices.CompactFunc(exports, func(a, b client.DownloadedExport) bool {
		return ledger.FormatDownloadID(a) == ledger.FormatDownloadID(b)
	})
}

// getDownloadBound returns the completed sequence from which a download under older rules is too late for the receipt of the completed erasure.
func getDownloadBound(reader control.Reader, erasure ledger.Erasure) (logpos.Sequence, error) {
	if erasure.Relocation == nil || !erasure.Relocation.ListsLaterDownloads {
		return erasure.Sequence, nil
	}
	// A completion of this ledger, unlike one of the fork, is at or above the moved tombstones.
	first, err := ledger.FindFirstCompletion(reader, erasure)
	if tombstoneSequence := erasure.GetRequiredStamp().Sequence; first.Stamp.Sequence >= tombstoneSequence {
		return tombstoneSequence, err
	}
	return erasure.Sequence, err
}
