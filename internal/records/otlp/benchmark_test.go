package otlp_test

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	streaminggzip "github.com/klauspost/compress/gzip"

	"github.com/torvik/tombline/internal/base/inflate"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
)

// sample is one request in each of its forms.
type sample struct {
	signal                          record.Signal
	body, pdataBody, json, logEntry []byte
	gzipBody                        []byte
	batch                           record.Batch
}

func newSample(t testing.TB, signal record.Signal, body []byte) sample {
	s := sample{signal: signal, body: slices.Clone(body)}
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write(s.body)
	_ = writer.Close()
	s.gzipBody = compressed.Bytes()
	request := newPdataRequest(s.signal)
	if err := request.UnmarshalProto(s.body); err != nil {
		t.Fatal(err)
	}
	s.pdataBody, _ = request.MarshalProto()
	s.json, _ = request.MarshalJSON()
	s.batch.Rows, _ = parseRows(t, s.signal, s.body)
	s.logEntry = record.AppendBatch(nil, s.batch.Rows)
	return s
}

func generateSamples(t testing.TB, profile workload.Profile, count int) []sample {
	return generateMixedSamples(t, profile, workload.DefaultMix, count)
}

func generateMixedSamples(t testing.TB, profile workload.Profile, mix workload.Mix, count int) (samples []sample) {
	generator := workload.New(workload.Config{Seed: 1, Profile: profile, Mix: mix, Traits: workload.RealisticTraits}).NewGenerator(0)
	for range count {
		var generated workload.Batch
		generator.Next(&generated, time.Unix(1.8e9, 0))
		samples = append(samples, newSample(t, generated.Signal, generated.Body))
	}
	return samples
}

func generatePhoneSamples(t testing.TB, count int) (samples []sample) {
	generator := workload.New(workload.Config{Seed: 1, BatchSize: 10}).NewGenerator(0)
	for index := range count {
		var generated workload.Batch
		generator.NextFromPhone(&generated, workload.Rider(index), time.Unix(1.8e9, 0))
		samples = append(samples, newSample(t, generated.Signal, generated.Body))
	}
	return samples
}

func generateInstrumentedSamples(t testing.TB, signal record.Signal, count int) (samples []sample) {
	for seed := range uint64(count) {
		samples = append(samples, newSample(t, signal, generateInstrumentedBody(t, signal, seed)))
	}
	return samples
}

func TestParseDoesNotAllocate(t *testing.T) {
	var batch record.Batch
	for _, s := range generateSamples(t, workload.Rich, 12) {
		for _, body := range [][]byte{s.body, s.pdataBody} {
			if count := testing.AllocsPerRun(2, func() { _, _ = otlp.Parse(&batch, s.signal, body) }); count != 0 {
				t.Fatalf("Parse of %s allocates %v times, expected 0", s.signal, count)
			}
			// A re-encoded record would be in the buffer twice.
			if len(batch.Rows) != len(s.batch.Rows) || len(batch.Buffer) > len(body) {
				t.Fatalf("%d rows of %s take %d bytes for a body of %d", len(batch.Rows), s.signal, len(batch.Buffer), len(body))
			}
		}
	}
}

// BenchmarkRecord times each step of the ingest path and of the encoders on each kind of traffic.
func BenchmarkRecord(b *testing.B) {
	matcher, err := subject.NewMatcher([32]byte{1}, subject.DefaultRules())
	if err != nil {
		b.Fatal(err)
	}
	var batch record.Batch
	var namings []record.Naming
	var received, output []byte
	var gzipReader streaminggzip.Reader
	// The copy puts the body in the CPU cache, as receiving it does.
	parse := func(signal record.Signal, body []byte) error {
		received = append(received[:0], body...)
		_, err := otlp.Parse(&batch, signal, received)
		return err
	}
	parseAndMatch := func(s *sample) error {
		parseErr := parse(s.signal, s.body)
		_, err := matcher.FillLoggedNamings(&batch, &namings, subject.MaxProbeCount, func(record.SubjectDigest) logpos.Sequence { return 0 })
		return errors.Join(parseErr, err)
	}
	// Each step returns the size of its input or output.
	steps := []struct {
		name string
		run  func(s *sample) (sizeBytes int, err error)
	}{
		{"gunzip", func(s *sample) (_ int, err error) {
			output, err = inflate.AppendGzip(slices.Grow(output[:0], len(s.body)), s.gzipBody)
			return len(s.gzipBody), err
		}},
		{"gunzip_stream", func(s *sample) (int, error) {
			err := gzipReader.Reset(bytes.NewReader(s.gzipBody))
			if err == nil {
				_, err = gzipReader.WriteTo(io.Discard)
			}
			return len(s.gzipBody), err
		}},
		{"parse", func(s *sample) (int, error) { return len(s.body), parse(s.signal, s.body) }},
		{"parse_pdata_order", func(s *sample) (int, error) { return len(s.pdataBody), parse(s.signal, s.pdataBody) }},
		{"parse_match", func(s *sample) (int, error) {
			return len(s.body), parseAndMatch(s)
		}},
		{"parse_match_encode", func(s *sample) (int, error) {
			err := parseAndMatch(s)
			output = record.AppendBatch(output[:0], batch.Rows)
			return len(output), err
		}},
		{"count", func(s *sample) (int, error) {
			received = append(received[:0], s.body...)
			return otlp.CountRecords(s.signal, received), nil
		}},
		{"decode", func(s *sample) (int, error) { return len(s.logEntry), record.DecodeBatch(&batch, s.logEntry) }},
		{"pdata_unmarshal", func(s *sample) (int, error) { return len(s.body), newPdataRequest(s.signal).UnmarshalProto(s.body) }},
		{"json_in", func(s *sample) (int, error) { _, err := otlp.ConvertJSON(s.signal, s.json); return len(s.json), err }},
		{"pdata_json_in", func(s *sample) (int, error) {
			request := newPdataRequest(s.signal)
			if err := request.UnmarshalJSON(s.json); err != nil {
				return 0, err
			}
			_, err := request.MarshalProto()
			return len(s.json), err
		}},
		{"json_out", func(s *sample) (int, error) {
			output = otlp.AppendRequestJSON(output[:0], s.signal, s.batch.Rows)
			return len(output), nil
		}},
		{"flat_json", func(s *sample) (int, error) {
			output = output[:0]
			for index := range s.batch.Rows {
				output = otlp.AppendFlatJSON(output, &s.batch.Rows[index])
			}
			return len(output), nil
		}},
	}
	for _, traffic := range []struct {
		name     string
		generate func() []sample
	}{
		{"lean", func() []sample { return generateSamples(b, workload.Lean, 330) }},
		{"rich", func() []sample { return generateSamples(b, workload.Rich, 220) }},
		{"mostly_logs", func() []sample {
			return generateMixedSamples(b, workload.Lean, workload.Mix{Spans: 19, Logs: 81, Points: 10}, 330)
		}},
		{"phones", func() []sample { return generatePhoneSamples(b, 30_000) }},
		{"instrumented_spans", func() []sample { return generateInstrumentedSamples(b, record.Traces, 200) }},
		{"instrumented_logs", func() []sample { return generateInstrumentedSamples(b, record.Logs, 200) }},
	} {
		getSamples := sync.OnceValue(traffic.generate)
		for _, step := range steps {
			b.Run(traffic.name+"/"+step.name, func(b *testing.B) {
				samples := getSamples()
				b.ReportAllocs()
				var rowCount, totalBytes int
				for index := 0; b.Loop(); index++ {
					s := &samples[index%len(samples)]
					sizeBytes, err := step.run(s)
					if err != nil {
						b.Fatal(err)
					}
					rowCount, totalBytes = rowCount+len(s.batch.Rows), totalBytes+sizeBytes
				}
				b.ReportMetric(float64(b.Elapsed())/float64(rowCount), "ns/record")
				b.ReportMetric(float64(totalBytes)/float64(rowCount), "B/record")
			})
		}
	}
}

func BenchmarkResolveTraceIDs(b *testing.B) {
	const line = `{"level":30,"time":1799568000000,"pid":7,"hostname":"rides-5d8f","%s":"` + longTraceID + `","msg":"geocoded the pickup address of a trip"}`
	attributes := slices.Repeat(encodeAttribute(1, "http.route", encodeString(1, "/v1/trips/:id")), 4)
	for name, row := range map[string]record.Row{
		"binary ID":  {Signal: record.Traces, TraceID: [16]byte{15: 0x80}},
		"no trace":   {Signal: record.Logs, Attributes: attributes, Body: encodeString(1, fmt.Sprintf(line, "request"))},
		"JSON field": {Signal: record.Logs, Attributes: attributes, Body: encodeString(1, fmt.Sprintf(line, "trace_id"))},
	} {
		b.Run(name, func(b *testing.B) {
			rows := slices.Repeat([]record.Row{row}, 500)
			for b.Loop() {
				for index := range rows {
					rows[index].TraceID = row.TraceID
				}
				otlp.ResolveTraceIDs(rows)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(rows)), "ns/record")
		})
	}
}
