package regroup

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/segment/split"
)

// sliceReader is a split.SliceReader that can continue with the slices of another shard, if those have the same symbols.
type sliceReader struct {
	*split.SliceReader
	inputs []struct{ io.Reader }
	// symbols has the collectedSlice.symbols of each input.
	symbols []*[][]byte
}

// sliceInput is the rows of one build.
type sliceInput struct {
	attempt *attempt
	reader  *sliceReader
	// streams has the sources whose slices were not collected.
	streams  []peerStream
	rowCount int64
}

func (a *attempt) getMaxLargeBytes() int {
	if a.IsSmallest {
		return math.MaxInt
	}
	return min(build.MaxLargeValueBytes, int(a.host.maxWeight))
}

// openSlices returns an input whose close the caller must call. Among 400 nodes, decoding the symbols of
// all sources takes a tenth of the time of a round, so the builds from collected slices pass their reader on.
func (t *task) openSlices(request *buildRequest) (_ *sliceInput, err error) {
	input := &sliceInput{attempt: t.attempt}
	defer func() {
		if err != nil {
			input.close()
		}
	}()
	var wholeReaders, blockReaders []io.Reader
	var symbols []*[][]byte
	for _, node := range t.Sources {
		if slices.Contains(request.OmittedSources, node) {
			continue
		}
		if collected, isCollected := t.findSlice(sliceKey{node, request.Shard.Index}); isCollected {
			wholeReaders, blockReaders = append(wholeReaders, newMessageReader(*collected.symbols, collected.blocks)), append(blockReaders, newMessageReader(collected.blocks))
			symbols = append(symbols, collected.symbols)
			continue
		}
		stream, err := t.openStream(slicesMethod, node, &streamRequest{Round: t.Round, RowShards: []uint32{request.Shard.Index}})
		if err != nil {
			return nil, err
		}
		wholeReaders, input.streams = append(wholeReaders, stream), append(input.streams, stream)
	}
	if len(input.streams) == 0 {
		if input.reader = t.idleReader.Swap(nil); input.reader != nil && slices.Equal(input.reader.symbols, symbols) {
			input.reader.setInputs(blockReaders)
			return input, nil
		}
	}
	input.reader, err = newSliceReader(wholeReaders, t.getMaxLargeBytes())
	input.reader.symbols = symbols
	return input, err
}

func newSliceReader(readers []io.Reader, maxLargeBytes int) (r *sliceReader, err error) {
	r = &sliceReader{inputs: make([]struct{ io.Reader }, len(readers))}
	r.setInputs(readers)
	streams := make([]io.Reader, len(readers))
	for index := range streams {
		streams[index] = &r.inputs[index]
	}
	if r.SliceReader, err = split.NewSliceReader(streams, maxLargeBytes); errors.Is(err, build.ErrTooManyLargeValues) {
		err = fmt.Errorf("%w: its resources, scopes and names above 4 KiB exceed %d bytes", errTooLarge, maxLargeBytes)
	}
	return r, err
}

func (r *sliceReader) setInputs(readers []io.Reader) {
	for index, reader := range readers {
		r.inputs[index].Reader = reader
	}
}

// fill is split.SliceReader.Fill. It must not be called after isComplete.
func (s *sliceInput) fill(builder *build.Builder, maxBytes int) (isComplete bool, err error) {
	previousCount := s.reader.RowCount()
	isComplete, err = s.reader.Fill(builder, maxBytes)
	s.rowCount += s.reader.RowCount() - previousCount
	for index := 0; isComplete && err == nil && index < len(s.streams); index++ {
		err = s.streams[index].readEnd()
	}
	if isComplete && len(s.streams) == 0 {
		s.attempt.idleReader.Store(s.reader)
	}
	return isComplete, err
}

func (s *sliceInput) close() {
	for _, stream := range s.streams {
		stream.Close()
	}
}
