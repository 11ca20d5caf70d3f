package regroup

import (
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
)

func (d *Driver) getLinkRules() (version logpos.Sequence, isLogged bool) {
	if d.GetLinkRules == nil {
		return 0, true
	}
	return d.GetLinkRules()
}

// checkOutdatedRows reports whether rows above the frontier of current may precede a rule change. Their link rows
// may lack the ninth value of any trace. reachedRules is the rule version if next takes the last of them, else 0.
func (t *term) checkOutdatedRows(current *layout.Layout, next *plan, flushed *flush) (isOutdated bool, reachedRules logpos.Sequence) {
	version, _ := t.getLinkRules()
	if version == 0 || version == current.Rules {
		return false, 0
	}
	if flushed.loggedRules != version {
		return true, 0
	}
	// Under load no round reaches its own flush, so the first one stays the target.
	if t.ruleFlush == nil || t.ruleFlush.loggedRules != version || t.ruleFlush.recoveryCount != flushed.recoveryCount {
		t.ruleFlush = flushed
	}
	for partition, offset := range t.ruleFlush.offsets {
		if !next.reaches(partition, offset) {
			return true, 0
		}
	}
	return true, version
}
