package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/loadtools/load"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
)

// peerSettleTime exceeds the interval at which the peers write their memory to disk.
const peerSettleTime = 7 * time.Second

// peerKind is a peer and its settings.
type peerKind struct {
	signal record.Signal
	// streamField selects the streams of VictoriaLogs. VictoriaTraces always has one
	// for each service and span name.
	streamField string
}

var (
	victoriaTraces = peerKind{signal: record.Traces}
	// One stream is the fastest setting for ingest.
	victoriaLogs          = peerKind{signal: record.Logs, streamField: workload.RunKey}
	victoriaLogsByService = peerKind{signal: record.Logs, streamField: serviceKey}
)

func getPeerName(signal record.Signal) string {
	if signal == record.Traces {
		return "VictoriaTraces"
	}
	return "VictoriaLogs"
}

// peer is a running VictoriaTraces or VictoriaLogs.
type peer struct {
	peerKind
	*process
	url string
}

func (r *runner) startPeer(ctx context.Context, kind peerKind, directory string, portOffset int) (*peer, error) {
	port := r.basePort + secondPortOffset + portOffset
	if err := checkPortsFree(port, 1); err != nil {
		return nil, err
	}
	program, address := r.config.VictoriaLogs, fmt.Sprint("127.0.0.1:", port)
	if kind.signal == record.Traces {
		program = r.config.VictoriaTraces
	}
	process, err := r.startProcess([]string{program, "-httpListenAddr=" + address, "-storageDataPath=" + directory, "-retentionPeriod=30d"}, "GOGC=200")
	if err != nil {
		return nil, err
	}
	p := &peer{peerKind: kind, process: process, url: "http://" + address}
	if err := p.waitUntilReady(ctx, func() error {
		_, err := fetchBody(ctx, p.url+"/health")
		return err
	}); err != nil {
		p.stop()
		return nil, err
	}
	return p, nil
}

// applyLoad sends config, which must hold only the signal of p. A peer neither
// deduplicates nor erases, so it gets no retry and no erasure.
func (p *peer) applyLoad(ctx context.Context, config load.ServicesConfig) (*load.ServicesReport, error) {
	config.Target.URLs, config.PIDs, config.SettleTime = []string{p.url}, []int{p.Pid}, peerSettleTime
	config.Target.Paths = map[client.Signal]string{client.Signal(p.signal.String()): "/insert/opentelemetry/v1/" + p.signal.String()}
	if p.streamField != "" {
		config.Target.Headers = map[string]string{"VL-Stream-Fields": p.streamField}
	}
	config.RetryFraction, config.ErasedFraction, config.ErasureRate, config.ProbeRate = 0, 0, 0, 0
	return load.RunServices(ctx, config)
}

func (p *peer) sumMetric(ctx context.Context, name string) (float64, error) {
	if p.signal == record.Traces {
		return sumMetric(ctx, p.url, "vt_"+name)
	}
	return sumMetric(ctx, p.url, "vl_"+name)
}

// countRecords returns the number of stored records, without the rows of the trace index of VictoriaTraces.
func (p *peer) countRecords(ctx context.Context) (float64, error) {
	filter := "*"
	if p.signal == record.Traces {
		filter = "span_id:*"
	}
	body, err := fetchBody(ctx, p.url+"/select/logsql/query?disable_latency_offset=true&query="+url.QueryEscape(filter+" | count() total"))
	if err != nil {
		return 0, err
	}
	var answer struct {
		Total float64 `json:"total,string"`
	}
	err = json.Unmarshal(body, &answer)
	return answer.Total, err
}

// cost is what one record takes.
type cost struct{ cpuSeconds, storedBytes float64 }

// weighCosts returns the cost of a record of mix.
func weighCosts(span, log cost, mix workload.Mix) cost {
	share := mix.Spans / (mix.Spans + mix.Logs)
	return cost{share*span.cpuSeconds + (1-share)*log.cpuSeconds, share*span.storedBytes + (1-share)*log.storedBytes}
}

// measurePeer sends config to an empty peer, after a warm-up that is not charged
// to it and in which it registers most of its streams.
func (r *runner) measurePeer(ctx context.Context, kind peerKind, config load.ServicesConfig) (_ cost, err error) {
	directory, err := os.MkdirTemp(r.directory, "peer-")
	if err != nil {
		return cost{}, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	p, err := r.startPeer(ctx, kind, directory, 0)
	if err != nil {
		return cost{}, err
	}
	defer p.stop()
	runs := []load.ServicesConfig{config}
	if kind == victoriaTraces {
		runs = append(runs, config)
		runs[0].Duration, runs[0].FirstStream = config.Duration/4, uint64(config.GeneratorCount)
	}
	var report *load.ServicesReport
	var sentCount float64
	for _, run := range runs {
		if report, err = p.applyLoad(ctx, run); err != nil {
			return cost{}, err
		}
		sentCount += float64(report.RecordCount)
	}
	storedCount, err := p.countRecords(ctx)
	if err != nil {
		return cost{}, err
	}
	if storedCount != sentCount {
		return cost{}, fmt.Errorf("%s holds %.0f records, expected %.0f", getPeerName(kind.signal), storedCount, sentCount)
	}
	storedBytes, err := p.sumMetric(ctx, "data_size_bytes")
	return cost{1 / report.RecordsPerCPUSecond, storedBytes / storedCount}, err
}
