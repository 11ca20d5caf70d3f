package membership

import (
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
)

func TestEachRotationReachesEveryWitness(t *testing.T) {
	peers := []cluster.Peer{{ID: 100, IsController: true}}
	for witnessCount := range 30 {
		for firstGeneration := range uint64(30) {
			isReached := map[cluster.NodeID]bool{}
			for step := range uint64(witnessRotationLength) {
				selected := selectWitnesses(peers, firstGeneration+step)
				if len(selected) < min(witnessCount, minWitnessCount) || len(selected) > max(witnessCount/3, minWitnessCount) {
					t.Fatalf("a generation goes to %d of %d witnesses", len(selected), witnessCount)
				}
				for _, id := range selected {
					isReached[id] = true
				}
			}
			if len(isReached) != witnessCount || isReached[peers[0].ID] {
				t.Fatalf("the rotation from generation %d reaches %v, expected %d witnesses", firstGeneration, isReached, witnessCount)
			}
		}
		peers = append(peers, cluster.Peer{ID: cluster.NodeID(witnessCount + 1), IsWitness: true})
	}
}
