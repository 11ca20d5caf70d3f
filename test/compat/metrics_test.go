package compat

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/torvik/tombline/client"
)

// An export happens every exportSeconds, from the start.
const exportCount, exportSeconds = 40, 15

// sentMetrics is what the cluster has received.
type sentMetrics struct {
	pointCount int
	// requests holds the OTLP requests in time order.
	requests [][]byte
	// openMetrics holds the samples of the basic metrics in the text format, translated by the test.
	openMetrics strings.Builder
}

// exporter is the state of one service instance.
type exporter struct {
	namespace, service, instance string
	random                       *rand.Rand
	requestCounts                [2]int64
	bucketCounts                 [4]uint64
	durationSum                  float64
}

func (f *fixture) sendMetrics(t *testing.T) *sentMetrics {
	sent := new(sentMetrics)
	exporters := []*exporter{{service: "dispatch", instance: "a"}, {service: "dispatch", instance: "b"}, {namespace: "billing", service: "payments", instance: "c"}}
	for index, e := range exporters {
		e.random = rand.New(rand.NewPCG(1, uint64(index)))
	}
	for index := range exportCount {
		metrics, instant := pmetric.NewMetrics(), f.start.Add(time.Duration(index*exportSeconds)*time.Second)
		for _, e := range exporters {
			e.export(metrics.ResourceMetrics().AppendEmpty(), &sent.openMetrics, index, instant)
		}
		phone := metrics.ResourceMetrics().AppendEmpty()
		phone.Resource().Attributes().PutStr("service.name", "erased-phone")
		phone.Resource().Attributes().PutStr("user.id", erasedRider)
		point := addMetric(phone.ScopeMetrics().AppendEmpty().Metrics(), "erased.battery", "1").SetEmptyGauge().DataPoints().AppendEmpty()
		point.SetTimestamp(pcommon.NewTimestampFromTime(instant))
		point.SetDoubleValue(0.5)
		point.Attributes().PutStr("erased.key", "value")

		body, err := (&pmetric.ProtoMarshaler{}).MarshalMetrics(metrics)
		f.send(t, client.SignalMetrics, body, err)
		sent.requests, sent.pointCount = append(sent.requests, body), sent.pointCount+metrics.DataPointCount()
	}
	sent.openMetrics.WriteString("# EOF\n")
	return sent
}

func addMetric(metrics pmetric.MetricSlice, name, unit string) pmetric.Metric {
	metric := metrics.AppendEmpty()
	metric.SetName(name)
	metric.SetUnit(unit)
	metric.SetDescription("About " + name)
	return metric
}

func (e *exporter) export(group pmetric.ResourceMetrics, openMetrics *strings.Builder, index int, instant time.Time) {
	resource, timestamp := group.Resource().Attributes(), pcommon.NewTimestampFromTime(instant)
	resource.PutStr("service.name", e.service)
	resource.PutStr("service.instance.id", e.instance)
	resource.PutStr("host.name", "host-"+e.instance)
	identity := fmt.Sprintf(`job=%q`, e.service)
	if e.namespace != "" {
		resource.PutStr("service.namespace", e.namespace)
		identity = fmt.Sprintf(`job="%s/%s",service_namespace=%[1]q`, e.namespace, e.service)
	}
	writeSample := func(name, labels string, value any) {
		fmt.Fprintf(openMetrics, "%s{%s,service_name=%q,instance=%q,service_instance_id=%[4]q,host_name=\"host-%[4]s\"%s} %v %d\n",
			name, identity, e.service, e.instance, labels, value, instant.Unix())
	}
	writeSample("target_info", "", 1)
	metrics := group.ScopeMetrics().AppendEmpty().Metrics()

	distances := addMetric(metrics, "trip.distance", "m").SetEmptyGauge().DataPoints()
	for _, rider := range []string{erasedRider, retainedRider} {
		point := distances.AppendEmpty()
		point.SetTimestamp(timestamp)
		point.SetDoubleValue(e.random.Float64() * 1000)
		point.Attributes().PutStr("user.id", rider)
		writeSample("trip_distance_meters", fmt.Sprintf(",user_id=%q", rider), point.DoubleValue())
	}

	requests := addMetric(metrics, "http.server.requests", "{request}").SetEmptySum()
	requests.SetIsMonotonic(true)
	requests.SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
	for codeIndex, code := range []int64{200, 500} {
		if e.requestCounts[codeIndex] += 1 + e.random.Int64N(50); index == 25 && e.instance == "b" {
			e.requestCounts[codeIndex] = 3 // A counter reset.
		}
		point := requests.DataPoints().AppendEmpty()
		point.SetTimestamp(timestamp)
		point.SetIntValue(e.requestCounts[codeIndex])
		point.Attributes().PutInt("http.status_code", code)
		writeSample("http_server_requests_total", fmt.Sprintf(`,http_status_code="%d"`, code), point.IntValue())
	}

	durations := addMetric(metrics, "http.server.duration", "s").SetEmptyHistogram()
	durations.SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
	var count uint64
	for bucket, bound := range []string{"0.005", "0.1", "2.5", "+Inf"} {
		e.bucketCounts[bucket] += e.random.Uint64N(20)
		count += e.bucketCounts[bucket]
		writeSample("http_server_duration_seconds_bucket", fmt.Sprintf(",le=%q", bound), count)
	}
	e.durationSum += e.random.Float64() * 10
	duration := durations.DataPoints().AppendEmpty()
	duration.SetTimestamp(timestamp)
	duration.ExplicitBounds().FromRaw([]float64{0.005, 0.1, 2.5})
	duration.BucketCounts().FromRaw(e.bucketCounts[:])
	duration.SetCount(count)
	duration.SetSum(e.durationSum)
	writeSample("http_server_duration_seconds_count", "", count)
	writeSample("http_server_duration_seconds_sum", "", e.durationSum)

	pause := addMetric(metrics, "gc.pause", "ms").SetEmptySummary().DataPoints().AppendEmpty()
	pause.SetTimestamp(timestamp)
	pause.SetCount(count)
	pause.SetSum(e.durationSum)
	quantile := pause.QuantileValues().AppendEmpty()
	quantile.SetQuantile(0.99)
	quantile.SetValue(e.random.Float64())
	writeSample("gc_pause_milliseconds", `,quantile="0.99"`, quantile.Value())
	writeSample("gc_pause_milliseconds_count", "", count)
	writeSample("gc_pause_milliseconds_sum", "", e.durationSum)

	e.exportAdvanced(metrics, index, timestamp, count)
}

// exportAdvanced adds the metrics that only a Prometheus with an OTLP receiver can hold.
func (e *exporter) exportAdvanced(metrics pmetric.MetricSlice, index int, timestamp pcommon.Timestamp, count uint64) {
	for name, temporality := range map[string]pmetric.AggregationTemporality{
		"fare.amount": pmetric.AggregationTemporalityCumulative, "tip.amount": pmetric.AggregationTemporalityDelta,
	} {
		amounts := addMetric(metrics, name, "").SetEmptyExponentialHistogram()
		amounts.SetAggregationTemporality(temporality)
		amount := amounts.DataPoints().AppendEmpty()
		amount.SetTimestamp(timestamp)
		// Scale 10 is above the greatest of Prometheus, so buckets merge.
		amount.SetScale(map[string]int32{"a": 2, "b": 10, "c": -1}[e.instance])
		amount.SetZeroCount(1)
		amount.Positive().SetOffset(-3)
		amount.Positive().BucketCounts().FromRaw(append(e.bucketCounts[:], 0, 0, 0, 0, 0, 0, 0, 0, 2))
		amount.Negative().SetOffset(5)
		amount.Negative().BucketCounts().FromRaw([]uint64{uint64(index)})
		amount.SetCount(1 + count + 2 + uint64(index))
		amount.SetSum(e.durationSum)
	}

	bookings := addMetric(metrics, "bookings", "").SetEmptySum()
	bookings.SetIsMonotonic(true)
	bookings.SetAggregationTemporality(pmetric.AggregationTemporalityDelta)
	booking := bookings.DataPoints().AppendEmpty()
	booking.SetTimestamp(timestamp)
	booking.SetIntValue(int64(index))

	queue := addMetric(metrics, "2nd.queue-total.size", "By/s").SetEmptySum()
	queue.SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
	size := queue.DataPoints().AppendEmpty()
	size.SetTimestamp(timestamp)
	size.SetIntValue(int64(10 - index))
	size.SetFlags(pmetric.DefaultDataPointFlags.WithNoRecordedValue(index >= 20 && index < 30))
	_ = size.Attributes().FromRaw(object{
		"a.b": "dot", "a-b": "dash", "1st": true, "_private": 1.5, "größe": []any{1, "x"}, "host.name": "override", "job": "ignored", "empty": "",
	})
}
