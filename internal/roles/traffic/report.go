package traffic

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/replication/transport"
)

const (
	reportTimeout      = 2 * time.Second
	maxReportCallCount = 128
	// A node reports rankMarginCount further names, because its order differs a little from that of the cluster.
	rankMarginCount = 20
)

// Item is the traffic of one name. Name is empty if it is too long, or is the empty name.
type Item struct {
	Digest settings.NameDigest `json:"digest"`
	Name   string              `json:"name,omitempty"`
	Rates  Rates               `json:"rates"`
}

// Ranking is the heaviest names of one kind, in that order, and the sum of all other traffic.
type Ranking struct {
	Items []Item `json:"items"`
	Other Rates  `json:"other"`
}

// Report is the traffic of the last 5 to 10 seconds. No name of a service in it is checked for erased subjects.
type Report struct {
	Services Ranking `json:"services"`
	Tokens   Ranking `json:"tokens"`
	// DroppedServiceNames holds the known names of the services of the request.
	DroppedServiceNames map[settings.NameDigest]string `json:"dropped_service_names,omitempty"`
	// MissingNodeCount nodes are down or have not responded.
	MissingNodeCount int `json:"-"`
}

type reportRequest struct {
	Limit           int                   `json:"limit"`
	DroppedServices []settings.NameDigest `json:"dropped_services,omitempty"`
}

var reportMethod = transport.NewMethod[reportRequest, Report]("traffic.report")

// Serve makes t report the counts of m. findServiceName returns the name of a service without recent traffic, or "".
func (m *Meter) Serve(t *transport.Transport, findServiceName func(settings.NameDigest) string) {
	reportMethod.Handle(t, func(_ context.Context, _ cluster.NodeID, request *reportRequest) (*Report, error) {
		report := &Report{Services: m.services.readRanking(request.Limit), Tokens: m.tokens.readRanking(request.Limit), DroppedServiceNames: map[settings.NameDigest]string{}}
		for _, digest := range request.DroppedServices {
			if name := cmp.Or(m.services.findName(digest), findServiceName(digest)); name != "" {
				report.DroppedServiceNames[digest] = name
			}
		}
		return report, nil
	})
}

// GatherReport returns the sum of the reports of all nodes, with limit names of each kind and the names of droppedServices.
func GatherReport(ctx context.Context, t *transport.Transport, view cluster.View, limit int, droppedServices []settings.NameDigest) *Report {
	ctx, cancel := context.WithTimeout(transport.WithFailover(ctx), reportTimeout)
	defer cancel()
	total := &Report{DroppedServiceNames: map[settings.NameDigest]string{}}
	for _, node := range view.Map().Nodes {
		if !node.Decommissioned {
			total.MissingNodeCount++
		}
	}
	var mutex sync.Mutex
	var services, tokens rankingSum
	nodes, request := cluster.ListUpNodes(view), &reportRequest{Limit: limit + min(limit, 1)*rankMarginCount, DroppedServices: droppedServices}
	platform.RunConcurrently(len(nodes), maxReportCallCount, func(index int) {
		report, err := reportMethod.Call(ctx, t, transport.To(nodes[index]), request)
		if err != nil {
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		total.MissingNodeCount = max(total.MissingNodeCount-1, 0)
		services.add(&report.Services)
		tokens.add(&report.Tokens)
		for digest, name := range report.DroppedServiceNames {
			total.DroppedServiceNames[digest] = name
		}
	})
	total.Services, total.Tokens = services.buildRanking(limit), tokens.buildRanking(limit)
	return total
}

func (r *Rates) add(other *Rates) {
	for counter, value := range other {
		r[counter] += value
	}
}

// rankingSum adds the rankings of several nodes.
type rankingSum struct {
	Ranking
	indexByDigest map[settings.NameDigest]int
}

func (s *rankingSum) add(ranking *Ranking) {
	if s.Other.add(&ranking.Other); s.indexByDigest == nil {
		s.indexByDigest = map[settings.NameDigest]int{}
	}
	for _, item := range ranking.Items {
		if index, found := s.indexByDigest[item.Digest]; found {
			s.Items[index].Rates.add(&item.Rates)
		} else {
			s.indexByDigest[item.Digest], s.Items = len(s.Items), append(s.Items, item)
		}
	}
}

func (s *rankingSum) buildRanking(limit int) Ranking {
	slices.SortFunc(s.Items, func(a, b Item) int {
		return cmp.Or(cmp.Compare(computeWeight((*[counterCount]float64)(&b.Rates)), computeWeight((*[counterCount]float64)(&a.Rates))), cmp.Compare(a.Digest, b.Digest))
	})
	limit = min(limit, len(s.Items))
	for _, item := range s.Items[limit:] {
		s.Other.add(&item.Rates)
	}
	return Ranking{Items: s.Items[:limit], Other: s.Other}
}
