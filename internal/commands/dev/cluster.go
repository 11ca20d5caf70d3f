// Package dev runs a cluster on the loopback interface, one process a node, and
// the demonstration on it.
package dev

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/loadtools/devcluster"
)

const (
	startTimeout      = 3 * time.Minute
	startPollInterval = 100 * time.Millisecond
	// restoreTimeout replaces startTimeout with a backup: 10 million erasures take a minute on a fast machine.
	restoreTimeout = time.Hour
	// stopTimeout is how long a node has between SIGTERM and SIGKILL.
	stopTimeout  = 10 * time.Second
	logTailBytes = 2000
)

// Options describes a development cluster.
type Options struct {
	Shape
	Directory      string
	PartitionCount int
	BasePort       int
	ConfigPath     string
	// LedgerBackupPath is passed to the controllers at this start, and is not part of their commands.
	LedgerBackupPath string
}

// Cluster is a running development cluster.
type Cluster struct {
	devcluster.Description
	// IsLedgerMissing is set if the cluster has formed again without its ledger, and so refuses batches.
	IsLedgerMissing bool
	ledgerSequence  uint64

	directory string
	lock      io.Closer
	stop      context.CancelFunc
	processes sync.WaitGroup
	exits     chan error
}

// Start starts the nodes, waits until the cluster accepts writes, and writes cluster.json.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	lock, err := prepareDirectory(&options)
	if err != nil {
		return nil, err
	}
	nodes := options.planNodes(executable)
	if options.LedgerBackupPath != "" {
		if err := removeUnusedCluster(ctx, options, nodes); err != nil {
			return nil, errors.Join(err, lock.Close())
		}
	}
	c, err := startNodes(ctx, options, nodes)
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	c.lock = lock
	if err := writeJSONFile(filepath.Join(options.Directory, devcluster.FileName), c.Description); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

// startNodes starts nodes and waits until they are ready. The caller holds the lock of the directory.
func startNodes(ctx context.Context, options Options, nodes []devcluster.Node) (*Cluster, error) {
	processCtx, stop := context.WithCancel(context.Background())
	c := &Cluster{Description: devcluster.Description{Nodes: nodes}, directory: options.Directory, stop: stop, exits: make(chan error, len(nodes))}
	err := options.checkPortsFree(len(nodes))
	startNodeAt := func(index int) error {
		var extraArguments []string
		if options.LedgerBackupPath != "" && index < controllerCount {
			extraArguments = []string{"--restore-ledger", options.LedgerBackupPath}
		}
		return c.startNode(processCtx, index, extraArguments)
	}
	for index := 0; index < len(nodes) && err == nil; index++ {
		err = startNodeAt(index)
	}
	if err == nil {
		timeout := startTimeout
		if options.LedgerBackupPath != "" {
			timeout = restoreTimeout
		}
		err = c.waitUntilReady(ctx, timeout, startNodeAt)
	}
	if err != nil {
		c.stopNodes()
		return nil, err
	}
	return c, nil
}

// prepareDirectory makes the paths of options absolute, locks the directory,
// creates the secret, and removes the cluster.json of an earlier run.
func prepareDirectory(options *Options) (lock io.Closer, err error) {
	if options.Directory, err = filepath.Abs(options.Directory); err != nil {
		return nil, err
	}
	if options.ConfigPath != "" {
		if options.ConfigPath, err = filepath.Abs(options.ConfigPath); err != nil {
			return nil, err
		}
	}
	if err := platform.CreateDirectory(vfs.Default, options.Directory); err != nil {
		return nil, err
	}
	if lock, err = vfs.Default.Lock(filepath.Join(options.Directory, "lock")); err != nil {
		return nil, fmt.Errorf("another development cluster runs in %s: %w", options.Directory, err)
	}
	secretPath := filepath.Join(options.Directory, SecretFileName)
	if _, err = os.Stat(secretPath); errors.Is(err, fs.ErrNotExist) {
		err = security.GenerateSecret().WriteFile(secretPath)
	}
	err = errors.Join(err,
		writeJSONFile(filepath.Join(options.Directory, shapeFileName), options.Shape),
		os.RemoveAll(filepath.Join(options.Directory, devcluster.FileName)))
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// nodeExitError is the end of the process of the node at index. A node exits with status 0
// after SIGTERM, and when it is decommissioned and has wiped its directory.
type nodeExitError struct {
	error
	index        int
	isSuccessful bool
}

func (c *Cluster) startNode(ctx context.Context, index int, extraArguments []string) error {
	node := &c.Nodes[index]
	logPath := getLogPath(c.directory, node.Name)
	logFile, err := os.OpenFile(logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.CommandContext(ctx, node.Command[0], slices.Concat(node.Command[1:], extraArguments)...)
	command.Stdout, command.Stderr, command.WaitDelay = logFile, logFile, stopTimeout
	command.Cancel = func() error {
		// A paused node handles SIGTERM only after SIGCONT.
		return errors.Join(command.Process.Signal(syscall.SIGTERM), command.Process.Signal(syscall.SIGCONT))
	}
	if err := command.Start(); err != nil {
		return fmt.Errorf("start node %s: %w", node.Name, err)
	}
	node.PID = command.Process.Pid
	c.processes.Go(func() {
		_ = command.Wait() // ProcessState has the result.
		log, _ := os.ReadFile(logPath)
		tail := bytes.TrimSpace(log[max(0, len(log)-logTailBytes):])
		err := fmt.Errorf("node %s ended (%s); %s ends with: %s", node.Name, command.ProcessState, logPath, tail[bytes.LastIndexByte(tail, '\n')+1:])
		c.exits <- nodeExitError{err, index, command.ProcessState.Success()}
	})
	return nil
}

// Exits receives an error for each node that ends. Nodes are not restarted.
func (c *Cluster) Exits() <-chan error { return c.exits }

// Stop ends the processes that Start started.
func (c *Cluster) Stop() error {
	c.stopNodes()
	return c.lock.Close()
}

func (c *Cluster) stopNodes() {
	c.stop()
	c.processes.Wait()
}

// waitUntilReady calls startNodeAt again, once, for a node that was attested while it was down.
// That node has wiped its directory, and joins as a new one, like a drained node at the next start.
func (c *Cluster) waitUntilReady(ctx context.Context, timeout time.Duration, startNodeAt func(index int) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	clients := make([]*client.Client, len(c.Nodes))
	for index, node := range c.Nodes {
		var err error
		if clients[index], err = client.New(client.Config{URL: node.HTTPURL}); err != nil {
			return err
		}
	}
	isRestarted := make([]bool, len(c.Nodes))
	for {
		err := c.checkReady(ctx, clients)
		if err == nil {
			return nil
		}
		select {
		case err := <-c.exits:
			exit, _ := errors.AsType[nodeExitError](err)
			if !exit.isSuccessful || isRestarted[exit.index] {
				return err
			}
			isRestarted[exit.index] = true
			if err := startNodeAt(exit.index); err != nil {
				return err
			}
		case <-ctx.Done():
			return fmt.Errorf("the cluster did not become ready: %w: %w", ctx.Err(), err)
		case <-time.After(startPollInterval):
		}
	}
}

// checkReady returns nil if every node is ready and every partition has a leader. It sets IsLedgerMissing and ledgerSequence.
func (c *Cluster) checkReady(ctx context.Context, clients []*client.Client) error {
	for _, nodeClient := range clients {
		if err := nodeClient.DoJSON(ctx, http.MethodGet, "/readyz", nil, nil); err != nil {
			return err
		}
	}
	state, err := clients[0].GetCluster(ctx)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(state.Partitions, func(partition client.Partition) bool { return partition.Leader == "" }) {
		return errors.New("a partition has no leader")
	}
	ledger, err := clients[0].GetLedger(ctx)
	c.IsLedgerMissing, c.ledgerSequence = ledger.Missing, ledger.Sequence
	return err
}
