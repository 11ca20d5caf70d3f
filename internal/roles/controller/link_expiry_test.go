package controller

import (
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
)

func TestDroppedRoundWaitsForEverySpillAndStorageReplica(t *testing.T) {
	type reports = map[cluster.Epoch]cluster.ReplicaReport
	clusterMap := &cluster.Map{Partitions: []cluster.Partition{{Log: []cluster.Replica{{Epoch: 1}}, Storage: []cluster.Replica{{Epoch: 2}}}}}
	l := new(leadership)
	for index, step := range []struct {
		name     string
		reports  reports
		expected layout.Round
	}{
		{"the spill has regrouped rows", reports{1: {DroppedThrough: 9}, 2: {DroppedThrough: 10}}, 0},
		{"the storage replica is down", reports{1: {DroppedThrough: 10}}, 0},
		{"both have dropped the first round", reports{1: {DroppedThrough: 10}, 2: {DroppedThrough: 10}}, 1},
		{"the storage replica lags", reports{1: {DroppedThrough: 30}, 2: {DroppedThrough: 29}}, 1},
		{"the storage replica is destroyed", reports{1: {DroppedThrough: 30}, 2: {Destroyed: true}}, 3},
	} {
		l.advanceDroppedRound(clusterMap, &layout.Layout{Committed: layout.Round(index + 1), Frontier: []logpos.Offset{logpos.Offset(uint64(index+1) * 10)}}, step.reports)
		if l.droppedRound != step.expected {
			t.Fatalf("%s: droppedRound is %d, expected %d", step.name, l.droppedRound, step.expected)
		}
	}
}
