package controller

import (
	"fmt"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/roles/placement"
)

const (
	// minBrokenLinkAge excludes the last heartbeat of a node that stops.
	minBrokenLinkAge = 2 * time.Second
	// A new leader needs up to linkConfirmationDelay to confirm the broken links that its predecessor knew.
	linkConfirmationDelay = 15 * time.Second
)

// A stalled link is broken once a check of it has failed while its peer sent every heartbeat.
// So a node that is down, paused or restarting breaks no link.

// updateBrokenLinksLocked sets c.unreachablePeers from c.report. The caller holds the mutex.
func (l *liveness) updateBrokenLinksLocked(c *contact, heartbeatInterval time.Duration) {
	previous := c.unreachablePeers
	if c.unreachablePeers = nil; c.report == nil {
		return
	}
	for _, link := range c.report.StalledLinks {
		peer, checkStart := l.contacts[link.Peer], time.Now().Add(-link.FailedCheckAge)
		if peer == nil || !peer.isUp() {
			continue
		}
		if slices.Contains(previous, link.Peer) || link.Age >= minBrokenLinkAge && link.FailedCheckAge > 0 &&
			peer.punctualSince.Before(checkStart) && peer.lastHeard.After(checkStart) && !l.isOverdueLocked(peer, heartbeatInterval) {
			c.unreachablePeers = append(c.unreachablePeers, link.Peer)
		}
	}
}

// mayHaveBrokenLinkLocked reports whether c has a stalled link that an earlier leader may have confirmed. The caller holds the mutex.
func (l *liveness) mayHaveBrokenLinkLocked(c *contact) bool {
	age := time.Since(l.start)
	return age < linkConfirmationDelay && slices.ContainsFunc(c.report.StalledLinks, func(link cluster.StalledLink) bool {
		peer := l.contacts[link.Peer]
		return link.Age > age && peer != nil && peer.isUp() && !slices.Contains(c.unreachablePeers, link.Peer)
	})
}

// visitBrokenLinksLocked calls visit for each broken link between two running nodes. The caller holds the mutex.
func (l *liveness) visitBrokenLinksLocked(current *state, visit func(from cluster.NodeID, link cluster.StalledLink)) {
	isRunning := func(id cluster.NodeID) bool {
		return current.nodes[id] != nil && l.contacts[id].isUp() && l.contacts[id].getReport(current.nodes[id]) != nil
	}
	for id, c := range l.contacts {
		if len(c.unreachablePeers) == 0 || !isRunning(id) {
			continue
		}
		for _, link := range c.report.StalledLinks {
			if slices.Contains(c.unreachablePeers, link.Peer) && isRunning(link.Peer) {
				visit(id, link)
			}
		}
	}
}

// listBrokenLinksLocked is listBrokenLinks for a caller that holds the mutex.
func (l *liveness) listBrokenLinksLocked(current *state) placement.BrokenLinks {
	links := placement.BrokenLinks{}
	l.visitBrokenLinksLocked(current, func(from cluster.NodeID, link cluster.StalledLink) { links.AddLink(from, link.Peer, link.Age) })
	return links
}

func (l *liveness) listBrokenLinks(current *state) placement.BrokenLinks {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.listBrokenLinksLocked(current)
}

// describeBrokenLinks returns a sentence about the broken links, after a space, or "". It names the link whose ends have the most.
func (l *liveness) describeBrokenLinks(current *state) string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	links := l.listBrokenLinksLocked(current)
	var example string
	var totalCount, maxEndCount int
	l.visitBrokenLinksLocked(current, func(from cluster.NodeID, link cluster.StalledLink) {
		text := fmt.Sprintf(" Node %s cannot connect to %s, although both are running", current.clusterMap.GetNodeName(from), current.clusterMap.GetNodeName(link.Peer))
		if endCount := len(links[from]) + len(links[link.Peer]); endCount > maxEndCount || endCount == maxEndCount && text < example {
			example, maxEndCount = text, endCount
		}
		totalCount++
	})
	switch totalCount {
	case 0:
		return ""
	case 1:
		return example + "."
	}
	return fmt.Sprintf("%s; %d links are broken.", example, totalCount)
}
