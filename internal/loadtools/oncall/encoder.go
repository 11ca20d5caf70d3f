package oncall

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
)

const (
	serviceKey    = "service.name"
	routeKey      = "http.route"
	statusCodeKey = "http.response.status_code"
	riderKey      = "user.id"
	rideKey       = "ride.id"
	paymentKey    = "payment.id"
	cityKey       = "city"
)

// encoder writes an OTLP request. Its methods take the number of a field first, and omit an empty string or attribute.
type encoder struct{ data []byte }

func (e *encoder) addMessage(field int, addFields func()) {
	e.data = append(e.data, byte(field<<3)|byte(wire.Bytes))
	start := len(e.data)
	addFields()
	var length [binary.MaxVarintLen64]byte
	e.data = slices.Insert(e.data, start, length[:binary.PutUvarint(length[:], uint64(len(e.data)-start))]...)
}

func (e *encoder) addString(field int, value string) {
	if value != "" {
		e.data = wire.AppendBytes(e.data, field, value)
	}
}

func (e *encoder) addVarint(field int, value uint64) {
	e.data = wire.AppendScalar(e.data, field, wire.Varint, value)
}

func (e *encoder) addFixed(field int, value uint64) {
	e.data = wire.AppendScalar(e.data, field, wire.Fixed64, value)
}

func (e *encoder) addWord(value uint64) { e.data = binary.LittleEndian.AppendUint64(e.data, value) }

func (e *encoder) addSpanID(field int, id uint64) {
	if id != 0 {
		e.addMessage(field, func() { e.addWord(id) })
	}
}

func (e *encoder) addAttribute(field int, key, value string) {
	if value != "" {
		e.addMessage(field, func() {
			e.addString(1, key)
			e.addMessage(2, func() { e.addString(1, value) })
		})
	}
}

func (e *encoder) addNumber(field int, key string, value int) {
	if value != 0 {
		e.addMessage(field, func() {
			e.addString(1, key)
			e.addMessage(2, func() { e.addVarint(3, uint64(value)) })
		})
	}
}

// addResource adds the resource of instance with one scope. The three signals have the same field numbers for them.
func (e *encoder) addResource(instance int, addRecords func()) {
	service := serviceNames[instance%serviceCount]
	pod := fmt.Sprintf("%s-7c9f8d-%05x", service, instance*7919%(1<<20))
	e.addMessage(1, func() {
		e.addMessage(1, func() {
			e.addAttribute(1, serviceKey, service)
			e.addAttribute(1, "service.instance.id", pod)
			e.addAttribute(1, "service.version", fmt.Sprint("1.", instance%serviceCount%37, ".0"))
			e.addAttribute(1, "deployment.environment.name", "production")
			e.addAttribute(1, "k8s.namespace.name", domains[instance%len(domains)])
			e.addAttribute(1, "k8s.node.name", fmt.Sprint("node-", instance*31%200))
		})
		e.addMessage(2, func() {
			e.addMessage(1, func() { e.addString(1, "torvik/telemetry") })
			addRecords()
		})
	})
}

// encodeEvents returns the request with events, which have one signal and are sorted by instance.
func (e *encoder) encodeEvents(events []event) []byte {
	for e.data = e.data[:0]; len(events) > 0; {
		instance := events[0].instance
		e.addResource(instance, func() {
			for ; len(events) > 0 && events[0].instance == instance; events = events[1:] {
				if events[0].signal == record.Traces {
					e.addMessage(2, func() { e.addSpan(&events[0]) })
				} else {
					e.addMessage(2, func() { e.addLogRecord(&events[0]) })
				}
			}
		})
	}
	return e.data
}

func (e *encoder) addSpan(span *event) {
	const kindServer, kindClient, statusError = 2, 3, 2
	e.addString(1, string(span.traceID[:]))
	e.addSpanID(2, span.spanID)
	e.addSpanID(4, span.parentID)
	e.addString(5, span.name)
	e.addFixed(7, uint64(span.time))
	e.addFixed(8, uint64(span.time+span.duration))
	if span.route == "" {
		e.addVarint(6, kindClient)
		e.addAttribute(9, "db.system.name", "postgresql")
		e.addAttribute(9, "server.address", domains[span.instance%len(domains)]+"-db.internal")
		return
	}
	e.addVarint(6, kindServer)
	e.addAttribute(9, "http.request.method", "GET")
	e.addAttribute(9, routeKey, span.route)
	e.addNumber(9, statusCodeKey, span.statusCode)
	e.addAttribute(9, cityKey, span.city)
	e.addAttribute(9, riderKey, span.rider)
	e.addAttribute(9, rideKey, span.rideID)
	if span.statusCode >= 500 {
		e.addMessage(15, func() { e.addVarint(3, statusError) })
	}
}

func (e *encoder) addLogRecord(line *event) {
	number, text := uint64(9), "INFO"
	if line.statusCode >= 500 {
		number, text = 17, "ERROR"
	}
	e.addFixed(1, uint64(line.time))
	e.addVarint(2, number)
	e.addString(3, text)
	e.addMessage(5, func() { e.addString(1, line.body) })
	e.addAttribute(6, cityKey, line.city)
	e.addAttribute(6, riderKey, line.rider)
	e.addAttribute(6, paymentKey, line.paymentID)
	e.addString(9, string(line.traceID[:]))
	e.addSpanID(10, line.spanID)
}
