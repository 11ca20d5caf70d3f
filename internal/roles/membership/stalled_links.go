package membership

import (
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
)

// maxReportedLinkCount bounds a heartbeat during the outage of a zone.
const maxReportedLinkCount = 32

// listStalledLinks returns the stalled links for a heartbeat, those to nodes that are down last.
// It ends the checks of the nodes that have left the cluster.
func (a *Agent) listStalledLinks() []cluster.StalledLink {
	var toUpNodes, toDownNodes []cluster.StalledLink
	for _, link := range a.transport.ListStalledLinks() {
		switch node := a.Map().FindNode(link.Peer); {
		case node == nil || node.Decommissioned:
			a.transport.RemoveStall(link.Peer)
		case a.IsDown(link.Peer):
			toDownNodes = append(toDownNodes, link)
		default:
			toUpNodes = append(toUpNodes, link)
		}
	}
	// The order is stable, so that the same links are reported each time.
	slices.SortFunc(toUpNodes, cluster.StalledLink.Compare)
	slices.SortFunc(toDownNodes, cluster.StalledLink.Compare)
	links := slices.Concat(toUpNodes, toDownNodes)
	return links[:min(len(links), maxReportedLinkCount)]
}
