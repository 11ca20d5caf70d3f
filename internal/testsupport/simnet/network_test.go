package simnet

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

type fixture struct {
	network                *Network
	clientHost, serverHost *Host
	client, server         net.Conn
}

func runWithConnection(t *testing.T, test func(*testing.T, fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := fixture{network: New(1)}
		f.clientHost, f.serverHost = f.network.AddHost("client"), f.network.AddHost("server")
		listener, err := f.serverHost.Listen(t.Context(), ":0")
		expectError(t, err, nil)
		f.client, err = f.clientHost.Dial(t.Context(), listener.Addr().String())
		expectError(t, err, nil)
		f.server, err = listener.Accept()
		expectError(t, err, nil)
		test(t, f)
	})
}

func expectError(t *testing.T, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error is %v, expected %v", actual, expected)
	}
}

func readByte(endpoint net.Conn) error {
	_ = endpoint.SetReadDeadline(time.Now().Add(time.Second))
	_, err := endpoint.Read(make([]byte, 1))
	return err
}

func writeByte(endpoint net.Conn) error {
	_, err := endpoint.Write([]byte{1})
	return err
}

func dialServer(f fixture) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_, err := f.clientHost.Dial(ctx, f.server.LocalAddr().String())
	return err
}

func TestStreamSurvivesPartitionsInOrder(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f fixture) {
		expected := make([]byte, 10*BufferBytes+17)
		_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
		go func() {
			_, _ = f.client.Write(expected)
			_ = f.client.Close()
		}()
		go func() {
			time.Sleep(time.Millisecond)
			f.network.Isolate("client")
			time.Sleep(time.Minute)
			f.network.Heal()
		}()
		start := time.Now()
		actual, err := io.ReadAll(f.server)
		expectError(t, err, nil)
		if !bytes.Equal(actual, expected) || time.Since(start) < time.Minute {
			t.Fatalf("read %d of %d bytes in %v", len(actual), len(expected), time.Since(start))
		}
	})
}

func TestBlockStallsOneDirection(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f fixture) {
		f.network.Block("client", "server")
		expectError(t, errors.Join(writeByte(f.client), writeByte(f.server), readByte(f.client)), nil)
		expectError(t, readByte(f.server), os.ErrDeadlineExceeded)
		expectError(t, dialServer(f), context.DeadlineExceeded)
		f.network.Heal()
		expectError(t, readByte(f.server), nil)
	})
}

func TestCrashIsSilentUntilReboot(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f fixture) {
		f.serverHost.Crash()
		expectError(t, writeByte(f.server), syscall.ECONNRESET)
		expectError(t, f.server.Close(), nil)
		expectError(t, readByte(f.client), os.ErrDeadlineExceeded)
		expectError(t, dialServer(f), context.DeadlineExceeded)
		f.network.AddHost("server")
		expectError(t, readByte(f.client), syscall.ECONNRESET)
		expectError(t, dialServer(f), syscall.ECONNREFUSED)
	})
}

func TestResetReachesPeer(t *testing.T) {
	for name, reset := range map[string]func(fixture){
		"kill":  func(f fixture) { f.serverHost.Kill() },
		"reset": func(f fixture) { f.network.ResetConnections("server") },
		"linger": func(f fixture) {
			_ = f.server.(*connection).SetLinger(0)
			_ = f.server.Close()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithConnection(t, func(t *testing.T, f fixture) {
				reset(f)
				expectError(t, readByte(f.client), syscall.ECONNRESET)
			})
		})
	}
}

func TestWriteToClosedPeerFails(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f fixture) {
		expectError(t, f.server.Close(), nil)
		_, err := f.client.Write(make([]byte, 2*BufferBytes))
		expectError(t, err, syscall.EPIPE)
	})
}

func TestPausedHostBuffersButDoesNotRead(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f fixture) {
		f.serverHost.Pause()
		expectError(t, errors.Join(dialServer(f), writeByte(f.client)), nil)
		expectError(t, readByte(f.server), os.ErrDeadlineExceeded)
		f.serverHost.Resume()
		expectError(t, readByte(f.server), nil)
	})
}
