package regroup

import (
	"encoding/binary"
	"io"
	"maps"
	"net"
	"slices"
	"sync/atomic"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
)

type sliceKey struct {
	source   cluster.NodeID
	rowShard uint32
}

// collectedSlice holds the messages of a slice. All slices of one source have the same symbols.
type collectedSlice struct{ symbols, blocks [][]byte }

// newMessageReader returns the stream of the messages of sections.
func newMessageReader(sections ...[][]byte) io.Reader {
	var buffers net.Buffers
	for _, message := range slices.Concat(sections...) {
		buffers = append(buffers, binary.LittleEndian.AppendUint32(nil, uint32(len(message))), message)
	}
	return &buffers
}

// collectInputs copies what it can. A build reads the rest from the node that has produced it.
func (t *task) collectInputs(request *collectRequest) (*collectResult, error) {
	if _, err := t.host.Layouts.WaitForLayout(t.ctx, request.Version); err != nil {
		return nil, err
	}
	nodes := slices.Compact(slices.Sorted(slices.Values(slices.Concat(t.Sources, slices.Collect(maps.Keys(request.LinkShards))))))
	errs := make([]error, len(nodes))
	var collectedBytes atomic.Int64
	platform.RunConcurrently(len(nodes), len(nodes), func(index int) {
		node := nodes[index]
		rowShards := slices.Concat(request.RowShards, request.ExtraRowShards[node])
		if len(rowShards) > 0 && slices.Contains(t.Sources, node) && !slices.Contains(request.OmittedSources, node) {
			errs[index] = t.collectSlices(node, rowShards, &collectedBytes)
		}
		for _, linkShard := range request.LinkShards[node] {
			if errs[index] == nil {
				errs[index] = t.collectLinkRows(node, linkShard)
			}
		}
	})
	result := new(collectResult)
	for index, err := range errs {
		if err != nil {
			result.FailedNodes = append(result.FailedNodes, nodes[index])
		}
	}
	return result, nil
}

func (t *task) collectLinkRows(joiner cluster.NodeID, linkShard uint32) error {
	messages, err := t.fetchLinkRows(t.Round, linkShard, []cluster.NodeID{joiner})
	if err == nil {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.linkRows[linkShard] = messages
	}
	return err
}

// collectSlices adds the slices of source for rowShards, while collectedBytes stays within the limit of the slices of a source.
func (t *task) collectSlices(source cluster.NodeID, rowShards []uint32, collectedBytes *atomic.Int64) error {
	stream, err := t.openStream(slicesMethod, source, &streamRequest{Round: t.Round, RowShards: rowShards, IsDelimited: true})
	if err != nil {
		return err
	}
	defer stream.Close()
	readSection := func() (messages [][]byte) {
		messages, err = stream.readSection()
		for _, message := range messages {
			collectedBytes.Add(int64(len(message)))
		}
		return messages
	}
	symbols := readSection()
	for _, rowShard := range rowShards {
		if err != nil || collectedBytes.Load() > maxSliceExpansion*t.host.maxWeight {
			return err
		}
		if blocks := append(readSection(), nil); err == nil {
			t.mutex.Lock()
			t.collectedSlices[sliceKey{source, rowShard}] = collectedSlice{symbols, blocks}
			t.mutex.Unlock()
		}
	}
	return err
}

// takeSlice removes a collected slice. A node builds a shard at most once.
func (a *attempt) takeSlice(key sliceKey) (taken collectedSlice, isCollected bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	taken, isCollected = a.collectedSlices[key]
	delete(a.collectedSlices, key)
	return taken, isCollected
}
