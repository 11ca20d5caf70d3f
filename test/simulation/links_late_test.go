package simulation

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// exporterTimeout is that of stock OpenTelemetry exporters.
const exporterTimeout = 10 * time.Second

// lateTrace is a trace whose records name linkedSubject only after its erasure.
type lateTrace struct {
	simulator.Injector
	number byte
}

// getChildTime identifies the records of t that name nobody.
func (t lateTrace) getChildTime() time.Time {
	return linkedRecordTime.Add(time.Duration(t.number) * time.Hour)
}

// postBatch makes one attempt to send rows through a collector, and returns the status code.
func (t lateTrace) postBatch(name string, rows ...record.Row) int {
	for index := range rows {
		rows[index].Signal, rows[index].TraceID[0], rows[index].TraceID[1] = record.Logs, 9, t.number
	}
	entry := t.ListMachinesWithRole(cluster.RoleCollector)[0]
	ctx, cancel := context.WithTimeout(t.Ctx, exporterTimeout)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, entry.GetURL()+"/v1/logs", bytes.NewReader(otlp.AppendRequest(nil, record.Logs, rows))) // The URL is valid.
	request.Header.Set("Content-Type", "application/x-protobuf")
	request.Header.Set("Idempotency-Key", fmt.Sprint("late-", t.number, "-", name))
	response, err := t.HTTPClient.Do(request)
	if err != nil {
		t.Failf("batch %s of trace %d has no answer: %v", name, t.number, err)
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func (t lateTrace) requireStatus(expected int, name string, rows ...record.Row) {
	if actual := t.postBatch(name, rows...); actual != expected {
		t.Failf("batch %s of trace %d has the status %d, expected %d", name, t.number, actual, expected)
	}
}

func makeNamingRow(value string) record.Row {
	return record.Row{Time: 1, Body: protowire.AppendString(protowire.AppendTag(nil, 1, protowire.BytesType), linkedSubject.Key+"="+value)}
}

func (t lateTrace) sendRoot(expectedStatus int) {
	t.requireStatus(expectedStatus, "root", makeNamingRow(linkedSubject.Value))
}

func (t lateTrace) sendChild(name string) {
	t.requireStatus(http.StatusOK, name, record.Row{Time: uint64(t.getChildTime().UnixNano())})
}

// requireHiddenChildren makes one count with allow_partial and one without, which may fail with 503. Neither may find a child.
func (t lateTrace) requireHiddenChildren() {
	for _, allowsPartial := range []bool{false, true} {
		var request client.CountRequest
		request.Selection, request.AllowPartial = t.selectChildren(), allowsPartial
		t.RetryUntilSuccess("the count", func(ctx context.Context, c *client.Client) error {
			response, err := c.Count(ctx, request)
			if err == nil && response.Count != 0 {
				t.Failf("the count with allow_partial %t is %d, expected 0", allowsPartial, response.Count)
			} else if !allowsPartial && client.HasStatus(err, http.StatusServiceUnavailable) {
				return nil
			}
			return err
		})
	}
}

func (t lateTrace) selectChildren() client.Selection {
	return client.Selection{Signal: "logs", Start: t.getChildTime(), End: t.getChildTime().Add(time.Second)}
}

// requireChildCount counts the children of t for duration, and at least once.
func (t lateTrace) requireChildCount(expected int64, duration time.Duration) {
	var request client.CountRequest
	request.Selection = t.selectChildren()
	for end := time.Now().Add(duration); t.Ctx.Err() == nil; t.Sleep(200 * time.Millisecond) {
		if requireCount(t.Injector, request, expected); !time.Now().Before(end) {
			return
		}
	}
}

func holdRoleDown(i simulator.Injector, role cluster.Role) (release func()) {
	var ends []func()
	for _, target := range i.ListMachinesWithRole(role) {
		ends = append(ends, target.HoldDown(simulator.StopKill))
	}
	return simulator.CombineEnds(ends)
}

// replayTracesOfErasedSubject sends each root after the completion, and a child after the 200 for the root.
func replayTracesOfErasedSubject(i simulator.Injector) {
	const observationPeriod = 12 * time.Second
	retried := lateTrace{i, 1}
	retried.sendRoot(http.StatusOK)
	// The links of that root expire, so only its retry ties the trace to the subject.
	deleteExports(i, i.ListMachines()[0].NewClient())
	i.Sleep(90 * time.Second)
	waitForReceipt(i, simulator.RuleChange{Injector: i}.FileErasure(linkedSubject))

	healthy := lateTrace{i, 2}
	healthy.sendChild("earlier")
	i.Sleep(6 * time.Second)
	healthy.requireChildCount(1, 0)
	healthy.sendRoot(http.StatusOK)
	healthy.sendChild("later")
	healthy.requireChildCount(0, observationPeriod)

	// The values are in no segment yet when the root arrives.
	shared := lateTrace{i, 3}
	for index := range 9 {
		shared.requireStatus(http.StatusOK, fmt.Sprint("value-", index), makeNamingRow(fmt.Sprint("other-", index)))
	}
	shared.sendRoot(http.StatusOK)
	shared.sendChild("later")
	i.Sleep(observationPeriod)
	shared.requireChildCount(1, 0)

	unreadable, startStorage := lateTrace{i, 4}, holdRoleDown(i, cluster.RoleStorage)
	for _, trace := range []lateTrace{unreadable, retried} {
		trace.sendRoot(http.StatusOK)
		trace.sendChild("later")
	}
	i.Sleep(6 * time.Second)
	startStorage()
	unreadable.requireChildCount(0, 0)
	retried.requireChildCount(0, observationPeriod)
	i.WaitUntilRepaired()

	// Without controllers, only a trace that has its link tombstone gets a 200.
	settled := lateTrace{i, 6}
	settled.sendRoot(http.StatusOK)
	i.Sleep(3 * time.Second)
	unordered, startControllers := lateTrace{i, 5}, holdRoleDown(i, cluster.RoleController)
	settled.sendRoot(http.StatusOK)
	unordered.sendRoot(http.StatusServiceUnavailable)
	unordered.sendRoot(http.StatusServiceUnavailable)
	unordered.sendChild("earlier")
	startControllers()
	i.WaitUntilRepaired()
	unordered.sendRoot(http.StatusOK)
	unordered.sendChild("later")
	unordered.requireChildCount(0, observationPeriod)
}

// replayWhileBuildsLag sends roots of an erased subject while no segment can be built. They must get
// their 200 without the search, hide the trace at once, and cause no read barrier. The search must not wait for a build.
func replayWhileBuildsLag(i simulator.Injector) {
	const barrierStep, linkStep = "erasure.append_barrier", "erasure.append_links"
	i.WaitUntilRepaired()
	waitForReceipt(i, simulator.RuleChange{Injector: i}.FileErasure(linkedSubject))
	// A read can return only a child that was built before the stall.
	trace := lateTrace{i, 1}
	trace.sendChild("built")
	i.Sleep(15 * time.Second)
	trace.requireChildCount(1, 0)
	for _, m := range i.ListMachines() {
		defer simulator.SetFault(m, &m.Faults.StalledSuffix, segment.FileSuffix+platform.TemporarySuffix)()
	}
	barrierCount, endStall := i.CountSteps(barrierStep), i.StallEverywhere(datadir.Log)
	trace.sendChild("earlier")
	i.Sleep(6 * time.Second)
	linkCount := i.CountSteps(linkStep)
	for range 5 {
		trace.sendRoot(http.StatusOK)
		trace.requireHiddenChildren()
		i.Sleep(4 * time.Second)
	}
	if i.CountSteps(linkStep) == linkCount {
		i.Failf("the step %s has not run while the builds are stalled", linkStep)
	}
	endStall()
	trace.requireChildCount(0, 10*time.Second)
	trace.sendRoot(http.StatusOK)
	trace.sendChild("later")
	trace.requireChildCount(0, 6*time.Second)
	if count := i.CountSteps(barrierStep); count != barrierCount {
		i.Failf("the step %s has the count %d, expected %d", barrierStep, count, barrierCount)
	}
}

func init() {
	scenarios["late-links"] = simulator.Scenario{
		Configure: func(c *config.Config) {
			configureShortHorizon(c)
			c.Partitions, c.SpillQuota = 2, config.Default().SpillQuota
		},
		HasDedicatedCollectors: true, HasDedicatedControllers: true, Run: func(i simulator.Injector) { i.Sleep(time.Second) }, Finish: replayTracesOfErasedSubject,
	}
	laggingBuilds := scenarios["late-links"]
	laggingBuilds.Finish = replayWhileBuildsLag
	scenarios["late-links-while-builds-lag"] = laggingBuilds
}
