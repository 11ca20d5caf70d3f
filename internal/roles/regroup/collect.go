package regroup

import (
	"encoding/binary"
	"io"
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

// collectedSlice holds the messages of a slice. The slices of one stream share their symbols.
type collectedSlice struct {
	symbols *[][]byte
	blocks  [][]byte
}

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
	result := new(collectResult)
	for linkShard, location := range request.Joins {
		if err := t.collectJoin(linkShard, location); err != nil {
			result.JoinFailures = append(result.JoinFailures, asFailure(location.Joiner, err))
		}
	}
	errs := make([]error, len(t.Sources))
	var collectedBytes atomic.Int64
	if len(request.RowShards)+len(request.ExtraRowShards) > 0 {
		platform.RunConcurrently(len(errs), len(errs), func(index int) {
			node := t.Sources[index]
			rowShards := t.selectUncollected(node, slices.Concat(request.RowShards, request.ExtraRowShards[node]))
			if len(rowShards) > 0 && !slices.Contains(request.OmittedSources, node) {
				errs[index] = t.collectSlices(node, request.Relay, rowShards, &collectedBytes)
			}
		})
	}
	for index, err := range errs {
		if err != nil {
			result.SourceFailures = append(result.SourceFailures, asFailure(t.Sources[index], err))
		}
	}
	return result, nil
}

// selectUncollected deletes those of rowShards whose slice of source the node has.
func (a *attempt) selectUncollected(source cluster.NodeID, rowShards []uint32) []uint32 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.DeleteFunc(rowShards, func(rowShard uint32) bool { return a.collectedSlices[sliceKey{source, rowShard}].blocks != nil })
}

// collectSlices adds the slices of source for rowShards, while collectedBytes stays within the limit of the slices of a source.
// relay is collectRequest.Relay.
func (t *task) collectSlices(source, relay cluster.NodeID, rowShards []uint32, collectedBytes *atomic.Int64) error {
	sender, request := source, &streamRequest{Round: t.Round, RowShards: rowShards, IsDelimited: true}
	if relay != 0 {
		sender, request.Source = relay, source
	}
	stream, err := t.openStream(slicesMethod, sender, request)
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
			t.collectedSlices[sliceKey{source, rowShard}] = collectedSlice{&symbols, blocks}
			t.mutex.Unlock()
		}
	}
	return err
}

func (a *attempt) findSlice(key sliceKey) (found collectedSlice, isCollected bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	found, isCollected = a.collectedSlices[key]
	return found, isCollected
}

// releaseSlices follows the build of rowShard. An abandoned build keeps them, because the run that has overtaken it can be lost.
func (a *attempt) releaseSlices(rowShard uint32) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, source := range a.Sources {
		delete(a.collectedSlices, sliceKey{source, rowShard})
	}
}
