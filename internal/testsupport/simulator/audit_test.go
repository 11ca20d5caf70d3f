package simulator

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
)

// No flip in a JSON part may add a record to the audit of erased records, or hide one from it.
func TestAuditFindsTheWrittenRecordsOfADamagedJSONPart(t *testing.T) {
	const recordID = 72
	line := fmt.Appendf(nil, `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"attributes":[{"key":%q,"value":{"intValue":"%d"}}]}]}]}]}`+"\n", RecordIDKey, recordID)
	directory := GetDirectoryPath(datadir.Exports)
	file := simdisk.DurableFile{Path: directory + "part" + ExportJSONSuffix, Data: line}
	for bitIndex := range 8 * len(line) {
		s := &simulation{auditState: newAuditState()}
		disk := s.Disks.NewDisk()
		require.NoError(t, platform.CreateDirectory(disk, directory))
		require.NoError(t, platform.WriteFileAtomically(disk, file.Path, line))
		s.removedDisks = []*AuditedDisk{{Name: "n1", Disk: disk}}
		s.flipFileBits(disk, file, bitIndex/8, 1<<(bitIndex%8))
		s.auditErasedSubjects()
		if actual := slices.Collect(maps.Keys(s.occurrences)); !slices.Equal(actual, []occurrenceKey{{recordID: recordID}}) {
			t.Errorf("after a flip of bit %d of byte %d the audit finds %v, expected only record %d", bitIndex%8, bitIndex/8, actual, recordID)
		}
	}
}
