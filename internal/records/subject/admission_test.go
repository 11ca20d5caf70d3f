package subject_test

import (
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestCheckKey(t *testing.T) {
	for _, key := range strings.Fields(`trace_id traceId TraceID TRACE-ID traceid dd.trace_id span.id name Status body duration_ms severity_number
		service.name ServiceName servicename SERVICE_VERSION serviceversion resource.service.name peer.service host.id hostid HostName
		k8s.pod.uid K8S_POD_NAME K8sPodName k8spodname http.route httpRoute HTTPRoute http.request.method http.response.status_code url.path
		user_agent.original device.model.name user.roles trip.city id ID uuid ... ada@example.com r-1000050`) {
		if subject.CheckKey(key) == nil {
			t.Errorf("CheckKey(%q) = nil, expected an error", key)
		}
	}
	keys := strings.Fields(`driver.id uid imei email phone user.full_name hostess.id oscar.id client.address http.request.header.x-user-id @usr.id oauth2.sub rider_a12345f_3 用户`)
	for _, rule := range subject.DefaultRules().Keys {
		keys = append(append(keys, rule.Key), rule.Aliases...)
	}
	for _, key := range keys {
		if err := subject.CheckKey(key); err != nil {
			t.Errorf("CheckKey(%q) = %v, expected nil", key, err)
		}
	}
}

func TestStoredFieldKeyCanBeRepeatedButNotExtended(t *testing.T) {
	stored, _, err := subject.DefaultRules().Extend(subject.Rules{Keys: []subject.KeyRule{{Key: "trace_id"}}})
	require.NoError(t, err)
	require.NoError(t, stored.CheckAddition(stored))
	for _, addition := range []subject.Rules{
		{Keys: []subject.KeyRule{{Key: "trace_id", Aliases: []string{"tid"}}}},
		{Keys: []subject.KeyRule{{Key: "user.id", Aliases: []string{"trace_id"}}}},
		{Markers: []subject.Marker{{Key: "trace_id", Kind: subject.MarkerAfter, Text: "/traces/"}}},
	} {
		if stored.CheckAddition(addition) == nil {
			t.Errorf("CheckAddition(%+v) = nil, expected an error", addition)
		}
	}
}
