package workload

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/torvik/tombline/internal/records/record"
)

const (
	// A window is the records that are simulated together, then grouped by service
	// and cut into batches. A busy service fills batches alone, as its SDK would;
	// quiet services share one, as behind an agent.
	windowBatchCount     = 64
	maxWindowRecordCount = 32768
	// exportDelay is the default export interval of the OpenTelemetry SDKs. Event
	// times are spread over this long before their window.
	exportDelay = 5 * time.Second
	// activeBurstCount riders are active at a time in one Generator, so a burst is
	// spread over millions of records. A small number would put each burst into
	// one segment, which would favor subject clustering.
	activeBurstCount = 32768
	// maxBurstTraceCount bounds the traces of one burst; the mean is a quarter of it.
	maxBurstTraceCount = 32
	maxTraceSpanCount  = 24
	// pointsPerExport metric points of one service are exported together.
	pointsPerExport = 12
)

// The values of the OTLP span kind.
const (
	kindInternal = 1
	kindServer   = 2
	kindClient   = 3
)

// Batch is one OTLP request. A Generator reuses the capacity of its slices.
type Batch struct {
	Signal record.Signal
	// Body is a protobuf Export*ServiceRequest.
	Body []byte
	// Riders holds, for each record in order, the rider that it names or NoRider.
	Riders []Rider
	// Traces holds the trace of each record. It has no riders for a record without a trace ID.
	Traces []Trace
	// Times holds the event time of each record, in Unix nanoseconds.
	Times []int64
	// TraceID is the trace of the first record, or zero if that has none.
	TraceID [16]byte
}

// event is one span, log record or metric point before it is encoded.
type event struct {
	traceID          [2]uint64
	spanID, parentID uint64
	start, duration  uint64
	rider            Rider
	traceRiders      [2]Rider
	service          uint16
	operation        uint8
	kind             uint8
	isQuery, isError bool
}

// queue holds the events of one signal that are not encoded yet.
type queue struct {
	signal record.Signal
	share  float64
	// credit is the number of batches that are owed to this signal.
	credit float64
	events []event
	// sentCount events at the start of events have been encoded.
	sentCount int
}

// Generator produces the batches of one stream. It is not safe for concurrent use.
type Generator struct {
	workload *Workload
	random   random
	queues   [3]queue
	// bursts is allocated on first use: NextFromPhone needs none.
	bursts    []burst
	lateSpans []lateSpan
	// spans, derived and text are scratch space.
	spans, derived []event
	text           []byte
}

// NewGenerator returns the stream streamIndex. Streams share services and
// riders, and have different trace IDs.
func (w *Workload) NewGenerator(streamIndex uint64) *Generator {
	mix := w.config.Mix
	total := mix.Spans + mix.Logs + mix.Points
	return &Generator{
		workload: w,
		random:   random(mixBits(w.config.Seed ^ mixBits(streamIndex+1))),
		queues: [3]queue{
			{signal: record.Traces, share: mix.Spans / total},
			{signal: record.Logs, share: mix.Logs / total},
			{signal: record.Metrics, share: mix.Points / total},
		},
	}
}

// Next replaces batch with Config.BatchSize records of one signal. Their event
// times precede now, or the now of an earlier call in the same window.
func (g *Generator) Next(batch *Batch, now time.Time) {
	if g.workload.config.Phones {
		g.NextFromPhone(batch, g.pickActiveRider(now), g.pickEventTime(now))
		return
	}
	batchSize := g.workload.config.BatchSize
	q := g.pickQueue()
	for len(q.events)-q.sentCount < batchSize {
		g.simulateWindow(now, g.pickEventTime(now))
	}
	g.encodeBatch(batch, q.signal, q.events[q.sentCount:][:batchSize])
	q.sentCount += batchSize
}

// NextPending replaces batch with records of the traces that Next has begun, and reports
// whether there were any. Late root spans stay until they are due.
func (g *Generator) NextPending(batch *Batch) bool {
	for index := range g.queues {
		q := &g.queues[index]
		if count := min(len(q.events)-q.sentCount, g.workload.config.BatchSize); count > 0 {
			g.encodeBatch(batch, q.signal, q.events[q.sentCount:][:count])
			q.sentCount += count
			return true
		}
	}
	return false
}

// NextFromPhone replaces batch with Config.BatchSize records from the phone of
// rider, with event times shortly before eventTime.
func (g *Generator) NextFromPhone(batch *Batch, rider Rider, eventTime time.Time) {
	batchSize := g.workload.config.BatchSize
	g.spans = g.spans[:0]
	for len(g.spans) < batchSize {
		g.simulateTrace(eventTime, NoRider)
	}
	events, clockError := g.spans[:batchSize], g.workload.getClockError(rider)
	for index := range events {
		events[index].service, events[index].rider = phoneServiceIndex, rider
		events[index].start += clockError
		if events[index].kind == kindServer || events[index].isQuery {
			events[index].kind, events[index].isQuery = kindInternal, false
		}
	}
	signal := record.Traces
	if draw := g.random.fraction(); draw < g.queues[1].share {
		signal = record.Logs
	} else if draw < g.queues[1].share+g.queues[2].share {
		signal = record.Metrics
	}
	g.encodeBatch(batch, signal, events)
}

// pickQueue returns the signal that is furthest behind its share.
func (g *Generator) pickQueue() *queue {
	picked := &g.queues[0]
	for index := range g.queues {
		g.queues[index].credit += g.queues[index].share
		if g.queues[index].credit > picked.credit {
			picked = &g.queues[index]
		}
	}
	picked.credit--
	return picked
}

func (g *Generator) pickEventTime(now time.Time) time.Time {
	if g.random.fraction() < g.workload.config.ReplayFraction {
		return now.Add(-time.Duration(g.random.below(int(MaxReplayAge - 2*exportDelay))))
	}
	return now
}

func (g *Generator) pickService() uint16 { return uint16(g.workload.serviceZipf.draw(&g.random)) }

// CountSimulatedRecords returns the number of records that a Generator simulates at one time.
func (c *Config) CountSimulatedRecords() int {
	return max(min(windowBatchCount*c.BatchSize, maxWindowRecordCount), c.BatchSize)
}

// simulateWindow adds one window of events to each queue.
func (g *Generator) simulateWindow(now, eventTime time.Time) {
	windowSize := g.workload.config.CountSimulatedRecords()
	var counts [len(g.queues)]int
	for index := range g.queues {
		// A queue that is a window ahead skips this one, which bounds rounding drift.
		if q := &g.queues[index]; len(q.events)-q.sentCount < windowSize {
			counts[index] = int(math.Ceil(q.share * float64(windowSize)))
		}
	}
	spanCount, logCount, pointCount := counts[0], counts[1], counts[2]

	g.spans = g.spans[:0]
	for len(g.spans) < max(spanCount, logCount) {
		g.simulateServiceTrace(now, eventTime)
	}
	g.queues[0].addGroupedByService(g.spans[:spanCount])
	if g.derived = g.appendDueSpans(g.derived[:0], now); g.queues[0].share > 0 {
		g.queues[0].addGroupedByService(g.derived)
	}

	g.derived = g.derived[:0]
	for range logCount {
		log := g.spans[g.random.below(len(g.spans))]
		log.start += uint64(g.random.below(int(log.duration)))
		if g.random.below(10) == 0 {
			log.spanID = 0 // Written outside any span.
		}
		g.derived = append(g.derived, log)
	}
	g.queues[1].addGroupedByService(g.derived)

	g.derived = g.derived[:0]
	var point event
	for index := range pointCount {
		if index%pointsPerExport == 0 {
			point = event{service: g.pickService(), rider: NoRider, start: uint64(eventTime.UnixNano()) - uint64(g.random.below(int(exportDelay)))}
		}
		g.derived = append(g.derived, point)
	}
	g.queues[2].addGroupedByService(g.derived)
}

// simulateTrace appends the spans of one trace to g.spans, parents first. Two
// thirds of them name rider, which may be NoRider.
func (g *Generator) simulateTrace(now time.Time, rider Rider) {
	r := &g.random
	root := event{traceID: [2]uint64{r.next(), r.next()}, service: g.pickService(), operation: uint8(r.skewedBelow(operationCount)), kind: kindServer}
	// The factor is log-uniform from 0.5 to 8, and 4 times that for 1% of traces.
	root.duration = uint64(float64(g.workload.services[root.service].operations[root.operation].baseDuration) * math.Exp2(4*r.fraction()-1))
	if r.below(100) == 0 {
		root.duration *= 4
	}
	root.start = uint64(now.UnixNano()) - root.duration - uint64(r.below(int(exportDelay)))
	first := len(g.spans)
	g.addSpan(root, rider)
	for spanCount := 2 + r.skewedBelow(maxTraceSpanCount-1); len(g.spans)-first < spanCount; {
		parent := &g.spans[first+r.below(len(g.spans)-first)]
		if parent.kind == kindClient {
			continue
		}
		child := g.deriveChild(parent)
		child.operation = uint8(r.skewedBelow(operationCount))
		switch r.below(4) {
		case 0:
			child.kind = kindInternal
			g.addSpan(child, rider)
		case 1:
			child.kind, child.isQuery = kindClient, true
			g.addSpan(child, rider)
		default:
			child.kind = kindClient
			callee := g.deriveChild(g.addSpan(child, rider))
			callee.kind, callee.service, callee.operation = kindServer, g.pickService(), child.operation
			g.addSpan(callee, rider)
		}
	}
}

// deriveChild returns a span of the same service within the interval of parent.
func (g *Generator) deriveChild(parent *event) event {
	duration := parent.duration - uint64(g.random.below(int(parent.duration*7/8)))
	start := parent.start + uint64(g.random.below(int(parent.duration-duration)))
	return event{traceID: parent.traceID, parentID: parent.spanID, service: parent.service, start: start, duration: duration}
}

func (g *Generator) addSpan(span event, rider Rider) *event {
	span.spanID, span.rider, span.isError = g.random.next()|1, rider, g.random.below(60) == 0
	span.traceRiders = noRiders
	if g.random.below(3) == 0 {
		span.rider = NoRider
	}
	g.spans = append(g.spans, span)
	return &g.spans[len(g.spans)-1]
}

// addGroupedByService appends events with a counting sort. The services are in
// a scrambled order, so that a batch mixes busy and quiet ones.
func (q *queue) addGroupedByService(events []event) {
	const bucketCount = 4096 // A power of two above ServiceCount: an odd factor permutes it.
	getBucket := func(e *event) int { return int(e.service) * 1597 % bucketCount }
	pendingCount := copy(q.events, q.events[q.sentCount:])
	q.events, q.sentCount = append(q.events[:pendingCount], events...), 0
	var nextIndex [bucketCount]int32
	for index := range events {
		nextIndex[getBucket(&events[index])]++
	}
	start := int32(pendingCount)
	for bucket, count := range nextIndex {
		nextIndex[bucket], start = start, start+count
	}
	for index := range events {
		bucket := getBucket(&events[index])
		q.events[nextIndex[bucket]] = events[index]
		nextIndex[bucket]++
	}
}

// encodeBatch writes one resource for each run of events of the same service.
func (g *Generator) encodeBatch(batch *Batch, signal record.Signal, events []event) {
	*batch = Batch{Signal: signal, Body: batch.Body[:0], Riders: batch.Riders[:0], Traces: batch.Traces[:0], Times: batch.Times[:0]}
	if signal != record.Metrics && events[0].spanID != 0 {
		binary.BigEndian.PutUint64(batch.TraceID[:], events[0].traceID[0])
		binary.BigEndian.PutUint64(batch.TraceID[8:], events[0].traceID[1])
	}
	for index := range events {
		trace := Trace{Riders: noRiders}
		if e := &events[index]; signal != record.Metrics && e.spanID != 0 {
			trace = Trace{Key: e.traceID[0], Riders: e.traceRiders}
		}
		batch.Riders, batch.Traces = append(batch.Riders, events[index].rider), append(batch.Traces, trace)
		batch.Times = append(batch.Times, int64(events[index].start))
	}
	for len(events) > 0 {
		runLength := 1
		for runLength < len(events) && events[runLength].service == events[0].service {
			runLength++
		}
		batch.Body = g.appendResourceGroup(batch.Body, signal, events[:runLength])
		events = events[runLength:]
	}
}
