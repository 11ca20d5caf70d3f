package transport

import (
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"github.com/torvik/tombline/internal/base/bufferpool"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/version"
)

const (
	// protocolVersion no longer changes: a version.Gate guards each later addition.
	protocolVersion = 4
	headerBytes     = 13

	// MaxPayloadBytes bounds an encoded request, response or message. It leaves
	// room for an incompressible OTLP request of 64 MiB.
	MaxPayloadBytes = 96 << 20
	// maxChunkBytes bounds a data frame, so that streams take turns on a connection.
	maxChunkBytes = 128 << 10
	maxHelloBytes = 4 << 10
)

// frameKind values are part of the wire format.
type frameKind uint8

const (
	frameHello frameKind = iota + 1
	framePing
	framePong
	frameMessage
	frameRequest
	frameCancel
	frameCredit
	frameData
	frameResponse
	frameError
	frameUnknownMethod
	frameOtherCluster
)

// trafficClass values are part of the wire format.
type trafficClass uint8

const (
	classCalls trafficClass = iota
	// classBulk carries streams and large requests.
	classBulk
	classMessages
)

type frameHeader struct {
	length int
	kind   frameKind
	// id identifies a call or a stream within its connection.
	id uint64
}

// frame is a queued outgoing frame.
type frame struct {
	kind    frameKind
	id      uint64
	payload []byte
	// buffer, if not nil, backs payload and is released after the write.
	buffer *bufferpool.Buffer
	// tail continues payload in a frame that is being sent.
	tail [][]byte
}

func (f *frame) countPayloadBytes() int {
	byteCount := len(f.payload)
	for _, part := range f.tail {
		byteCount += len(part)
	}
	return byteCount
}

func appendHeader(dst []byte, f *frame) []byte {
	dst = binary.LittleEndian.AppendUint32(dst, uint32(f.countPayloadBytes()))
	dst = append(dst, byte(f.kind))
	return binary.LittleEndian.AppendUint64(dst, f.id)
}

// readHeader reads a header into scratch and checks its length against its kind.
func readHeader(reader io.Reader, scratch *[headerBytes]byte) (frameHeader, error) {
	if _, err := io.ReadFull(reader, scratch[:]); err != nil {
		return frameHeader{}, err
	}
	length, kind := binary.LittleEndian.Uint32(scratch[:]), frameKind(scratch[4])
	var maxLength uint32
	switch kind {
	case framePing, framePong, frameCancel, frameUnknownMethod:
	case frameCredit:
		maxLength = 4
	case frameOtherCluster:
		maxLength = 8
	case frameHello:
		maxLength = maxHelloBytes
	case frameData:
		maxLength = maxChunkBytes
	case frameMessage, frameRequest, frameResponse, frameError:
		maxLength = MaxPayloadBytes
	default:
		return frameHeader{}, fmt.Errorf("%w: unknown frame kind %d", errProtocol, kind)
	}
	if length > maxLength {
		return frameHeader{}, fmt.Errorf("%w: frame of kind %d has length %d, maximum %d", errProtocol, kind, length, maxLength)
	}
	return frameHeader{length: int(length), kind: kind, id: binary.LittleEndian.Uint64(scratch[5:])}, nil
}

// hello is the first frame in each direction.
type hello struct {
	class   trafficClass
	id      cluster.NodeID
	address string
	channel string
	release version.Release
	// clusterVersion is 0 until the node knows that of its cluster.
	clusterVersion version.Version
}

func encodeHello(h hello) []byte {
	encoded := binary.LittleEndian.AppendUint64([]byte{protocolVersion, byte(h.class)}, uint64(h.id))
	for _, number := range []version.Version{h.release.Versions.Min, h.release.Versions.Max, h.clusterVersion} {
		encoded = binary.LittleEndian.AppendUint32(encoded, uint32(number))
	}
	return appendString(appendString(appendString(encoded, h.address), h.channel), h.release.Build)
}

func decodeHello(data []byte) (hello, error) {
	if len(data) > 0 && data[0] != protocolVersion {
		return hello{}, fmt.Errorf("%w: the peer has protocol version %d, expected %d: stop every node and start all with one binary",
			errOtherRelease, data[0], protocolVersion)
	}
	if len(data) < 22 || trafficClass(data[1]) > classMessages {
		return hello{}, fmt.Errorf("%w: hello frame is malformed", errProtocol)
	}
	address, rest, err := cutString(data[22:])
	if err != nil {
		return hello{}, err
	}
	channel, rest, err := cutString(rest)
	if err != nil {
		return hello{}, err
	}
	build, _, err := cutString(rest)
	readVersion := func(offset int) version.Version { return version.Version(binary.LittleEndian.Uint32(data[offset:])) }
	return hello{
		class: trafficClass(data[1]), id: cluster.NodeID(binary.LittleEndian.Uint64(data[2:])), address: string(address), channel: string(channel),
		release: version.Release{Versions: version.Range{Min: readVersion(10), Max: readVersion(14)}, Build: string(build)}, clusterVersion: readVersion(18),
	}, err
}

// requestHeader precedes the method name of a request. A member that is 0 is absent.
type requestHeader struct {
	timeout        time.Duration
	clusterID      uint64
	clusterVersion version.Version
}

const requestHeaderBytes = 20

// appendRequestPrefix starts the payload of a request.
func appendRequestPrefix(dst []byte, header requestHeader, name string) []byte {
	dst = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, uint64(header.timeout)), header.clusterID)
	return appendString(binary.LittleEndian.AppendUint32(dst, uint32(header.clusterVersion)), name)
}

func decodeRequest(payload []byte) (header requestHeader, name, body []byte, err error) {
	if len(payload) < requestHeaderBytes {
		return header, nil, nil, fmt.Errorf("%w: request has %d bytes, expected at least %d", errProtocol, len(payload), requestHeaderBytes)
	}
	name, body, err = cutString(payload[requestHeaderBytes:])
	return requestHeader{
		timeout: time.Duration(binary.LittleEndian.Uint64(payload)), clusterID: binary.LittleEndian.Uint64(payload[8:]),
		clusterVersion: version.Version(binary.LittleEndian.Uint32(payload[16:])),
	}, name, body, err
}

func appendString(dst []byte, value string) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(value))), value...)
}

func cutString(data []byte) (value, rest []byte, err error) {
	length, prefixLength := binary.Uvarint(data)
	if prefixLength <= 0 || length > uint64(len(data)-prefixLength) {
		return nil, nil, fmt.Errorf("%w: truncated string", errProtocol)
	}
	data = data[prefixLength:]
	return data[:length], data[length:], nil
}
