package erasurefile

import (
	"bytes"
	"slices"
	"testing"
)

func TestOtherPartiesAreFoundInAnyNotation(t *testing.T) {
	for _, text := range []string{
		`driverId=d-7`, `/drivers/d-7/pickup`, `{"driver": {"id": "d-7"}}`, `{\"driver\":{\"name\":\"Dag\",\"id\":\"d-7\"}}`, `{"drivers":[{"id":"d-7"}]}`,
		`<driver><id>d-7</id></driver>`, `<driverId>d-7</driverId>`, `<driver ref="d-7"/>`, `Driver(id=d-7)`, `#<Driver id: d-7>`, "driver:\n  id: d-7",
		`driver d-7 declined`, `'driver_id' => 'd-7'`, `driver[id]=d-7`, `assignedDriverNumber: d-7`, `{"agent": {"id": "d-7"}}`, `impersonator_id=d-7`,
	} {
		if values, _ := findOtherParties([]byte(text)); !slices.Equal(values, []string{"d-7"}) {
			t.Errorf("%q: values %q, expected d-7", text, values)
		}
	}
	for text, expectedCount := range map[string]int{
		`%7B%22driver%22%3A%7B%22id%22%3A7`: 1, `&lt;driver&gt;Dag`: 1, `{"driver":"Dag"}`: 1, `courier dag@x.org`: 1,
		`waiting for a driver`: 0, `GET /drivers/nearby 200`: 0, `user-agent: curl/8.1`: 0, `another idea`: 0,
	} {
		if values, _ := findOtherParties([]byte(text)); len(values) != expectedCount {
			t.Errorf("%q: values %q, expected %d", text, values, expectedCount)
		}
	}
}

func FuzzOtherPartyValuesAreInTheText(f *testing.F) {
	f.Add([]byte(`{"driver":{"id":"d-7"}} /couriers/8 agent_id=`))
	f.Fuzz(func(t *testing.T, text []byte) {
		values, _ := findOtherParties(text)
		for _, value := range values {
			if !bytes.Contains(text, []byte(value)) {
				t.Errorf("%q lacks the value %q", text, value)
			}
		}
	})
}
