package catalog

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/base/cluster"
)

// zoneState is what decides whether the copies of a shard can be in more zones.
type zoneState struct {
	*Input
	// hash changes with the zone of any node.
	hash uint64
	// openZones lists the zones with a stable node that accepts shards. "" stands for a node without a zone.
	openZones []string
}

// sharedZones caches, for the zoneState with hash, the distinct sets of zones of the shards that have two holders in one.
type sharedZones struct {
	hash uint64
	// windowHash is like hash for only the nodes of the window, so a node that joins the cluster leaves it unchanged.
	windowHash uint64
	sets       [][]string
}

func newZoneState(input *Input) zoneState {
	z := zoneState{Input: input}
	for id, node := range input.Nodes {
		z.hash ^= xxh3.HashStringSeed(node.Zone, uint64(id))
		if node.Stable && node.acceptsShards() && !slices.Contains(z.openZones, node.Zone) {
			z.openZones = append(z.openZones, node.Zone)
		}
	}
	return z
}

// separateZones returns the first of ids in each zone, and the others. Nodes without a zone share none.
func (i *Input) separateZones(ids []cluster.NodeID) (firstIDs, repeatedIDs []cluster.NodeID) {
	for index, id := range ids {
		zone := i.getNode(id).Zone
		if zone != "" && slices.ContainsFunc(ids[:index], func(other cluster.NodeID) bool { return i.getNode(other).Zone == zone }) {
			repeatedIDs = append(repeatedIDs, id)
		} else {
			firstIDs = append(firstIDs, id)
		}
	}
	return firstIDs, repeatedIDs
}

// listSharedZones returns the sorted zones of ids if those are fewer than CopyCount and two of ids share one, else nil.
func (i *Input) listSharedZones(ids []cluster.NodeID) (zones []string) {
	firstIDs, repeatedIDs := i.separateZones(ids)
	if len(repeatedIDs) == 0 || len(firstIDs) >= i.CopyCount {
		return nil
	}
	for _, id := range firstIDs {
		zones = append(zones, i.getNode(id).Zone)
	}
	slices.Sort(zones)
	return zones
}

func (z zoneState) hasFurtherZone(zones []string) bool {
	return zones != nil && slices.ContainsFunc(z.openZones, func(zone string) bool { return zone == "" || !slices.Contains(zones, zone) })
}

// lacksZone reports whether two of ids share a zone although a node in another one could take a copy.
func (z zoneState) lacksZone(ids []cluster.NodeID) bool {
	return z.hasFurtherZone(z.listSharedZones(ids))
}

// hasShardLackingZone reports whether lacksZone is true for the holders of any shard of window.
func (z zoneState) hasShardLackingZone(window *encodedWindow) bool {
	cached := window.sharedZones.Load()
	if cached == nil || cached.hash != z.hash {
		earlier := cached
		cached = &sharedZones{hash: z.hash}
		for _, id := range window.nodes {
			cached.windowHash ^= xxh3.HashStringSeed(z.getNode(id).Zone, uint64(id))
		}
		if earlier != nil && earlier.windowHash == cached.windowHash {
			cached.sets = earlier.sets
		} else {
			cached.sets = z.listSharedZoneSets(window)
		}
		window.sharedZones.Store(cached)
	}
	return !window.IsEmpty() && slices.ContainsFunc(cached.sets, z.hasFurtherZone)
}

func (i *Input) listSharedZoneSets(window *encodedWindow) (sets [][]string) {
	for _, shard := range window.AllShards() {
		zones := i.listSharedZones(shard.Holders)
		if zones != nil && !slices.ContainsFunc(sets, func(other []string) bool { return slices.Equal(zones, other) }) {
			sets = append(sets, zones)
		}
	}
	return sets
}

// hasOpenWindowLackingZone reports whether new rows would be stored in fewer zones than they can be.
func (i *Input) hasOpenWindowLackingZone() bool {
	return i.Layout.FindOpenWindow() != nil && newZoneState(i).hasShardLackingZone(i.Layout.encoded[len(i.Layout.encoded)-1])
}
