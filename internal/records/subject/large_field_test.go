package subject

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func makeRowWithClassPath(jarCount int, suffix string) record.Row {
	var classPath strings.Builder
	for index := range jarCount {
		fmt.Fprintf(&classPath, "/home/app/.gradle/caches/modules-2/files-2.1/org.example/%040x/netty-codec-4.1.%d.jar:", index*7919, index)
	}
	encodeAttribute := func(key, value string) []byte {
		return wire.AppendBytes(nil, 1, wire.AppendBytes(wire.AppendBytes(nil, 1, key), 2, wire.AppendBytes(nil, 1, value)))
	}
	return record.Row{
		Signal: record.Logs, Attributes: encodeAttribute("user.id", "r-1"),
		Resource: wire.AppendBytes(nil, 1, encodeAttribute("process.command_line", classPath.String()+suffix)),
	}
}

func TestCachedResourcesHaveTheSubjectsOfAScan(t *testing.T) {
	matcher, err := NewMatcher([32]byte{}, DefaultRules())
	require.NoError(t, err)
	for index := range 12 {
		cached := makeRowWithClassPath(100, fmt.Sprint(" user.id=r-", index%3))
		scanned := record.Batch{Rows: []record.Row{cached}}
		require.NoError(t, matcher.FillNamings(&scanned, nil, MaxProbeCount))
		matcher.SetSubjects(&cached)
		if expected := &scanned.Rows[0]; !slices.Equal(cached.Subjects, expected.Subjects) || cached.InheritedTokenCount != expected.InheritedTokenCount {
			t.Fatalf("row %d has %d subjects, expected the %d of a scan", index, len(cached.Subjects), len(expected.Subjects))
		}
	}
}

func BenchmarkRowWithClassPath(b *testing.B) {
	matcher, err := NewMatcher([32]byte{}, DefaultRules())
	require.NoError(b, err)
	row := makeRowWithClassPath(550, "")
	for b.Loop() {
		matcher.SetSubjects(&row)
	}
	b.ReportMetric(float64(len(row.Subjects)), "subjects")
}
