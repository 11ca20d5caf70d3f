package cluster

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"slices"

	"github.com/klauspost/compress/flate"

	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/base/version"
)

// maxDeltaBytes bounds a decompressed Delta. A whole map of 1,000 nodes is under 1 MiB.
const maxDeltaBytes = 64 << 20

// Delta holds what differs between an earlier map and the map with Version.
// Nodes and partitions never disappear from a map, so it only adds and replaces.
type Delta struct {
	Version               uint64               `json:"version"`
	ProvisionalVersion    uint64               `json:"provisional_version,omitempty"`
	ClusterVersion        version.Version      `json:"cluster_version,omitempty"`
	InitialMatcherVersion int                  `json:"initial_matcher_version,omitempty"`
	Settings              settings.Committed   `json:"settings,omitzero"`
	IngestRules           settings.IngestRules `json:"ingest_rules,omitzero"`
	Nodes                 []Node               `json:"nodes,omitempty"`
	// Partitions is sorted by ID.
	Partitions []Partition `json:"partitions,omitempty"`
	// Slots replaces Map.Slots unless it is empty.
	Slots []SlotAssignment `json:"slots,omitempty"`
}

// Apply returns the map that results from delta. It does not modify m.
func (m *Map) Apply(delta Delta) (*Map, error) {
	next := *m
	next.Version, next.ProvisionalVersion, next.InitialMatcherVersion = delta.Version, delta.ProvisionalVersion, delta.InitialMatcherVersion
	next.ClusterVersion, next.Settings, next.IngestRules = delta.ClusterVersion, delta.Settings, delta.IngestRules
	if len(delta.Nodes) > 0 {
		// The stable sort keeps the node of delta in front of the one that it replaces.
		next.Nodes = slices.Concat(delta.Nodes, m.Nodes)
		slices.SortStableFunc(next.Nodes, func(first, second Node) int { return cmp.Compare(first.ID, second.ID) })
		next.Nodes = slices.CompactFunc(next.Nodes, func(first, second Node) bool { return first.ID == second.ID })
	}
	if len(delta.Partitions) > 0 {
		next.Partitions = slices.Clone(m.Partitions)
	}
	for _, partition := range delta.Partitions {
		switch index := int(partition.ID); {
		case index < len(next.Partitions):
			next.Partitions[index] = partition
		case index == len(next.Partitions):
			next.Partitions = append(next.Partitions, partition)
		default:
			return nil, fmt.Errorf("map delta adds partition %d to %d partitions", partition.ID, len(next.Partitions))
		}
	}
	if len(delta.Slots) > 0 {
		next.Slots = delta.Slots
	}
	return &next, nil
}

// EncodeDelta returns delta as JSON, compressed with DEFLATE.
func EncodeDelta(delta Delta) ([]byte, error) {
	var buffer bytes.Buffer
	writer, err := flate.NewWriter(&buffer, flate.DefaultCompression)
	if err == nil {
		err = cmp.Or(json.NewEncoder(writer).Encode(delta), writer.Close())
	}
	return buffer.Bytes(), err
}

// DecodeDelta reverses EncodeDelta.
func DecodeDelta(data []byte) (Delta, error) {
	var delta Delta
	if err := json.NewDecoder(io.LimitReader(flate.NewReader(bytes.NewReader(data)), maxDeltaBytes)).Decode(&delta); err != nil {
		return Delta{}, fmt.Errorf("decode map delta: %w", err)
	}
	return delta, nil
}
