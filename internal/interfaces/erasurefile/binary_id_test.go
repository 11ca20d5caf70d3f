package erasurefile

import (
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
)

func TestBytesOfAUUIDAreOneScalar(t *testing.T) {
	var elements []byte
	for _, element := range []byte("\x7c\x9e\x66\x79\x74\x25\x40\xde\x94\x4b\xe0\x7f\xc1\xf9\x0a\xe7") {
		elements = wire.AppendBytes(elements, 1, wire.AppendScalar(nil, int(record.IntValue), wire.Varint, uint64(element)))
	}
	var actual []string
	forEachScalar(attributePath{path: "session_id"}, record.ParseValue(wire.AppendBytes(nil, int(record.ArrayValue), elements)), func(_ attributePath, value record.Value) {
		actual = append(actual, formatScalar(value))
	})
	if expected := []string{"7c9e6679-7425-40de-944b-e07fc1f90ae7"}; !slices.Equal(actual, expected) {
		t.Errorf("the scalars are %q, expected %q", actual, expected)
	}
}
