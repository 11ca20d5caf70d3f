package workload

import (
	"bytes"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/torvik/tombline/internal/records/record"
)

var testTime = time.Date(2027, 1, 7, 10, 0, 0, 0, time.UTC)

type decodedRecord struct {
	resource, attributes pcommon.Map
	body                 string
	traceID              pcommon.TraceID
	spanID, parentID     pcommon.SpanID
	start, end           pcommon.Timestamp
}

func getString(attributes pcommon.Map, key string) string {
	if value, found := attributes.Get(key); found {
		return value.Str()
	}
	return ""
}

func (r decodedRecord) getRiderID() string {
	_, inBody, _ := strings.Cut(r.body, "user_id=")
	return getString(r.resource, RiderKey) + getString(r.attributes, RiderKey) + inBody
}

// decodeBatch decodes batch with pdata, the reference decoder.
func decodeBatch(t *testing.T, batch *Batch) (records []decodedRecord) {
	t.Helper()
	switch batch.Signal {
	case record.Traces:
		traces, err := (&ptrace.ProtoUnmarshaler{}).UnmarshalTraces(batch.Body)
		if err != nil {
			t.Fatal(err)
		}
		for _, group := range traces.ResourceSpans().All() {
			for _, span := range group.ScopeSpans().At(0).Spans().All() {
				records = append(records, decodedRecord{group.Resource().Attributes(), span.Attributes(), "", span.TraceID(), span.SpanID(), span.ParentSpanID(), span.StartTimestamp(), span.EndTimestamp()})
			}
		}
	case record.Logs:
		logs, err := (&plog.ProtoUnmarshaler{}).UnmarshalLogs(batch.Body)
		if err != nil {
			t.Fatal(err)
		}
		for _, group := range logs.ResourceLogs().All() {
			for _, log := range group.ScopeLogs().At(0).LogRecords().All() {
				records = append(records, decodedRecord{resource: group.Resource().Attributes(), attributes: log.Attributes(), body: log.Body().Str(), traceID: log.TraceID(), start: log.Timestamp()})
			}
		}
	default:
		metrics, err := (&pmetric.ProtoUnmarshaler{}).UnmarshalMetrics(batch.Body)
		if err != nil {
			t.Fatal(err)
		}
		for _, group := range metrics.ResourceMetrics().All() {
			for _, metric := range group.ScopeMetrics().At(0).Metrics().All() {
				points := pmetric.NewNumberDataPointSlice()
				switch metric.Type() {
				case pmetric.MetricTypeGauge:
					points = metric.Gauge().DataPoints()
				case pmetric.MetricTypeSum:
					points = metric.Sum().DataPoints()
				default:
					for _, point := range metric.Histogram().DataPoints().All() {
						records = append(records, decodedRecord{resource: group.Resource().Attributes(), attributes: point.Attributes(), start: point.Timestamp()})
					}
				}
				for _, point := range points.All() {
					records = append(records, decodedRecord{resource: group.Resource().Attributes(), attributes: point.Attributes(), start: point.Timestamp()})
				}
			}
		}
	}
	return records
}

func TestBatchesMatchTheirDescription(t *testing.T) {
	for _, testCase := range []struct {
		config                       Config
		minRecordSize, maxRecordSize float64
		expectedRiderShare           float64
	}{
		{Config{}, 145, 155, 0.5},
		{Config{BatchSize: 8000}, 140, 155, 0.5},
		{Config{Profile: Rich}, 450, 700, 0.5},
		{Config{Phones: true, BatchSize: 10, ReplayFraction: 0.5}, 110, 160, 1},
	} {
		testCase.config.Seed = 1
		w := New(testCase.config)
		t.Run(fmt.Sprintf("%s-%d", w.Config().Profile, w.Config().BatchSize), func(t *testing.T) {
			generator, runID := w.NewGenerator(0), w.RunID()
			encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
			var batch Batch
			var byteCount, compressedByteCount, riderRecordCount float64
			counts := map[record.Signal]float64{}
			for range 88000 / w.Config().BatchSize {
				generator.Next(&batch, testTime)
				records := decodeBatch(t, &batch)
				if len(records) != w.Config().BatchSize || len(batch.Riders) != len(records) || batch.TraceID != records[0].traceID {
					t.Fatalf("batch has %d records, %d riders and trace ID %x", len(records), len(batch.Riders), batch.TraceID)
				}
				for index, decoded := range records {
					expectedID := ""
					if batch.Riders[index] != NoRider {
						expectedID = w.RiderID(batch.Riders[index])
					}
					if decoded.getRiderID() != expectedID || getString(decoded.resource, RunKey) != runID {
						t.Fatalf("record %d names rider %q, expected %q; resource %v", index, decoded.getRiderID(), expectedID, decoded.resource.AsRaw())
					}
					if age := testTime.Sub(decoded.start.AsTime()); age < 0 || age > MaxReplayAge {
						t.Fatalf("record %d has age %v", index, age)
					}
					if expectedID != "" && batch.Signal != record.Metrics {
						riderRecordCount++
					}
				}
				counts[batch.Signal] += float64(len(records))
				if batch.Signal != record.Metrics {
					byteCount += float64(len(batch.Body))
					compressedByteCount += float64(len(encoder.EncodeAll(batch.Body, nil)))
				}
			}
			recordCount := counts[record.Traces] + counts[record.Logs]
			recordSize := byteCount / recordCount
			t.Logf("%.1f bytes a record, zstd ratio %.2f, records %v", recordSize, byteCount/compressedByteCount, counts)
			if recordSize < testCase.minRecordSize || recordSize > testCase.maxRecordSize {
				t.Errorf("record size = %.1f, expected %v to %v", recordSize, testCase.minRecordSize, testCase.maxRecordSize)
			}
			if share := riderRecordCount / recordCount; math.Abs(share-testCase.expectedRiderShare) > 0.02 {
				t.Errorf("rider share = %.3f, expected %v", share, testCase.expectedRiderShare)
			}
			// A batch has one signal, so the mix is exact only to within one batch.
			tolerance := max(0.01, float64(w.Config().BatchSize)/recordCount)
			if math.Abs(counts[record.Logs]/recordCount-0.19) > tolerance || math.Abs(counts[record.Metrics]/recordCount-0.1) > tolerance {
				t.Errorf("record counts = %v, expected 81:19:10", counts)
			}
		})
	}
}

func TestTracesAreTreesAcrossServicesAndBatches(t *testing.T) {
	w := New(Config{Seed: 2, Mix: Mix{Spans: 1}})
	generator := w.NewGenerator(0)
	spans := map[pcommon.SpanID]decodedRecord{}
	batchIndexes := map[pcommon.SpanID]int{}
	spanCountByService := map[string]int{}
	var batch Batch
	for batchIndex := range windowBatchCount {
		generator.Next(&batch, testTime)
		for _, span := range decodeBatch(t, &batch) {
			spans[span.spanID], batchIndexes[span.spanID] = span, batchIndex
			spanCountByService[getString(span.resource, "service.name")]++
		}
	}
	rootCount, crossBatchCount := 0, 0
	for _, span := range spans {
		if span.parentID.IsEmpty() {
			rootCount++
			continue
		}
		parent, found := spans[span.parentID]
		if !found || parent.traceID != span.traceID || span.start < parent.start || span.end > parent.end {
			t.Fatalf("span %v is not within its parent %v", span.spanID, span.parentID)
		}
		if batchIndexes[span.spanID] != batchIndexes[span.parentID] {
			crossBatchCount++
		}
	}
	firstServiceShare := float64(spanCountByService[w.ServiceName(0)]) / float64(len(spans))
	t.Logf("%d spans, %d traces, %d cross-batch links, %d services, first service %.3f", len(spans), rootCount, crossBatchCount, len(spanCountByService), firstServiceShare)
	if len(spans) < 5*rootCount || crossBatchCount < rootCount || len(spanCountByService) < 1500 || math.Abs(firstServiceShare-0.11) > 0.02 {
		t.Error("expected at least 5 spans and 1 cross-batch link a trace, 1,500 services, and 11% of the spans in the first service")
	}
}

func TestServiceNamesAreDistinct(t *testing.T) {
	w := New(Config{Seed: 1})
	names := map[string]bool{}
	for index := range ServiceCount {
		names[w.ServiceName(index)] = true
	}
	if len(names) != ServiceCount {
		t.Fatalf("%d distinct names, expected %d", len(names), ServiceCount)
	}
}

func TestSeedAndStreamDetermineTheOutput(t *testing.T) {
	generateBody := func(seed, streamIndex uint64) []byte {
		var batch Batch
		New(Config{Seed: seed}).NewGenerator(streamIndex).Next(&batch, testTime)
		return batch.Body
	}
	if !bytes.Equal(generateBody(1, 0), generateBody(1, 0)) {
		t.Error("the same seed and stream gave different batches")
	}
	if bytes.Equal(generateBody(1, 0), generateBody(1, 1)) || bytes.Equal(generateBody(0, 0), generateBody(0, 0)) {
		t.Error("another stream or a random seed gave the same batch")
	}
}

func BenchmarkNext(b *testing.B) {
	for name, config := range map[string]Config{"lean": {}, "rich": {Profile: Rich}, "phones": {Phones: true, BatchSize: 10}, "gateway": {BatchSize: 8000}} {
		b.Run(name, func(b *testing.B) {
			generator := New(config).NewGenerator(0)
			var batch Batch
			b.ReportAllocs()
			for b.Loop() {
				generator.Next(&batch, testTime)
			}
			b.ReportMetric(float64(b.N*len(batch.Riders))/b.Elapsed().Seconds(), "records/s")
		})
	}
}
