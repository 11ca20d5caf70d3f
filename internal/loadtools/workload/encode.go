package workload

import (
	"encoding/binary"
	"math"
	"strconv"
	"time"

	"github.com/torvik/tombline/internal/records/record"
)

const maxThreadCount = 64

var (
	internalSpanNames = [operationCount]string{"cache.get", "validate", "serialize", "authorize", "cache.set", "publish", "score.batch", "flags.evaluate"}
	errorMessages     = []string{"deadline exceeded", "connection reset by peer", "upstream returned 503", "optimistic lock failed", "circuit breaker is open"}
	successStatuses   = []int{200, 200, 200, 200, 201, 204, 304, 404}
	userAgents        = []string{"torvik-rpc/4.2.1 (linux; amd64) go1.26", "Torvik/7.41.0 (iPhone16,2; iOS 19.2) CFNetwork/3826", "Torvik/7.40.2 (Android 16; SM-S938B) okhttp/5.1.0", "python-httpx/0.28.1"}
	phoneModels       = []string{"iPhone16,2", "SM-S938B", "iPhone17,1", "Pixel 9", "SM-A556B", "iPhone14,5"}
)

// appendResourceGroup appends a ResourceSpans, ResourceLogs or ResourceMetrics,
// which have the same field numbers. All of events have the same service.
func (g *Generator) appendResourceGroup(dst []byte, signal record.Signal, events []event) []byte {
	s := &g.workload.services[events[0].service]
	dst, groupStart := beginField(dst, 1)
	dst, resourceStart := beginField(dst, 1)
	dst = append(dst, s.resourceAttributes...)
	if rider := events[0].rider; events[0].service == phoneServiceIndex {
		dst = g.appendRiderAttribute(dst, resourceAttributesField, rider)
		dst = g.appendDeviceAttribute(dst, resourceAttributesField, rider)
		dst = appendStringAttribute(dst, resourceAttributesField, "device.model.identifier", phoneModels[int(rider)%len(phoneModels)])
	} else {
		pod := uint64(events[0].service)<<32 | uint64(g.random.below(s.podCount))
		g.text = appendHex(g.text[:0], mixBits(pod^g.workload.config.Seed), 8)
		dst = appendStringAttribute(dst, resourceAttributesField, "host.id", g.text)
		if g.drawTrait(g.workload.config.NonPersonFraction) {
			dst = appendIntAttribute(dst, resourceAttributesField, ProcessUserKey, ProcessUserID)
		}
	}
	dst, scopeStart := beginField(endField(dst, resourceStart), 2)
	dst = append(dst, s.scope...)
	for index := 0; index < len(events); {
		var recordStart int
		dst, recordStart = beginField(dst, 2)
		eventCount := 1
		switch signal {
		case record.Traces:
			dst = g.appendSpan(dst, s, &events[index])
		case record.Logs:
			dst = g.appendLog(dst, s, &events[index])
		default:
			eventCount = min(pointsPerMetric, len(events)-index)
			dst = g.appendMetric(dst, s, index/pointsPerMetric, events[index:][:eventCount])
		}
		dst = endField(dst, recordStart)
		index += eventCount
	}
	return endField(endField(dst, scopeStart), groupStart)
}

// namesRider reports whether the record itself, not its resource, names the rider.
func (e *event) namesRider() bool { return e.rider != NoRider && e.service != phoneServiceIndex }

func (g *Generator) appendRiderAttribute(dst []byte, field byte, rider Rider) []byte {
	g.text = g.workload.appendRiderID(g.text[:0], rider)
	if field == spanAttributesField && g.drawTrait(g.workload.config.MergedKeyFraction) {
		return appendStringAttribute(dst, field, MergedRiderKey, g.text)
	}
	return appendStringAttribute(dst, field, RiderKey, g.text)
}

func (g *Generator) appendDeviceAttribute(dst []byte, field byte, rider Rider) []byte {
	g.text = g.workload.appendDeviceID(g.text[:0], rider)
	return appendStringAttribute(dst, field, "device.id", g.text)
}

func (g *Generator) appendSpan(dst []byte, s *service, e *event) []byte {
	dst = appendSpanIDField(appendTraceIDField(dst, 1, e.traceID), 2, e.spanID)
	if e.parentID != 0 {
		dst = appendSpanIDField(dst, 4, e.parentID)
	}
	query := &s.queries[int(e.operation)%len(s.queries)]
	name := s.operations[e.operation].name
	if e.isQuery {
		name = query.name
	} else if e.kind == kindInternal && e.service != phoneServiceIndex {
		name = internalSpanNames[e.operation]
	}
	dst = appendVarintField(appendStringField(dst, 5, name), 6, uint64(e.kind))
	dst = appendFixed64Field(appendFixed64Field(dst, 7, e.start), 8, e.start+e.duration)
	switch {
	case e.isQuery:
		dst = appendIntAttribute(dst, spanAttributesField, "db.rows", g.random.skewedBelow(40))
	case e.kind == kindInternal:
		dst = appendIntAttribute(dst, spanAttributesField, "items", g.random.skewedBelow(100))
	case e.isError:
		dst = appendIntAttribute(dst, spanAttributesField, "http.response.status_code", 500+g.random.below(5))
	default:
		dst = appendIntAttribute(dst, spanAttributesField, "http.response.status_code", successStatuses[g.random.skewedBelow(len(successStatuses))])
	}
	dst = appendIntAttribute(dst, spanAttributesField, "thread.id", g.random.below(maxThreadCount))
	if e.namesRider() {
		dst = g.appendRiderAttribute(dst, spanAttributesField, e.rider)
		if config := &g.workload.config; config.DeviceAndSessionIDs && e.parentID == 0 {
			if dst = g.appendDeviceAttribute(dst, spanAttributesField, e.rider); config.Profile != Rich {
				dst = g.appendSessionAttribute(dst, spanAttributesField, e)
			}
		}
	}
	if e.rider == NoRider && g.drawTrait(g.workload.config.NonPersonFraction) {
		attribute := NonPersonAttributes[g.random.below(len(NonPersonAttributes))]
		dst = appendStringAttribute(dst, spanAttributesField, attribute[0], attribute[1])
	}
	if paddingBytes := g.workload.config.PaddingBytes; paddingBytes > 0 {
		dst = g.appendPadding(dst, paddingBytes)
	}
	isRich := g.workload.config.Profile == Rich
	if isRich {
		dst = g.appendRequestAttributes(dst, spanAttributesField, s, e)
		if e.isQuery {
			dst = appendStringAttribute(dst, spanAttributesField, "db.query.text", query.text)
		} else {
			dst = appendStringAttribute(dst, spanAttributesField, "user_agent.original", userAgents[e.traceID[1]%uint64(len(userAgents))])
		}
	} else if g.workload.config.RequestIDs {
		dst = g.appendRequestID(dst, spanAttributesField, e)
	}
	if !e.isError {
		return dst
	}
	message := errorMessages[g.random.skewedBelow(len(errorMessages))]
	var start int
	if isRich {
		dst, start = beginField(dst, 11)
		dst = appendStringField(appendFixed64Field(dst, 1, e.start+e.duration), 2, "exception")
		dst = endField(appendStringAttribute(dst, eventAttributesField, "exception.message", message), start)
	}
	const statusCodeError = 2
	dst, start = beginField(dst, 15)
	return endField(appendVarintField(appendStringField(dst, 2, message), 3, statusCodeError), start)
}

// appendPadding appends a span attribute whose value is byteCount random bytes.
func (g *Generator) appendPadding(dst []byte, byteCount int) []byte {
	const keyField, valueField, bytesValueField = 1, 2, 7
	for g.text = g.text[:0]; len(g.text) < byteCount; {
		g.text = binary.LittleEndian.AppendUint64(g.text, g.random.next())
	}
	dst, attributeStart := beginField(dst, spanAttributesField)
	dst, valueStart := beginField(appendStringField(dst, keyField, "padding"), valueField)
	return endField(endField(appendStringField(dst, bytesValueField, g.text[:byteCount]), valueStart), attributeStart)
}

// appendRequestAttributes appends the attributes of the rich profile. Those that
// describe the request derive from the trace ID, so a trace agrees on them.
func (g *Generator) appendRequestAttributes(dst []byte, field byte, s *service, e *event) []byte {
	operation := &s.operations[e.operation]
	request := mixBits(e.traceID[0])
	dst = appendStringAttribute(dst, field, "http.request.method", operation.method)
	dst = appendStringAttribute(dst, field, "http.route", operation.route)
	g.text = append(g.text[:0], operation.route...)
	if length := len(g.text); g.text[length-1] == '}' {
		g.text = strconv.AppendUint(g.text[:length-len("{id}")], request>>34, 10)
	}
	dst = appendStringAttribute(dst, field, "url.path", g.text)
	g.text = append(append(g.text[:0], s.name...), ".prod.svc.cluster.local"...)
	dst = appendStringAttribute(dst, field, "server.address", g.text)
	g.text = strconv.AppendInt(append(g.text[:0], "10.4."...), int64(g.random.below(64)), 10)
	g.text = strconv.AppendInt(append(g.text, '.'), int64(g.random.below(256)), 10)
	dst = appendStringAttribute(dst, field, "network.peer.address", g.text)
	dst = g.appendRequestID(dst, field, e)
	dst = appendIntAttribute(dst, field, "http.response.body.size", g.random.skewedBelow(20000))
	if !e.namesRider() {
		return appendIntAttribute(dst, field, "server.port", 8080)
	}
	return g.appendSessionAttribute(dst, field, e)
}

func (g *Generator) appendSessionAttribute(dst []byte, field byte, e *event) []byte {
	const sessionDuration = 30 * time.Minute
	session := g.workload.hashRider(e.rider) + e.start/uint64(sessionDuration)
	g.text = appendHex(g.text[:0], mixBits(session), 16)
	return appendStringAttribute(dst, field, "session.id", g.text)
}

func (g *Generator) appendRequestID(dst []byte, field byte, e *event) []byte {
	g.text = appendUUID(g.text[:0], mixBits(e.traceID[0]), mixBits(e.traceID[1]))
	return appendStringAttribute(dst, field, "request.id", g.text)
}

// logTemplate is a body with two variables: prefix, a number below limit, infix,
// and hexDigitCount random digits.
type logTemplate struct {
	severityNumber uint64
	severityText   string
	prefix         string
	limit          int
	infix          string
	hexDigitCount  int
}

var logTemplates = []logTemplate{
	{9, "INFO", "request completed in ", 900, " ms", 0},
	{9, "INFO", "quoted ", 9000, " NOK for trip ", 8},
	{5, "DEBUG", "cache miss, shard ", 64, " key ", 8},
	{9, "INFO", "driver assigned, eta ", 1200, " s, offer ", 6},
	{9, "INFO", "published ", 50, " events", 0},
	{9, "INFO", "payment of ", 9000, " authorized, ref ", 10},
	{5, "DEBUG", "scored ", 300, " candidates in cell ", 7},
	{9, "INFO", "position accuracy ", 80, " m", 0},
	{13, "WARN", "slow query took ", 5000, " ms", 0},
	{9, "INFO", "route has ", 40, " legs, plan ", 6},
	{13, "WARN", "retry ", 5, " after timeout, call ", 6},
	{17, "ERROR", "upstream failed after ", 3000, " ms: connection reset", 0},
}

func (g *Generator) appendLog(dst []byte, s *service, e *event) []byte {
	template := &logTemplates[g.random.skewedBelow(len(logTemplates))]
	if e.isError {
		template = &logTemplates[len(logTemplates)-1]
	}
	dst = appendFixed64Field(dst, 1, e.start)
	dst = appendStringField(appendVarintField(dst, 2, template.severityNumber), 3, template.severityText)
	dst, bodyStart := beginField(dst, 5)
	dst, textStart := beginField(dst, 1)
	dst = strconv.AppendInt(append(dst, template.prefix...), int64(g.random.skewedBelow(template.limit)), 10)
	dst = appendHex(append(dst, template.infix...), g.random.next(), template.hexDigitCount)
	// A fifth of the log records that name a rider do so only in free text.
	isRiderInBody := e.namesRider() && g.random.below(5) == 0
	if isRiderInBody {
		dst = g.workload.appendRiderID(append(dst, " user_id="...), e.rider)
	}
	dst = endField(endField(dst, textStart), bodyStart)
	dst = appendIntAttribute(dst, logAttributesField, "thread.id", g.random.below(maxThreadCount))
	if e.namesRider() && !isRiderInBody {
		dst = g.appendRiderAttribute(dst, logAttributesField, e.rider)
	}
	if g.workload.config.Profile == Rich {
		dst = g.appendRequestAttributes(dst, logAttributesField, s, e)
		g.text = append(append(append(g.text[:0], "services/"...), s.name...), "/handler.go"...)
		dst = appendStringAttribute(dst, logAttributesField, "code.file.path", g.text)
		dst = appendIntAttribute(dst, logAttributesField, "code.line.number", 40+len(template.prefix)*7+int(e.operation))
	} else if g.workload.config.RequestIDs {
		dst = g.appendRequestID(dst, logAttributesField, e)
	}
	if e.spanID != 0 {
		dst = appendSpanIDField(appendTraceIDField(dst, 9, e.traceID), 10, e.spanID)
	}
	return dst
}

const pointsPerMetric = 4

// The numbers of the data fields of Metric.
const (
	gaugeField     = 5
	sumField       = 7
	histogramField = 9
)

var (
	metricTypes = []struct {
		name, unit string
		field      byte
	}{
		{"http.server.requests", "{request}", sumField},
		{"http.server.active_requests", "{request}", gaugeField},
		{"http.server.request.duration", "s", histogramField},
	}
	histogramBounds = []float64{0.005, 0.025, 0.1, 0.5, 2.5}
)

// appendMetric appends the content of a Metric with one point for each of events.
func (g *Generator) appendMetric(dst []byte, s *service, metricIndex int, events []event) []byte {
	const aggregationTemporalityDelta = 1
	metricType := &metricTypes[metricIndex%len(metricTypes)]
	dst = appendStringField(appendStringField(dst, 1, metricType.name), 3, metricType.unit)
	dst, dataStart := beginField(dst, metricType.field)
	for index := range events {
		var pointStart int
		dst, pointStart = beginField(dst, 1)
		if metricType.field != gaugeField {
			dst = appendFixed64Field(dst, 2, events[index].start-uint64(time.Minute))
		}
		dst = appendFixed64Field(dst, 3, events[index].start)
		attributesField := byte(numberPointAttributesField)
		if metricType.field == histogramField {
			dst, attributesField = g.appendHistogramValues(dst), histogramPointAttributesField
		} else {
			dst = appendFixed64Field(dst, 6, uint64(g.random.skewedBelow(5000)))
		}
		dst = appendStringAttribute(dst, attributesField, "http.route", s.operations[index].route)
		dst = appendStringAttribute(dst, attributesField, "http.request.method", s.operations[index].method)
		dst = endField(dst, pointStart)
	}
	if metricType.field != gaugeField {
		dst = appendVarintField(dst, 2, aggregationTemporalityDelta)
	}
	if metricType.field == sumField {
		dst = appendVarintField(dst, 3, 1) // is_monotonic
	}
	return endField(dst, dataStart)
}

func (g *Generator) appendHistogramValues(dst []byte) []byte {
	dst, start := beginField(dst, 6)
	totalCount := 0
	for bucketIndex := range len(histogramBounds) + 1 {
		count := g.random.skewedBelow(2000 >> (2 * bucketIndex))
		totalCount += count
		dst = binary.LittleEndian.AppendUint64(dst, uint64(count))
	}
	dst, start = beginField(endField(dst, start), 7)
	for _, bound := range histogramBounds {
		dst = binary.LittleEndian.AppendUint64(dst, math.Float64bits(bound))
	}
	dst = appendFixed64Field(endField(dst, start), 4, uint64(totalCount))
	return appendFixed64Field(dst, 5, math.Float64bits(float64(totalCount)*0.03*g.random.fraction()))
}
