package catalog

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/layout"
)

// docs/internals/format/layout.md describes the encoding of a window.
const (
	windowFormatVersion = 2
	minShardBytes       = 5
)

// encodedWindow is a window with its encoding and a summary of its placement.
type encodedWindow struct {
	*layout.Window
	data []byte
	hash uint64
	// counts lacks what depends on the state of the nodes.
	counts client.ShardCounts
	// nodes lists the holders and the joining nodes.
	nodes []cluster.NodeID
	// The holder counts are those of the shards that are not lost.
	minHolderCount, maxHolderCount int
	hasJoining                     bool
	sharedZones                    atomic.Pointer[sharedZones]
	irregularShards                atomic.Pointer[irregularShards]
}

func encodeWindow(window *layout.Window) []byte {
	var nodes []cluster.NodeID
	for _, shard := range window.AllShards() {
		nodes = append(append(nodes, shard.Holders...), shard.Joining...)
	}
	slices.Sort(nodes)
	nodes = slices.Compact(nodes)

	data := []byte{windowFormatVersion, codec.EncodeBool(window.IsClosed), codec.EncodeBool(window.HasExpiredLinks)}
	appendNumbers := func(numbers ...uint64) {
		for _, number := range numbers {
			data = binary.AppendUvarint(data, number)
		}
	}
	appendNumbers(uint64(window.ID), uint64(window.Version), uint64(window.After), uint64(window.Through),
		uint64(window.OldestArrival), uint64(window.NewestArrival), uint64(window.FirstRoundArrival), uint64(window.OpenedAt),
		uint64(window.RoundCount), uint64(window.RowCount), uint64(window.OldestUnixTime), uint64(window.NewestUnixTime), uint64(len(nodes)))
	for _, node := range nodes {
		appendNumbers(uint64(node))
	}
	for _, shards := range window.Shards {
		appendNumbers(uint64(len(shards)))
		for _, shard := range shards {
			appendNumbers(uint64(codec.EncodeBool(shard.IsLost)), uint64(window.Version-shard.Version), uint64(shard.SizeBytes))
			for _, listed := range [][]cluster.NodeID{shard.Holders, shard.Joining} {
				appendNumbers(uint64(len(listed)))
				for _, node := range listed {
					index, _ := slices.BinarySearch(nodes, node)
					appendNumbers(uint64(index))
				}
			}
		}
	}
	return data
}

// decodeWindow reverses encodeWindow. The result keeps data.
func decodeWindow(data []byte) (*encodedWindow, error) {
	d := &codec.Decoder{Data: data}
	version := d.ReadUint8()
	if version < 1 || version > windowFormatVersion {
		return nil, fmt.Errorf("a window has format version %d, expected 1 to %d", version, windowFormatVersion)
	}
	window := &encodedWindow{data: data, hash: xxh3.Hash(data), minHolderCount: math.MaxInt, Window: &layout.Window{
		IsClosed: d.ReadUint8() != 0, HasExpiredLinks: d.ReadUint8() != 0,
		ID: layout.WindowID(d.ReadUvarint()), Version: layout.Version(d.ReadUvarint()),
		After: layout.Round(d.ReadUvarint()), Through: layout.Round(d.ReadUvarint()),
		OldestArrival: time.Duration(d.ReadUvarint()), NewestArrival: time.Duration(d.ReadUvarint()),
		FirstRoundArrival: time.Duration(d.ReadUvarint()), OpenedAt: time.Duration(d.ReadUvarint()),
		RoundCount: int64(d.ReadUvarint()), RowCount: int64(d.ReadUvarint()),
	}}
	if version > 1 {
		window.OldestUnixTime, window.NewestUnixTime = int64(d.ReadUvarint()), int64(d.ReadUvarint())
	}
	window.nodes = make([]cluster.NodeID, d.ReadCount(len(d.Data)))
	for index := range window.nodes {
		window.nodes[index] = cluster.NodeID(d.ReadUvarint())
	}
	readNodes := func() (listed []cluster.NodeID) {
		if count := d.ReadCount(len(window.nodes)); count > 0 {
			listed = make([]cluster.NodeID, count)
		}
		for index := range listed {
			listed[index] = window.nodes[d.ReadCount(len(window.nodes)-1)]
			if slices.Contains(listed[:index], listed[index]) {
				d.Fail()
			}
		}
		return listed
	}
	for kind := range window.Shards {
		window.Shards[kind] = make([]layout.Shard, d.ReadCount(len(d.Data)/minShardBytes))
		for index := range window.Shards[kind] {
			shard := layout.Shard{
				IsLost: d.ReadUint8() != 0, Version: window.Version - layout.Version(d.ReadUvarint()), SizeBytes: int64(d.ReadUvarint()),
				Holders: readNodes(), Joining: readNodes(),
			}
			window.Shards[kind][index] = shard
			window.counts.ShardCount++
			if shard.IsLost {
				window.counts.LostCount++
			} else {
				window.counts.SizeBytes += shard.SizeBytes
				window.minHolderCount, window.maxHolderCount = min(window.minHolderCount, len(shard.Holders)), max(window.maxHolderCount, len(shard.Holders))
				window.hasJoining = window.hasJoining || len(shard.Joining) > 0
			}
		}
	}
	if d.Failed || len(d.Data) > 0 {
		return nil, fmt.Errorf("the encoding of window %d (%d bytes) is invalid", window.ID, len(data))
	}
	return window, nil
}
