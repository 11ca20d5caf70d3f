package traffic

import (
	"encoding/binary"

	"github.com/dchest/siphash"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/base/settings"
)

// otherLabel is the label of all names that have no series of their own.
const otherLabel = "other"

// resultLabels holds the label "result" of each Counter that has one.
var resultLabels = [AcceptedBytes]string{"stored", "duplicate", "erased", "dropped", "malformed", "accepted", "limited", "unavailable", "invalid"}

var (
	serviceRecordsMetric = prometheus.NewDesc("tombline_ingest_service_records_total",
		"Records that arrived at the partitions led by this node, for its heaviest services.", []string{"service_digest", "result"}, nil)
	tokenRecordsMetric = prometheus.NewDesc("tombline_ingest_token_records_total",
		"Records of the requests that this node accepted, for its heaviest token names.", []string{"token_digest", "result"}, nil)
	tokenRequestsMetric = prometheus.NewDesc("tombline_ingest_token_requests_total",
		"Authorized OTLP requests that this node received, for its heaviest token names.", []string{"token_digest", "result"}, nil)
	tokenBytesMetric = prometheus.NewDesc("tombline_ingest_token_bytes_total",
		"Decompressed bytes of the requests that this node accepted, for its heaviest token names.", []string{"token_digest"}, nil)
)

// Meter counts the traffic of one node: by token where a request is received, and by service where it is parsed.
type Meter struct {
	services, tokens     *table
	tokenKey0, tokenKey1 uint64
}

// NewMeter returns a Meter whose metrics are registered in env. clusterKey keys the digests of token names.
func NewMeter(env platform.Env, clusterKey [32]byte) *Meter {
	key := security.DeriveKey(clusterKey, "tombline token name digest v1")
	m := &Meter{services: newTable(), tokens: newTable(), tokenKey0: binary.LittleEndian.Uint64(key[:]), tokenKey1: binary.LittleEndian.Uint64(key[8:])}
	env.Metrics.MustRegister(m)
	return m
}

// DigestToken returns the digest of the tokens with name.
func (m *Meter) DigestToken(name string) settings.NameDigest {
	return settings.NameDigest(siphash.Hash(m.tokenKey0, m.tokenKey1, []byte(name)))
}

// ServiceSample is the records of one resource of a batch. Digest is the tombstone.ServiceID of Name.
type ServiceSample struct {
	Digest settings.NameDigest
	Name   []byte
	// RecordCount includes the other two.
	RecordCount, ErasedCount, DroppedCount uint32
}

// CountServices counts one batch. All records of a retry are duplicates.
func (m *Meter) CountServices(samples []ServiceSample, isDuplicate bool) {
	m.services.lock()
	defer m.services.mutex.Unlock()
	for _, sample := range samples {
		counts := [MalformedRecords]uint32{DuplicateRecords: sample.RecordCount}
		if !isDuplicate {
			counts = [MalformedRecords]uint32{
				StoredRecords: sample.RecordCount - sample.ErasedCount - sample.DroppedCount, ErasedRecords: sample.ErasedCount, DroppedRecords: sample.DroppedCount,
			}
		}
		m.services.addPending(sample.Digest, sample.Name, counts)
	}
}

// CountToken counts one request of the token with digest and name.
func (m *Meter) CountToken(digest settings.NameDigest, name string, counts *Counts) {
	m.tokens.lock()
	defer m.tokens.mutex.Unlock()
	m.tokens.addCounts(digest, []byte(name), counts)
}

// Describe implements prometheus.Collector.
func (m *Meter) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{serviceRecordsMetric, tokenRecordsMetric, tokenRequestsMetric, tokenBytesMetric} {
		descriptions <- description
	}
}

// Collect implements prometheus.Collector.
func (m *Meter) Collect(metrics chan<- prometheus.Metric) {
	collectResults := func(description *prometheus.Desc, label string, totals Counts, first, last Counter) {
		for counter := first; counter <= last; counter++ {
			metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(totals[counter]), label, resultLabels[counter])
		}
	}
	for label, totals := range m.services.readTotals() {
		collectResults(serviceRecordsMetric, label, totals, StoredRecords, DroppedRecords)
	}
	for label, totals := range m.tokens.readTotals() {
		collectResults(tokenRecordsMetric, label, totals, StoredRecords, MalformedRecords)
		collectResults(tokenRequestsMetric, label, totals, AcceptedRequests, InvalidRequests)
		metrics <- prometheus.MustNewConstMetric(tokenBytesMetric, prometheus.CounterValue, float64(totals[AcceptedBytes]), label)
	}
}
