package partition

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func (h *Host) registerMetrics() {
	factory := promauto.With(h.env.Metrics)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tombline_spill_bytes", Help: "Size of the segments that storage has not taken yet."},
		func() float64 { return float64(h.countSpillBytes()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tombline_spill_quota_bytes", Help: "Size of the spill at which ingest is refused."},
		func() float64 { return float64(h.SpillQuotaBytes) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tombline_log_unqueryable_seconds", Help: "Age of the oldest acknowledged record that is in no segment, in the partitions led by this node.",
	}, func() (seconds float64) {
		for _, r := range h.replicas.List() {
			r.log.Mutex.Lock()
			if r.log.IsLeader {
				seconds = max(seconds, r.log.GetUnbuiltAge(time.Now()).Seconds())
			}
			r.log.Mutex.Unlock()
		}
		return seconds
	})
}
