package replicaset

import (
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/stores/store"
)

// Consumer is a part of a node that holds copies of records, and that erasures wait for (I6).
type Consumer interface {
	// Acknowledge returns the watermarks of its registrations. From then on it admits no copy below them (I7).
	Acknowledge() []cluster.Acknowledgement
	// AddToReport adds its state to report, and changes nothing else.
	AddToReport(report *cluster.Report)
}

// AcknowledgeSegments acknowledges set through at most limit, as the storage replica and the
// index that are registered under epoch. inputCause says why limit is not higher.
func AcknowledgeSegments(set *store.Set, epoch cluster.Epoch, limit watermark.Stamp, inputCause string) []cluster.Acknowledgement {
	acknowledged := set.Acknowledge(limit)
	cause := ExplainStore(set.Status(), !acknowledged.Covers(limit), inputCause)
	scrubbed := set.GetScrubbedSequence()
	var stepCount uint64
	if cause == CauseScrubbing {
		stepCount = set.CountSweepSteps()
	}
	return []cluster.Acknowledgement{
		{Kind: cluster.ConsumerStorage, Epoch: epoch, Watermark: acknowledged, ScrubbedSequence: scrubbed, Cause: cause, SweepStepCount: stepCount},
		{Kind: cluster.ConsumerIndex, Epoch: epoch, Watermark: acknowledged, ScrubbedSequence: scrubbed, Cause: cause, SweepStepCount: stepCount},
	}
}
