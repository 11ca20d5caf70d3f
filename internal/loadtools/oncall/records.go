// Package oncall is a data set with routes, status codes, unique IDs and metric series, and the queries of an
// on-call engineer on it, in the languages of Tombline and of its peers. The expected answers are computed
// from the generated values, without any code of the server.
package oncall

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/records/record"
)

const (
	// duration is the event time that a Dataset spans.
	duration     = 65 * time.Minute
	serviceCount = 1000
	routeCount   = 5
	riderCount   = 1_000_000
	batchSize    = 500
)

// Dataset identifies the records. They are the same bytes in every store.
type Dataset struct {
	Seed uint64 `json:"seed"`
	// End follows every event time, and is a whole minute.
	End time.Time `json:"end"`
	// RecordCount is the spans and log records, which are about 65% and 35%. There are 0.6 data points for each.
	RecordCount int `json:"record_count"`
}

// event is a span or a log record. An empty or zero field is absent.
type event struct {
	signal            record.Signal
	instance          int
	time, duration    int64
	traceID           [16]byte
	spanID, parentID  uint64
	name, route, body string
	statusCode        int
	rider, rideID     string
	paymentID, city   string
	// caller is the service of the parent span.
	caller string
	// requestID occurs in body.
	requestID string
}

func (e *event) getService() string { return serviceNames[e.instance%serviceCount] }

var (
	domains = []string{"dispatch", "pricing", "payments", "maps", "trips", "drivers", "fraud", "support", "promos", "eta"}
	cities  = []string{"oslo", "bergen", "stockholm", "malmo", "helsinki", "tampere", "copenhagen", "aarhus", "riga", "tallinn", "vilnius", "gdansk"}
	// statusCodes repeats a code by its frequency.
	statusCodes  = append(slices.Repeat([]int{200}, 85), 201, 201, 201, 201, 204, 204, 304, 304, 400, 401, 404, 404, 429, 500, 503)
	clientNames  = []string{"SELECT rides", "UPDATE rides", "GET cache", "publish events"}
	serviceNames = func() (names []string) {
		for rank := range serviceCount {
			names = append(names, fmt.Sprintf("%s-%03d", domains[rank%len(domains)], rank/len(domains)))
		}
		return names
	}()
)

func getRoute(service, index int) string {
	return "/v1/" + domains[service%len(domains)] + [routeCount]string{"/{id}", "/{id}/status", "/search", "/quotes", "/{id}/events"}[index]
}

// drawZipf returns a rank below count, with a density proportional to 1/(rank+offset).
func drawZipf(random *rand.Rand, count int, offset float64) int {
	return min(int(offset*math.Expm1(random.Float64()*math.Log1p(float64(count)/offset))), count-1)
}

func drawUUID(random *rand.Rand) string {
	high, low := random.Uint64(), random.Uint64()
	return fmt.Sprintf("%08x-%04x-4%03x-%04x-%012x", high>>32, high>>16&0xffff, high&0xfff, low>>48, low&(1<<48-1))
}

// generateEvents yields the spans and log records, trace by trace. Each is valid until the next.
func (d *Dataset) generateEvents() iter.Seq[*event] {
	return func(yield func(*event) bool) {
		random := rand.New(rand.NewPCG(d.Seed, 0))
		var events []event
		for count := 0; count < d.RecordCount; count += len(events) {
			// The last trace ends before End.
			start := d.End.Add(-duration).UnixNano() + int64(float64(duration-time.Second)*float64(count)/float64(d.RecordCount))
			events = d.appendTrace(events[:0], random, start)
			for index := range events {
				if !yield(&events[index]) {
					return
				}
			}
		}
	}
}

func (d *Dataset) appendTrace(events []event, random *rand.Rand, start int64) []event {
	var traceID [16]byte
	binary.BigEndian.PutUint64(traceID[:], random.Uint64())
	binary.BigEndian.PutUint64(traceID[8:], random.Uint64())
	var rider, rideID string
	if random.IntN(2) == 0 {
		rider, rideID = fmt.Sprintf("r-%016x", (d.Seed+uint64(drawZipf(random, riderCount, 100)))*0x9e3779b97f4a7c15), drawUUID(random)
	}
	city, requestID, parentID := cities[drawZipf(random, len(cities), 2)], drawUUID(random), uint64(0)
	var caller string
	for hop := range 1 + random.IntN(6) {
		service := drawZipf(random, serviceCount, 0.45)
		base := event{instance: service + serviceCount*random.IntN(2), traceID: traceID, time: start + int64(hop)*1e6 + random.Int64N(1e6)}
		server := base
		server.signal, server.spanID, server.parentID, server.city = record.Traces, random.Uint64(), parentID, city
		server.route, server.statusCode = getRoute(service, drawZipf(random, routeCount, 1)), statusCodes[random.IntN(len(statusCodes))]
		server.name, server.duration = "GET "+server.route, int64(2e7*math.Exp(1.2*random.NormFloat64()))
		if hop == 0 || random.IntN(2) == 0 {
			server.rider, server.rideID = rider, rideID
		}
		server.caller, caller = caller, server.getService()
		events, parentID = append(events, server), server.spanID
		for range random.IntN(3) {
			client := base
			client.signal, client.spanID, client.parentID, client.time = record.Traces, random.Uint64(), server.spanID, base.time+random.Int64N(1e6)
			client.name, client.duration = clientNames[random.IntN(len(clientNames))], int64(2e6*math.Exp(random.NormFloat64()))
			events = append(events, client)
		}
		for range random.IntN(3) {
			events = append(events, newLogRecord(random, &server, requestID))
		}
	}
	return events
}

func newLogRecord(random *rand.Rand, span *event, requestID string) event {
	e := event{signal: record.Logs, instance: span.instance, traceID: span.traceID, spanID: span.spanID, time: span.time + random.Int64N(1e7), city: span.city, rider: span.rider}
	switch choice := random.IntN(100); {
	case choice < 45:
		e.requestID, e.body = requestID, fmt.Sprintf("request completed route=%s status=%d duration_ms=%d request_id=%s", span.route, span.statusCode, span.duration/1e6, requestID)
	case choice < 65:
		e.body = fmt.Sprintf("cache miss for zone %d, loaded %d entries in %d ms", random.IntN(900), random.IntN(5000), random.IntN(40))
	case choice < 80:
		e.body = fmt.Sprintf("matched %d candidate drivers within %d m, surge %.2f", random.IntN(30), random.IntN(3000), 1+random.Float64())
	case choice < 92:
		e.paymentID, e.body = "pay-"+drawUUID(random), fmt.Sprintf("authorized %d.%02d EUR with provider %d", random.IntN(90), random.IntN(100), random.IntN(4))
	case choice < 98:
		e.statusCode, e.body = 500, fmt.Sprintf("upstream %s: connection refused, retry %d of 5", serviceNames[random.IntN(50)], 1+random.IntN(5))
	default:
		e.statusCode, e.body = 500, fmt.Sprintf("%s after %d ms waiting for the pool", []string{"Timeout", "timeout", "TIMEOUT"}[random.IntN(3)], 100*random.IntN(100))
	}
	return e
}

// Batch is one OTLP request.
type Batch struct {
	Signal record.Signal
	// Body is valid until the next Batch.
	Body        []byte
	RecordCount int
}

// GenerateBatches yields the requests of signals.
func (d *Dataset) GenerateBatches(signals ...record.Signal) iter.Seq[Batch] {
	return func(yield func(Batch) bool) {
		var e encoder
		pending := map[record.Signal][]event{}
		flush := func(signal record.Signal) bool {
			events := pending[signal]
			slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.instance, b.instance) })
			pending[signal] = events[:0]
			return len(events) == 0 || yield(Batch{signal, e.encodeEvents(events), len(events)})
		}
		if slices.Contains(signals, record.Traces) || slices.Contains(signals, record.Logs) {
			for next := range d.generateEvents() {
				if !slices.Contains(signals, next.signal) {
					continue
				}
				if pending[next.signal] = append(pending[next.signal], *next); len(pending[next.signal]) == batchSize && !flush(next.signal) {
					return
				}
			}
		}
		if flush(record.Traces) && flush(record.Logs) && slices.Contains(signals, record.Metrics) {
			d.generatePoints(&e, yield)
		}
	}
}
