package verify

import (
	"context"
	"slices"

	"github.com/torvik/tombline/client"
)

// plannedNaming is the subjects of one future record. session is 0 for none.
type plannedNaming struct{ rider, session int }

// tracePlan decides what the future records of a trace name.
type tracePlan struct {
	// Each record takes the next of namings with a probability of namingPercent.
	namings       []plannedNaming
	namingPercent int
	// mentions holds the riders that later records mention, after all of namings. It has at most maxValueCount.
	mentions []int
}

// drawTracePlanLocked returns the plan of a new trace.
func (r *Recorder) drawTracePlanLocked() tracePlan {
	rider, session := r.drawRiderLocked, r.drawSessionLocked
	plan := tracePlan{namingPercent: []int{10, 30, 100}[r.random.IntN(3)]}
	switch r.random.IntN(16) {
	case 0, 1, 2:
		plan.namings = []plannedNaming{{rider(), 0}}
	case 3:
		plan.namings = []plannedNaming{{rider(), session()}}
	case 4, 5:
		// Each of the later records survives one erasure of the first, and needs its other link.
		plan.namings, plan.namingPercent = []plannedNaming{{rider(), session()}, {rider(), 0}, {noSubject, session()}}, 60
	case 6:
		plan.namings = []plannedNaming{{rider(), 0}, {rider(), 0}}
	case 7:
		// The trace has one value too few to be shared, just enough, or more.
		plan.namings, plan.namingPercent = []plannedNaming{{rider(), 0}}, 80
		for index := range maxValueCount - 1 + r.random.IntN(3) {
			plan.namings = append(plan.namings, plannedNaming{(r.nextSubject + index) * controlInterval, 0})
		}
		plan.namings[r.random.IntN(len(plan.namings))].session = session() * r.random.IntN(2)
	case 8, 9, 10:
		// The rider is never erased, so the whole trace must outlast the erasures of those whom it mentions.
		plan.namings, plan.mentions = []plannedNaming{{r.nextSubject * controlInterval, 0}}, []int{rider(), rider()}
	case 11:
		plan.mentions = []int{rider()}
	default:
		plan.namingPercent = 90
		for range maxValueCount {
			plan.namings = append(plan.namings, plannedNaming{rider(), 0})
		}
	}
	r.random.Shuffle(len(plan.namings), func(a, b int) { plan.namings[a], plan.namings[b] = plan.namings[b], plan.namings[a] })
	return plan
}

// drawOldTraceLocked returns a recent trace or any trace, or 0 if there is none.
func (r *Recorder) drawOldTraceLocked() int {
	if len(r.traces) == 0 {
		return 0
	}
	return len(r.traces) - r.random.IntN(min(len(r.traces), []int{8, 64, 512, len(r.traces)}[r.random.IntN(4)]))
}

// fillBatchLocked adds the records of a few new and old traces to batch.
func (r *Recorder) fillBatchLocked(batch *Batch) {
	for minCount := 1 + r.random.IntN(maxBatchSize/2-2); len(batch.Subjects) < minCount; {
		trace := r.drawOldTraceLocked()
		if trace == 0 || r.random.IntN(2) == 0 {
			r.traces = append(r.traces, r.drawTracePlanLocked())
			trace = len(r.traces)
		}
		plan := &r.traces[trace-1]
		if batch.Signal == signalMetrics || r.random.IntN(8) == 0 {
			trace, plan = 0, new(r.drawTracePlanLocked())
		}
		for range min(1+r.random.IntN(len(plan.namings)+3), maxBatchSize-len(batch.Subjects)) {
			rider, context := noSubject, Context{Trace: trace, HasDriver: r.random.IntN(10) == 0}
			if len(plan.namings) > 0 && r.random.IntN(100) < plan.namingPercent {
				rider, context.Session, plan.namings = plan.namings[0].rider, plan.namings[0].session, plan.namings[1:]
			} else if len(plan.namings) == 0 && len(plan.mentions) > 0 && r.random.IntN(3) == 0 {
				rider, context.IsMention, plan.mentions = plan.mentions[0], true, plan.mentions[1:]
			} else if mentioned := r.drawRiderLocked(); r.random.IntN(4) == 0 && matchesWithoutKey(formatSubject(r.config.Name, mentioned)) {
				rider, context.IsKeyless = mentioned, true
			}
			if batch.Signal != signalLogs && r.random.IntN(3) == 0 {
				context.ReferencedTrace = r.drawOldTraceLocked()
			}
			batch.Subjects, batch.Contexts = append(batch.Subjects, rider), append(batch.Contexts, context)
		}
	}
}

// sendVetoedMentions sends the identities of some traces, and right after that 200 their mentions of a rider who is about to be
// erased. The two batches mostly have different partitions. The first also starts the traces of later calls with a record that names nobody.
func (r *Recorder) sendVetoedMentions(ctx context.Context) {
	const traceCount = 6
	var traces []int
	addRecord := func(batch *Batch, rider int, context Context) {
		batch.Signal, batch.Subjects, batch.Contexts = signalLogs, append(batch.Subjects, rider), append(batch.Contexts, context)
	}
	identityIndex, _ := r.addFilledBatch("", func(batch *Batch) {
		for range min(traceCount/2, len(r.unnamedTraces)) {
			index := max(len(r.unnamedTraces)-1-r.random.IntN(3*traceCount), 0)
			traces, r.unnamedTraces = append(traces, r.unnamedTraces[index]), slices.Delete(r.unnamedTraces, index, index+1)
			addRecord(batch, r.nextSubject*controlInterval, Context{Trace: traces[len(traces)-1]})
		}
		for range traceCount {
			r.traces = append(r.traces, tracePlan{})
			r.unnamedTraces = append(r.unnamedTraces, len(r.traces))
			addRecord(batch, noSubject, Context{Trace: len(r.traces)})
		}
	})
	if r.deliverBatch(ctx, identityIndex); len(traces) == 0 || ctx.Err() != nil {
		return
	}
	mentionIndex, _ := r.addFilledBatch("", func(batch *Batch) {
		for _, trace := range traces {
			addRecord(batch, r.drawRiderLocked(), Context{Trace: trace, IsMention: true})
		}
	})
	r.deliverBatch(ctx, mentionIndex)
}

// addOtherParty makes one attempt to mark the key of drivers as another party's, and reports whether its answer is definite.
func (r *Recorder) addOtherParty(ctx context.Context) bool {
	operation := Operation{Kind: KindOtherParty}
	defer r.record(&operation)
	r.call(ctx, &operation, newPostRequest("/api/v1/rules", client.Rules{OtherPartyKeys: []string{r.getDriverKey()}}), nil)
	return !operation.isUnknown()
}
