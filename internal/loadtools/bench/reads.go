package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"regexp"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/internal/loadtools/oncall"
	"github.com/torvik/tombline/internal/records/record"
)

const (
	// A measurement repeats a short query for minReadTime, but at most maxReadCount times.
	minReadTime  = 200 * time.Millisecond
	maxReadCount = 20
	// readsIngestRate is the records a second beside the queries of the scenario "reads-ingest".
	readsIngestRate = 100_000
)

// readState is the condition of the stores in one scenario of the on-call queries.
type readState struct {
	// suffix ends the name of each row.
	suffix                    string
	isOpen, isCold, hasIngest bool
}

// readTarget is a store that answers the queries.
type readTarget struct {
	url, directory string
	pids           []int
}

// readCost is that of one query, in milliseconds.
type readCost struct{ wall, cpu float64 }

// readsRun is the state of one scenario of the on-call queries.
type readsRun struct {
	*runner
	readState
	dataset oncall.Dataset
	// peers has those that are configured.
	peers map[record.Signal]*readTarget
}

func newReadsScenario(name string, state readState) scenario {
	return scenario{name, func(r *runner, ctx context.Context) error {
		run := &readsRun{runner: r, readState: state, peers: map[record.Signal]*readTarget{}}
		return run.useLoadedStores(ctx, func(c *cluster) error {
			queries, export := run.dataset.ListQueries()
			tombline := &readTarget{url: c.nodes[0].HTTPURL, directory: c.directory, pids: c.listPIDs()}
			if !state.hasIngest {
				return errors.Join(run.compareQueries(ctx, tombline, queries), run.compareExports(ctx, c, tombline, export))
			}
			config, stop := newStockLoad(0), make(chan struct{})
			config.Rate, config.Workload.ReplayFraction, config.SkipUsage, config.Stop = readsIngestRate, 0, true, stop
			_, err := c.applyLoadDuring(ctx, config, func(ctx context.Context) error {
				defer close(stop)
				return run.compareQueries(ctx, tombline, queries)
			})
			return err
		})
	}}
}

// compareQueries continues after a failed query. It gives a peer the cheapest way to ask it.
func (r *readsRun) compareQueries(ctx context.Context, tombline *readTarget, queries []oncall.Query) error {
	var errs []error
	var logarithmSum, ratioCount float64
	for _, query := range queries {
		if !r.selectsQuery(query.Name) || r.hasIngest && query.IsUnbounded {
			continue
		}
		// The first run is a warm-up.
		_, err := r.measureQuery(ctx, tombline, query.Requests)
		peer, cheapest := r.peers[query.Signal], readCost{cpu: math.Inf(1)}
		var peerRequests []oncall.Request
		for index := 0; peer != nil && index < len(query.PeerRequests); index++ {
			if cost, peerError := r.measureQuery(ctx, peer, query.PeerRequests[index]); peerError != nil {
				errs = append(errs, fmt.Errorf("%s, the peer: %w", query.Name, peerError))
			} else if cost.cpu < cheapest.cpu {
				cheapest, peerRequests = cost, query.PeerRequests[index]
			}
		}
		for round := 0; err == nil && round < r.config.RepeatCount; round++ {
			var cost readCost
			if cost, err = r.measureQuery(ctx, tombline, query.Requests); err == nil {
				r.addReadCost(query.Name, query.Signal, cost, r.addValue)
			}
			if err == nil && peerRequests != nil {
				if cost, err = r.measureQuery(ctx, peer, peerRequests); err == nil {
					r.addReadCost(query.Name, query.Signal, cost, r.addReference)
				}
			}
		}
		if err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", query.Name, err))
		} else if peerRequests != nil {
			advantage, _ := r.table.getRow(r.newCPUMetric(query.Name, query.Signal)).computeAdvantage()
			logarithmSum, ratioCount = logarithmSum-math.Log(advantage), ratioCount+1
		}
	}
	if ratioCount > 0 {
		r.addValue(metric{name: fmt.Sprintf("Geometric mean of %.0f queries%s", ratioCount, r.suffix), unit: "× the peer's CPU", limit: 0.5}, math.Exp(logarithmSum/ratioCount))
	}
	return errors.Join(errs...)
}

func (r *readsRun) selectsQuery(name string) bool {
	isMatch, _ := regexp.MatchString(r.config.QueryPattern, name) // Config.validate has compiled it.
	return isMatch
}

func (r *readsRun) newCPUMetric(name string, signal record.Signal) metric {
	return metric{name: name + r.suffix, unit: "CPU ms", reference: getReadPeerName(signal), minAdvantage: 0.5}
}

// addReadCost leaves out the CPU time if it includes that of ingest.
func (r *readsRun) addReadCost(name string, signal record.Signal, cost readCost, add func(metric, float64)) {
	if !r.hasIngest {
		add(r.newCPUMetric(name, signal), cost.cpu)
	}
	add(metric{name: name + r.suffix, unit: "ms", reference: getReadPeerName(signal)}, cost.wall)
}

// measureQuery sends requests at once, checks the answers, and returns the mean cost of the repetitions.
func (r *readsRun) measureQuery(ctx context.Context, target *readTarget, requests []oncall.Request) (total readCost, _ error) {
	bodies, count := make([][]byte, len(requests)), 0.0
	for ; total.wall < float64(minReadTime.Milliseconds()) && count < maxReadCount; count++ {
		cost, err := r.measureRead(target, func() error {
			var group errgroup.Group
			for index, request := range requests {
				group.Go(func() (err error) {
					if request.JSONBody == nil {
						bodies[index], err = fetchBody(ctx, target.url+request.Path)
					} else {
						bodies[index], err = postBody(ctx, target.url+request.Path, "application/json", request.JSONBody)
					}
					return err
				})
			}
			return group.Wait()
		})
		for index := 0; err == nil && index < len(requests); index++ {
			err = requests[index].CheckResponse(bodies[index])
		}
		if err != nil {
			return total, err
		}
		total.wall, total.cpu = total.wall+cost.wall, total.cpu+cost.cpu
	}
	return readCost{total.wall / count, total.cpu / count}, nil
}

func (r *readsRun) measureRead(target *readTarget, read func() error) (readCost, error) {
	if r.isCold {
		if err := walkFiles(target.directory, evictPath); err != nil {
			return readCost{}, err
		}
	}
	before, err := sumCPUSeconds(target.pids)
	start := time.Now()
	if err == nil {
		err = read()
	}
	wall := time.Since(start)
	after, readError := sumCPUSeconds(target.pids)
	return readCost{wall.Seconds() * 1000, (after - before) * 1000}, errors.Join(err, readError)
}

func (r *readsRun) compareExports(ctx context.Context, c *cluster, tombline *readTarget, export oncall.Export) error {
	name := "traces: export of the busiest service, " + formatNumber(float64(export.RowCount)) + " spans"
	for round := 0; r.selectsQuery(name) && round < r.config.RepeatCount; round++ {
		cost, err := r.measureRead(tombline, func() error {
			rowCount, _, err := r.exportRecords(ctx, c, export.Selection)
			if err == nil && rowCount != export.RowCount {
				err = fmt.Errorf("the export has %d rows, expected %d", rowCount, export.RowCount)
			}
			return err
		})
		if err != nil {
			return err
		}
		r.addReadCost(name, record.Traces, cost, r.addValue)
		if peer := r.peers[record.Traces]; peer != nil {
			if cost, err = r.measureQuery(ctx, peer, []oncall.Request{export.PeerRequest}); err != nil {
				return fmt.Errorf("%s, the peer: %w", name, err)
			}
			r.addReadCost(name, record.Traces, cost, r.addReference)
		}
	}
	return nil
}
