package simulator

import (
	"bytes"
	"compress/gzip"
	"context"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
)

// auditingTransport carries the requests of all clients and tells the audits about them.
type auditingTransport struct {
	*simulation
	next http.RoundTripper
}

// newHTTPClient returns a client on a new host, which stops with the simulation.
func (s *simulation) newHTTPClient(hostName string) *http.Client {
	host := s.Network.AddHost(hostName)
	context.AfterFunc(s.Ctx, host.Kill)
	transport := &http.Transport{
		DialContext:         func(ctx context.Context, _, address string) (net.Conn, error) { return host.Dial(ctx, address) },
		MaxIdleConnsPerHost: 8,
	}
	return &http.Client{Transport: auditingTransport{simulation: s, next: transport}}
}

// RoundTrip sends a request for a machine that does not exist to a random one.
func (t auditingTransport) RoundTrip(original *http.Request) (*http.Response, error) {
	request := original.Clone(original.Context())
	request.Host = "localhost" // A node with Options.Dev refuses other names.
	machines := t.ListMachines()
	if !slices.ContainsFunc(machines, func(m *Machine) bool { return m.Name == request.URL.Hostname() }) {
		request.URL.Host = machines[platform.RandomUint64()%uint64(len(machines))].Name + httpPort
	}
	var body []byte
	if request.Body != nil && request.Body != http.NoBody {
		body, _ = io.ReadAll(request.Body) // Every body is in memory.
		request.Body = io.NopCloser(bytes.NewReader(body))
	}
	if err := t.checkLedgerReservation(request, body); err != nil {
		return nil, err
	}
	if request.URL.Path == "/api/v1/erasures" {
		for _, value := range subjectPattern.FindAll(body, -1) {
			t.RecordErasureRequest(string(value))
		}
	}

	response, err := t.next.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if signal, isIngest := record.ParseSignal(strings.TrimPrefix(request.URL.Path, "/v1/")); isIngest && response.StatusCode == http.StatusOK {
		if request.Header.Get("Content-Encoding") == "gzip" {
			reader, _ := gzip.NewReader(bytes.NewReader(body)) // The node has decompressed it too.
			body, _ = io.ReadAll(reader)
		}
		if request.Header.Get("Content-Type") == "application/json" {
			body, _ = otlp.ConvertJSON(signal, body) // The node has converted it too.
		}
		t.recordAcknowledgement(signal, body, response.Header.Get("Tombline-Position"))
	}
	response.Body = auditedBody{ReadCloser: response.Body, simulation: t.simulation, source: request.URL}
	return response, nil
}

// auditedBody checks bytes when they arrive, which every client waits for without delay.
type auditedBody struct {
	io.ReadCloser
	simulation *simulation
	source     *url.URL
}

func (b auditedBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.ReadCloser.Read(buffer)
	b.simulation.checkNoErasedValue(b.source, buffer[:byteCount])
	return byteCount, err
}
