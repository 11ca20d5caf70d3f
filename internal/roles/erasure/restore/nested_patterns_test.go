package restore

import (
	"errors"
	"regexp"
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/ledgertest"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestAdoptionBelowClusterVersion3KeepsAWidenedPattern(t *testing.T) {
	const uuidPattern = "[0-9a-f]{8}-[0-9a-f]{4}-[0-9a-f]{4}-[0-9a-f]{4}-[0-9a-f]{12}"
	rules, _, err := subject.DefaultRules().Extend(subject.Rules{Keys: []subject.KeyRule{{Key: "user.id", ValuePattern: uuidPattern}}})
	require.NoError(t, err)
	ledgertest.RunOnEmptyLedger(t, func(r *ledger.Replica, tx *control.Tx) error {
		if err := ledgertest.UpdateLedger(r, tx, func(w *ledger.Writer) error {
			return errors.Join(w.AppendRuleChange(rules, []string{"user.id"}), w.AppendGap(0))
		}); err != nil {
			return err
		}
		delta := tombstone.Delta{After: 1, Through: 1}
		for _, rule := range []subject.KeyRule{
			{ValuePattern: "[0-9]{8}"}, {Aliases: []string{"rider.id"}}, {ValuePattern: "r-[0-9]+"}, {Aliases: []string{"passenger.id"}}, {ValuePattern: "p-[0-9]+"},
		} {
			rule.Key = "user.id"
			if rules, _, err = rules.Extend(subject.Rules{Keys: []subject.KeyRule{rule}}); err != nil {
				return err
			}
			delta.Through++
			delta.RuleChanges = append(delta.RuleChanges, tombstone.RuleChange{Sequence: delta.Through, Rules: rules})
		}
		prepareError := omitRepeatedPatterns(tx, &delta)
		_, applyError := (&Recoverer{Components: ledger.Components{Ledger: r}}).applyGapEntries(tx, &delta)
		adopted, err := ledger.ReadRuleState(tx)
		pattern := regexp.MustCompile("^(?:" + adopted.Rules.Keys[0].ValuePattern + ")$")
		for value, expected := range map[string]bool{"3f2a9c0d-51e7-4b68-8a3f-2a9c0d51e7b6": true, "48213007": true, "r-1": true, "p-1": true, "ada": false} {
			if pattern.MatchString(value) != expected {
				t.Errorf("%s matches %s: %t, expected %t", pattern, value, !expected, expected)
			}
		}
		return errors.Join(prepareError, applyError, err)
	})
}

func TestAdoptionBelowClusterVersion3WidensALongPattern(t *testing.T) {
	newRules := func(pattern string) subject.Rules {
		return subject.Rules{Keys: []subject.KeyRule{{Key: "user.id", ValuePattern: pattern}}}
	}
	rules, _, err := subject.DefaultRules().Extend(newRules(strings.Repeat("[0-9a-f]", 75)))
	require.NoError(t, err)
	widened, _, err := rules.Extend(newRules("[0-9]{8}"))
	require.NoError(t, err)
	var violation error
	ledgertest.RunOnEmptyLedger(t, func(r *ledger.Replica, tx *control.Tx) error {
		delta := tombstone.Delta{After: 1, Through: 2, RuleChanges: []tombstone.RuleChange{{Sequence: 2, Rules: widened}}}
		err := ledgertest.UpdateLedger(r, tx, func(w *ledger.Writer) error {
			return errors.Join(w.AppendRuleChange(rules, []string{"user.id"}), w.AppendGap(0))
		})
		if err = errors.Join(err, omitRepeatedPatterns(tx, &delta)); err == nil {
			_, violation = (&Recoverer{Components: ledger.Components{Ledger: r}}).applyGapEntries(tx, &delta)
		}
		return err
	})
	require.ExpectFailure(t, "below cluster version 3, a merge doubles a widened value pattern", violation)
}
