package harness

import (
	"bytes"
	"context"
	"encoding/json"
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

// Node is one process of a Cluster. PID follows restarts.
type Node struct {
	devcluster.Node
	// Client calls this node only.
	Client *client.Client

	t           testing.TB
	logPath     string
	environment []string
	process     *os.Process
	wasKilled   bool
	isPaused    bool
	// peakResidentBytes covers the earlier processes of the node too.
	peakResidentBytes int64
}

// ReadPeakResidentBytes returns the largest resident size that any process of
// the node has had, or 0 on a system without /proc.
func (n *Node) ReadPeakResidentBytes() int64 {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID))
	if _, rest, found := bytes.Cut(status, []byte("VmHWM:")); found && !n.wasKilled {
		kibibytes, _ := strconv.ParseInt(string(bytes.Fields(rest)[0]), 10, 64)
		n.peakResidentBytes = max(n.peakResidentBytes, kibibytes<<10)
	}
	return n.peakResidentBytes
}

// SetConfig makes content the configuration file of this node from its next start.
func (n *Node) SetConfig(content string) {
	n.t.Helper()
	path := filepath.Join(n.t.TempDir(), "config.yaml")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		n.t.Fatal(err)
	}
	n.Command = append(n.Command, "--config", path) // The last occurrence of a flag counts.
}

// Kill sends SIGKILL and waits until the process is gone.
func (n *Node) Kill() {
	n.t.Helper()
	n.ReadPeakResidentBytes()
	n.wasKilled, n.isPaused = true, false
	stopProcess(n.t, n.process, syscall.SIGKILL)
}

// Stop sends SIGTERM and waits until the process is gone.
func (n *Node) Stop() {
	n.t.Helper()
	n.wasKilled = true
	stopProcess(n.t, n.process, syscall.SIGTERM)
}

// WaitUntilExited waits until the process ends by itself, as it does after a drain.
func (n *Node) WaitUntilExited() {
	n.t.Helper()
	n.wasKilled = true
	stopProcess(n.t, n.process, syscall.Signal(0))
}

// Pause sends SIGSTOP.
func (n *Node) Pause() {
	n.t.Helper()
	n.sendSignal(syscall.SIGSTOP)
	n.isPaused = true
}

// Resume sends SIGCONT.
func (n *Node) Resume() {
	n.t.Helper()
	n.sendSignal(syscall.SIGCONT)
	n.isPaused = false
}

func (n *Node) sendSignal(signal syscall.Signal) {
	n.t.Helper()
	if err := n.process.Signal(signal); err != nil {
		n.t.Fatalf("send signal %q to node %s: %v", signal, n.Name, err)
	}
}

// Start runs the command of a node that is not running. It does not wait for readiness.
func (n *Node) Start() {
	n.t.Helper()
	if isRunning(n.process) {
		n.t.Fatalf("node %s is already running", n.Name)
	}
	n.process = startProcess(n.t, n.Command, n.logPath, syscall.SIGKILL, n.environment...)
	n.PID, n.wasKilled = n.process.Pid, false
}

// StartSecured is Start without --dev: the node serves TLS and needs tokens, so Client
// no longer works. It returns the new base URL and a directory from "tombline init".
func (n *Node) StartSecured() (url, credentialsDirectory string) {
	n.t.Helper()
	credentialsDirectory = n.t.TempDir()
	if err := os.Symlink(n.Command[slices.Index(n.Command, "--secret-file")+1], filepath.Join(credentialsDirectory, "cluster.secret")); err != nil {
		n.t.Fatal(err)
	}
	if output, err := exec.Command(n.Command[0], "init", "--dir", credentialsDirectory).CombinedOutput(); err != nil {
		n.t.Fatalf("tombline init: %v\n%s", err, output)
	}
	n.Command = slices.DeleteFunc(n.Command, func(argument string) bool { return argument == "--dev" })
	n.Start()
	return strings.Replace(n.HTTPURL, "http:", "https:", 1), credentialsDirectory
}

// Restart is Start and WaitUntilReady.
func (n *Node) Restart() {
	n.t.Helper()
	n.Start()
	n.WaitUntilReady()
}

// WaitUntilReady waits until /readyz answers 200.
func (n *Node) WaitUntilReady() {
	n.t.Helper()
	WaitUntil(n.t, "node "+n.Name+" is ready", func() error {
		if !isRunning(n.process) {
			n.t.Fatalf("node %s exited", n.Name)
		}
		return n.Client.DoJSON(n.t.Context(), http.MethodGet, "/readyz", nil, nil)
	})
}

// Send delivers batch through this node alone over OTLP/HTTP, retrying transient faults.
func (n *Node) Send(batch client.Batch) (client.Ack, error) {
	return n.sendWith(client.SenderConfig{}, batch)
}

// SendGRPC is Send over OTLP/gRPC.
func (n *Node) SendGRPC(batch client.Batch) (client.Ack, error) {
	return n.sendWith(client.SenderConfig{GRPCAddresses: []string{n.GRPCAddress}}, batch)
}

func (n *Node) sendWith(config client.SenderConfig, batch client.Batch) (client.Ack, error) {
	config.URLs, config.AttemptTimeout, config.Backoff = []string{n.HTTPURL}, attemptTimeout, client.Backoff{Max: time.Second}
	sender, err := client.NewSender(config)
	if err != nil {
		return client.Ack{}, err
	}
	defer sender.Close()
	ctx, cancel := context.WithTimeout(n.t.Context(), Timeout)
	defer cancel()
	return sender.Send(ctx, batch)
}

// Inspect returns the match count and output of "tombline inspect" for key with any of
// values, keyed indexes included. A running node is paused meanwhile, so that no file
// escapes the audit by being renamed.
func (n *Node) Inspect(key string, values ...string) (matchCount int, report string) {
	n.t.Helper()
	var subjects []client.Subject
	for _, value := range values {
		subjects = append(subjects, client.Subject{Key: key, Value: value})
	}
	return n.InspectSubjects(subjects)
}

// InspectSubjects is Inspect for subjects with different keys.
func (n *Node) InspectSubjects(subjects []client.Subject) (matchCount int, report string) {
	n.t.Helper()
	if !n.wasKilled && !n.isPaused {
		n.Pause()
		defer n.Resume()
	}
	arguments := []string{"inspect", "--data-dir", n.DataDirectory}
	for _, subject := range subjects {
		arguments = append(arguments, "--subject", subject.Key+"="+subject.Value)
	}
	if index := slices.Index(n.Command, "--secret-file"); index >= 0 {
		arguments = append(arguments, n.Command[index:index+2]...)
	}
	command := exec.CommandContext(n.t.Context(), GetBinary(n.t, "tombline"), arguments...)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	var result struct {
		MatchCount   *int     `json:"match_count"`
		DamagedFiles []string `json:"damaged_files"`
	}
	isDecoded, expectedCode := json.Unmarshal(output, &result) == nil && result.MatchCount != nil, 0
	if isDecoded && *result.MatchCount > 0 {
		expectedCode = 1
	} else if len(result.DamagedFiles) > 0 {
		expectedCode = 2 // The node has stopped within a write.
	}
	if !isDecoded || command.ProcessState.ExitCode() != expectedCode {
		n.t.Fatalf("inspect of node %s: %v\n%s%s", n.Name, err, output, &stderr)
	}
	return *result.MatchCount, string(output)
}
