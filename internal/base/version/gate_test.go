package version

import (
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/base/status"
)

var (
	_ = NewGate("test.second", 2)
	_ = NewGate("test.third", 3)
)

type testMessage struct {
	Plain    int
	Second   int    `json:"second,omitzero" gate:"test.second"`
	Third    []byte `json:"third,omitzero" gate:"test.third"`
	Next     *testMessage
	Children []testMessage
	ByName   map[string]*testMessage
}

func TestCheckFieldsFindsAGatedFieldAtAnyDepth(t *testing.T) {
	for name, test := range map[string]struct {
		message testMessage
		opensAt Version
	}{
		"ungated": {testMessage{Plain: 1, Next: &testMessage{}, ByName: map[string]*testMessage{"a": nil}}, 0},
		"field":   {testMessage{Second: 1}, 2},
		"pointer": {testMessage{Next: &testMessage{Next: &testMessage{Second: 1}}}, 2},
		"slice":   {testMessage{Second: 1, Children: []testMessage{{}, {Third: []byte{}}}}, 3},
		"map":     {testMessage{ByName: map[string]*testMessage{"a": {Third: []byte{1}}}}, 3},
	} {
		for clusterVersion := range Version(5) {
			err := CheckFields(&test.message, clusterVersion)
			if isRefused := clusterVersion < test.opensAt; (err != nil) != isRefused || isRefused && !status.Is(err, status.Conflict) {
				t.Errorf("%s: CheckFields() at version %d = %v, expected a conflict below version %d", name, clusterVersion, err, test.opensAt)
			}
		}
	}
}

func TestCheckFieldsPanicsAtAnInvalidTag(t *testing.T) {
	for name, value := range map[string]any{
		"undefined gate": struct {
			Field int `json:"field,omitzero" gate:"test.undefined"`
		}{},
		"always encoded": struct {
			Field int `json:"field" gate:"test.second"`
		}{},
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if recover() == nil {
					t.Error("CheckFields() returned, expected a panic")
				}
			}()
			_ = CheckFields(value, Baseline)
		})
	}
}

func TestCheckSupportNamesTheRemedy(t *testing.T) {
	release := Release{Versions: Range{2, 3}, Build: "v9"}
	for clusterVersion, expected := range map[Version]string{1: "finalize", 2: "", 3: "", 4: "v9 supports cluster version 2 to 3, but the cluster has version 4"} {
		if err := release.CheckSupport(clusterVersion); (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("CheckSupport(%d) = %v, expected %q", clusterVersion, err, expected)
		}
	}
}
