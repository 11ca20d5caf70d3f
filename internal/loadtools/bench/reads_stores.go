package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/loadtools/load"
	"github.com/torvik/tombline/internal/loadtools/oncall"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
)

// prometheusConfiguration yields the series of Tombline. Concurrent requests can reorder the points of a small data set.
const prometheusConfiguration = `otlp: {promote_all_resource_attributes: true, keep_identifying_resource_attributes: true}
storage: {tsdb: {out_of_order_time_window: 2h}}`

func getReadPeerName(signal record.Signal) string {
	if signal == record.Metrics {
		return "Prometheus"
	}
	return getPeerName(signal)
}

// useLoadedStores calls use once Tombline and the peers hold the data set and are idle. Only the scenarios
// that leave the data unchanged keep it in Config.PeerDatasetDirectory.
func (r *readsRun) useLoadedStores(ctx context.Context, use func(*cluster) error) error {
	directory := r.directory
	if r.config.PeerDatasetDirectory != "" && !r.isOpen && !r.hasIngest {
		directory = filepath.Join(r.config.PeerDatasetDirectory, "reads")
	}
	if err := r.openDataset(directory); err != nil {
		return fmt.Errorf("open the data set: %w", err)
	}
	var pids []int
	for signal, program := range map[record.Signal]string{record.Traces: r.config.VictoriaTraces, record.Logs: r.config.VictoriaLogs, record.Metrics: r.config.Prometheus} {
		if program == "" || r.isOpen || r.hasIngest {
			continue
		}
		target := &readTarget{directory: filepath.Join(directory, signal.String())}
		p, err := r.startReadPeer(ctx, signal, target.directory)
		if err != nil {
			return err
		}
		defer p.stop()
		target.url, target.pids, pids, r.peers[signal] = p.url, []int{p.Pid}, append(pids, p.Pid), target
		if err := r.loadOnce(target.directory, func(config load.ServicesConfig) error { return p.loadBatches(ctx, config) }, signal); err != nil {
			return fmt.Errorf("load %s: %w", getReadPeerName(signal), err)
		}
	}
	c := &cluster{directory: filepath.Join(directory, "tombline")}
	defer c.stop()
	if err := r.startLoadedCluster(ctx, c); err != nil {
		return err
	}
	if err := waitUntilIdle(ctx, append(pids, c.listPIDs()...)); err != nil {
		return err
	}
	return use(c)
}

func (r *readsRun) openDataset(directory string) error {
	path := filepath.Join(directory, datasetFileName)
	r.dataset = oncall.Dataset{Seed: platform.RandomUint64(), End: time.Now().Add(-time.Minute).Truncate(time.Minute), RecordCount: r.config.RecordCount}
	description, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		description, err = json.Marshal(r.dataset)
		return errors.Join(err, os.MkdirAll(directory, 0o700), os.WriteFile(path, description, 0o600))
	}
	if err = errors.Join(err, json.Unmarshal(description, &r.dataset)); err == nil && r.dataset.RecordCount != r.config.RecordCount {
		err = fmt.Errorf("%s has %d records, expected %d", path, r.dataset.RecordCount, r.config.RecordCount)
	}
	return err
}

// loadOnce calls send with the load of signals, unless an earlier run has for the store in directory.
// After an interrupted load the store has surplus records, which the answers show.
func (r *readsRun) loadOnce(directory string, send func(load.ServicesConfig) error, signals ...record.Signal) error {
	if _, err := os.Stat(directory + ".loaded"); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	r.printProgress("loading %s", directory)
	next, stop := iter.Pull(r.dataset.GenerateBatches(signals...))
	defer stop()
	config := newLoad(r.dataset.Seed, 0)
	config.RetryFraction, config.ErasureRate, config.ProbeRate, config.SkipCounts = 0, 0, 0, true
	config.Source = func(batch *workload.Batch) bool {
		generated, found := next()
		*batch = workload.Batch{Signal: generated.Signal, Body: generated.Body, Riders: slices.Repeat([]workload.Rider{workload.NoRider}, generated.RecordCount)}
		batch.Traces = make([]workload.Trace, generated.RecordCount)
		return found
	}
	if err := send(config); err != nil {
		return err
	}
	return os.WriteFile(directory+".loaded", nil, 0o600)
}

func (r *readsRun) startLoadedCluster(ctx context.Context, c *cluster) error {
	var options clusterOptions
	if r.isOpen {
		options.configuration = frequentRounds
	}
	if err := cmp.Or(checkPortsFree(r.basePort, portsPerNode*collectorCount), os.MkdirAll(c.directory, 0o700)); err != nil {
		return err
	}
	if err := r.startCluster(ctx, c, options); err != nil {
		return err
	}
	if err := r.loadOnce(c.directory, func(config load.ServicesConfig) error {
		if config.SkipUsage = r.isOpen; r.isOpen {
			config.Rate = float64(r.dataset.RecordCount) / r.scaleSeconds(openWindowSeconds).Seconds()
		}
		_, err := c.applyLoad(ctx, config)
		return err
	}, record.Signals[:]...); err != nil || !r.isOpen {
		return err
	}
	// An idle cluster with rounds would close the window.
	return r.startCluster(ctx, c, clusterOptions{configuration: withoutRounds})
}

func (r *readsRun) startReadPeer(ctx context.Context, signal record.Signal, directory string) (*peer, error) {
	switch signal {
	case record.Traces:
		return r.startPeer(ctx, victoriaTraces, directory, 0)
	case record.Logs:
		return r.startPeer(ctx, victoriaLogsByService, directory, 1)
	}
	port, path := r.basePort+secondPortOffset+2, filepath.Join(r.directory, "prometheus.yaml")
	if err := errors.Join(checkPortsFree(port, 1), os.WriteFile(path, []byte(prometheusConfiguration), 0o600)); err != nil {
		return nil, err
	}
	address := fmt.Sprint("127.0.0.1:", port)
	process, err := r.startProcess([]string{r.config.Prometheus, "--web.listen-address=" + address, "--storage.tsdb.path=" + directory, "--config.file=" + path, "--web.enable-otlp-receiver"})
	if err != nil {
		return nil, err
	}
	p := &peer{peerKind: peerKind{signal: signal}, process: process, url: "http://" + address}
	if err := p.waitUntilReady(ctx, func() error {
		_, err := fetchBody(ctx, p.url+"/-/ready")
		return err
	}); err != nil {
		p.stop()
		return nil, err
	}
	return p, nil
}

// loadBatches is applyLoad for any of the three peers.
func (p *peer) loadBatches(ctx context.Context, config load.ServicesConfig) (err error) {
	if p.signal != record.Metrics {
		_, err = p.applyLoad(ctx, config)
		return err
	}
	config.Target.URLs, config.Target.Paths = []string{p.url}, map[client.Signal]string{client.Signal(p.signal.String()): "/api/v1/otlp/v1/metrics"}
	config.Concurrency, config.SkipUsage = 2, true
	_, err = load.RunServices(ctx, config)
	return err
}
