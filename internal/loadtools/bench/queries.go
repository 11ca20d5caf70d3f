package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/loadtools/load"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
)

// datasetFileName describes the data set in the peers' directory, once they hold all of it.
const datasetFileName = "dataset.json"

// measureQueries stores one data set in Tombline and in the peers, and measures the
// reads on it: idle, then exports, then under full ingest.
func (r *runner) measureQueries(ctx context.Context) error {
	d := &dataset{Seed: platform.RandomUint64(), RecordCount: r.config.RecordCount}
	d.Start = time.Now().Add(-d.getDuration())
	var peers []*peer
	defer func() {
		for _, p := range peers {
			p.stop()
		}
	}()
	if r.hasPeers() {
		var err error
		if peers, err = r.startLoadedPeers(ctx, d); err != nil {
			return err
		}
	}
	return r.useCluster(ctx, clusterOptions{}, func(c *cluster) error {
		var o *oracle
		report, err := c.applyLoadDuring(ctx, d.newLoad(record.Signals[:]...), func(ctx context.Context) (err error) {
			o, err = d.computeOracle(ctx)
			return err
		})
		if err != nil {
			return err
		}
		r.addValue(metric{name: "Stored size, " + formatNumber(float64(d.RecordCount)) + " records of the queries", unit: "B/record", limit: 40}, computeBytesPerRecord(report))
		if err := r.measureIdleQueries(ctx, c, peers, listQueryKinds(o, workload.New(workload.Config{Seed: d.Seed}))); err != nil {
			return err
		}
		if err := r.measureExports(ctx, c, o); err != nil {
			return err
		}
		return r.measureQueriesUnderIngest(ctx, c, d)
	})
}

// startLoadedPeers returns the peers that it started, also with an error. If they
// hold the data set of an earlier run, that one replaces d.
func (r *runner) startLoadedPeers(ctx context.Context, d *dataset) ([]*peer, error) {
	directory := cmp.Or(r.config.PeerDatasetDirectory, filepath.Join(r.directory, "peers"))
	path := filepath.Join(directory, datasetFileName)
	description, err := os.ReadFile(path)
	isLoaded := err == nil
	if errors.Is(err, fs.ErrNotExist) {
		// It fails for a directory of an interrupted run, which holds part of the rows.
		err = os.Mkdir(directory, 0o700)
	} else if isLoaded {
		err = json.Unmarshal(description, d)
	}
	if err != nil {
		return nil, fmt.Errorf("open the data set of the peers: %w", err)
	}
	if d.RecordCount != r.config.RecordCount {
		return nil, fmt.Errorf("%s has %d records, expected %d", path, d.RecordCount, r.config.RecordCount)
	}
	var peers []*peer
	for index, kind := range []peerKind{victoriaTraces, victoriaLogs, victoriaLogsByService} {
		p, err := r.startPeer(ctx, kind, filepath.Join(directory, kind.signal.String()+kind.streamField), index)
		if err != nil {
			return peers, err
		}
		if peers = append(peers, p); !isLoaded {
			r.printProgress("loading %s", getPeerName(kind.signal))
			if _, err := p.applyLoad(ctx, d.newLoad(kind.signal)); err != nil {
				return peers, err
			}
		}
	}
	if description, err = json.Marshal(d); err != nil {
		return peers, err
	}
	return peers, os.WriteFile(path, description, 0o600)
}

// measureIdleQueries gives the peers the best time of their settings and query forms.
func (r *runner) measureIdleQueries(ctx context.Context, c *cluster, peers []*peer, kinds []queryKind) error {
	pids := c.listPIDs()
	for _, p := range peers {
		pids = append(pids, p.Pid)
	}
	if err := waitUntilIdle(ctx, pids); err != nil {
		return err
	}
	var slowestWarmUp time.Duration
	for _, kind := range kinds {
		m := metric{name: kind.name, unit: "ms", reference: getPeerName(kind.signal), minAdvantage: kind.minAdvantage}
		// Round 0 is a warm-up, in which the fastest way to ask the peers is chosen.
		if _, err := kind.measureRound(ctx, 0, func(ctx context.Context, operand string) (time.Duration, error) {
			duration, err := kind.newTomblineQuery(c)(ctx, operand)
			if kind.key == serviceKey {
				slowestWarmUp = max(slowestWarmUp, duration)
			}
			return duration, err
		}); err != nil {
			return err
		}
		peerQuery, err := kind.findFastestPeerQuery(ctx, peers)
		if err != nil {
			return err
		}
		for round := 1; round <= r.config.RepeatCount; round++ {
			milliseconds, err := kind.measureRound(ctx, round, kind.newTomblineQuery(c))
			if err != nil {
				return err
			}
			if r.addValue(m, milliseconds); peerQuery == nil {
				continue
			}
			if milliseconds, err = kind.measureRound(ctx, round, peerQuery); err != nil {
				return err
			}
			r.addReference(m, milliseconds)
		}
	}
	r.addValue(metric{name: "Slowest service search of the warm-up", unit: "ms"}, slowestWarmUp.Seconds()*1000)
	return nil
}

// findFastestPeerQuery returns nil without peers.
func (k *queryKind) findFastestPeerQuery(ctx context.Context, peers []*peer) (fastest queryFunc, _ error) {
	bestTime := math.Inf(1)
	for _, p := range peers {
		if p.signal != k.signal {
			continue
		}
		for _, query := range k.listPeerQueries(p) {
			milliseconds, err := k.measureRound(ctx, 0, query)
			if err != nil {
				return nil, err
			}
			if milliseconds < bestTime {
				fastest, bestTime = query, milliseconds
			}
		}
	}
	return fastest, nil
}

func (r *runner) measureQueriesUnderIngest(ctx context.Context, c *cluster, d *dataset) error {
	for range r.config.RepeatCount {
		config := newStockLoad(r.scaleSeconds(12))
		config.LookupRate, config.SearchRate, config.SearchWindow = 20, 1.5, time.Since(d.Start)+config.Duration
		config.SkipUsage = true
		report, err := c.applyLoad(ctx, config)
		if err != nil {
			return err
		}
		r.addValue(metric{name: "Full ingest beside the queries", unit: "records/s", isHigherBetter: true}, report.RecordsPerSecond)
		for _, kind := range []struct {
			latency, name string
			limit         float64
		}{
			{load.LatencyTraceLookup, "trace by ID", 1000}, {load.LatencyRiderLookup, "rider", 1000},
			{load.LatencyServiceSearch, "errors of a service", 3000}, {load.LatencyTextSearch, "text search", 3000},
			{load.LatencyGroupedCount, "count by service", 3000},
		} {
			if latencies := report.Latencies[kind.latency]; latencies != nil {
				r.addValue(metric{name: "Under full ingest, p99: " + kind.name, unit: "ms", limit: kind.limit}, latencies.P99)
			}
		}
	}
	return nil
}
