package inflate

import (
	"bytes"
	"errors"
	"io"
	"sync"

	"github.com/klauspost/compress/flate"
)

type decoder struct {
	input  bytes.Reader
	stream io.ReadCloser
}

var decoderPool = sync.Pool{New: func() any { return &decoder{stream: flate.NewReader(nil)} }}

func (d *decoder) release() {
	d.input.Reset(nil)
	decoderPool.Put(d)
}

// decodeStream decodes the stream that starts input into output, and returns the input after it.
func (d *decoder) decodeStream(output, input []byte) (content, rest []byte, err error) {
	d.input.Reset(input)
	err = d.stream.(flate.Resetter).Reset(&d.input, nil)
	size := 0
	for count := 0; err == nil && size < len(output); size += count {
		count, err = d.stream.Read(output[size:])
	}
	if err == nil {
		var count int
		if count, err = d.stream.Read(make([]byte, 1)); count > 0 {
			return nil, nil, ErrShortBuffer
		}
	}
	if !errors.Is(err, io.EOF) {
		return nil, nil, errCorrupt
	}
	return output[:size], input[len(input)-d.input.Len():], nil
}
