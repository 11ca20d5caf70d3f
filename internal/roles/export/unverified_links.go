package export

import (
	"errors"
	"slices"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// During the scan of the upgrade, the search for a late link reads only the values that count for the last link horizon.
// A store keeps the earlier records of that trace. An export has no rounds, so it can neither keep nor remove them.

var errUnverifiedLink = errors.New("during the scan of an upgrade, an erased subject has named the trace of a row that is older than link_horizon: create the export again after that scan")

// checkUnverifiedLink returns errUnverifiedLink if row, which view erases, precedes the link horizon
// of a tombstone with OmitsEarlierRounds, and nothing else erases it. row.Subjects must be set.
func (e *localExport) checkUnverifiedLink(view *tombstone.View, row record.Row) error {
	if !row.CanLink() {
		return nil
	}
	links, err := view.FindLinks(view.Digester().DigestTrace(&row.TraceID))
	if err != nil || !slices.ContainsFunc(links, func(found tombstone.Link) bool {
		if !found.OmitsEarlierRounds {
			return false
		}
		config := &e.manager.config
		linkAge := max(config.GetUptime()-found.SettledThrough, 0)
		return row.Time < uint64(max(e.manager.env.Now().Add(-linkAge-config.LinkHorizon.Get()).UnixNano(), 0))
	}) {
		return err
	}
	if sequence, err := view.SkipUnverifiedLinks().CheckRow(&row); sequence != 0 || err != nil {
		return err
	}
	return errUnverifiedLink
}
