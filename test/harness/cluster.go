package harness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/loadtools/devcluster"
)

const (
	portsPerNode = 10
	// logTailLineCount lines of each log are printed when a test fails.
	logTailLineCount = 60
	// attemptTimeout bounds one request, so that a retry leaves a paused node.
	attemptTimeout = 20 * time.Second
)

// Options are the flags of "tombline dev". A zero value keeps the default.
type Options struct {
	NodeCount        int
	StorageNodeCount int
	PartitionCount   int
	// Config is the content of the --config file.
	Config string
	// Directory replaces a new temporary directory, and BasePort a reserved block of ports.
	Directory string
	BasePort  int
	// LedgerBackupPath is the --restore-ledger file.
	LedgerBackupPath string
	// Environment holds NAME=value entries for every process of the cluster.
	Environment []string
}

// Cluster is a running "tombline dev".
type Cluster struct {
	Directory string
	Nodes     []*Node

	t           testing.TB
	dev         *os.Process
	environment []string
}

// StartCluster returns a cluster that accepts writes. It is stopped when the
// test ends, and its logs are printed if the test has failed.
func StartCluster(t testing.TB, options Options) *Cluster {
	t.Helper()
	binary, directory := GetBinary(t, "tombline"), cmp.Or(options.Directory, t.TempDir())
	c := &Cluster{Directory: directory, t: t, environment: options.Environment}
	options.NodeCount = cmp.Or(options.NodeCount, 3)
	basePort := options.BasePort
	if basePort == 0 {
		basePort = ReservePorts(t, portsPerNode*(options.NodeCount+options.StorageNodeCount))
	}
	arguments := []string{binary, "dev", "--dir", directory, "--base-port", strconv.Itoa(basePort),
		"--nodes", strconv.Itoa(options.NodeCount), "--storage-nodes", strconv.Itoa(options.StorageNodeCount)}
	if options.PartitionCount > 0 {
		arguments = append(arguments, "--partitions", strconv.Itoa(options.PartitionCount))
	}
	if options.LedgerBackupPath != "" {
		arguments = append(arguments, "--restore-ledger", options.LedgerBackupPath)
	}
	if options.Config != "" {
		configPath := filepath.Join(directory, "test-config.yaml")
		if err := os.WriteFile(configPath, []byte(options.Config), 0o600); err != nil {
			t.Fatal(err)
		}
		arguments = append(arguments, "--config", configPath)
	}
	t.Cleanup(c.printLogsOnFailure)
	// SIGTERM makes the dev command stop its nodes.
	c.dev = startProcess(t, arguments, filepath.Join(directory, "test-dev.log"), syscall.SIGTERM, c.environment...)
	t.Cleanup(c.stop)

	var description devcluster.Description
	WaitUntil(t, "the dev command writes "+devcluster.FileName, func() (err error) {
		if !isRunning(c.dev) {
			t.Fatal("the dev command exited")
		}
		description, err = devcluster.Read(c.DescriptionPath())
		return err
	})
	for _, described := range description.Nodes {
		// On Linux this holds a pidfd, so a signal cannot reach a later owner of the ID.
		process, err := os.FindProcess(described.PID)
		if err != nil {
			t.Fatal(err)
		}
		c.registerNode(described, process)
	}
	return c
}

func (c *Cluster) registerNode(described devcluster.Node, process *os.Process) *Node {
	c.t.Helper()
	node := &Node{Node: described, t: c.t, logPath: filepath.Join(c.Directory, described.Name+".log"), process: process, environment: c.environment}
	c.Nodes = append(c.Nodes, node)
	var err error
	if node.Client, err = client.New(client.Config{URL: described.HTTPURL, HTTPClient: newHTTPClient()}); err != nil {
		c.t.Fatal(err)
	}
	return node
}

// AddNodes starts nodeCount further nodes with roles, and waits until they are ready.
func (c *Cluster) AddNodes(nodeCount int, roles ...string) {
	c.t.Helper()
	basePort, firstIndex := ReservePorts(c.t, portsPerNode*nodeCount), len(c.Nodes)
	for index := range nodeCount {
		formatAddress := func(offset int) string { return fmt.Sprint("127.0.0.1:", basePort+portsPerNode*index+offset) }
		name := fmt.Sprint("n", len(c.Nodes)+1)
		described := devcluster.Node{
			Name: name, Roles: roles, GRPCAddress: formatAddress(0), HTTPURL: "http://" + formatAddress(1),
			DataDirectory: filepath.Join(c.Directory, name), Command: slices.Clone(c.Nodes[0].Command),
		}
		logPath := filepath.Join(c.Directory, name+".log")
		for flag, value := range map[string]string{
			"--name": name, "--roles": strings.Join(roles, ","), "--data-dir": described.DataDirectory, "--log-file": logPath,
			"--grpc-listen": formatAddress(0), "--http-listen": formatAddress(1), "--peer-listen": formatAddress(2),
		} {
			described.Command[slices.Index(described.Command, flag)+1] = value
		}
		process := startProcess(c.t, described.Command, logPath, syscall.SIGKILL, c.environment...)
		described.PID = process.Pid
		c.registerNode(described, process)
	}
	for _, node := range c.Nodes[firstIndex:] {
		node.WaitUntilReady()
	}
}

// newHTTPClient returns a client that keeps no connection, so that none is stale after a restart.
func newHTTPClient() *http.Client {
	return &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: attemptTimeout}
}

// DescriptionPath returns the path of cluster.json.
func (c *Cluster) DescriptionPath() string { return filepath.Join(c.Directory, devcluster.FileName) }

// ListURLs returns the base URL of each node.
func (c *Cluster) ListURLs() []string {
	var urls []string
	for _, node := range c.Nodes {
		urls = append(urls, node.HTTPURL)
	}
	return urls
}

// FindNode returns the node with name.
func (c *Cluster) FindNode(name string) *Node {
	c.t.Helper()
	for _, node := range c.Nodes {
		if node.Name == name {
			return node
		}
	}
	c.t.Fatalf("no node is named %q", name)
	return nil
}

// KillAll sends SIGKILL to every node before it waits for any.
func (c *Cluster) KillAll() {
	c.t.Helper()
	for _, node := range c.Nodes {
		_ = node.process.Kill() // Node.Kill reports any error.
	}
	for _, node := range c.Nodes {
		node.Kill()
	}
}

// RestartAll starts every node, none of which may be running, and waits until all are ready.
func (c *Cluster) RestartAll() {
	c.t.Helper()
	for _, node := range c.Nodes {
		node.Start()
	}
	for _, node := range c.Nodes {
		node.WaitUntilReady()
	}
}

func (c *Cluster) stop() {
	// Deferred, so that it also runs if KillAll fails the test.
	defer stopProcess(c.t, c.dev, syscall.SIGTERM)
	for _, node := range c.Nodes {
		if !node.wasKilled && !isRunning(node.process) {
			c.t.Errorf("node %s exited by itself", node.Name)
		}
	}
	c.KillAll()
}

func (c *Cluster) printLogsOnFailure() {
	if !c.t.Failed() {
		return
	}
	paths, _ := filepath.Glob(filepath.Join(c.Directory, "*.log"))
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		lines := strings.Split(string(content), "\n")
		first := max(len(lines)-logTailLineCount, 0)
		// The cause of a crash precedes its goroutine dump.
		for index, line := range lines[:first] {
			if strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ") {
				first = index
				break
			}
		}
		c.t.Logf("%s from line %d:\n%s", filepath.Base(path), first+1, strings.Join(lines[first:min(first+logTailLineCount, len(lines))], "\n"))
	}
}

// Retry calls request until its error is not transient, and fails the test on
// any other error or after Timeout.
func Retry[Response any](t testing.TB, request func(context.Context) (Response, error)) (response Response) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	if err := (client.Backoff{Max: time.Second}).Retry(ctx, func() (err error) {
		response, err = request(ctx)
		return err
	}); err != nil {
		t.Fatal(err)
	}
	return response
}

// startProcess starts arguments with the added environment and their output appended to logPath. The
// process is reaped in the background, and receives orphanSignal if the test binary dies.
func startProcess(t testing.TB, arguments []string, logPath string, orphanSignal syscall.Signal, environment ...string) *os.Process {
	t.Helper()
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	defer logFile.Close()
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), environment...)
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, newProcessAttributes(orphanSignal)
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	go func() { _ = command.Wait() }()
	return command.Process
}

func isRunning(process *os.Process) bool { return process.Signal(syscall.Signal(0)) == nil }

// stopProcess sends signal and waits until process has been reaped.
func stopProcess(t testing.TB, process *os.Process, signal syscall.Signal) {
	t.Helper()
	if err := process.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
		t.Errorf("signal process %d: %v", process.Pid, err)
	}
	defer func() { _ = process.Kill() }() // It is still running only after a timeout.
	WaitUntil(t, "a process exits", func() error {
		if isRunning(process) {
			return fmt.Errorf("process %d is running after signal %q", process.Pid, signal)
		}
		return nil
	})
}
