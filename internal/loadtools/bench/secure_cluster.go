package bench

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/loadtools/devcluster"
)

// useSecureCluster is useCluster for three nodes of program that require TLS and tokens.
func (r *runner) useSecureCluster(ctx context.Context, program string, use func(*cluster) error) (err error) {
	if err := checkPortsFree(r.basePort, portsPerNode*collectorCount); err != nil {
		return err
	}
	c := &cluster{}
	if c.directory, err = os.MkdirTemp(r.directory, "cluster-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(c.directory)) }()
	if output, err := exec.CommandContext(ctx, r.config.Tombline, "init", "--dir", c.directory).CombinedOutput(); err != nil {
		return fmt.Errorf("create the credentials: %w: %s", err, output)
	}
	c.caFile = filepath.Join(c.directory, "ca.pem")
	if c.token, err = r.createToken(ctx, c, "bench"); err != nil {
		return err
	}
	getAddress := func(nodeIndex, portOffset int) string {
		return fmt.Sprint("127.0.0.1:", r.basePort+nodeIndex*portsPerNode+portOffset)
	}
	var peerAddresses []string
	for index := range collectorCount {
		peerAddresses = append(peerAddresses, getAddress(index, 2))
	}
	var processes []*process
	for index, peerAddress := range peerAddresses {
		name := fmt.Sprint("n", index+1)
		node, err := r.startProcess([]string{program, "node", "--name", name, "--data-dir", filepath.Join(c.directory, name),
			"--secret-file", c.getSecretPath(), "--join", strings.Join(peerAddresses, ","),
			"--grpc-listen", getAddress(index, 0), "--http-listen", getAddress(index, 1), "--peer-listen", peerAddress})
		if err != nil {
			return err
		}
		defer node.stop()
		processes = append(processes, node)
		c.nodes = append(c.nodes, devcluster.Node{Name: name, PID: node.Pid, HTTPURL: "https://" + getAddress(index, 1), GRPCAddress: getAddress(index, 0)})
	}
	for index, node := range processes {
		if c.client, err = client.New(client.Config{URL: c.nodes[index].HTTPURL, Token: c.token, CAFile: c.caFile}); err != nil {
			return err
		}
		if err := node.waitUntilReady(ctx, func() error { return c.client.DoJSON(ctx, http.MethodGet, "/readyz", nil, nil) }); err != nil {
			return err
		}
	}
	// The first batches wait for the election of the partition leaders.
	warmUp := newLoad(1, r.scaleSeconds(1))
	warmUp.Rate, warmUp.ErasureRate, warmUp.SkipUsage, warmUp.SkipCounts = 10_000, 0, true, true
	if _, err := c.applyLoad(ctx, warmUp); err != nil {
		return err
	}
	return use(c)
}

func (c *cluster) getSecretPath() string { return filepath.Join(c.directory, "cluster.secret") }

// createToken returns a token of the secure cluster c with every scope.
func (r *runner) createToken(ctx context.Context, c *cluster, name string) (string, error) {
	output, err := exec.CommandContext(ctx, r.config.Tombline, "token", "create", "--name", name,
		"--scopes", "ingest,query,export,erase,admin", "--secret-file", c.getSecretPath()).Output()
	if err != nil {
		return "", fmt.Errorf("create the token %s: %w", name, err)
	}
	return strings.TrimSpace(string(output)), nil
}
