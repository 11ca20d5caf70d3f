package machinecheck

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/torvik/tombline/internal/base/cluster"
)

// maxResponseBytes is small because the cluster map and every later receipt hold a confirmation.
const maxResponseBytes = 1024

// Request describes a node that is down.
type Request struct {
	NodeID      cluster.NodeID `json:"node_id"`
	Name        string         `json:"name"`
	Zone        string         `json:"zone"`
	PeerAddress string         `json:"peer_address"`
	// IsReplaced is set if another data directory has since started under Name.
	IsReplaced bool `json:"is_replaced"`
}

// Check returns the response if it confirms that the machine of request is terminated and
// its disk destroyed, "" if it denies either, and an error for any other outcome.
func (c *Config) Check(ctx context.Context, request Request) (confirmation string, err error) {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	input, err := json.Marshal(request)
	if err != nil {
		return "", err
	}
	call := c.postRequest
	if len(c.Command) > 0 {
		call = c.runCommand
	}
	response, err := call(ctx, input)
	if ctx.Err() != nil {
		return "", fmt.Errorf("no response within the timeout of %s: %w", c.Timeout, ctx.Err())
	} else if err != nil {
		return "", err
	}
	return parseResponse(response, request.NodeID)
}

// prefixBuffer keeps the first maxResponseBytes+1 bytes that are written to it.
type prefixBuffer []byte

func (b *prefixBuffer) Write(data []byte) (int, error) {
	*b = append(*b, data[:min(len(data), maxResponseBytes+1-len(*b))]...)
	return len(data), nil
}

func (c *Config) runCommand(ctx context.Context, input []byte) ([]byte, error) {
	var stdout, stderr prefixBuffer
	command := exec.CommandContext(ctx, c.Command[0], c.Command[1:]...)
	command.Stdin, command.Stdout, command.Stderr = bytes.NewReader(input), &stdout, &stderr
	// A child of the program can keep the pipes open.
	command.WaitDelay = time.Second
	if err := runInProcessGroup(command); err != nil {
		return nil, fmt.Errorf("%w, standard error %q", err, []byte(stderr))
	}
	return stdout, nil
}

// newHTTPClient trusts only the authorities of SSL_CERT_FILE if that is set. Go would add them to the roots of the system.
func newHTTPClient() (*http.Client, error) {
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true, ForceAttemptHTTP2: true}
	if path := os.Getenv("SSL_CERT_FILE"); path != "" {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, fmt.Errorf("read SSL_CERT_FILE: %w", err)
		}
		transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(content)
	}
	return &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}, nil
}

func (c *Config) postRequest(ctx context.Context, input []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.URL, bytes.NewReader(input))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	if c.TokenFile != "" {
		token, err := os.ReadFile(c.TokenFile)
		if err != nil {
			return nil, fmt.Errorf("read token_file: %w", err)
		}
		request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(strings.TrimPrefix(string(token), "\ufeff")))
	}
	httpClient, err := newHTTPClient()
	if err != nil {
		return nil, err
	}
	response, err := httpClient.Do(request)
	if withURL, hasURL := errors.AsType[*url.Error](err); hasURL {
		err = withURL.Err
	}
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("the status is %d, expected 200", response.StatusCode)
	}
	return io.ReadAll(io.LimitReader(response.Body, maxResponseBytes+1))
}

// parseResponse returns the results of Check for response.
func parseResponse(response []byte, expectedID cluster.NodeID) (confirmation string, err error) {
	if len(response) > maxResponseBytes {
		return "", fmt.Errorf("the response has more than %d bytes", maxResponseBytes)
	}
	var compact bytes.Buffer
	if err := json.Compact(&compact, response); err != nil || !utf8.Valid(response) {
		return "", errors.New("the response is not one JSON value in UTF-8")
	}
	members, err := decodeMembers(response)
	if err != nil {
		return "", err
	}
	isTerminated, hasTerminated := members["machine_terminated"].(bool)
	isDestroyed, hasDestroyed := members["disk_destroyed"].(bool)
	evidence, _ := members["evidence"].(string)
	switch {
	case members["node_id"] != expectedID.String():
		return "", fmt.Errorf("node_id is %v in the response, expected %s", members["node_id"], expectedID)
	case !hasTerminated || !hasDestroyed:
		return "", errors.New("the response lacks machine_terminated or disk_destroyed, expected true or false for each")
	case !isTerminated || !isDestroyed:
		return "", nil
	case strings.TrimSpace(evidence) == "" || len(members) != 4:
		return "", errors.New("the confirmation lacks evidence or has a member other than node_id, machine_terminated, disk_destroyed and evidence")
	}
	return compact.String(), nil
}

// decodeMembers decodes a JSON object. Unlike json.Unmarshal, it refuses a repeated name.
func decodeMembers(validJSON []byte) (map[string]any, error) {
	decoder := json.NewDecoder(bytes.NewReader(validJSON))
	if token, _ := decoder.Token(); token != json.Delim('{') {
		return nil, errors.New("the response is not a JSON object")
	}
	members := map[string]any{}
	for decoder.More() {
		token, _ := decoder.Token()
		name, _ := token.(string)
		if _, isRepeated := members[name]; isRepeated {
			return nil, fmt.Errorf("the response repeats the member %q", name)
		}
		var value any
		if err := decoder.Decode(&value); err != nil {
			return nil, fmt.Errorf("member %q of the response: %w", name, err)
		}
		members[name] = value
	}
	return members, nil
}
