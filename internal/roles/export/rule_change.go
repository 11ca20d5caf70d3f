package export

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/links/discovery"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// The rows of an export lack the owners that a later rule gives them. Only a stored naming record then links
// them: the store that removes it derives a link tombstone, which reaches the export.

// maxExpiryMargin allows for the lag of an uptime, and for the scrub that derives a link.
const maxExpiryMargin = time.Hour

var errOlderRules = errors.New("the export precedes a change of the matching rules, and retention is removing the records by which erasures would find its linked rows: create it again")

var errIncompleteOwners = errors.New("the export has run during the scan of an upgrade, and retention is removing the records by which erasures would find its linked rows: create it again with a later start_time, or after that scan")

// checkOwnerRulesLocked returns errOlderRules or errIncompleteOwners if retention may remove the only
// evidence of a link of a row of p. The caller holds the lock of p, which is examined.
func (e *localExport) checkOwnerRulesLocked(p *part) error {
	retention := min(e.manager.config.Retention.Get(), cmp.Or(e.minRetention, settings.Unlimited))
	mayExpire := func(arrival *time.Duration) bool {
		return arrival != nil && retention != 0 && e.manager.config.GetUptime() >= *arrival+retention-min(retention/10, maxExpiryMargin)
	}
	switch {
	case p.filter == nil || !p.filter.hasTraces():
		return nil
	case p.stamp.Rules > e.ownerRules && mayExpire(e.oldestArrival):
		return errOlderRules
	case mayExpire(e.getIncompleteArrival()):
		return errIncompleteOwners
	}
	return nil
}

func (e *localExport) getIncompleteArrival() *time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.incompleteArrival
}

// updateIncompleteArrival precedes the writing of the rows whose owners resolver has set.
func (e *localExport) updateIncompleteArrival(resolver discovery.OwnerResolver) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if arrival, isIncomplete := resolver.GetIncompleteArrival(); isIncomplete {
		e.incompleteArrival = &arrival
	}
}

var errOutdatedValue = errors.New("the export precedes a change of the matching rules after which one of its rows no longer names a person, so erasures would miss that row: create it again")

// checkKeptRows returns errOutdatedValue if one of rows has lost owners in removeUnlinkedOwners for a value that
// the rules of view no longer read. Once the link rows of its trace have expired, no link tombstone replaces them.
func (e *localExport) checkKeptRows(view *tombstone.View, rows []record.Row) error {
	if e.ownerRules == view.Stamp().Rules {
		return nil
	}
	earlierMatcher, err := view.MatcherAt(e.ownerRules)
	if err != nil {
		return err
	}
	earlierGroups, groups := earlierMatcher.KeyGroups(), view.Matcher().KeyGroups()
	var earlierNamed, named []record.Owner
	for index := range rows {
		row := &rows[index]
		if !row.CanLink() {
			continue
		}
		if earlierNamed = earlierMatcher.AppendNamedSubjects(earlierNamed[:0], row); len(earlierNamed) == 0 {
			continue
		}
		named = view.Matcher().AppendNamedSubjects(named[:0], row)
		isNoLongerKept := func(owner record.Owner) bool {
			return earlierGroups.KeepsRecord(earlierNamed, owner.Key, earlierGroups.FindProtection(row.Owners, owner.Key)) &&
				!groups.KeepsRecord(named, owner.Key, groups.FindProtection(row.Owners, owner.Key))
		}
		if isNoLongerKept(record.Owner{Key: link.PersonKey}) || slices.ContainsFunc(earlierNamed, isNoLongerKept) {
			return errOutdatedValue
		}
	}
	return nil
}
