package ledger

import (
	"cmp"
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/audit"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// AppendRuleChange makes rules, which added probes to changedKeys, the next entry.
func (w *Writer) AppendRuleChange(rules subject.Rules, changedKeys []string) error {
	if err := w.FlushChunk(); err != nil {
		return err
	}
	version := w.State.Head.Sequence + 1
	w.State.Head = watermark.Stamp{Sequence: version, Rules: version}
	w.Rules.Rules, w.Rules.Versions = rules, append(w.Rules.Versions, version)
	for _, key := range changedKeys {
		w.Rules.KeyVersions[key] = version
	}
	return errors.Join(
		WriteValue(w.Tx, []byte(RulesKey), w.Rules),
		w.WriteDelta(tombstone.Delta{After: version - 1, Through: version, RuleChanges: []tombstone.RuleChange{{Sequence: version, Rules: rules}}}),
	)
}

// ApplyAddRules applies Commands.AddRules.
func (r *Replica) ApplyAddRules(tx *control.Tx, request *RulesRequest) (*client.RuleSet, error) {
	writer, err := NewWriter(tx)
	if err != nil {
		return nil, err
	}
	if writer.State.IsRestoring {
		return nil, ErrRestoring
	}
	if request.RuleVersion != nil && *request.RuleVersion != writer.State.Head.Rules {
		return nil, status.Errorf(status.Conflict, "the rules have version %d, expected %d", writer.State.Head.Rules, *request.RuleVersion)
	}
	extended, changedKeys, err := writer.Rules.Rules.Extend(request.Addition)
	if err != nil {
		return nil, err
	}
	if len(changedKeys) > 0 {
		event := audit.Event{
			Action: audit.ActionChangeRules, Caller: request.Caller, Target: strconv.FormatUint(uint64(writer.State.Head.Sequence+1), 10),
			Details: map[string]string{"changed_keys": strings.Join(changedKeys, ",")},
		}
		if err := errors.Join(writer.AppendRuleChange(extended, changedKeys), r.Commit(writer), audit.Append(tx, event)); err != nil {
			return nil, err
		}
	}
	return ReadRuleSet(tx)
}

// ReadKeyGroups returns the key groups of the current rules.
func ReadKeyGroups(reader control.Reader) (link.KeyGroups, error) {
	rules, err := ReadRuleState(reader)
	return rules.Rules.ComputeKeyGroups(), err
}

// RuleState is the value of RulesKey.
type RuleState struct {
	Rules subject.Rules `json:"rules"`
	// Versions lists the sequence of every rule change.
	Versions []logpos.Sequence `json:"versions"`
	// KeyVersions holds the newest version that added probes to each key.
	KeyVersions map[string]logpos.Sequence `json:"key_versions"`
	// KeyTimes holds a time, in Unix nanoseconds, after which the arriving records have their links under the newest version of
	// each key through linkState.Discovered. KeyUptimes holds that instant as an uptime until a discovery has passed it.
	KeyTimes   map[string]int64         `json:"key_times,omitempty"`
	KeyUptimes map[string]time.Duration `json:"key_uptimes,omitempty"`
	// KeyHorizons holds the link horizon that each of those times includes, or 0.
	KeyHorizons map[string]time.Duration `json:"key_horizons,omitempty"`
}

// ReadRuleState returns the value of RulesKey, or the initial rules before the first change.
func ReadRuleState(reader control.Reader) (RuleState, error) {
	var rules RuleState
	found, err := ReadValue(reader, []byte(RulesKey), &rules)
	if !found && err == nil {
		rules.KeyVersions = map[string]logpos.Sequence{}
		rules.Rules, err = readInitialRules(reader)
	}
	return rules, err
}

// ReadRuleSet returns the current rules with their versions.
func ReadRuleSet(reader control.Reader) (*client.RuleSet, error) {
	state, stateError := ReadState(reader)
	rules, err := ReadRuleState(reader)
	return &client.RuleSet{Rules: rules.Rules, Version: uint64(state.Head.Rules), BackfilledVersion: uint64(state.Completed.Rules)}, cmp.Or(stateError, err)
}

// RulesRequest is the request of Commands.AddRules.
type RulesRequest struct {
	Addition subject.Rules `json:"addition"`
	Caller   string        `json:"caller"`
	// RuleVersion is the version against which the spellings of Addition were resolved. It is nil in a logged command of an earlier release.
	RuleVersion *logpos.Sequence `json:"rule_version,omitempty"`
}

// HasKeyChangeAfter reports whether a rule change with a sequence above after has changed a key.
func (r *RuleState) HasKeyChangeAfter(after logpos.Sequence) bool {
	for _, version := range r.KeyVersions {
		if version > after {
			return true
		}
	}
	return false
}
