package codec

import (
	"encoding/binary"
	"fmt"
)

// EncodeEnvelope returns magic, the little-endian checksum of body, and body.
func EncodeEnvelope(magic string, body []byte) []byte {
	return append(binary.LittleEndian.AppendUint32([]byte(magic), ComputeChecksum(body)), body...)
}

// DecodeEnvelope reverses EncodeEnvelope. The result aliases data.
func DecodeEnvelope(magic string, data []byte) ([]byte, error) {
	headerBytes := len(magic) + ChecksumBytes
	if len(data) < headerBytes || string(data[:len(magic)]) != magic || binary.LittleEndian.Uint32(data[len(magic):]) != ComputeChecksum(data[headerBytes:]) {
		return nil, fmt.Errorf("the file of %d bytes is damaged or does not start with %q", len(data), magic)
	}
	return data[headerBytes:], nil
}
