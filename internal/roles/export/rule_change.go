package export

import (
	"cmp"
	"errors"
	"time"

	"github.com/torvik/tombline/internal/base/settings"
)

// The rows of an export lack the owners that a later rule gives them. Only a stored naming record then links
// them: the store that removes it derives a link tombstone, which reaches the export.

// maxExpiryMargin allows for the lag of an uptime, and for the scrub that derives a link.
const maxExpiryMargin = time.Hour

var errOlderRules = errors.New("the export precedes a change of the matching rules, and retention is removing the records by which erasures would find its linked rows: create it again")

// checkOwnerRulesLocked returns errOlderRules if retention may remove the only evidence of a
// link of a row of p. The caller holds the lock of p, which is examined.
func (e *localExport) checkOwnerRulesLocked(p *part) error {
	retention := min(e.manager.config.Retention.Get(), cmp.Or(e.minRetention, settings.Unlimited))
	if p.stamp.Rules <= e.ownerRules || e.oldestArrival == nil || retention == 0 ||
		e.manager.config.GetUptime() < *e.oldestArrival+retention-min(retention/10, maxExpiryMargin) {
		return nil
	}
	if p.filter == nil || !p.filter.hasTraces() {
		return nil
	}
	return errOlderRules
}
