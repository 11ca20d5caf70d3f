package node

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// This file compares each preview with what its action then does. It has no model of the rules.

var (
	firstPreviewSeed = flag.Uint64("first-preview-seed", 1, "first seed of TestPreviewsMatchTheirActions")
	previewSeedCount = flag.Uint64("preview-seed-count", 1, "number of seeds of TestPreviewsMatchTheirActions")
)

const (
	previewRiderCount, previewTraceCount = 14, 12
	// previewSettleTime lets every acknowledged record become queryable.
	previewSettleTime = 8 * time.Second
)

var (
	previewStorageHosts = []string{"d", "e"}
	previewLabelPattern = regexp.MustCompile(`label-[0-9]+`)
	// previewSyntaxes are log bodies with the number of a rider.
	previewSyntaxes = []string{
		"user_id=482130%02d", "user_id=482130%02d", "app.user.id=482130%02d", "driver_user_id=482130%02d", "courier_user_id=482130%02d", "rider_id=482130%02d",
		`trip for user: {"id":482130%02d}`, "WHERE user_id > 482130%02d", "user_id=user_482130%02d_profile", "user_id=guest-%d",
		"user.email=rider%d@example.com", "device.id=device-7f3a%02d",
	}
	previewRuleChanges = []subject.Rules{
		makeAliasRules("user.id", "rider_id"), {OtherPartyKeys: []string{"courier_user_id"}}, {OtherPartyKeys: []string{"driver_user_id"}},
	}
)

// previewCluster has collectors on restorableHosts, and storage on previewStorageHosts.
type previewCluster struct {
	configuredCluster
	random           *rand.Rand
	storageFreeBytes *atomic.Int64
	// descriptions has the trace, the service and the body of each label that was sent.
	descriptions map[string]string
	// firstTrace is the lowest trace of the next batches.
	firstTrace int
}

func startPreviewCluster(base *restorableCluster, seed uint64) *previewCluster {
	c := &previewCluster{configuredCluster{base, map[string]*separateNode{}}, rand.New(rand.NewPCG(seed, 0)), new(atomic.Int64), map[string]string{}, 1}
	regroupInterval := []time.Duration{2 * time.Second, 2 * time.Second, 20 * time.Second, 0}[seed%4]
	c.configure = func(o *Options) {
		o.Config.Partitions, o.Config.DiskReserve = 2, 1<<20
		o.Config.RegroupInterval, o.Config.RegroupDelay, o.Config.Window = regroupInterval, time.Second, 40*time.Second
	}
	for _, name := range restorableHosts {
		c.nodes[name] = c.startNode(name, []cluster.Role{cluster.RoleController, cluster.RoleCollector, cluster.RoleQuery}, nil, restorableHosts...)
	}
	c.storageFreeBytes.Store(1 << 30)
	c.wrapDisk = func(disk vfs.FS) vfs.FS { return tombstoneSpaceFS{disk, c.storageFreeBytes} }
	for _, name := range previewStorageHosts {
		c.nodes[name] = c.startNode(name, []cluster.Role{cluster.RoleStorage}, nil, restorableHosts...)
	}
	time.Sleep(12 * time.Second)
	c.changeRules(c.admin.DropService(c.t.Context(), client.ServiceDropRequest{Name: "noisy"}))
	time.Sleep(3 * time.Second)
	return c
}

// sendRandomBatch sends records that name nobody, one rider, two, or enough to share their trace.
func (c *previewCluster) sendRandomBatch() {
	var resources []string
	addRecord := func(trace int, body string) {
		label, service := fmt.Sprint("label-", len(c.descriptions)), []string{"trips", "trips", "trips", "noisy"}[c.random.IntN(4)]
		c.descriptions[label] = fmt.Sprintf("trace %d, batch %d, %s: %s", trace, c.batchCount, service, body)
		resources = append(resources, fmt.Sprintf(`{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":%q}}]},"scopeLogs":[{"logRecords":[`+
			`{"timeUnixNano":"1","traceId":"%032x","severityText":%q,"body":{"stringValue":%q}}]}]}`, service, trace, label, body))
	}
	drawSyntax := func() string { return previewSyntaxes[c.random.IntN(len(previewSyntaxes))] }
	c.batchCount++
	for range 10 {
		trace, rider := c.firstTrace+c.random.IntN(previewTraceCount), c.random.IntN(previewRiderCount)
		addRecord(trace, "pickup at the pier")
		switch kind, syntax := c.random.IntN(12), drawSyntax(); {
		case kind == 0:
			for index := range 7 + c.random.IntN(3) {
				addRecord(trace, fmt.Sprintf(syntax, rider+index))
			}
		case kind < 4:
			addRecord(trace, fmt.Sprintf(syntax+" and "+drawSyntax(), rider, c.random.IntN(previewRiderCount)))
		case kind < 9:
			addRecord(trace, fmt.Sprintf(syntax, rider))
		}
	}
	c.requireResponse("", fmt.Sprint("preview-", c.batchCount), resources...)
	c.firstTrace += c.random.IntN(4)
}

// setSpilling takes the storage nodes below their reserve, or above it.
func (c *previewCluster) setSpilling(isSpilling bool) {
	c.storageFreeBytes.Store(map[bool]int64{false: 1 << 30, true: 1 << 19}[isSpilling])
	time.Sleep(3 * time.Second)
}

func (c *previewCluster) runRandomSteps(stepCount int) {
	for range stepCount {
		switch kind := c.random.IntN(10); {
		case kind == 0:
			addition := previewRuleChanges[c.random.IntN(len(previewRuleChanges))]
			c.t.Logf("after batch %d: rules %+v", c.batchCount, addition)
			c.addRules("a", addition)
		case kind < 4:
			time.Sleep(time.Duration(c.random.IntN(8000)) * time.Millisecond)
		default:
			c.sendRandomBatch()
		}
	}
}

// listStoredLabels returns the labels of all records once they are queryable.
func (c *previewCluster) listStoredLabels() (labels []string) {
	time.Sleep(previewSettleTime)
	require.WaitUntil(c.t, time.Minute, time.Second, "a query succeeds", func() bool {
		response, err := c.admin.Query(c.t.Context(), client.QueryRequest{Selection: client.Selection{Signal: "logs"}, Limit: 10_000})
		if err == nil {
			labels = previewLabelPattern.FindAllString(fmt.Sprintf("%s", response.Records), -1)
		}
		return err == nil
	})
	return labels
}

func subtractLabels(labels, excluded []string) []string {
	return slices.DeleteFunc(slices.Clone(labels), func(label string) bool { return slices.Contains(excluded, label) })
}

// compareErasure runs the dry run and then the erasure of a random rider.
func (c *previewCluster) compareErasure() {
	rider := c.random.IntN(previewRiderCount)
	userID, email := fmt.Sprintf(`"user.id": "482130%02d"`, rider), fmt.Sprintf(`"user.email": "rider%d@example.com"`, rider)
	line := "{" + []string{userID, userID, userID, email, userID + ", " + email, fmt.Sprintf(`"device.id": "device-7f3a%02d"`, rider)}[c.random.IntN(6)] + "}"
	isSpilling := c.random.IntN(4) == 0
	if isSpilling {
		c.setSpilling(true)
		c.sendRandomBatch()
		time.Sleep(time.Duration(c.random.IntN(10)) * time.Second)
	}
	request := client.ErasureFileRequest{Content: []byte(line), DryRun: true, CountMatches: true}
	dryRun, err := c.admin.EraseFile(c.t.Context(), request)
	if isSpilling {
		c.setSpilling(false)
	}
	c.t.Logf("after batch %d: erasure of %s, spilling %t, error %v", c.batchCount, line, isSpilling, err)
	if isSpilling && client.HasStatus(err, http.StatusServiceUnavailable) {
		return
	}
	require.NoError(c.t, err)
	before := c.listStoredLabels()
	request.DryRun, request.CountMatches = false, false
	filed, err := c.admin.EraseFile(c.t.Context(), request)
	require.NoError(c.t, err)
	c.waitForReceipt(filed.Rows[0].ID)
	erasure, err := c.admin.GetErasure(c.t.Context(), filed.Rows[0].ID)
	require.NoError(c.t, err)
	removed, row := subtractLabels(before, c.listStoredLabels()), dryRun.Rows[0]

	predictedCount, removedCount := *row.MatchCount+*row.LinkedCount, uint64(len(removed))
	isWrong := func(predicted, actual uint64) bool {
		return !row.LinkedCountIsEstimate && (predicted > actual || predicted < actual && !row.LinkedCountIsLowerBound)
	}
	c.t.Logf("the dry run counts %d + %d records and %d kept traces, lower bound %t", *row.MatchCount, *row.LinkedCount, *row.KeptSharedTraceCount, row.LinkedCountIsLowerBound)
	if row.LinkedCountIsEstimate && !isSpilling {
		c.t.Errorf("the dry run of %s is an estimate, expected one only while storage lags", line)
	}
	if isWrong(predictedCount, removedCount) {
		c.t.Errorf("the dry run of %s counts %d records, and the erasure removes %d: %v", line, predictedCount, removedCount, removed)
	}
	if filed.Rows[0].Replayed {
		return
	}
	if isWrong(*row.KeptSharedTraceCount, erasure.KeptSharedTraceCount) {
		c.t.Errorf("the dry run of %s counts %d kept traces, and the receipt %d", line, *row.KeptSharedTraceCount, erasure.KeptSharedTraceCount)
	}
	if count := erasure.RemovedRecordCount; count != nil && (*count > removedCount || *count < removedCount && !erasure.RemovedRecordCountIsLowerBound) {
		c.t.Errorf("the receipt of %s counts %d records, and the erasure removes %d", line, *count, removedCount)
	}
}

// compareRetention shortens the retention so that the records so far expire, and later ones stay until they are counted.
func (c *previewCluster) compareRetention() {
	const retention, expiryTime = 100 * time.Second, 65 * time.Second
	isSpilling := c.random.IntN(2) == 0
	c.setSpilling(isSpilling)
	c.sendRandomBatch()
	oldLabels := slices.Collect(maps.Keys(c.descriptions))
	if time.Sleep(retention + 5*time.Second); c.random.IntN(2) == 0 {
		c.sendRandomBatch()
	}
	request := client.SettingsRequest{Retention: retention.String(), DryRun: true}
	dryRun := c.changeSettings(request)
	c.setSpilling(false)
	before := c.listStoredLabels()
	request.DryRun, request.Confirm = false, true
	c.changeSettings(request)
	time.Sleep(expiryTime)
	expired := subtractLabels(before, c.listStoredLabels())
	c.t.Logf("retention: spilling %t, up to %d, expired %d of %d", isSpilling, dryRun.MaxExpiringRecordCount, len(expired), len(before))
	if int(dryRun.MaxExpiringRecordCount) < len(expired) || dryRun.UncountedPartitionCount > 0 || len(subtractLabels(expired, oldLabels)) > 0 {
		c.t.Errorf("the dry run is %+v, and the change deletes %v, expected no more than that, and only the first %d labels", dryRun, expired, len(oldLabels))
	}
	if int(dryRun.MaxExpiringRecordCount) > len(c.descriptions) {
		c.t.Errorf("the dry run deletes up to %d records, expected at most the %d that were sent", dryRun.MaxExpiringRecordCount, len(c.descriptions))
	}
}

// compareStop stops one or two random nodes other than the hosts of the clients.
func (c *previewCluster) compareStop() {
	c.sendRandomBatch()
	time.Sleep(previewSettleTime)
	names := [][]string{{"c"}, {"d"}, {"c", "e"}, {"d", "e"}, {"b", "c"}}[c.random.IntN(5)]
	check, err := c.admin.CheckStop(c.t.Context(), client.StopRequest{Nodes: names})
	require.NoError(c.t, err)
	for _, name := range names {
		c.nodes[name].stop()
	}
	time.Sleep(15 * time.Second)
	statusCode, _, _ := c.postResources("a", c.adminToken, "after-the-stop", formatServiceLogs("trips", 1, "", 1))
	if _, err = c.countLogs(); check.IsSafe != (statusCode == http.StatusOK && err == nil) {
		c.t.Errorf("the check of %v is %+v, and then a batch gets %d and a count the error %v", names, check, statusCode, err)
	}
}

func TestPreviewsMatchTheirActions(t *testing.T) {
	for seed := *firstPreviewSeed; seed < *firstPreviewSeed+*previewSeedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runSeparateNodes(t, func(t *testing.T, base *restorableCluster) {
				c := startPreviewCluster(base, seed)
				defer func() {
					if t.Failed() {
						var lines []string
						for label, description := range c.descriptions {
							lines = append(lines, description+" "+label)
						}
						t.Log(strings.Join(slices.Sorted(slices.Values(lines)), "\n"))
					}
				}()
				c.runRandomSteps(6)
				for index := 0; index < 6 && !t.Failed(); index++ {
					c.runRandomSteps(3)
					c.compareErasure()
				}
				c.compareRetention()
				c.compareStop()
			})
		})
	}
}

func TestDryRunCountsASharedTraceOfDroppedRecordsOrIsAnEstimate(t *testing.T) {
	runConfiguredCluster(t, withVersions(1, 2), func(t *testing.T, c configuredCluster) {
		c.changeRules(c.admin.DropService(t.Context(), client.ServiceDropRequest{Name: "noisy"}))
		// sendJob sends a trace that only its dropped records share, and returns the dry run of one of its riders.
		sendJob := func(trace int, storedResources ...string) client.ErasureFileRow {
			for index := range link.MaxValueCount + 1 {
				storedResources = append(storedResources, formatServiceLogs("noisy", trace, fmt.Sprint("r-", trace, "-", index), 1))
			}
			c.requireResponse("rejected", fmt.Sprint("job-", trace), storedResources...)
			response, err := c.admin.EraseFile(t.Context(), client.ErasureFileRequest{Content: fmt.Append(nil, "user.id\nr-", trace, "-0"), DryRun: true, CountMatches: true})
			require.NoError(t, err)
			return response.Rows[0]
		}
		if row := sendJob(1, formatServiceLogs("trips", 1, "r-1-0", 1), formatServiceLogs("trips", 1, "", 2)); !row.LinkedCountIsEstimate {
			t.Errorf("the dry run at cluster version 2 counts %d linked records, expected an estimate because its erasure removes none", *row.LinkedCount)
		}

		c.configure = nil
		c.restartNodes(restorableHosts...)
		_, err := c.admin.FinalizeUpgrade(t.Context())
		require.NoError(t, err)
		time.Sleep(30 * time.Second)
		if row := sendJob(2); row.LinkedCountIsLowerBound || *row.KeptSharedTraceCount != 1 {
			t.Errorf("the dry run counts %d kept traces with the lower bound %t, expected exactly 1", *row.KeptSharedTraceCount, row.LinkedCountIsLowerBound)
		}
	})
}
