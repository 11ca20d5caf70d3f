// Package transporttest reads the metrics of the peer transport in tests.
package transporttest

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/torvik/tombline/internal/testsupport/require"
)

// CountCalls returns, by method, the calls that the node of registry has started on other nodes.
func CountCalls(t testing.TB, registry prometheus.Gatherer) map[string]int {
	counts := map[string]int{}
	families, err := registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() != "tombline_transport_calls_total" {
			continue
		}
		for _, metric := range family.GetMetric() {
			counts[metric.GetLabel()[0].GetValue()] += int(metric.GetCounter().GetValue())
		}
	}
	return counts
}
