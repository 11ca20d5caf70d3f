package otel

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/metric"
	sdkmetric "go.opentelemetry.io/otel/sdk/metric"
	"go.opentelemetry.io/otel/sdk/resource"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/test/harness"
)

// chartExport is what a sender measures between two exports.
type chartExport struct {
	rideCount int64
	// fare is never negative, so its chart can use whole buckets. That of balance needs each data point.
	fare, balance float64
}

// runChartSender is one process of a sender. Its exports are in different seconds, the shortest bars.
func runChartSender(t *testing.T, node *harness.Node, exports ...chartExport) {
	reader := sdkmetric.NewPeriodicReader(newHTTPExporters(t, node.HTTPURL).metrics, sdkmetric.WithInterval(time.Hour))
	provider := sdkmetric.NewMeterProvider(sdkmetric.WithResource(resource.NewSchemaless(attribute.String("service.name", "sdk-charts"))), sdkmetric.WithReader(reader))
	meter := provider.Meter("rides")
	rides, ridesError := meter.Int64Counter("rides.requested")
	fares, faresError := meter.Float64Histogram("rides.fare")
	balances, balancesError := meter.Float64Histogram("rides.balance")
	if err := errors.Join(ridesError, faresError, balancesError); err != nil {
		t.Fatal(err)
	}
	for index, export := range exports {
		rides.Add(t.Context(), export.rideCount, metric.WithAttributes(attribute.String("city", "oslo")))
		fares.Record(t.Context(), export.fare)
		balances.Record(t.Context(), export.balance)
		time.Sleep(time.Second)
		send := map[bool]func(context.Context) error{false: provider.ForceFlush, true: provider.Shutdown}[index == len(exports)-1]
		if err := send(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
}

func TestConsoleChartsFollowAnSDKThroughARestartAndAZoom(t *testing.T) {
	harness.SkipUnlessSlow(t)
	browser := harness.StartBrowser(t)
	node := harness.StartCluster(t, harness.Options{PartitionCount: 1, Config: "cut_interval: 300ms\n"}).Nodes[0]
	runChartSender(t, node, chartExport{100, 10, 50}, chartExport{20, 30, -80})
	runChartSender(t, node, chartExport{5, 7, -3}, chartExport{300, 90, 12})
	queryRecords(t, node, client.SignalMetrics, "sdk-charts", 12)

	for name, expected := range map[string][]string{
		"rides.requested": {"100", "20", "5", "300"},
		"rides.fare":      {"mean 10", "mean 30", "mean 7", "mean 90"},
		"rides.balance":   {"mean 50", "mean -80", "mean -3", "mean 12"},
	} {
		// The exports are in one bar of a minute, or in two.
		browser.OpenMetricChart(node, name)
		var secondLabels []string
		for minuteIndex, minuteLabel := range browser.ListBarLabels() {
			browser.OpenMetricChart(node, name)
			browser.ZoomIntoBar(minuteIndex)
			labels := browser.ListBarLabels()
			secondLabels = append(secondLabels, labels...)
			if difference := combineLabels(t, minuteLabel) - combineLabels(t, labels...); difference < -0.01 || difference > 0.01 {
				t.Errorf("the bar %q of %s zooms to %q, expected the same total", minuteLabel, name, labels)
			}
			// The range of a second has one data point, and not the one before it.
			browser.ZoomIntoBar(-1)
			if actual := browser.ListBarLabels(); !slices.Equal(actual, labels[len(labels)-1:]) {
				t.Errorf("the last of the bars %q of %s zooms to %q, expected the same value", labels, name, actual)
			}
		}
		if !slices.Equal(secondLabels, expected) {
			t.Errorf("the bars of %s are %q, expected %q", name, secondLabels, expected)
		}
	}
	if messages := browser.ListScriptErrors(); len(messages) > 0 {
		t.Errorf("the browser reports %q", messages)
	}
}

// combineLabels returns the sum of labels, or their mean if each is the mean of one observation.
func combineLabels(t *testing.T, labels ...string) (total float64) {
	for _, label := range labels {
		text, isMean := strings.CutPrefix(label, "mean ")
		value, err := strconv.ParseFloat(text, 64)
		if err != nil {
			t.Fatal(err)
		}
		if isMean {
			value /= float64(len(labels))
		}
		total += value
	}
	return total
}
