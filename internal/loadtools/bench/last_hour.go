package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
)

const (
	withoutRounds = "regroup_interval: 0s"
	// In openWindowSeconds, frequentRounds leave about as many runs as a window has before it closes.
	frequentRounds                  = "regroup_interval: 500ms\nregroup_delay: 1s"
	openWindowSeconds               = 70
	firstRareRank, rareOperandCount = 1000, 300
)

// lastHourRun compares the searches and counts by service on one data set with those of baseline.
type lastHourRun struct {
	*runner
	dataset  *dataset
	kinds    []queryKind
	baseline *cluster
}

// measureLastHour covers the three layouts of the rows of the last hour.
func (r *runner) measureLastHour(ctx context.Context) error {
	d := &dataset{Seed: platform.RandomUint64(), RecordCount: max(r.config.RecordCount*2/5, minRecordCount)}
	d.Start = time.Now().Add(-d.getDuration())
	o, err := d.computeOracle(ctx)
	if err != nil {
		return err
	}
	run := &lastHourRun{runner: r, dataset: d, kinds: listLastHourKinds(o, workload.New(workload.Config{Seed: d.Seed}))}
	if r.config.Baseline == "" {
		return run.measureLayouts(ctx)
	}
	return r.useCluster(ctx, clusterOptions{isBaseline: true, portOffset: secondPortOffset}, func(baseline *cluster) error {
		run.baseline = baseline
		if err := run.loadDataset(ctx, baseline, 0); err != nil {
			return fmt.Errorf("baseline: %w", err)
		}
		return run.measureLayouts(ctx)
	})
}

func listLastHourKinds(o *oracle, w *workload.Workload) []queryKind {
	kinds := slices.DeleteFunc(listQueryKinds(o, w), func(kind queryKind) bool {
		return kind.key != serviceKey && kind.start.IsZero()
	})
	// No rare service is asked for twice, so no answer profits from what a node caches about one service.
	for kindIndex := range kinds {
		if kind := &kinds[kindIndex]; kind.operands[0] == w.ServiceName(firstRareRank) {
			kind.operands = nil
			for index := range rareOperandCount {
				rank := firstRareRank + (index%10*rareOperandCount/10+index/10)*(workload.ServiceCount-firstRareRank)/rareOperandCount
				kind.operands = append(kind.operands, w.ServiceName(rank+kindIndex))
			}
		}
	}
	services := listServiceNames(w, 10, 1)
	return append(kinds, queryKind{
		name: "Newest 100 lines of a service through Loki", signal: record.Logs, isLokiSearch: true,
		expected: o.signals[record.Logs].services, operands: listServiceNames(w, 100, 1),
	}, queryKind{
		name: "Count of the spans of a service by minute", signal: record.Traces, key: serviceKey, isCountByMinute: true,
		expected: o.signals[record.Traces].recentServices, start: o.start, operands: services, queryCount: len(services),
	})
}

func (k *queryKind) newLokiQuery(c *cluster) queryFunc {
	return func(ctx context.Context, service string) (time.Duration, error) {
		parameters := url.Values{
			"query": {fmt.Sprintf("{service_name=%q}", service)}, "limit": {strconv.Itoa(searchLimit)}, "start": {"1971-01-01T00:00:00Z"}, "end": {"2200-01-01T00:00:00Z"},
		}
		start := time.Now()
		body, err := fetchBody(ctx, c.nodes[0].HTTPURL+"/loki/api/v1/query_range?"+parameters.Encode())
		duration := time.Since(start)
		var response struct {
			Data struct {
				Result []struct{ Values [][2]string }
			}
		}
		if err == nil {
			err = json.Unmarshal(body, &response)
		}
		var times []uint64
		for _, stream := range response.Data.Result {
			for _, entry := range stream.Values {
				nanoseconds, _ := strconv.ParseUint(entry[0], 10, 64) // checkTimes reports a malformed time.
				times = append(times, nanoseconds)
			}
		}
		slices.Sort(times)
		slices.Reverse(times)
		return duration, cmp.Or(err, checkTimes(times, k.expected.getMatches([]byte(service))))
	}
}

// loadDataset requests no compaction. A rate of 0 selects a closed loop.
func (r *lastHourRun) loadDataset(ctx context.Context, c *cluster, rate float64) error {
	config := r.dataset.newLoad(record.Signals[:]...)
	config.Rate, config.SkipUsage = rate, true
	_, err := c.applyLoad(ctx, config)
	return err
}

func (r *lastHourRun) measureLayouts(ctx context.Context) error {
	if err := r.useCluster(ctx, clusterOptions{configuration: withoutRounds}, func(c *cluster) error {
		if err := r.loadDataset(ctx, c, 0); err != nil {
			return err
		}
		return r.compareQueries(ctx, c, "not regrouped")
	}); err != nil {
		return err
	}
	return r.useCluster(ctx, clusterOptions{configuration: frequentRounds}, func(c *cluster) error {
		if err := r.loadDataset(ctx, c, float64(r.dataset.RecordCount)/r.scaleSeconds(openWindowSeconds).Seconds()); err != nil {
			return err
		}
		// An idle cluster with rounds would close the window.
		if err := r.startCluster(ctx, c, clusterOptions{configuration: withoutRounds}); err != nil {
			return err
		}
		if err := r.compareQueries(ctx, c, "open window"); err != nil {
			return err
		}
		if err := r.startCluster(ctx, c, clusterOptions{}); err != nil {
			return err
		}
		// A load without records waits for the compaction.
		config := newLoad(platform.RandomUint64(), 0)
		config.Source, config.ErasureRate, config.ProbeRate = func(*workload.Batch) bool { return false }, 0, 0
		if _, err := c.measureLoad(ctx, config); err != nil {
			return err
		}
		return r.compareQueries(ctx, c, "closed window")
	})
}

func (r *lastHourRun) compareQueries(ctx context.Context, c *cluster, layout string) error {
	pids := c.listPIDs()
	if r.baseline != nil {
		pids = append(pids, r.baseline.listPIDs()...)
	}
	if err := waitUntilIdle(ctx, pids); err != nil {
		return err
	}
	for _, kind := range r.kinds {
		m := metric{name: kind.name + ", " + layout, unit: "ms", reference: baselineName, minAdvantage: 1}
		kind.queryCount = 3 * max(kind.queryCount, 10)
		// Round 0 is a warm-up.
		for round := range r.config.RepeatCount + 1 {
			milliseconds, err := kind.measureRound(ctx, round, kind.newTomblineQuery(c))
			if err == nil && round > 0 {
				r.addValue(m, milliseconds)
			}
			if err == nil && r.baseline != nil {
				if milliseconds, err = kind.measureRound(ctx, round, kind.newTomblineQuery(r.baseline)); err == nil && round > 0 {
					r.addReference(m, milliseconds)
				}
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
