package links

import (
	"errors"
	"fmt"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/links/discovery"
)

// A filing, pass or call with up to maxUncheckedCount erasures or links proceeds on any disk.
const maxUncheckedCount = 256

// ErrNoLinkSpace is the cause of a discovery.SourceError that names a node with cluster.Report.IsDiskCritical.
var ErrNoLinkSpace = errors.New("the remaining disk reserve is kept for the control log, not for further links")

// checkLinkSpace fails if a pass or call must not bring its link tombstones or retained links to linkCount. A node
// that cannot store the ledger serves no read, and full controllers cannot commit the commands that free space.
func (s *Searcher) checkLinkSpace(linkCount int) error {
	id := s.Controller.FindNodeWithCriticalDisk(cluster.AllRoles...)
	if id == 0 || linkCount <= maxUncheckedCount {
		return nil
	}
	return &discovery.SourceError{
		Consumer: cluster.Consumer{Kind: cluster.ConsumerIndex, Node: id},
		Cause:    fmt.Errorf("node %s: %w", s.Controller.Map().GetNodeName(id), ErrNoLinkSpace),
	}
}

// CheckFilingSpace fails if the controllers have no space for erasureCount erasures at once.
func (s *Searcher) CheckFilingSpace(erasureCount int) error {
	id := s.Controller.FindNodeWithCriticalDisk(cluster.RoleController)
	if id == 0 || erasureCount <= maxUncheckedCount {
		return nil
	}
	return status.Errorf(status.Unavailable, "the controller %s has nearly used up its disk reserve: the request has %d erasures, expected at most %d until it has space",
		s.Controller.Map().GetNodeName(id), erasureCount, maxUncheckedCount)
}

// checkCallSpace is checkLinkSpace for the call of a store, which keeps its links and repeats it.
func (s *Searcher) checkCallSpace(linkCount int) error {
	if err := s.checkLinkSpace(linkCount); err != nil {
		return status.Errorf(status.Unavailable, "%v", err)
	}
	return nil
}
