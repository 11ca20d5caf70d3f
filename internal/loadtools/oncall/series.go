package oncall

import (
	"fmt"
	"math"
	"time"

	"github.com/torvik/tombline/internal/records/record"
)

// Each instance reports seriesPerInstance series at every scrape.
const (
	scrapeInterval    = 30 * time.Second
	scrapeCount       = int(duration / scrapeInterval)
	seriesPerInstance = 50
	// The first series of each metric. Those before firstDatabaseSeries are the requests, by route and status code.
	firstDatabaseSeries, firstHistogramSeries, firstGaugeSeries = 15, 17, 22
)

var (
	seriesStatusCodes = [...]int{200, 404, 500}
	bucketBounds      = [...]float64{0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10}
)

// countInstances returns the number of instances that report metrics: 2,000 for 21.6 million records.
func (d *Dataset) countInstances() int { return max(d.RecordCount/10_800, 4) }

// getReportingInstance returns the instance with index among those that report metrics. A service has two.
func getReportingInstance(index int) int {
	return index/2%serviceCount + serviceCount*(index%2+index/(2*serviceCount)*2)
}

func (d *Dataset) getScrapeTime(instance, scrape int) int64 {
	return d.End.Add(-duration + time.Duration(scrape)*scrapeInterval + time.Duration(1+d.hash(instance)%29_000)*time.Millisecond).UnixNano()
}

func (d *Dataset) hash(values ...int) uint64 {
	hash := d.Seed
	for _, value := range values {
		hash = (hash + uint64(value) + 1) * 0x9e3779b97f4a7c15
		hash = (hash ^ hash>>29) * 0xbf58476d1ce4e5b9
		hash ^= hash >> 32
	}
	return hash
}

// getCounter returns a value that grows unevenly with scrape, and started long before the data set.
func (d *Dataset) getCounter(instance, series, bucket, scrape int) uint64 {
	step := 1 + d.hash(instance, series, bucket)%400>>(max(bucket, 4)-4)
	return step*uint64(1000+scrape) + d.hash(instance, series, bucket, scrape)%step
}

func (d *Dataset) getGauge(instance, series, scrape int) float64 {
	return float64(d.hash(instance, series)%100_000 + d.hash(instance, series, scrape)%64)
}

func getGaugeName(series int) string {
	return fmt.Sprintf("runtime.pool%02d.usage", (series-firstGaugeSeries)/2)
}

func (d *Dataset) generatePoints(e *encoder, yield func(Batch) bool) {
	const instancesPerBatch = batchSize / seriesPerInstance
	for scrape := range scrapeCount {
		for first := 0; first < d.countInstances(); first += instancesPerBatch {
			end := min(first+instancesPerBatch, d.countInstances())
			e.data = e.data[:0]
			for index := first; index < end; index++ {
				e.addResource(getReportingInstance(index), func() { d.addMetrics(e, getReportingInstance(index), scrape) })
			}
			if !yield(Batch{record.Metrics, e.data, (end - first) * seriesPerInstance}) {
				return
			}
		}
	}
}

func (d *Dataset) addMetrics(e *encoder, instance, scrape int) {
	const gauge, sum, histogram, cumulative = 5, 7, 9, 2
	addMetric := func(name, unit string, kind, firstSeries, endSeries int, addFields func(series int)) {
		e.addMessage(2, func() {
			e.addString(1, name)
			e.addString(3, unit)
			e.addMessage(kind, func() {
				for series := firstSeries; series < endSeries; series++ {
					e.addMessage(1, func() {
						e.addFixed(2, uint64(d.getScrapeTime(instance, -1000)))
						e.addFixed(3, uint64(d.getScrapeTime(instance, scrape)))
						addFields(series)
					})
				}
				if kind != gauge {
					e.addVarint(2, cumulative)
				}
				if kind == sum {
					e.addVarint(3, 1)
				}
			})
		})
	}
	addMetric("http.server.requests", "", sum, 0, firstDatabaseSeries, func(series int) {
		e.addFixed(6, d.getCounter(instance, series, 0, scrape))
		e.addAttribute(7, routeKey, getRoute(instance, series%routeCount))
		e.addNumber(7, statusCodeKey, seriesStatusCodes[series/routeCount])
	})
	addMetric("db.client.operations", "", sum, firstDatabaseSeries, firstHistogramSeries, func(series int) {
		e.addFixed(6, d.getCounter(instance, series, 0, scrape))
		e.addAttribute(7, "db.operation.name", clientNames[series-firstDatabaseSeries])
	})
	addMetric("http.server.request.duration", "s", histogram, firstHistogramSeries, firstGaugeSeries, func(series int) {
		var total uint64
		e.addMessage(6, func() {
			for bucket := range len(bucketBounds) + 1 {
				count := d.getCounter(instance, series, bucket, scrape)
				e.addWord(count)
				total += count
			}
		})
		e.addMessage(7, func() {
			for _, bound := range bucketBounds {
				e.addWord(math.Float64bits(bound))
			}
		})
		e.addFixed(4, total)
		e.addFixed(5, math.Float64bits(float64(total)*0.043))
		e.addAttribute(9, routeKey, getRoute(instance, series-firstHistogramSeries))
	})
	for first := firstGaugeSeries; first < seriesPerInstance; first += 2 {
		addMetric(getGaugeName(first), "", gauge, first, first+2, func(series int) {
			e.addFixed(4, math.Float64bits(d.getGauge(instance, series, scrape)))
			e.addAttribute(7, "state", []string{"used", "idle"}[series%2])
		})
	}
}
