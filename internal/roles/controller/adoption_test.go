package controller

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/roles/placement"
	"github.com/torvik/tombline/internal/testsupport/require"
)

const lateNodeID = 4

// newRecoveredState returns a recovered registry of three nodes, and the registry of the lost
// controllers, which also has lateNodeID with a replica of partition 0 and of new partitions.
func newRecoveredState(t *testing.T) (recovered, lost *state, heard *liveness) {
	survivor, heard := newPlacedState(t, 3)
	joined := commitDraft(t, survivor, func(d *mapBuilder) {
		*d.editNode(lateNodeID) = nodeRecord{Node: cluster.Node{ID: lateNodeID, Roles: cluster.AllRoles}}
		heard.recordJoin(lateNodeID)
		partition := survivor.clusterMap.Partitions[0]
		partition.Storage = append(slices.Clone(partition.Storage), cluster.Replica{Node: lateNodeID, Epoch: d.Header.NextEpoch, State: cluster.ReplicaActive})
		d.Partitions = []cluster.Partition{partition}
		d.Header.NextEpoch++
	})
	service := &Service{env: platform.NewSystemEnv()}
	return commitDraft(t, survivor, func(d *mapBuilder) { service.prepareRecovery(d, 0, "test") }), addPartitions(t, joined, heard, 5), heard
}

func addPartitions(t *testing.T, base *state, heard *liveness, count int) *state {
	plan, err := placement.AddPartitions(heard.buildInput(base, time.Minute), count)
	require.NoError(t, err)
	return commitDraft(t, base, func(d *mapBuilder) { d.setPlan(plan) })
}

// offerMap returns the state after the nodes with ids have each offered the map of source.
func offerMap(t *testing.T, current, source *state, ids ...cluster.NodeID) *state {
	encoded, err := json.Marshal(source.clusterMap)
	require.NoError(t, err)
	for _, id := range ids {
		var offered cluster.Map
		require.NoError(t, json.Unmarshal(encoded, &offered))
		current = commitDraft(t, current, func(d *mapBuilder) {
			d.mergeMap(&offered)
			d.editNode(id).AwaitsAdoption = false
		})
	}
	return current
}

func listEpochs(current *state, id cluster.NodeID) (epochs []cluster.Epoch) {
	for _, consumer := range current.clusterMap.ListConsumers() {
		if consumer.Node == id && consumer.Partition != nil {
			epochs = append(epochs, consumer.Epoch)
		}
	}
	return epochs
}

func TestAdoptionKeepsTheNewestMapAndWaitsForItsNodes(t *testing.T) {
	recovered, lost, _ := newRecoveredState(t)
	current := offerMap(t, offerMap(t, recovered, lost, 1), recovered, 2, 3)
	service := &Service{}
	service.state.Store(current)
	if _, err := service.CountPartitions(); err == nil || current.clusterMap.GetPlacementVersion() != lost.MapVersion {
		t.Fatalf("with an awaited collector, the error is %v and the placement version %d, expected an error and %d", err, current.clusterMap.GetPlacementVersion(), lost.MapVersion)
	}
	current = offerMap(t, current, lost, lateNodeID)
	service.state.Store(current)
	if count, err := service.CountPartitions(); count != 5 || err != nil || current.clusterMap.GetPlacementVersion() <= recovered.MapVersion {
		t.Fatalf("CountPartitions() = %d, %v with adoption %+v, expected 5 and a final map", count, err, current.Adoption)
	}
}

func TestAdoptionKeepsAnAttestation(t *testing.T) {
	recovered, lost, _ := newRecoveredState(t)
	lost = commitDraft(t, lost, func(d *mapBuilder) {
		d.retireNode(3)
		d.editNode(3).AttestedBy = "operator"
	})
	current := commitDraft(t, recovered, func(d *mapBuilder) {
		d.mergeMap(lost.clusterMap)
		if len(d.AdoptedAttestations) != 1 || d.AdoptedAttestations[0].AttestedBy != "operator" {
			t.Errorf("the adopted attestations are %+v, expected that of node 3", d.AdoptedAttestations)
		}
	})
	if verdict := current.nodes[3].getVerdict(); verdict != VerdictDecommission {
		t.Errorf("the verdict of the attested node is %q, expected %q", verdict, VerdictDecommission)
	}
}

func TestUnknownNodeKeepsItsReplicasAfterTheAdoption(t *testing.T) {
	recovered, lost, heard := newRecoveredState(t)
	closed, heldEpochs := offerMap(t, recovered, recovered, 1, 2, 3), listEpochs(lost, lateNodeID)
	if closed.Adoption.IsOpen || closed.checkHeldEpochs(heldEpochs) == nil {
		t.Fatalf("adoption %+v admits epochs %v, expected it closed and a refusal", closed.Adoption, heldEpochs)
	}
	extended := offerMap(t, closed, lost, lateNodeID)
	require.NoError(t, extended.checkHeldEpochs(heldEpochs))
	if epochs := listEpochs(extended, lateNodeID); !slices.Equal(epochs, heldEpochs) {
		t.Errorf("the map assigns epochs %v, expected %v", epochs, heldEpochs)
	}
	if conflicting := offerMap(t, addPartitions(t, closed, heard, 4), lost, lateNodeID); conflicting.checkHeldEpochs(heldEpochs) == nil {
		t.Error("the node may join although another partition has the ID of one that it holds")
	}
}
