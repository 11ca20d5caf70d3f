package inspect

import (
	"slices"
	"strings"
	"time"

	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/export"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/stores/locator"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/wal"
)

// maxRereadCount bounds the further reads of a damaged file.
const maxRereadCount = 10

// findLastingDamage is findDamage for a file that a running node may be writing.
func (a *auditor) findLastingDamage(path string, elements []string) (isDamaged bool, unreadableParts [][]byte, err error) {
	for rereadCount := 0; ; rereadCount++ {
		isDamaged, unreadableParts, err = a.findDamage(path, elements)
		if !isDamaged || err != nil || a.RereadDelay <= 0 || rereadCount == maxRereadCount {
			return isDamaged, unreadableParts, err
		}
		time.Sleep(a.RereadDelay)
	}
}

// findDamage reports whether the file at path has bytes that may hold records or index entries, and that
// no audit decodes. For a log it also returns those bytes, in which a value can be in clear text.
func (a *auditor) findDamage(path string, elements []string) (isDamaged bool, unreadableParts [][]byte, _ error) {
	if a.isLocatorRun(path) {
		if a.Secret == nil {
			return false, nil, nil
		}
		isDamaged, err := locator.HasDamagedBlock(a.FS, path)
		return isDamaged, nil, err
	}
	name := strings.TrimSuffix(a.FS.PathBase(path), platform.TemporarySuffix)
	isLog := strings.HasSuffix(name, wal.FileSuffix) && !slices.ContainsFunc(elements, isControlDirectory) && !a.isBelow(path, datadir.Control) ||
		name == datadir.OverwrittenEntries
	isSegment := strings.HasSuffix(name, segment.FileSuffix)
	data, err := platform.ReadFile(a.FS, path)
	switch {
	case err != nil:
		return false, nil, err
	case isLog:
		unreadableParts = listUnreadableLogParts(data)
		return len(unreadableParts) > 0, unreadableParts, nil
	case export.HasUnreadableRows(path, data), isSegment && frame.HasDamagedFrame(data):
		return true, nil, nil
	case strings.HasSuffix(path, segment.FileSuffix):
		// Only the tables show a frame that has lost its magic.
		file, err := a.FS.Open(path)
		if err != nil {
			return false, nil, err
		}
		isDamaged = segment.VerifyFile(file) != nil
		return isDamaged, nil, file.Close()
	}
	return false, nil, nil
}

// isControlDirectory reports whether name is that of a current, superseded or partly deleted control replica.
func isControlDirectory(name string) bool {
	return strings.TrimSuffix(name, platform.TemporarySuffix) == datadir.Control || strings.HasPrefix(name, datadir.SupersededControlPrefix)
}

// listUnreadableLogParts is wal.ListUnreadable, with the entries of a partition that have an unknown encoding.
func listUnreadableLogParts(data []byte) [][]byte {
	parts := wal.ListUnreadable(data)
	if len(parts) > 0 {
		return parts
	}
	var batch record.Batch
	wal.AuditEntries(data, func(_ uint64, entryData []byte) {
		if len(entryData) > 0 && logentry.DecodeRows(&batch, entryData) != nil {
			parts = append(parts, entryData)
		}
	})
	return parts
}
