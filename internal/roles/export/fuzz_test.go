package export

import (
	"testing"

	"github.com/torvik/tombline/internal/records/record"
)

func FuzzDecodeFiles(f *testing.F) {
	encoded, err := encodeManifest(&manifest{Signal: record.Logs, Parts: []version{{PartInfo: PartInfo{ID: "part"}}}})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(encoded)
	f.Add(encodeBlock(nil, []record.Row{{Signal: record.Logs, Name: []byte("event")}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if content, err := decodeManifest(data); err == nil {
			if _, err := encodeManifest(content); err != nil {
				t.Fatalf("a decoded manifest cannot be encoded: %v", err)
			}
		}
		auditedCount := 0
		auditBlocks(data, func(*record.Row) { auditedCount++ })
		var batch record.Batch
		if decodeBlock(&batch, data) == nil && auditedCount < len(batch.Rows) {
			t.Fatalf("the audit found %d of %d rows", auditedCount, len(batch.Rows))
		}
	})
}
