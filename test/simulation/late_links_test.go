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
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
)

// exporterTimeout is that of stock OpenTelemetry exporters.
const exporterTimeout = 10 * time.Second

// lateTrace is a trace whose records name linkedSubject only after its erasure.
type lateTrace struct {
	injector
	number byte
}

// getChildTime identifies the records of t that name nobody.
func (t lateTrace) getChildTime() time.Time {
	return linkedRecordTime.Add(time.Duration(t.number) * time.Hour)
}

// postBatch makes one attempt to send rows through a collector, and returns the status code.
func (t lateTrace) postBatch(name string, rows ...record.Row) int {
	for index := range rows {
		rows[index].Signal, rows[index].TraceID = record.Logs, [16]byte{9, t.number}
	}
	entry := t.listMachinesWithRole(cluster.RoleCollector)[0]
	ctx, cancel := context.WithTimeout(t.ctx, exporterTimeout)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, entry.getURL()+"/v1/logs", bytes.NewReader(otlp.AppendRequest(nil, record.Logs, rows))) // The URL is valid.
	request.Header.Set("Content-Type", "application/x-protobuf")
	request.Header.Set("Idempotency-Key", fmt.Sprint("late-", t.number, "-", name))
	response, err := t.httpClient.Do(request)
	if err != nil {
		t.failf("batch %s of trace %d has no answer: %v", name, t.number, err)
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func (t lateTrace) requireStatus(expected int, name string, rows ...record.Row) {
	if actual := t.postBatch(name, rows...); actual != expected {
		t.failf("batch %s of trace %d has the status %d, expected %d", name, t.number, actual, expected)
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

// requireChildCount counts the children of t for duration, and at least once.
func (t lateTrace) requireChildCount(expected int64, duration time.Duration) {
	var request client.CountRequest
	request.Selection = client.Selection{Signal: "logs", Start: t.getChildTime(), End: t.getChildTime().Add(time.Second)}
	for end := time.Now().Add(duration); t.ctx.Err() == nil; t.sleep(200 * time.Millisecond) {
		if t.requireCount(request, expected); !time.Now().Before(end) {
			return
		}
	}
}

func (i injector) holdRoleDown(role cluster.Role) (release func()) {
	var ends []func()
	for _, target := range i.listMachinesWithRole(role) {
		ends = append(ends, target.holdDown(stopKill))
	}
	return combineEnds(ends)
}

// replayTracesOfErasedSubject sends each root after the completion, and a child after the 200 for the root.
func (i injector) replayTracesOfErasedSubject() {
	const observationPeriod = 12 * time.Second
	retried := lateTrace{i, 1}
	retried.sendRoot(http.StatusOK)
	// The links of that root expire, so only its retry ties the trace to the subject.
	i.deleteExports(i.listMachines()[0].newClient())
	i.sleep(90 * time.Second)
	i.waitForReceipt(ruleChange{injector: i}.fileErasure(linkedSubject))

	healthy := lateTrace{i, 2}
	healthy.sendChild("earlier")
	i.sleep(6 * time.Second)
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
	i.sleep(observationPeriod)
	shared.requireChildCount(1, 0)

	unreadable, startStorage := lateTrace{i, 4}, i.holdRoleDown(cluster.RoleStorage)
	for _, trace := range []lateTrace{unreadable, retried} {
		trace.sendRoot(http.StatusOK)
		trace.sendChild("later")
	}
	i.sleep(6 * time.Second)
	startStorage()
	unreadable.requireChildCount(0, 0)
	retried.requireChildCount(0, observationPeriod)
	i.waitUntilRepaired()

	// Without controllers, only a trace that has its link tombstone gets a 200.
	settled := lateTrace{i, 6}
	settled.sendRoot(http.StatusOK)
	i.sleep(3 * time.Second)
	unordered, startControllers := lateTrace{i, 5}, i.holdRoleDown(cluster.RoleController)
	settled.sendRoot(http.StatusOK)
	unordered.sendRoot(http.StatusServiceUnavailable)
	unordered.sendRoot(http.StatusServiceUnavailable)
	unordered.sendChild("earlier")
	startControllers()
	i.waitUntilRepaired()
	unordered.sendRoot(http.StatusOK)
	unordered.sendChild("later")
	unordered.requireChildCount(0, observationPeriod)
}

func init() {
	scenarios["late-links"] = scenario{
		configure: func(c *config.Config) {
			configureShortHorizon(c)
			c.Partitions, c.SpillQuota = 2, config.Default().SpillQuota
		},
		hasDedicatedCollectors: true, hasDedicatedControllers: true, run: func(i injector) { i.sleep(time.Second) }, finish: injector.replayTracesOfErasedSubject,
	}
	laggingBuilds := scenarios["late-links"]
	laggingBuilds.finish = injector.replayWhileBuildsLag
	scenarios["late-links-while-builds-lag"] = laggingBuilds
}
