package bench

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"regexp"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/loadtools/load"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
)

const (
	serviceKey     = "service.name"
	minRecordCount = 100_000
	// recordInterval is the event time from one record of the data set to the next.
	recordInterval = 10 * time.Microsecond
	searchLimit    = 100
	// sampleSize is the order of magnitude of the traces and riders that the oracle follows.
	sampleSize      = 500
	statusCodeError = 2
)

// dataset identifies the rows that the queries read. They are the same bytes in every store.
type dataset struct {
	Seed        uint64    `json:"seed"`
	Start       time.Time `json:"start"`
	RecordCount int       `json:"record_count"`
}

func (d *dataset) getDuration() time.Duration { return time.Duration(d.RecordCount) * recordInterval }

// newLoad returns the load that sends the batches of signals.
func (d *dataset) newLoad(signals ...record.Signal) load.ServicesConfig {
	config := newLoad(d.Seed, 0)
	config.ErasureRate, config.ProbeRate = 0, 0
	generator, recordCount := workload.New(config.Workload).NewGenerator(0), 0
	config.Source = func(batch *workload.Batch) bool {
		for recordCount < d.RecordCount {
			generator.Next(batch, d.Start.Add(time.Duration(recordCount)*recordInterval))
			if batch.Signal != record.Metrics {
				recordCount += len(batch.Riders)
			}
			if slices.Contains(signals, batch.Signal) {
				return true
			}
		}
		return false
	}
	return config
}

// matches are the records that one query selects.
type matches struct {
	count int
	// peerCount is the count in the peers, which find no rider in a log body.
	peerCount int
	// times includes the newest searchLimit event times.
	times []uint64
}

func (m *matches) listNewestTimes() []uint64 {
	slices.SortFunc(m.times, func(a, b uint64) int { return cmp.Compare(b, a) })
	m.times = m.times[:min(len(m.times), searchLimit)]
	return m.times
}

// matchTable maps the operand of a filter to its matches.
type matchTable map[string]*matches

// getMatches adds operand if it is absent.
func (t matchTable) getMatches(operand []byte) *matches {
	m := t[string(operand)]
	if m == nil {
		m = &matches{}
		t[string(operand)] = m
	}
	return m
}

func (t matchTable) add(operand []byte, eventTime uint64, isFoundByPeer bool) {
	m := t.getMatches(operand)
	if m.count++; isFoundByPeer {
		m.peerCount++
	}
	if m.times = append(m.times, eventTime); len(m.times) == 4*searchLimit {
		m.listNewestTimes()
	}
}

// signalOracle holds the expected answers for one signal.
type signalOracle struct {
	traces, riders, services, failedServices, texts matchTable
	// recentServices leaves out the records before oracle.start: the late replays.
	recentServices matchTable
}

// oracle holds the expected answers, computed from the generated batches alone.
type oracle struct {
	signals map[record.Signal]*signalOracle
	start   time.Time
	// exportEnd is the event time before which exportRowCount spans start.
	exportEnd      time.Time
	exportRowCount int64
}

// textPattern is the part of a log body that the text searches look for.
var textPattern = regexp.MustCompile(`for trip [0-9a-f]{3}`)

func (d *dataset) computeOracle(ctx context.Context) (*oracle, error) {
	// A quarter of the data set holds as many spans as a fifth of its records.
	o := &oracle{signals: map[record.Signal]*signalOracle{}, start: d.Start, exportEnd: d.Start.Add(d.getDuration() / 4)}
	for _, signal := range []record.Signal{record.Traces, record.Logs} {
		o.signals[signal] = &signalOracle{matchTable{}, matchTable{}, matchTable{}, matchTable{}, matchTable{}, matchTable{}}
	}
	config := d.newLoad(record.Traces, record.Logs)
	riders := workload.New(config.Workload)
	// There is a trace for every ten records, and a rider for every hundred.
	traceStride, riderStride := uint32(d.RecordCount/10/sampleSize), workload.Rider(d.RecordCount/100/sampleSize)
	var batch workload.Batch
	var parsed record.Batch
	for ctx.Err() == nil && config.Source(&batch) {
		parsed.Reset()
		if _, err := otlp.Parse(&parsed, batch.Signal, batch.Body); err != nil {
			return nil, err
		}
		expected := o.signals[batch.Signal]
		for index := range parsed.Rows {
			row := &parsed.Rows[index]
			expected.addRow(row, traceStride, uint64(o.start.UnixNano()))
			if rider := batch.Riders[index]; rider != workload.NoRider && rider%riderStride == 0 {
				_, hasAttribute := record.FindAttribute(row.Attributes, workload.RiderKey)
				expected.riders.add([]byte(riders.RiderID(rider)), row.Time, hasAttribute)
			}
			if batch.Signal == record.Traces && row.Time < uint64(o.exportEnd.UnixNano()) {
				o.exportRowCount++
			}
		}
	}
	return o, ctx.Err()
}

func (o *signalOracle) addRow(row *record.Row, traceStride uint32, startTime uint64) {
	service := record.ServiceName(row.Resource)
	// The peers select a span by its end time.
	if row.Time >= startTime {
		o.recentServices.add(service, row.Time, true)
	} else if row.Signal == record.Traces && row.Time+row.Duration >= startTime {
		o.recentServices.getMatches(service).peerCount++
	}
	o.services.add(service, row.Time, true)
	if row.Status == statusCodeError {
		o.failedServices.add(service, row.Time, true)
	}
	if row.TraceID != [16]byte{} && binary.BigEndian.Uint32(row.TraceID[:])%traceStride == 0 {
		o.traces.add(hex.AppendEncode(nil, row.TraceID[:]), row.Time, true)
	}
	if len(row.Body) > 0 {
		if text := textPattern.Find(record.ParseValue(row.Body).Bytes()); text != nil {
			o.texts.add(text, row.Time, true)
		}
	}
}
