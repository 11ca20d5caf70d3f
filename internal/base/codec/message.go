package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

// messageStepBytes is how much ReadMessage allocates ahead of the bytes that it has read.
const messageStepBytes = 4 << 20

// WriteMessage writes the length of message as 4 little-endian bytes, and then message.
func WriteMessage(w io.Writer, message []byte) error {
	_, err := w.Write(binary.LittleEndian.AppendUint32(nil, uint32(len(message))))
	if err == nil && len(message) > 0 {
		_, err = w.Write(message)
	}
	return err
}

// ReadMessage reads what WriteMessage wrote into the memory of buffer. The end of r is never io.EOF.
func ReadMessage(r io.Reader, buffer []byte) ([]byte, error) {
	buffer = slices.Grow(buffer[:0], 4)[:4]
	_, err := io.ReadFull(r, buffer)
	size := int(binary.LittleEndian.Uint32(buffer))
	for buffer = buffer[:0]; err == nil && len(buffer) < size; {
		start, count := len(buffer), min(size-len(buffer), len(buffer)+messageStepBytes)
		buffer = slices.Grow(buffer, count)[:start+count]
		_, err = io.ReadFull(r, buffer[start:])
	}
	if errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("read a message: %w", io.ErrUnexpectedEOF)
	}
	return buffer, err
}
