package expression

import (
	"encoding/binary"
	"math"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestNegativeZeroIsInTheGroupOfZero(t *testing.T) {
	const doubleValueTag = 4<<3 | 1
	for scope, expectedGroupCount := range map[Scope]int{ScopeDisplayed: 1, ScopeLogLabel: 2} {
		grouper := NewGrouper(record.Logs, Grouping{GroupBy: []Key{{Name: "delay", Scope: scope}}})
		grouper.BeginPage()
		for _, value := range []float64{0, math.Copysign(0, -1)} {
			anyValue := binary.LittleEndian.AppendUint64([]byte{doubleValueTag}, math.Float64bits(value))
			attributes := wire.AppendBytes(nil, 1, wire.AppendBytes(wire.AppendBytes(nil, 1, "delay"), 2, anyValue))
			require.NoError(t, grouper.AddRows(&record.Row{Signal: record.Logs, Attributes: attributes}, 1))
		}
		groups, err := DecodeGroups(&grouper.Groups, 1)
		require.NoError(t, err)
		if len(groups) != expectedGroupCount {
			t.Errorf("the scope %q has the groups %v, expected %d", scope, groups, expectedGroupCount)
		}
	}
}
