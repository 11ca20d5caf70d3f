package bench

import (
	"context"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/records/record"
)

func TestTableComparesMediansWithTargets(t *testing.T) {
	table := &Table{rows: []*row{
		{metric{name: "a", unit: "/s", reference: "peer", isHigherBetter: true, minAdvantage: 5}, []float64{251_234, 90_000, 1_500_000}, []float64{50_000}},
		{metric{name: "b", unit: "ms", reference: "peer", minAdvantage: 5}, []float64{2}, []float64{8, 10}},
		{metric{name: "c", unit: "ms", reference: "peer", minAdvantage: 1}, []float64{2}, nil},
		{metric{name: "d", unit: "B", limit: 40}, []float64{40.04}, nil},
	}}
	var output strings.Builder
	if err := table.WriteMarkdown(&output); err != nil {
		t.Fatal(err)
	}
	const expected = `| a | /s | 251k (90k to 1.5M) | peer 50k | 5.02× | ≥ 5× | met |
| b | ms | 2 | peer 9 (8 to 10) | 4.5× | ≥ 5× | **missed** |
| c | ms | 2 |  |  | ≥ 1× | not measured |
| d | B | 40 |  |  | ≤ 40 | **missed** |
`
	if !strings.HasSuffix(output.String(), expected) {
		t.Fatalf("the table is\n%s\nexpected it to end with\n%s", &output, expected)
	}
}

func TestWrongAnswersAreErrors(t *testing.T) {
	d := &dataset{Seed: 1, Start: time.Unix(1_800_000_000, 0), RecordCount: minRecordCount}
	o, err := d.computeOracle(context.Background())
	if err != nil {
		t.Fatal(err)
	}
	counts, recordCount := map[string]int{}, 0
	for signal, expected := range o.signals {
		for service, m := range expected.services {
			if recordCount += m.count; signal == record.Traces {
				counts[service] = m.count
			}
		}
	}
	if recordCount != d.RecordCount {
		t.Fatalf("the oracle has %d records, expected %d", recordCount, d.RecordCount)
	}
	kind := queryKind{expected: o.signals[record.Traces].services}
	if err := kind.checkGroups(counts, false); err != nil {
		t.Fatal(err)
	}
	counts["unknown"] = 1
	if kind.checkGroups(counts, false) == nil {
		t.Error("a surplus group was accepted")
	}
	for seconds, isValid := range map[int]bool{1: true, 2: false} {
		body := fmt.Appendf(nil, `{"records": [{"time": "1970-01-01T00:00:0%dZ"}]}`, seconds)
		if err := checkRecords(body, &matches{times: []uint64{1e9}}); (err == nil) != isValid {
			t.Errorf("checkRecords(%s) = %v", body, err)
		}
	}
}

func TestPortInUseIsRefused(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if checkPortsFree(listener.Addr().(*net.TCPAddr).Port, 1) == nil {
		t.Fatal("checkPortsFree accepted a port with a listener")
	}
}
