package catalog

import (
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/roles/placement"
)

func TestCopiesSpreadOverTheZonesAgainAfterAnOutage(t *testing.T) {
	for _, copyCount := range []int{2, 3} {
		for _, hasTraffic := range []bool{false, true} {
			m := newModel(t, 3*copyCount, copyCount)
			m.CopyCount = copyCount
			setFirstZone := func(condition placement.NodeCondition) {
				for _, node := range m.Nodes {
					if node.Zone == "zone-0" {
						node.NodeCondition = condition
					}
				}
			}
			m.runRound(largeRound)
			setFirstZone(placement.NodeCondition{Down: true, Lost: true})
			m.settle()
			during := m.runRound(largeRound)
			if count, _ := m.countUnhealthy(); count != 0 {
				t.Fatalf("%d shards are under-replicated after the rebuild, expected 0", count)
			}

			setFirstZone(upCondition)
			if count, _ := m.countUnhealthy(); count == 0 {
				t.Fatal("no shard is under-replicated, although zone-0 could take a copy of each")
			}
			if hasTraffic {
				if m.runRound(largeRound).ID == during.ID {
					t.Fatal("a round has used the window without zone-0")
				}
			} else {
				m.Uptime += time.Minute
				m.RegroupedThrough = m.Uptime
			}
			m.settle()
			m.countMaxPartners(true)
			if count, _ := m.countUnhealthy(); count != 0 || len(m.Layout.Windows[0].Shards[layout.RowShard][0].Holders) != copyCount {
				t.Fatalf("%d shards are under-replicated, expected 0, and %d holders of each", count, copyCount)
			}
		}
	}
}
