package export_test

import (
	"bytes"
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/export"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func flipMiddleBit(data []byte) []byte {
	data[len(data)/2] ^= 1
	return data
}

func truncateHalf(data []byte) []byte { return data[:len(data)/2] }

// damageFiles applies damage to each export file whose name ends in suffix.
func damageFiles(t *testing.T, fs vfs.FS, suffix string, damage func([]byte) []byte) {
	for _, filePath := range listFiles(t, fs) {
		if strings.HasSuffix(filePath, suffix) {
			data, err := platform.ReadFile(fs, filePath)
			require.NoError(t, err)
			require.NoError(t, platform.WriteFileAtomically(fs, filePath, damage(data)))
		}
	}
}

// newSinglePartExport returns a ready export whose one part, in OTLP JSON, has several chunks.
func newSinglePartExport(t *testing.T, format string) (*testCluster, *client.Export) {
	c := newTestCluster(t, generateRows(t, workload.Config{Seed: 1, BatchSize: 100, RiderCount: 50, Mix: workload.Mix{Spans: 1}}, 20))
	return c, c.waitForState(c.createExport("traces", format, 0), client.ExportReady)
}

func TestDamagedBytesAreNeverServed(t *testing.T) {
	for name, test := range map[string]struct {
		damage               func([]byte) []byte
		isRange, isRestarted bool
	}{
		"whole":                 {damage: flipMiddleBit},
		"truncated":             {damage: truncateHalf},
		"range":                 {damage: flipMiddleBit, isRange: true},
		"range after a restart": {damage: flipMiddleBit, isRange: true, isRestarted: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, ready := newSinglePartExport(t, client.FormatOTLPJSON)
			if test.isRestarted {
				c.startHolder(c.crashHolder())
				c.waitForState(ready.ID, client.ExportReady)
			}
			part, byteRange := ready.Parts[0], ""
			if test.isRange {
				byteRange = fmt.Sprintf("bytes=%d-%d", part.SizeBytes/2-5, part.SizeBytes/2+5)
			}
			intact, err := c.fetchPart(part, byteRange)
			require.NoError(t, err)
			damageFiles(t, c.holderFS, ".jsonl", test.damage)
			if received, err := c.fetchPart(part, byteRange); err == nil || !bytes.HasPrefix(intact, received) {
				t.Fatalf("received %d bytes and error %v, expected an error after only intact bytes", len(received), err)
			}
			c.waitForState(ready.ID, client.ExportFailed)
			c.requireGone(part)
		})
	}
}

func TestDamagedFileNeitherKeepsASubjectNorBlocksAnErasure(t *testing.T) {
	for _, suffix := range []string{".rows", ".parquet", "manifest"} {
		for _, isRestarted := range []bool{false, true} {
			t.Run(fmt.Sprint(suffix, "/restart=", isRestarted), func(t *testing.T) {
				t.Parallel()
				c, ready := newSinglePartExport(t, client.FormatParquet)
				if damageFiles(t, c.holderFS, suffix, flipMiddleBit); isRestarted {
					c.startHolder(c.crashHolder())
				}
				c.fileErasure(c.listRiders()[0])
				c.waitForCompletion()
				c.requireGone(ready.Parts[0])
				if paths := listFiles(t, c.holderFS); slices.ContainsFunc(paths, func(name string) bool { return strings.Contains(name, path.Base(ready.Parts[0].URL)) }) {
					t.Fatalf("files = %q, expected none of the withdrawn part", paths)
				}
			})
		}
	}
}

func TestAuditReportsAPartWithoutAnIntactFile(t *testing.T) {
	c, _ := newSinglePartExport(t, client.FormatParquet)
	countErrors := func() (errorCount int) {
		for _, filePath := range listFiles(t, c.holderFS) {
			if export.AuditFile(c.holderFS, filePath, func(*record.Row) {}) != nil {
				errorCount++
			}
		}
		return errorCount
	}
	for expectedCount, suffix := range []string{".parquet", ".rows"} {
		if damageFiles(t, c.holderFS, suffix, flipMiddleBit); countErrors() != expectedCount {
			t.Fatalf("error count after damage to %s = %d, expected %d", suffix, countErrors(), expectedCount)
		}
	}
}
