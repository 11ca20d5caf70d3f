package otlp

import (
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
)

// Rendering a nested value again after each duplicate key takes time that is exponential in the depth.
func TestDuplicateKeysAtEveryDepthRenderInLinearTime(t *testing.T) {
	var list []byte
	expected := "{}"
	for range 60 {
		key := wire.AppendBytes(nil, 1, "k")
		nested := wire.AppendBytes(key, 2, wire.AppendBytes(nil, int(record.MapValue), list))
		list, expected = wire.AppendBytes(wire.AppendBytes(nil, 1, nested), 1, key), `{"k":[`+expected+`,null]}`
	}
	if actual := string(AppendAttributesJSON(nil, list)); actual != expected {
		t.Errorf("AppendAttributesJSON = %s, expected %s", actual, expected)
	}
}
