package otlp_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// This file generates requests in the style of automatic instrumentation, with the attributes of the semantic
// conventions. Unlike the standard workload they have numeric IDs, SQL, URLs, JSON and large resources.

const instrumentedRecordCount, instrumentedServiceCount = 500, 400

type instrumentedGenerator struct{ *rand.Rand }

func (g instrumentedGenerator) choose(choices ...string) string { return choices[g.IntN(len(choices))] }

func (g instrumentedGenerator) formatUUID() string {
	return fmt.Sprintf("%08x-%04x-4%03x-9%03x-%012x", g.Uint32(), g.IntN(1<<16), g.IntN(1<<12), g.IntN(1<<12), g.Uint64()>>16)
}

func putAttributes(attributes pcommon.Map, pairs ...any) {
	for index := 0; index < len(pairs); index += 2 {
		_ = attributes.PutEmpty(pairs[index].(string)).FromRaw(pairs[index+1])
	}
}

func (g instrumentedGenerator) fillResource(resource pcommon.Resource) {
	index := g.IntN(1 + g.IntN(instrumentedServiceCount))
	g = instrumentedGenerator{rand.New(rand.NewPCG(uint64(index), 0))}
	name := fmt.Sprint(g.choose("dispatch", "pricing", "user-profile", "payments", "geo"), "-", index)
	putAttributes(resource.Attributes(), "service.name", name, "service.version", fmt.Sprint("2.", g.IntN(90), ".0"), "service.instance.id", g.formatUUID(),
		"container.id", fmt.Sprintf("%016x%016x%016x%016x", g.Uint64(), g.Uint64(), g.Uint64(), g.Uint64()), "host.arch", "amd64",
		"host.name", fmt.Sprintf("ip-10-4-%d-%d.eu-north-1.compute.internal", g.IntN(64), g.IntN(256)), "k8s.namespace.name", "production",
		"k8s.pod.name", fmt.Sprintf("%s-%08x-x7k2p", name, g.Uint32()), "k8s.pod.uid", g.formatUUID(), "os.description", "Linux 6.1.119-129.201.amzn2023.x86_64",
		"process.command_args", []any{"/opt/java/openjdk/bin/java", "-XX:MaxRAMPercentage=75", "-Duser.timezone=UTC", "-jar", "/app/" + name + ".jar"},
		"process.pid", 1, "process.runtime.description", "Eclipse Adoptium OpenJDK 64-Bit Server VM 21.0.5+11-LTS",
		"telemetry.sdk.language", "java", "telemetry.sdk.name", "opentelemetry", "telemetry.sdk.version", "1.45.0")
}

func (g instrumentedGenerator) fillSpan(span ptrace.Span, userID int) {
	attributes := span.Attributes()
	putAttributes(attributes, "thread.id", 30+g.IntN(200), "thread.name", fmt.Sprint("http-nio-8080-exec-", g.IntN(200)))
	switch g.IntN(4) {
	case 0:
		route := g.choose("/v1/users/{id}/trips", "/v1/trips/{id}", "/v1/quotes", "/v1/users/{id}", "/v1/vehicles/{id}/position")
		span.SetName("GET " + route)
		putAttributes(attributes, "http.request.method", "GET", "http.route", route, "url.path", strings.Replace(route, "{id}", fmt.Sprint(userID), 1), "url.scheme", "https",
			"client.address", fmt.Sprintf("84.%d.%d.%d", g.IntN(256), g.IntN(256), g.IntN(256)), "network.peer.port", 32768+g.IntN(28000), "http.response.status_code", 200,
			"user_agent.original", fmt.Sprintf("Mozilla/5.0 (iPhone; CPU iPhone OS 18_%d like Mac OS X) AppleWebKit/605.1.15 (KHTML, like Gecko) Version/18.1 Mobile/15E148 Safari/604.1", g.IntN(6)),
			"enduser.id", fmt.Sprint(userID), "session.id", g.formatUUID())
	case 1:
		span.SetName("SELECT rides")
		putAttributes(attributes, "db.system", "postgresql", "db.name", "rides", "db.user", "rides_app", "db.operation", "SELECT", "server.address", "rides-db.production.svc", "server.port", 5432,
			"db.statement", g.choose("select t1_0.id,t1_0.created_at,t1_0.fare,t1_0.state,t1_0.user_id from trips t1_0 where t1_0.user_id=? order by t1_0.created_at desc fetch first ? rows only",
				"select u1_0.id,u1_0.email,u1_0.name from users u1_0 where u1_0.id=?", "update vehicles set latitude=?,longitude=?,updated_at=? where id=?",
				"insert into payments (amount,currency,trip_id,user_id,id) values (?,?,?,?,?)", "select z1_0.id,z1_0.polygon,z1_0.surge from zones z1_0 where z1_0.city_id=?"))
	case 2:
		span.SetName("POST")
		putAttributes(attributes, "http.request.method", "POST", "server.address", "pricing.production.svc", "server.port", 8080, "http.response.status_code", 200,
			"url.full", fmt.Sprintf("http://pricing.production.svc:8080/v1/estimate?from=59.%d%%2C10.%d&class=%s&request=%s", g.IntN(1e5), g.IntN(1e5), g.choose("basic", "xl"), g.formatUUID()))
	default:
		span.SetName("trip-events publish")
		putAttributes(attributes, "messaging.system", "kafka", "messaging.destination.name", "trip-events", "messaging.kafka.message.offset", g.IntN(1e10),
			"messaging.kafka.message.key", g.formatUUID(), "messaging.client_id", "producer-1", "app.trip.id", fmt.Sprint(1e7+g.IntN(9e7)))
	}
}

func (g instrumentedGenerator) formatLogBody(userID int) string {
	switch g.IntN(6) {
	case 0:
		return fmt.Sprintf("Trip %d accepted user_id=%d eta=%ds", 1e7+g.IntN(9e7), userID, g.IntN(900))
	case 1:
		return fmt.Sprintf(`{"event":"payment.captured","userId":%d,"amount":%d,"currency":"NOK","reference":%q,"attempt":1}`, userID, g.IntN(9000), g.formatUUID())
	case 2:
		return fmt.Sprintf(`10.4.%d.%d - - [09/Jan/2027:21:%02d:%02d +0000] "GET /v1/trips/%d HTTP/1.1" 200 %d "-" "okhttp/4.12.0"`, g.IntN(64), g.IntN(256), g.IntN(60), g.IntN(60), g.IntN(9e7), g.IntN(9000))
	case 3:
		return fmt.Sprintf("Sent a receipt to rider%d@example.com for user %d", g.IntN(1e6), userID)
	case 4:
		return "HikariPool-1 - Connection is not available, request timed out; the session will be retried"
	}
	return fmt.Sprintf("Completed 200 OK in %d ms, %d rows", g.IntN(900), g.IntN(50))
}

// generateInstrumentedBody returns a request with ten resources, as a gateway sends it.
func generateInstrumentedBody(t testing.TB, signal record.Signal, seed uint64) []byte {
	const resourceCount, spansPerTrace = 10, 5
	g, traces, logs := instrumentedGenerator{rand.New(rand.NewPCG(seed, 1))}, ptrace.NewTraces(), plog.NewLogs()
	var traceID pcommon.TraceID
	var spanID pcommon.SpanID
	for range resourceCount {
		resourceSpans, resourceLogs := traces.ResourceSpans().AppendEmpty(), logs.ResourceLogs().AppendEmpty()
		g.fillResource(resourceSpans.Resource())
		g.fillResource(resourceLogs.Resource())
		scopeSpans, scopeLogs := resourceSpans.ScopeSpans().AppendEmpty(), resourceLogs.ScopeLogs().AppendEmpty()
		scopeSpans.Scope().SetName("io.opentelemetry.tomcat-10.0")
		scopeLogs.Scope().SetName("com.example.rides.TripController")
		for index, userID := 0, 0; index < instrumentedRecordCount/resourceCount; index++ {
			if index%spansPerTrace == 0 {
				traceID, userID = pcommon.TraceID(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, g.Uint64()), g.Uint64())), 1e7+g.IntN(9e6)
			}
			span, log, start := scopeSpans.Spans().AppendEmpty(), scopeLogs.LogRecords().AppendEmpty(), pcommon.Timestamp(1.8e18+g.Int64N(5e9))
			span.SetParentSpanID(spanID)
			binary.BigEndian.PutUint64(spanID[:], g.Uint64())
			span.SetTraceID(traceID)
			span.SetSpanID(spanID)
			span.SetFlags(0x101)
			span.SetKind(ptrace.SpanKindClient)
			span.SetStartTimestamp(start)
			span.SetEndTimestamp(start + pcommon.Timestamp(g.IntN(1e8)))
			g.fillSpan(span, userID)
			log.SetTraceID(traceID)
			log.SetSpanID(spanID)
			log.SetFlags(1)
			log.SetTimestamp(start)
			log.SetObservedTimestamp(start + 7000)
			log.SetSeverityNumber(plog.SeverityNumberInfo)
			log.SetSeverityText("INFO")
			log.Body().SetStr(g.formatLogBody(userID))
			putAttributes(log.Attributes(), "thread.name", fmt.Sprint("http-nio-8080-exec-", g.IntN(200)), "code.function", "handle")
		}
	}
	body, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	if signal == record.Logs {
		body, err = new(plog.ProtoMarshaler).MarshalLogs(logs)
	}
	require.NoError(t, err)
	return body
}
