package controller

import (
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
)

func TestAdoptionNoticesARecoveryOfLostControllers(t *testing.T) {
	for _, lostThrough := range []logpos.Offset{0, 50} {
		recovered, lost, _ := newRecoveredState(t)
		lost = commitDraft(t, lost, func(d *mapBuilder) {
			d.Partitions = []cluster.Partition{lost.clusterMap.Partitions[0]}
			d.Partitions[0].LostThrough = lostThrough
		})
		commitDraft(t, recovered, func(d *mapBuilder) {
			if d.mergeMap(lost.clusterMap); d.adoptsLoss() != (lostThrough > 0) {
				t.Errorf("adoptsLoss() = %t with LostThrough %d", d.adoptsLoss(), lostThrough)
			}
		})
	}
}
