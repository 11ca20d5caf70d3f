package node

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/torvik/tombline/internal/base/buildinfo"
)

func newRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	promauto.With(registry).NewGauge(prometheus.GaugeOpts{
		Name: "tombline_build_info", Help: "Always 1, with the version of the binary.", ConstLabels: prometheus.Labels{"version": buildinfo.GetVersion()},
	}).Set(1)
	return registry
}

// newReadinessRegistry returns a registry whose one metric follows checkReady. It is
// separate because a node has one check while it joins and another afterwards.
func newReadinessRegistry(checkReady func() error) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{Name: "tombline_node_ready", Help: "1 while /readyz answers 200."}, func() float64 {
		if checkReady() != nil {
			return 0
		}
		return 1
	})
	return registry
}

func (n *node) registerDiskMetrics() {
	factory := promauto.With(n.registry)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tombline_disk_available_bytes", Help: "Free space of the filesystem of the data directory."},
		func() float64 { return float64(n.disk.AvailableBytes()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tombline_disk_reserve_bytes", Help: "Free space below which the node takes no new records."},
		func() float64 { return float64(n.disk.ReserveBytes()) })
}
