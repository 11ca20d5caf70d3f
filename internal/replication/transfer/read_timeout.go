package transfer

import (
	"errors"
	"io"
	"time"
)

// ErrReadTimeout is the cause of a copy whose source has sent nothing for SourceReplica.ReadTimeout.
var ErrReadTimeout = errors.New("the source sends nothing")

// timedStream closes its stream when one Read has waited for timeout. The time between two reads does not count.
type timedStream struct {
	io.ReadCloser
	timeout time.Duration
}

func (s timedStream) Read(buffer []byte) (int, error) {
	timer := time.AfterFunc(s.timeout, func() { _ = s.Close() })
	byteCount, err := s.ReadCloser.Read(buffer)
	if !timer.Stop() {
		return byteCount, ErrReadTimeout
	}
	return byteCount, err
}
