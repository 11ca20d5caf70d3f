package oncall

import "testing"

func TestCheckResponseRefusesWrongAnswers(t *testing.T) {
	count := new(Dataset).newNativeRequest(&question{groupKey: cityKey}, Answer{"oslo": 2, "": 1})
	search := newJaegerRequest("", &question{shape: someTraces}, Answer{"0000000000000000000000000000000a": 1})
	for _, test := range []struct {
		request Request
		body    string
		isValid bool
	}{
		{count, `{"groups": [{"keys": {"city": "oslo"}, "count": 2}, {"keys": {"city": null}, "count": 1}]}`, true},
		{count, `{"groups": [{"keys": {"city": "oslo"}, "count": 3}, {"keys": {"city": null}, "count": 1}]}`, false},
		{count, `{"groups": [{"keys": {"city": "riga"}, "count": 2}, {"keys": {"city": null}, "count": 1}]}`, false},
		{count, `{"groups": [{"keys": {"city": "oslo"}, "count": 2}]}`, false},
		{count, `no JSON`, false},
		{search, `{"data": [{"traceID": "a"}]}`, true},
		{search, `{"data": [{"traceID": "a"}, {"traceID": "a"}]}`, false},
		{search, `{"data": []}`, false},
	} {
		if err := test.request.CheckResponse([]byte(test.body)); (err == nil) != test.isValid {
			t.Errorf("CheckResponse(%s) = %v", test.body, err)
		}
	}
}
