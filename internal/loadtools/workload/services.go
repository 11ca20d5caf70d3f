package workload

import (
	"fmt"
	"slices"
	"strings"
	"sync"
)

// operationCount is the number of endpoints of a service.
const operationCount = 8

// phoneServiceIndex is the index of the phone application in Workload.services.
const phoneServiceIndex = ServiceCount

// service is the constant part of the telemetry of one service.
type service struct {
	*serviceTemplate
	// resourceAttributes are encoded fields.
	resourceAttributes []byte
}

// serviceTemplate is the part of a service that is equal in all runs.
type serviceTemplate struct {
	name string
	// These are encoded fields. RunKey goes between leanAttributes and richAttributes.
	leanAttributes, richAttributes, scope []byte

	podCount   int
	operations [operationCount]operation
	queries    [4]databaseQuery
}

type operation struct {
	name, method, route string
	// baseDuration is in nanoseconds.
	baseDuration uint64
}

type databaseQuery struct{ name, text string }

// The 80 domains and 50 components give ServiceCount distinct names.
var (
	domains = strings.Fields(`trip rider driver fare route match pay wallet promo geo eta map fleet surge fraud
		auth notify chat rating tax toll payout ledger search place zone pool bike scooter airport
		support safety kyc insure invoice refund tip loyalty gift corp shift fuel charge park traffic
		weather demand supply queue offer quote receipt card bank risk consent profile vehicle licence permit
		report audit config flag email sms push voice media photo doc locale currency market partner
		hotel transit cargo food parcel`)
	components = strings.Fields(`api gateway store cache worker sync index stream router scorer planner
		engine proxy broker reader writer batch cron admin edge core graph model rules events feed
		lookup limiter tracker monitor ranker solver mapper loader bridge hub relay state history stats
		export import review verify assign status policy update archive portal`)
	nouns = strings.Fields(`trips riders drivers fares routes quotes offers cards zones places events
		orders tokens items plans claims alerts rates stops legs`)
	methods = []string{"GET", "GET", "GET", "POST", "POST", "PUT", "DELETE"}
	scopes  = [][2]string{{"otelhttp", "0.63.0"}, {"otelgrpc", "0.62.0"}, {"io.otel.netty", "2.19.0"}, {"torvik.rpc", "4.2.1"}, {"otel.fastapi", "0.57b0"}}
	regions = []string{"eu-north-1", "eu-west-1", "eu-central-1"}
	screens = [operationCount]string{"screen.map", "GET /v1/eta", "POST /v1/quotes", "tap.request", "POST /v1/trips", "screen.receipt", "app.resume", "app.start"}
)

// getServiceTemplates returns the read-only result of buildServiceTemplates.
var getServiceTemplates = sync.OnceValue(buildServiceTemplates)

// buildServices returns the backend services by rank, then the phone
// application. Only the RunKey attribute differs between runs.
func buildServices(runID string, profile Profile) []service {
	templates := getServiceTemplates()
	services := make([]service, len(templates))
	runAttribute := encodeResourceAttributes(RunKey, runID)
	for index := range templates {
		template := &templates[index]
		richAttributes := template.richAttributes
		if profile == Lean {
			richAttributes = nil
		}
		services[index] = service{template, slices.Concat(template.leanAttributes, runAttribute, richAttributes)}
	}
	return services
}

func buildServiceTemplates() []serviceTemplate {
	services := make([]serviceTemplate, ServiceCount+1)
	source := random(1)
	for index := range services {
		s := &services[index]
		// 2003 is coprime to ServiceCount, so that rank and name are unrelated.
		nameIndex := index * 2003 % ServiceCount
		s.name = domains[nameIndex%len(domains)] + "-" + components[nameIndex/len(domains)]
		s.podCount = 3 + 2000/(index+1)
		for operationIndex := range s.operations {
			method := methods[source.below(len(methods))]
			route := fmt.Sprintf("/v%d/%s", 1+source.skewedBelow(3), nouns[source.below(len(nouns))])
			if source.below(2) == 0 {
				route += "/{id}"
			}
			s.operations[operationIndex] = operation{method + " " + route, method, route, uint64(2e6 + source.skewedBelow(80e6))}
			if index == phoneServiceIndex {
				s.name, s.operations[operationIndex].name = "rider-app", screens[operationIndex]
			}
		}
		for queryIndex, text := range [...]string{
			"SELECT id, state, region, updated_at FROM %s WHERE id = $1",
			"SELECT id, amount, currency FROM %s WHERE owner = $1 AND created_at > $2 ORDER BY created_at DESC LIMIT 20",
			"UPDATE %s SET state = $2, version = version + 1 WHERE id = $1",
			"INSERT INTO %s (id, owner, payload, created_at) VALUES ($1, $2, $3, now())",
		} {
			table := nouns[source.below(len(nouns))]
			s.queries[queryIndex] = databaseQuery{text[:len("SELECT ")] + table, fmt.Sprintf(text, table)}
		}
		scope := scopes[source.skewedBelow(len(scopes))]
		s.scope = appendStringField(nil, 1, appendStringField(appendStringField(nil, 1, scope[0]), 2, scope[1]))
		s.leanAttributes = encodeResourceAttributes(
			"service.name", s.name, "service.version", fmt.Sprintf("%d.%d.%d", 1+source.below(4), source.below(60), source.below(10)))
		s.richAttributes = encodeResourceAttributes(
			"cloud.region", regions[source.below(len(regions))], "deployment.environment.name", "production", "telemetry.sdk.name", "opentelemetry")
	}
	return services
}

func encodeResourceAttributes(keysAndValues ...string) (encoded []byte) {
	for pair := range slices.Chunk(keysAndValues, 2) {
		encoded = appendStringAttribute(encoded, resourceAttributesField, pair[0], pair[1])
	}
	return encoded
}
