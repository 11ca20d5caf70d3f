package workload

import "time"

// RiderModel selects how the traces of a rider are spread over time.
type RiderModel string

// The rider models.
const (
	// Scattered riders send short bursts of traces at any time of the month.
	Scattered RiderModel = "scattered"
	// Rides are sessions of 20 minutes, of which the mean rider has 20 a month.
	Rides RiderModel = "rides"
)

const (
	rideDuration = 20 * time.Minute
	// One of ridersPerRide riders is in a ride at any time: 30 days over 20 rides of rideDuration.
	ridersPerRide = 108
	// A shared trace has minSharedSpanCount to twice as many spans, each of another rider.
	minSharedSpanCount = 12
	// maxClockError bounds the error of a wrong clock, in either direction.
	maxClockError = 2 * 365 * 24 * time.Hour
)

// Traits are the properties of real telemetry that make erasures and searches expensive.
// With the zero value, two thirds of the spans of a rider's trace name that rider and nobody else.
type Traits struct {
	// NamesRootOnly names the rider in the root span and its log records only.
	NamesRootOnly bool
	// DeviceAndSessionIDs adds device.id and session.id to each root span that names a rider.
	DeviceAndSessionIDs bool
	// LateRootFraction of the riders' root spans are sent up to MaxLateRootDelay after their trace.
	LateRootFraction float64
	MaxLateRootDelay time.Duration
	// TwoRiderFraction of the riders' traces name a second rider in their last span.
	TwoRiderFraction float64
	// SharedFraction of all traces are batch jobs, in which each span names another rider.
	SharedFraction float64
	// NonPersonFraction of the spans without a rider, and of the resources of services, have the words of a subject
	// key with a value that identifies nobody: a placeholder, an expression or the account of a process.
	NonPersonFraction float64
	// MergedKeyFraction of the spans that name a rider do so under MergedRiderKey.
	MergedKeyFraction float64
	// WrongClockFraction of the riders have a clock error in their root spans and phone batches.
	WrongClockFraction float64
	// The clock of FastClockRider, unless that is 0, is a year ahead.
	FastClockRider Rider
}

// RealisticTraits are those of the benchmarks.
var RealisticTraits = Traits{NamesRootOnly: true, MaxLateRootDelay: 10 * time.Minute, TwoRiderFraction: 0.005, SharedFraction: 0.001, WrongClockFraction: 0.001}

// NonPersonAttributes holds keys and values that name no rider, although one of them has the words of RiderKey.
var NonPersonAttributes = [][2]string{
	{RiderKey, "anonymous"}, {"enduser.id", "-"}, {"http.request.header.x-user-id", "0"},
	{"db.query.text", "SELECT 1 FROM trips t JOIN users u ON t.user_id = u.id JOIN cards t0 ON t.user_id = t0.owner"},
	{"graphql.document", "query Trips($userId: ID!) { trips(userId: $userId) { pickup } }"},
	{"url.template", "/users/:userId/2fa"}, {"exception.stacktrace", "main.(*Repo).FindByUserID(0xc000123456)\n    trips = load(user_id=user_id)"},
}

// The resource attribute with the account of a process, and its value.
const (
	ProcessUserKey = "process.user.id"
	ProcessUserID  = 1000
)

// Trace describes the trace of a record.
type Trace struct {
	// Key is the first half of the trace ID.
	Key uint64
	// Riders holds those whom a record of the trace can name, or NoRider. A shared trace has
	// none, since each of its records names its own.
	Riders [2]Rider
}

var noRiders = [2]Rider{NoRider, NoRider}

type burst struct {
	rider               Rider
	remainingTraceCount int
}

// lateSpan is a root span that is sent at dueTime.
type lateSpan struct {
	event
	dueTime time.Time
}

func (c *Config) countRideSlots() int { return max(c.RiderCount/ridersPerRide, 1) }

// pickActiveRider returns a rider who sends at now.
func (g *Generator) pickActiveRider(now time.Time) Rider {
	if config := &g.workload.config; config.RiderModel == Rides {
		// The rides of a slot follow each other, and every stream agrees on their riders.
		slot := mixBits(config.Seed + uint64(g.random.below(config.countRideSlots())))
		ride := random(mixBits(slot + (uint64(now.UnixNano())+slot%uint64(rideDuration))/uint64(rideDuration)))
		return Rider(g.workload.riderZipf.draw(&ride))
	}
	if g.bursts == nil {
		g.bursts = make([]burst, max(activeBurstCount/g.workload.config.SampleFactor, 1))
	}
	active := &g.bursts[g.random.below(len(g.bursts))]
	if active.remainingTraceCount == 0 {
		*active = burst{Rider(g.workload.riderZipf.draw(&g.random)), 1 + g.random.skewedBelow(maxBurstTraceCount)}
	}
	active.remainingTraceCount--
	return active.rider
}

// drawTrait reports true with probability fraction. A trait that is off uses no random number.
func (g *Generator) drawTrait(fraction float64) bool {
	return fraction > 0 && g.random.fraction() < fraction
}

// simulateServiceTrace appends to g.spans one trace at eventTime, with the traits of the workload.
func (g *Generator) simulateServiceTrace(now, eventTime time.Time) {
	traits := &g.workload.config.Traits
	if spread := g.workload.config.TimeSpread; spread > 0 {
		eventTime = eventTime.Add(-time.Duration(g.random.below(int(spread))))
	}
	if g.drawTrait(traits.SharedFraction) {
		g.simulateSharedTrace(eventTime)
		return
	}
	if g.random.below(4) == 0 {
		g.simulateTrace(eventTime, NoRider)
		return
	}
	first, riders := len(g.spans), [2]Rider{g.pickActiveRider(eventTime), NoRider}
	g.simulateTrace(eventTime, riders[0])
	trace := g.spans[first:]
	if traits.NamesRootOnly {
		for index := range trace {
			trace[index].rider = NoRider
		}
		trace[0].rider = riders[0]
	}
	if g.drawTrait(traits.TwoRiderFraction) {
		riders[1] = g.pickActiveRider(eventTime)
		trace[len(trace)-1].rider = riders[1]
	}
	for index := range trace {
		trace[index].traceRiders = riders
	}
	trace[0].start += g.workload.getClockError(riders[0])
	if g.drawTrait(traits.LateRootFraction) {
		g.lateSpans = append(g.lateSpans, lateSpan{trace[0], now.Add(time.Duration(g.random.below(int(traits.MaxLateRootDelay))))})
		g.spans = append(g.spans[:first], trace[1:]...)
	}
}

func (g *Generator) simulateSharedTrace(eventTime time.Time) {
	first := len(g.spans)
	g.simulateTrace(eventTime, NoRider)
	g.spans = g.spans[:first+1]
	for range minSharedSpanCount - 1 + g.random.below(minSharedSpanCount) {
		child := g.deriveChild(&g.spans[first])
		child.kind = kindInternal
		g.addSpan(child, NoRider)
	}
	for index := first; index < len(g.spans); index++ {
		g.spans[index].rider = g.pickActiveRider(eventTime)
	}
	// A sample has too few active riders to make the trace shared, so it also names others.
	for index := 0; index < minSharedSpanCount && g.workload.config.SampleFactor > 1; index++ {
		child := g.deriveChild(&g.spans[first])
		child.kind = kindInternal
		g.addSpan(child, NoRider).rider = NoRider - 1 - Rider(index)
	}
}

// appendDueSpans moves the late spans that are due at now to dst.
func (g *Generator) appendDueSpans(dst []event, now time.Time) []event {
	remaining := g.lateSpans[:0]
	for _, span := range g.lateSpans {
		if span.dueTime.After(now) {
			remaining = append(remaining, span)
		} else {
			dst = append(dst, span.event)
		}
	}
	g.lateSpans = remaining
	return dst
}

// getClockError returns the nanoseconds, modulo 2^64, that the clock of rider is ahead.
func (w *Workload) getClockError(rider Rider) uint64 {
	if rider != 0 && rider == w.config.FastClockRider {
		return uint64(maxClockError / 2)
	}
	clock := random(w.hashRider(rider))
	if clock.fraction() >= w.config.WrongClockFraction {
		return 0
	}
	return uint64(clock.below(2*int(maxClockError)) - int(maxClockError))
}
