package erasure

import (
	"sync"
	"time"

	"github.com/torvik/tombline/internal/cluster"
	"github.com/torvik/tombline/internal/controller"
	"github.com/torvik/tombline/internal/watermark"
)

const (
	// A survey costs time in proportion to the consumers, so their number sets how
	// often one is taken: every 20 ms in a small cluster, 4 times a second at 1,000 nodes.
	minSurveyInterval         = 20 * time.Millisecond
	surveyIntervalPerConsumer = 25 * time.Microsecond
)

// registry is the part of controller.Service that a tracker reads.
type registry interface {
	RegistryVersion() uint64
	Map() *cluster.Map
	ListNodeStatuses() map[cluster.NodeID]controller.NodeStatus
}

// consumerKey identifies a registration. It includes the node, so that no node can speak for another.
type consumerKey struct {
	node  cluster.NodeID
	epoch cluster.Epoch
	kind  cluster.ConsumerKind
}

// consumerProgress is what the leader knows of one consumer.
type consumerProgress struct {
	cluster.Consumer
	// watermark is zero until the current boot of the node has reported this registration.
	watermark watermark.Stamp
	cause     string
	// highest is the highest watermark seen. Only passing it is progress.
	highest watermark.Stamp
	// sequenceSince and rulesSince are when each component of highest last rose or
	// started to lag. They are zero while it does not lag.
	sequenceSince, rulesSince time.Time
}

func (p *consumerProgress) getKey() consumerKey { return consumerKey{p.Node, p.Epoch, p.Kind} }

// survey is the progress of every consumer of one registry version. It is immutable.
type survey struct {
	// takenAt is monotonic. wallTime is the same instant for display.
	takenAt, wallTime time.Time
	head              watermark.Stamp
	registryVersion   uint64
	clusterMap        *cluster.Map
	nodes             map[cluster.NodeID]controller.NodeStatus
	consumers         []consumerProgress
	// minimum is the stamp that every consumer has acknowledged, at most head.
	minimum watermark.Stamp
	// sortedWatermarks serves getBlockageKey.
	sortedWatermarks func() (sequences, rules []uint64)
}

func (v *survey) getInterval() time.Duration {
	return max(minSurveyInterval, time.Duration(len(v.consumers))*surveyIntervalPerConsumer)
}

// countConsumers returns the number of consumers of each kind, also of those that have none.
func (v *survey) countConsumers() map[string]int {
	counts := map[string]int{}
	for kind := range consumerNames {
		counts[string(kind)] = 0
	}
	for index := range v.consumers {
		counts[string(v.consumers[index].Kind)]++
	}
	return counts
}

// tracker turns the reports that the leader holds into surveys.
type tracker struct {
	registry registry
	now      func() time.Time

	mutex  sync.Mutex
	latest *survey
}

// reset forgets the history, which is void after a term as a follower.
func (t *tracker) reset() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.latest = nil
}

// getRecentSurvey returns a survey that is at most one interval old.
func (t *tracker) getRecentSurvey(head watermark.Stamp) *survey {
	t.mutex.Lock()
	latest := t.latest
	t.mutex.Unlock()
	if latest != nil && time.Since(latest.takenAt) < latest.getInterval() {
		return latest
	}
	return t.takeSurvey(head)
}

func (t *tracker) takeSurvey(head watermark.Stamp) *survey {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// The version is read first: if the registry changes after that, the commit is refused.
	v := &survey{takenAt: time.Now(), wallTime: t.now(), head: head, registryVersion: t.registry.RegistryVersion(), minimum: head}
	v.clusterMap, v.nodes = t.registry.Map(), t.registry.ListNodeStatuses()
	v.sortedWatermarks = sync.OnceValues(v.sortWatermarks)
	consumers := v.clusterMap.ListConsumers()
	acknowledgements := collectAcknowledgements(v.nodes, len(consumers))
	history := map[consumerKey]*consumerProgress{}
	if t.latest != nil {
		history = make(map[consumerKey]*consumerProgress, len(t.latest.consumers))
		for index := range t.latest.consumers {
			history[t.latest.consumers[index].getKey()] = &t.latest.consumers[index]
		}
	}
	v.consumers = make([]consumerProgress, len(consumers))
	for index, consumer := range consumers {
		progress := &v.consumers[index]
		progress.Consumer = consumer
		if acknowledgement, found := acknowledgements[progress.getKey()]; found {
			progress.watermark, progress.cause = acknowledgement.Watermark, acknowledgement.Cause
		}
		v.minimum = v.minimum.Min(progress.watermark)
		previous := history[progress.getKey()]
		if previous == nil {
			previous = &consumerProgress{}
		}
		progress.highest = previous.highest.Max(progress.watermark.Min(head))
		progress.sequenceSince = v.updateSince(previous.sequenceSince, progress.watermark.Sequence < head.Sequence, progress.highest.Sequence > previous.highest.Sequence)
		progress.rulesSince = v.updateSince(previous.rulesSince, progress.watermark.Rules < head.Rules, progress.highest.Rules > previous.highest.Rules)
	}
	if len(consumers) == 0 {
		v.minimum = watermark.Stamp{}
	}
	t.latest = v
	return v
}

func (v *survey) updateSince(since time.Time, isLagging, hasProgressed bool) time.Time {
	switch {
	case !isLagging:
		return time.Time{}
	case hasProgressed || since.IsZero():
		return v.takenAt
	}
	return since
}

// collectAcknowledgements indexes the reports. A destroyed replica holds no copy,
// so it has acknowledged everything.
func collectAcknowledgements(nodes map[cluster.NodeID]controller.NodeStatus, capacity int) map[consumerKey]cluster.Acknowledgement {
	acknowledgements := make(map[consumerKey]cluster.Acknowledgement, capacity)
	for id, node := range nodes {
		if node.Report == nil || node.Quarantined {
			continue
		}
		for _, acknowledgement := range node.Report.Acknowledgements {
			acknowledgements[consumerKey{id, acknowledgement.Epoch, acknowledgement.Kind}] = acknowledgement
		}
		for _, replica := range node.Report.Replicas {
			if replica.Destroyed {
				for _, kind := range []cluster.ConsumerKind{cluster.ConsumerLog, cluster.ConsumerSpill, cluster.ConsumerStorage, cluster.ConsumerIndex} {
					acknowledgements[consumerKey{id, replica.Epoch, kind}] = cluster.Acknowledgement{Watermark: watermark.Unbounded}
				}
			}
		}
	}
	return acknowledgements
}
