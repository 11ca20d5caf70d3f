// Package client is the Go client of Tombline. Client calls the HTTP API,
// Sender delivers OTLP batches with retries, and Buffer keeps batches on disk
// until they are acknowledged.
//
// A batch keeps one ingest ID through every retry, failover and restart, so the
// cluster stores it once.
package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/torvik/tombline/internal/base/codec"
)

// DefaultURL is the HTTP address of the first node of "tombline dev".
const DefaultURL = "http://127.0.0.1:4318"

const (
	// maxErrorBodyBytes bounds the part of an error response that is read.
	maxErrorBodyBytes = 64 << 10
	// maxIdleConnectionsPerHost lets concurrent callers keep their connections.
	maxIdleConnectionsPerHost = 1024
)

// Config configures a Client.
type Config struct {
	// URL is the base URL of any node. The default is DefaultURL.
	URL string
	// Token is sent as a bearer token unless it is empty.
	Token string
	// CAFile is a PEM file that replaces the system's root certificates.
	CAFile string
	// HTTPClient replaces the default client. CAFile is then ignored. Neither follows redirects.
	HTTPClient *http.Client
	// IdleTimeout fails a call whose node neither accepts nor sends data for so long. The default is 2 minutes.
	IdleTimeout time.Duration
}

// Client calls the HTTP API of one node. It is safe for concurrent use.
type Client struct {
	baseURL     string
	token       string
	httpClient  *http.Client
	idleTimeout time.Duration
}

// New returns a Client for config. It opens no connection.
func New(config Config) (*Client, error) {
	if config.URL == "" {
		config.URL = DefaultURL
	}
	baseURL, err := normalizeURL(config.URL)
	if err != nil {
		return nil, err
	}
	if config.HTTPClient == nil {
		if config.HTTPClient, err = NewHTTPClient(config.CAFile); err != nil {
			return nil, err
		}
	}
	// net/http follows a redirected POST or DELETE with a GET, whose 200 would pass for a success.
	httpClient := *config.HTTPClient
	httpClient.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return &Client{baseURL: baseURL, token: config.Token, httpClient: &httpClient, idleTimeout: cmp.Or(config.IdleTimeout, defaultIdleTimeout)}, nil
}

// NewHTTPClient returns an http.Client without a timeout that trusts the
// certificates in caFile, or those of the system if caFile is empty.
func NewHTTPClient(caFile string) (*http.Client, error) {
	tlsConfig, err := LoadTLSConfig(caFile)
	if err != nil {
		return nil, err
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.TLSClientConfig = tlsConfig
	transport.MaxIdleConns = 0
	transport.MaxIdleConnsPerHost = maxIdleConnectionsPerHost
	return &http.Client{Transport: transport}, nil
}

// LoadTLSConfig returns a TLS configuration that trusts the certificates in
// caFile, or those of the system if caFile is empty.
func LoadTLSConfig(caFile string) (*tls.Config, error) {
	tlsConfig := &tls.Config{MinVersion: tls.VersionTLS12}
	if caFile == "" {
		return tlsConfig, nil
	}
	certificates, err := codec.ReadTextFile(caFile)
	if err != nil {
		return nil, fmt.Errorf("read CA file: %w", err)
	}
	tlsConfig.RootCAs = x509.NewCertPool()
	if !tlsConfig.RootCAs.AppendCertsFromPEM(certificates) {
		return nil, fmt.Errorf("CA file %s holds no PEM certificate", caFile)
	}
	return tlsConfig, nil
}

// ReadTokenFile returns the token in the file at path, without surrounding white space.
func ReadTokenFile(path string) (string, error) {
	content, err := codec.ReadTextFile(path)
	if err != nil {
		return "", fmt.Errorf("read token file: %w", err)
	}
	token := strings.TrimSpace(string(content))
	if token == "" {
		return "", fmt.Errorf("token file %s is empty", path)
	}
	return token, nil
}

func normalizeURL(rawURL string) (string, error) {
	parsed, err := url.Parse(rawURL)
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Host == "" {
		return "", fmt.Errorf("URL %q is invalid: expected http://HOST:PORT or https://HOST:PORT", rawURL)
	}
	return strings.TrimRight(rawURL, "/"), nil
}

// withBaseURL returns a Client for another node that shares the connections of c.
func (c *Client) withBaseURL(baseURL string) *Client {
	return &Client{baseURL: baseURL, token: c.token, httpClient: c.httpClient, idleTimeout: c.idleTimeout}
}

func (c *Client) usesTLS() bool { return strings.HasPrefix(c.baseURL, "https://") }

// NewRequest returns an authenticated request. path starts with "/" and may
// have a query string.
func (c *Client) NewRequest(ctx context.Context, method, path string, body io.Reader) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.baseURL+path, body)
	if err != nil {
		return nil, err
	}
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	return request, nil
}

// Do sends request. If the status is 2xx, the caller closes the response body.
// Any other status is returned as an *APIError.
func (c *Client) Do(request *http.Request) (*http.Response, error) {
	response, err := sendWithIdleTimeout(c.httpClient, request, c.idleTimeout)
	if err != nil {
		return nil, err
	}
	if response.StatusCode/100 != 2 {
		defer response.Body.Close()
		return nil, readAPIError(response)
	}
	return response, nil
}

// RequestOption changes a request before DoJSON sends it.
type RequestOption func(*http.Request)

// WithIdempotencyKey sets the Idempotency-Key header unless key is empty.
func WithIdempotencyKey(key string) RequestOption {
	return func(request *http.Request) {
		if key != "" {
			request.Header.Set(idempotencyKeyHeader, key)
		}
	}
}

const idempotencyKeyHeader = "Idempotency-Key"

// DoJSON sends input as JSON and decodes the answer into output. Either may be
// nil. A number that is decoded into an interface becomes a json.Number, so
// long IDs keep their digits. DoJSON makes one attempt.
func (c *Client) DoJSON(ctx context.Context, method, path string, input, output any, options ...RequestOption) error {
	var body io.Reader
	if input != nil {
		encoded, err := json.Marshal(input)
		if err != nil {
			return fmt.Errorf("encode request: %w", err)
		}
		body = bytes.NewReader(encoded)
	}
	request, err := c.NewRequest(ctx, method, path, body)
	if err != nil {
		return err
	}
	if input != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	for _, option := range options {
		option(request)
	}
	response, err := c.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if output != nil {
		decoder := json.NewDecoder(response.Body)
		decoder.UseNumber()
		if err := decoder.Decode(output); err != nil {
			return fmt.Errorf("decode the answer to %s %s: %w", method, request.URL.Path, err)
		}
	}
	// The connection is reused only if the body was read to its end.
	_, err = io.Copy(io.Discard, response.Body)
	return err
}

// APIError is an answer with a status other than 2xx, or a web page in place of an OTLP response.
type APIError struct {
	// StatusCode is the HTTP status. A gRPC code is mapped to its HTTP equivalent.
	StatusCode int `json:"-"`
	// Code is the code of the native API, such as "not_found". It may be empty.
	Code    string `json:"code"`
	Message string `json:"message"`
	// RetryAfter is the delay that the server asked for, or 0.
	RetryAfter time.Duration `json:"-"`

	// isFromIntermediary is set if an ingest request got the status of a rejection from something other than a node.
	isFromIntermediary bool
}

func (e *APIError) Error() string { return fmt.Sprintf("%s (HTTP %d)", e.Message, e.StatusCode) }

// HasStatus reports whether err wraps an *APIError with the HTTP status statusCode.
func HasStatus(err error, statusCode int) bool {
	apiError, ok := errors.AsType[*APIError](err)
	return ok && apiError.StatusCode == statusCode
}

// IsTransient reports whether a retry may cure err: a network error, a timeout,
// or one of the HTTP statuses 408, 429, 502, 503 and 504.
func IsTransient(err error) bool {
	apiError, ok := errors.AsType[*APIError](err)
	if !ok {
		return err != nil && !isCertificateError(err) && !errors.Is(err, context.Canceled)
	}
	switch apiError.StatusCode {
	case http.StatusRequestTimeout, http.StatusTooManyRequests, http.StatusBadGateway,
		http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return true
	}
	return false
}

func isCertificateError(err error) bool {
	_, isFound := errors.AsType[*tls.CertificateVerificationError](err)
	return isFound
}

// parseRetryAfter reads a number of seconds or a date. It measures a date from
// the Date header, if there is one, because the local clock may be wrong.
func parseRetryAfter(header http.Header) time.Duration {
	value := header.Get("Retry-After")
	if seconds, err := strconv.Atoi(value); err == nil {
		return time.Duration(seconds) * time.Second
	}
	retryTime, err := http.ParseTime(value)
	if err != nil {
		return 0
	}
	if serverTime, err := http.ParseTime(header.Get("Date")); err == nil {
		return retryTime.Sub(serverTime)
	}
	return time.Until(retryTime)
}

func readAPIError(response *http.Response) *APIError {
	// The status alone is an answer, so a body that fails to arrive is ignored.
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBodyBytes))
	apiError := &APIError{StatusCode: response.StatusCode, RetryAfter: max(0, parseRetryAfter(response.Header))}
	envelope := struct {
		Error *APIError `json:"error"`
	}{apiError}
	contentType := response.Header.Get("Content-Type")
	switch {
	case contentType == protobufContentType:
		// OTLP answers with a google.rpc.Status, whose field 2 is the message.
		message, _ := findProtobufField(body, 2)
		apiError.Message = string(message)
	case json.Unmarshal(body, &envelope) != nil && (contentType == "" || strings.HasPrefix(contentType, "text/plain")):
		apiError.Message = strings.TrimSpace(string(body))
	}
	if apiError.Message == "" {
		apiError.Message = http.StatusText(response.StatusCode)
	}
	return apiError
}
