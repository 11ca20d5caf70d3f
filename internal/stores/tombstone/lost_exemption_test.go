package tombstone

import (
	"testing"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestExemptionOfLostControllersKeepsRowsUntilItsAdoption(t *testing.T) {
	const identifier, recoverySequence = "0c9f1a52-7b1e-4d57-9a35-5f2e8c41d6b0", 1 << 50
	empty, _ := eraseRiders(t, "55500009")
	set := empty.set
	lost, _, err := subject.DefaultRules().Extend(subject.Rules{ExemptKeys: []string{"trip.id"}})
	require.NoError(t, err)
	digests, err := empty.Matcher().ListCoveringDigests("user.id", identifier)
	require.NoError(t, err)
	delta := Delta{After: 1, Through: recoverySequence, RuleChanges: []RuleChange{{2, lost}, {recoverySequence, subject.DefaultRules()}}}
	for _, digest := range digests {
		delta.Tombstones = append(delta.Tombstones, Tombstone{3, digest})
	}
	require.NoError(t, set.Apply(delta))
	for key, expected := range map[string]logpos.Sequence{"trip.id": 0, "customer.reference": 3} {
		attribute := wire.AppendBytes(wire.AppendBytes(nil, 1, key), 2, wire.AppendBytes(nil, int(record.StringValue), identifier))
		row := &record.Row{Signal: record.Logs, Attributes: wire.AppendBytes(nil, 1, attribute)}
		set.View().Matcher().SetSubjects(row)
		if actual, err := set.View().CheckRow(row); actual != expected || err != nil {
			t.Errorf("CheckRow(%s) = %d, %v, expected %d", key, actual, err, expected)
		}
	}
}
