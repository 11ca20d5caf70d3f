package traffic

import (
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/base/settings"
)

func newSample(name string, recordCount uint32) ServiceSample {
	return ServiceSample{Digest: settings.NameDigest(xxh3.HashString(name)), Name: []byte(name), RecordCount: recordCount}
}

func TestFloodingServiceIsFoundAmongInventedNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const secondCount, inventedRate, floodRate = 120, 3000, 500
		meter, labels := &Meter{services: newTable()}, map[string]bool{}
		for second := range secondCount {
			var samples []ServiceSample
			for index := range inventedRate {
				samples = append(samples, newSample(fmt.Sprint("invented-", second, "-", index), 1))
			}
			if second >= 30 {
				samples = append(samples, newSample("flood", floodRate))
			}
			meter.CountServices(samples, false)
			for label := range meter.services.readTotals() {
				labels[label] = true
			}
			time.Sleep(time.Second)
		}
		ranking := meter.services.readRanking(1)
		if top := ranking.Items[0]; top.Name != "flood" || top.Rates[StoredRecords] != floodRate || math.Abs(ranking.Other[StoredRecords]-inventedRate) > 1 {
			t.Errorf("the ranking is %+v, expected flood with %d and the others with %d records a second", ranking, floodRate, inventedRate)
		}
		totals := meter.services.readTotals()
		if flood := totals[newSample("flood", 0).Digest.String()]; flood[StoredRecords] == 0 || len(totals) != maxLabelCount+1 {
			t.Errorf("the metrics have %d labels and %v for the flood, expected %d and its records", len(totals), flood, maxLabelCount+1)
		}
		if maxCount := 2*maxLabelCount + 1 + secondCount/60; len(labels) > maxCount || len(meter.services.entries) > maxEntryCount {
			t.Errorf("%d labels have occurred and %d entries are kept, expected at most %d and %d", len(labels), len(meter.services.entries), maxCount, maxEntryCount)
		}

		time.Sleep(2 * rotationInterval)
		if ranking := meter.services.readRanking(1); len(ranking.Items) > 0 || ranking.Other != (Rates{}) || meter.services.findName(newSample("flood", 0).Digest) != "" {
			t.Errorf("after the traffic, the ranking is %+v, expected no rate and no name", ranking)
		}
	})
}

func BenchmarkCountServices(b *testing.B) {
	const serviceCount, batchSize = 4000, 100
	meter, samples := &Meter{services: newTable()}, make([]ServiceSample, serviceCount)
	for index := range samples {
		samples[index] = newSample(fmt.Sprint("service-", index), 5)
	}
	for start := 0; b.Loop(); start = (start + batchSize) % serviceCount {
		meter.CountServices(samples[start:start+batchSize], false)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/batchSize, "ns/resource")
}
