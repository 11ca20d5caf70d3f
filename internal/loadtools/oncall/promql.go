package oncall

import (
	"fmt"
	"net/url"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/records/record"
)

const rateRange = 5 * time.Minute

// panel is a PromQL query that groups by job, on the series from firstSeries to endSeries of each instance.
type panel struct {
	// format has a %s for the matchers.
	format                 string
	firstSeries, endSeries int
}

var (
	requestRate  = panel{"sum by (job) (rate(http_server_requests_total{%s}[5m]))", 0, firstDatabaseSeries}
	errorRate    = panel{`sum by (job) (rate(http_server_requests_total{http_response_status_code="500",%s}[5m]))`, 2 * routeCount, firstDatabaseSeries}
	databaseRate = panel{"sum by (job) (rate(db_client_operations_total{%s}[5m]))", firstDatabaseSeries, firstHistogramSeries}
	latency      = panel{"histogram_quantile(0.99, sum by (job, le) (rate(http_server_request_duration_seconds_bucket{%s}[5m])))", firstHistogramSeries, firstGaugeSeries}
)

func listDashboardPanels() []panel {
	panels := []panel{requestRate, errorRate, databaseRate, latency, requestRate, latency}
	for first := firstGaugeSeries; first < seriesPerInstance; first += 2 {
		panels = append(panels, panel{"sum by (job) (" + getLabel(getGaugeName(first)) + "{%s})", first, first + 2})
	}
	return panels
}

func (d *Dataset) listMetricQueries() (queries []Query) {
	add := func(name string, request Request) {
		peerRequest := request
		request.Path = "/prometheus" + request.Path
		queries = addPanel(queries, Query{Name: "metrics: " + name, Signal: record.Metrics}, request, peerRequest)
	}
	service := serviceNames[1]
	add("rate, one service, 1 h", d.newPromQLRequest(requestRate, service, time.Hour))
	add("sum by job of 30% of the series, instant", d.newPromQLRequest(requestRate, "", 0))
	add("sum by job of 30% of the series, 1 h", d.newPromQLRequest(requestRate, "", time.Hour))
	add("sum by job of 10% of the series, 1 h", d.newPromQLRequest(errorRate, "", time.Hour))
	add("sum of 4% of the series, 1 h", d.newPromQLRequest(databaseRate, "", time.Hour))
	add("histogram_quantile, one service, 1 h", d.newPromQLRequest(latency, service, time.Hour))
	add("histogram_quantile, all services, instant", d.newPromQLRequest(latency, "", 0))
	add("histogram_quantile, all services, 1 h", d.newPromQLRequest(latency, "", time.Hour))

	jobs, names := Answer{}, Answer{"target_info": 1, "http_server_requests_total": 1, "db_client_operations_total": 1}
	for index := range d.countInstances() {
		jobs[serviceNames[getReportingInstance(index)%serviceCount]] = 1
	}
	for _, suffix := range []string{"bucket", "sum", "count"} {
		names["http_server_request_duration_seconds_"+suffix] = 1
	}
	for series := firstGaugeSeries; series < seriesPerInstance; series++ {
		names[getLabel(getGaugeName(series))] = 1
	}
	period := fmt.Sprintf("/values?start=%d&end=%d", d.End.Add(-duration).Unix(), d.End.Unix())
	add("label values of job", Request{Path: "/api/v1/label/job" + period, expected: jobs, decode: decodeListing})
	add("metric names", Request{Path: "/api/v1/label/__name__" + period, expected: names, decode: decodeListing})
	for _, dashboard := range [][2]string{{"one service", service}, {"all services", ""}} {
		for _, p := range listDashboardPanels() {
			add("20-panel dashboard of "+dashboard[0]+", 1 h", d.newPromQLRequest(p, dashboard[1], time.Hour))
		}
	}
	return queries
}

// newPromQLRequest evaluates p at each minute of the last period. An empty service selects all.
func (d *Dataset) newPromQLRequest(p panel, service string, period time.Duration) Request {
	matcher := ""
	if service != "" {
		matcher = fmt.Sprintf("job=%q", service)
	}
	query := url.QueryEscape(fmt.Sprintf(p.format, matcher))
	path := fmt.Sprintf("/api/v1/query_range?query=%s&start=%d&end=%d&step=60", query, d.End.Add(-period).Unix(), d.End.Unix())
	if period == 0 {
		path = fmt.Sprintf("/api/v1/query?query=%s&time=%d", query, d.End.Unix())
	}
	expected := Answer{}
	for instant := d.End.Add(-period); !instant.After(d.End); instant = instant.Add(time.Minute) {
		for job, sums := range d.sumSeries(p, service, instant) {
			value := sums[0]
			if p == latency {
				value = estimateQuantile(0.99, sums)
			}
			expected[fmt.Sprintf("%s %d", job, instant.Unix())] = value
		}
	}
	return Request{Path: path, expected: expected, tolerance: 1e-9, decode: decodeJSON(func(response *matrixResponse, answer Answer) {
		for _, series := range response.Data.Result {
			for _, sample := range append(series.Values, series.Value) {
				if len(sample) == 2 {
					answer[fmt.Sprintf("%s %.0f", series.Metric["job"], sample[0])] += parseNumber(sample[1])
				}
			}
		}
	})}
}

// sumSeries returns for each job the sum of the gauges or rates of p at instant, by bucket. Every scrape
// is present, so the extrapolation of PromQL gives the slope from the first to the last sample in the range.
func (d *Dataset) sumSeries(p panel, service string, instant time.Time) map[string][]float64 {
	last := int(instant.Sub(d.End.Add(-duration))/scrapeInterval) - 1
	first, bucketCount := last+1-int(rateRange/scrapeInterval), 1
	if p == latency {
		bucketCount += len(bucketBounds)
	}
	sums := map[string][]float64{}
	for index := range d.countInstances() {
		instance := getReportingInstance(index)
		job := serviceNames[instance%serviceCount]
		if service != "" && job != service {
			continue
		}
		if sums[job] == nil {
			sums[job] = make([]float64, bucketCount)
		}
		for series := p.firstSeries; series < p.endSeries; series++ {
			for bucket := range bucketCount {
				if series >= firstGaugeSeries {
					sums[job][bucket] += d.getGauge(instance, series, last)
				} else {
					sums[job][bucket] += float64(d.getCounter(instance, series, bucket, last)-d.getCounter(instance, series, bucket, first)) / (rateRange - scrapeInterval).Seconds()
				}
			}
		}
	}
	return sums
}

// estimateQuantile interpolates within a bucket, as histogram_quantile does. counts are not cumulative.
func estimateQuantile(quantile float64, counts []float64) float64 {
	var rank float64
	for _, count := range counts {
		rank += quantile * count
	}
	bounds := slices.Concat([]float64{0}, bucketBounds[:])
	for bucket, count := range counts[:len(bucketBounds)] {
		if rank <= count {
			return bounds[bucket] + (bounds[bucket+1]-bounds[bucket])*rank/count
		}
		rank -= count
	}
	return bounds[len(bounds)-1]
}
