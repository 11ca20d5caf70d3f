package simulation

import (
	"net/http"
	"time"

	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/stores/segment"
)

// replayWhileBuildsLag sends roots of an erased subject while no segment can be built. They must get a 503, and cause no read barrier.
func (i injector) replayWhileBuildsLag() {
	const barrierStep = "erasure.append_barrier"
	i.waitUntilRepaired()
	i.waitForReceipt(ruleChange{injector: i}.fileErasure(linkedSubject))
	for _, m := range i.listMachines() {
		defer setFault(m, &m.faults.stalledSuffix, segment.FileSuffix+platform.TemporarySuffix)()
	}
	trace, barrierCount, endStall := lateTrace{i, 1}, i.countSteps(barrierStep), i.stallEverywhere(datadir.Log)
	trace.sendChild("earlier")
	i.sleep(6 * time.Second)
	for range 5 {
		trace.sendRoot(http.StatusServiceUnavailable)
	}
	endStall()
	i.sleep(10 * time.Second)
	trace.sendRoot(http.StatusOK)
	trace.sendChild("later")
	trace.requireChildCount(0, 6*time.Second)
	if count := i.countSteps(barrierStep); count != barrierCount {
		i.failf("the step %s has the count %d, expected %d", barrierStep, count, barrierCount)
	}
}
