package store

import (
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/build"
)

func TestMergesOfManyTokensFitTheMemoryLimit(t *testing.T) {
	const segmentCount, tokenCount, maxMemoryBytes = 16, 8000, 512 << 10
	runWithStore(t, Config{MaxMergeMemoryBytes: maxMemoryBytes}, Options{}, func(t *testing.T, f *fixture) {
		for segmentIndex := range segmentCount {
			var tokens strings.Builder
			for index := range tokenCount {
				tokens.WriteString(formatKeylessID(segmentIndex*tokenCount+index) + " ")
			}
			f.appendRows([]record.Row{{Attributes: encodeAttributes("note", tokens.String())}}, true)
		}
		waitForBackgroundWork()
		if count := countStore(t, f.Store); count != segmentCount || len(f.entries) > segmentCount/2 {
			t.Errorf("the store has %d rows in %d segments, expected %d in at most %d", count, len(f.entries), segmentCount, segmentCount/2)
		}
		for _, e := range f.entries {
			if memoryBytes := build.EstimateMergeBytes(e.file.Header()); memoryBytes > maxMemoryBytes {
				t.Errorf("the indexes of segment %v take %d bytes, expected at most %d", e.offsets, memoryBytes, maxMemoryBytes)
			}
		}
	})
}
