package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/base/bufferpool"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

func encodeFrames(frames ...frame) []byte {
	var encoded []byte
	for _, f := range frames {
		encoded = append(appendHeader(encoded, &f), f.payload...)
	}
	return encoded
}

func TestHelloEncoding(t *testing.T) {
	localHello := hello{class: classMessages, id: 0x0102, address: "a:1", channel: "c", clusterVersion: 6}
	localHello.release = version.Release{Versions: version.Range{Min: 5, Max: 7}, Build: "v"}
	encoded := encodeFrames(frame{kind: frameHello, payload: encodeHello(localHello)})
	expected := "\x1e\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00\x00\x00" + "\x04\x02\x02\x01\x00\x00\x00\x00\x00\x00" +
		"\x05\x00\x00\x00\x07\x00\x00\x00\x06\x00\x00\x00\x03a:1\x01c\x01v"
	if string(encoded) != expected {
		t.Fatalf("hello frame = %q, expected %q", encoded, expected)
	}
	if decoded, err := readHello(bytes.NewReader(encoded)); err != nil || decoded != localHello {
		t.Fatalf("readHello() = %+v, %v, expected %+v", decoded, err, localHello)
	}
	encoded[headerBytes] = 1
	if _, err := readHello(bytes.NewReader(encoded)); !errors.Is(err, errOtherRelease) {
		t.Fatalf("readHello() of version 1 = %v, expected %v", err, errOtherRelease)
	}
}

func TestOversizedFrameIsRefusedBeforeItsPayload(t *testing.T) {
	for kind := range frameOtherCluster + 2 {
		header := append(binary.LittleEndian.AppendUint32(nil, MaxPayloadBytes+1), byte(kind), 0, 0, 0, 0, 0, 0, 0, 0)
		if _, err := readHeader(bytes.NewReader(header), new([headerBytes]byte)); err == nil {
			t.Errorf("readHeader accepted an oversized frame of kind %d", kind)
		}
	}
}

// FuzzFrames feeds bytes to both ends of a connection. Whatever they are, every
// call must end, every handler must return and the request budget must be refunded.
func FuzzFrames(f *testing.F) {
	f.Add(encodeFrames(
		frame{kind: frameRequest, id: 1, payload: append(appendRequestPrefix(nil, requestHeader{timeout: time.Second}, "test.echo"), "data"...)},
		frame{kind: frameRequest, id: 2, payload: append(appendRequestPrefix(nil, requestHeader{}, "test.sleep"), `{"Duration":1000000}`...)},
		frame{kind: frameRequest, id: 3, payload: appendRequestPrefix(nil, requestHeader{}, "test.stream")},
		frame{kind: frameCredit, id: 3, payload: []byte{0, 0, 4, 0}},
		frame{kind: frameCancel, id: 2}, frame{kind: framePing}, frame{kind: frameMessage, payload: []byte("m")}))
	f.Add(encodeFrames(
		frame{kind: frameData, id: 2, payload: []byte("data")}, frame{kind: frameResponse, id: 2}, frame{kind: framePong},
		frame{kind: frameError, id: 1, payload: encodeError(io.EOF)}, frame{kind: frameUnknownMethod, id: 1},
		frame{kind: frameOtherCluster, id: 1, payload: make([]byte, 8)}))
	f.Add(encodeFrames(frame{kind: frameHello, payload: encodeHello(hello{id: 1, address: "a:1"})}))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = readHello(bytes.NewReader(data))
		synctest.Test(t, func(t *testing.T) {
			network := &testNetwork{Network: simnet.New(1), t: t, secret: security.GenerateSecret()}
			node := network.startNode(1, "n1")
			node.HandleMessages("", func(cluster.NodeID, []byte) {})
			streamMethod.Handle(node.Transport, func(_ context.Context, _ cluster.NodeID, request *blob, w io.Writer) error {
				_, err := w.Write(request.data)
				return err
			})
			incoming := newConnection(node.Transport, route{}, false)
			incoming.close(incoming.readFrames(bytes.NewReader(data)))

			outgoing := newConnection(node.Transport, route{}, true)
			call, stream := &pendingCall{done: make(chan struct{})}, &streamReader{readable: make(chan struct{}, 1)}
			for _, pending := range []*pendingCall{call, {stream: stream}} {
				_, err := outgoing.registerCall(pending, bufferpool.Get(0))
				require.NoError(t, err)
			}
			outgoing.close(outgoing.readFrames(bytes.NewReader(data)))
			<-call.done
			if streamed, _ := io.ReadAll(stream); len(streamed) > len(data) {
				t.Fatalf("the stream has %d bytes from an input of %d", len(streamed), len(data))
			}

			require.NoError(t, node.Close())
			if charged := node.requestBytes.Load(); charged != 0 {
				t.Fatalf("requestBytes = %d, expected 0", charged)
			}
		})
	})
}
