package node

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// configuredCluster is the nodes on restorableHosts, each with all roles and its own options.
type configuredCluster struct {
	*restorableCluster
	nodes map[string]*separateNode
}

// runConfiguredCluster forms a cluster whose nodes have the result of configure, which may be nil.
func runConfiguredCluster(t *testing.T, configure func(*Options), test func(*testing.T, configuredCluster)) {
	runSeparateNodes(t, func(t *testing.T, base *restorableCluster) {
		c := configuredCluster{base, map[string]*separateNode{}}
		c.configure = configure
		c.restartNodes(restorableHosts...)
		test(t, c)
	})
}

// restartNodes stops those of names that run, and starts all of them with the current c.configure.
func (c configuredCluster) restartNodes(names ...string) {
	disks := map[string]*vfs.MemFS{}
	for _, name := range names {
		if c.nodes[name] != nil {
			disks[name] = c.nodes[name].stop()
		}
	}
	for _, name := range names {
		c.nodes[name] = c.startNode(name, cluster.AllRoles, disks[name], restorableHosts...)
	}
	time.Sleep(12 * time.Second)
}

func (c *restorableCluster) getCluster() (description *client.Cluster) {
	c.t.Helper()
	require.WaitUntil(c.t, 2*time.Minute, time.Second, "the cluster is described", func() bool {
		description, _ = c.admin.GetCluster(c.t.Context())
		return description != nil
	})
	return description
}

// electController isolates each other controller leader until name leads.
func (c configuredCluster) electController(name string) {
	c.t.Helper()
	require.WaitUntil(c.t, 20*time.Minute, time.Second, name+" is the controller leader", func() bool {
		leader := c.getCluster().ControllerLeader
		if leader != name {
			c.network.Isolate(leader)
			time.Sleep(4 * time.Second)
			c.network.Heal()
		}
		return leader == name
	})
}

func (c *restorableCluster) storeRecords(recordCount int) {
	for range recordCount {
		c.requireIngest(c.adminToken, "user.id", "r-9", true)
	}
}

func (c *restorableCluster) requireLogCount(expected uint64) {
	c.t.Helper()
	if count, err := c.countLogs(); err != nil || count != expected {
		c.t.Fatalf("the count is %d with the error %v, expected %d", count, err, expected)
	}
}

func (c *restorableCluster) changeSettings(request client.SettingsRequest) *client.SettingsChange {
	c.t.Helper()
	change, err := c.admin.ChangeSettings(c.t.Context(), request)
	require.NoError(c.t, err)
	return change
}

func (c *restorableCluster) requireConfiguration(expectedState, expectedText string) {
	c.t.Helper()
	if actual := c.getCluster().Health.Configuration; actual.State != expectedState || !strings.Contains(actual.Description, expectedText) {
		c.t.Fatalf("the configuration is %+v, expected %s with %q", actual, expectedState, expectedText)
	}
}

// runWithAndWithoutRounds runs test on records that expire in windows, and on ones that expire in storage replicas.
func runWithAndWithoutRounds(t *testing.T, test func(*testing.T, configuredCluster)) {
	for name, interval := range map[string]time.Duration{"windows": 2 * time.Second, "storage replicas": 0} {
		t.Run(name, func(t *testing.T) {
			runConfiguredCluster(t, func(o *Options) { o.Config.RegroupInterval, o.Config.RegroupDelay = interval, time.Second }, test)
		})
	}
}

// editFiles applies edit, after all earlier edits, to the nodes that start from now on.
func (c configuredCluster) editFiles(edit func(*config.Config)) {
	previous := c.configure
	c.configure = func(o *Options) {
		if previous != nil {
			previous(o)
		}
		edit(&o.Config)
	}
}

func TestNoFileLowersASettingThatKeepsData(t *testing.T) {
	runWithAndWithoutRounds(t, func(t *testing.T, c configuredCluster) {
		c.storeRecords(3)
		c.changeSettings(client.SettingsRequest{StorageCopies: new(3)})
		c.editFiles(func(file *config.Config) { file.Retention, file.LinkHorizon = 10*time.Second, time.Second })
		c.restartNodes(restorableHosts...)
		time.Sleep(90 * time.Second)
		c.requireLogCount(3)
		c.requireConfiguration(client.ConfigurationDiffers, "retention is 10s instead of 720h, link_horizon is 1s instead of 12h, storage_copies is 2 instead of 3")
		if copyCount := len(c.getCluster().Partitions[0].Storage); copyCount != 3 {
			t.Errorf("the partition has %d storage replicas, expected 3", copyCount)
		}
	})
}

func TestFormationTakesTheLargestValuesOfTheControllers(t *testing.T) {
	runConfiguredCluster(t, func(o *Options) {
		switch o.Name {
		case "a":
			o.Config.Retention = 1000 * time.Hour
		case "b":
			o.Config.Retention, o.Config.LinkHorizon = 720*time.Second, 13*time.Hour
		default:
			o.Config.StorageCopies = 3
		}
	}, func(t *testing.T, c configuredCluster) {
		if actual := c.getCluster().Settings; actual.Retention != "1000h" || actual.LinkHorizon != "13h" || actual.StorageCopies != 3 {
			t.Errorf("the settings are %+v, expected 1000h, 13h and 3", actual)
		}
	})
}

func TestShorterRetentionCountsItsRecordsAndNeedsAConfirmation(t *testing.T) {
	runWithAndWithoutRounds(t, func(t *testing.T, c configuredCluster) {
		c.requireConfiguration(client.ConfigurationConsistent, "")
		c.storeRecords(3)
		time.Sleep(40 * time.Second)
		for retention, expectedCount := range map[string]int64{"30s": 3, "45s": 0, "1h": 0} {
			change := c.changeSettings(client.SettingsRequest{Retention: retention, DryRun: true, Confirm: true})
			if change.MaxExpiringRecordCount != expectedCount || change.UncountedPartitionCount != 0 || change.Applied || !change.NeedsConfirmation {
				t.Errorf("the dry run of %s is %+v, expected %d records", retention, change, expectedCount)
			}
		}
		for expected, request := range map[string]client.SettingsRequest{"up to 3 now": {Retention: "30s"}, "older links": {LinkHorizon: "1h"}} {
			if _, err := c.admin.ChangeSettings(t.Context(), request); !client.HasStatus(err, http.StatusConflict) || !strings.Contains(err.Error(), expected) {
				t.Errorf("%+v returns %v, expected 409 with %q", request, err, expected)
			}
		}
		for _, request := range []client.SettingsRequest{{}, {Retention: "720"}, {Retention: "30d"}, {Retention: "0s"}, {LinkHorizon: "-1h"}, {StorageCopies: new(0)}} {
			if _, err := c.admin.ChangeSettings(t.Context(), request); !client.HasStatus(err, http.StatusBadRequest) {
				t.Errorf("%+v returns %v, expected 400", request, err)
			}
		}
		c.requireConfiguration(client.ConfigurationConsistent, "")
		c.requireLogCount(3)

		c.changeSettings(client.SettingsRequest{Retention: "30s", Confirm: true})
		// A raise keeps the later records, and brings back none that some replica may have deleted.
		c.storeRecords(2)
		c.changeSettings(client.SettingsRequest{Retention: "1h"})
		time.Sleep(3 * time.Minute)
		if count, err := c.countLogs(); err != nil || count != 2 && c.getCluster().Layout.WindowCount == 0 || count < 2 {
			t.Fatalf("the count after a raise is %d with the error %v, expected 2, or 5 in one window", count, err)
		}
		c.changeSettings(client.SettingsRequest{Retention: "30s", Confirm: true})
		time.Sleep(65 * time.Second)
		c.requireLogCount(0)
		events := string(c.fetchBody("/api/v1/audit?action=settings.change"))
		for _, expected := range []string{`"previous_retention":"720h"`, `"retention":"30s"`, `"max_expiring_record_count":"3"`, `"caller":"admin`} {
			if !strings.Contains(events, expected) {
				t.Errorf("the audit log is %s, expected %s in it", events, expected)
			}
		}
	})
}

func TestIsolatedNodeExpiresNothingByAnOutdatedRetention(t *testing.T) {
	runConfiguredCluster(t, func(o *Options) {
		o.Config.RegroupInterval, o.Config.Retention, o.Config.StorageCopies = 0, time.Minute, 3
	}, func(t *testing.T, c configuredCluster) {
		c.storeRecords(3)
		time.Sleep(10 * time.Second)
		c.network.Isolate("c")
		time.Sleep(10 * time.Second)
		c.changeSettings(client.SettingsRequest{Retention: "1h"})
		time.Sleep(2 * time.Minute)
		c.network.Heal()
		time.Sleep(70 * time.Second)
		nodes := c.getCluster().Nodes
		if nodes[2].StoredBytes == 0 || nodes[2].StoredBytes != nodes[0].StoredBytes {
			t.Errorf("c stores %d bytes, expected the %d of a", nodes[2].StoredBytes, nodes[0].StoredBytes)
		}
	})
}

func TestRecoveredControllerAdoptsALongerRetention(t *testing.T) {
	runWithAndWithoutRounds(t, func(t *testing.T, c configuredCluster) {
		c.changeSettings(client.SettingsRequest{Retention: "1m", Confirm: true})
		c.storeRecords(3)
		time.Sleep(10 * time.Second)
		staleDisk := c.nodes["a"].stop()
		time.Sleep(10 * time.Second)
		_, err := c.newHostClient("b").ChangeSettings(t.Context(), client.SettingsRequest{Retention: "1h"})
		require.NoError(t, err)
		time.Sleep(5 * time.Second)
		c.nodes["b"].stop()
		c.nodes["c"].stop()
		c.recoverController("a", cluster.AllRoles, staleDisk, restorableHosts...)
		time.Sleep(3 * time.Minute)
		c.requireConfiguration(client.ConfigurationPending, "b, c")
		c.restartNodes("b", "c")
		time.Sleep(2 * time.Minute)
		if actual := c.getCluster().Settings.Retention; actual != "1h" {
			t.Errorf("the retention is %s, expected 1h", actual)
		}
		c.requireLogCount(3)
	})
}

func TestOtherSettingsFollowAMajorityOfTheControllers(t *testing.T) {
	runConfiguredCluster(t, nil, func(t *testing.T, c configuredCluster) {
		c.editFiles(func(file *config.Config) {
			file.RegroupInterval, file.RegroupDelay, file.Window, file.RepairDelay = 0, time.Second, time.Minute, time.Hour
			file.Matching = subject.Rules{Keys: []subject.KeyRule{{Key: "user.id", Aliases: []string{"trip.number"}}}, ExemptKeys: []string{"order.reference"}}
		})
		requireState := func(expected client.Settings, expectsRules bool) {
			t.Helper()
			c.storeRecords(1)
			time.Sleep(70 * time.Second)
			description, rules := c.getCluster(), string(c.fetchBody("/api/v1/rules"))
			if description.Settings != expected || strings.Contains(rules, "trip.number") != expectsRules || strings.Contains(rules, "order.reference") != expectsRules {
				t.Fatalf("the settings are %+v and the rules %s, expected %+v and the added rules: %t", description.Settings, rules, expected, expectsRules)
			}
			if layout := description.Layout; layout.WindowCount != 1 || layout.Windows[0].RecordCount != 1 {
				t.Fatalf("the layout is %+v, expected one regrouped record", layout)
			}
		}
		expected := c.getCluster().Settings
		c.restartNodes("c")
		c.electController("c")
		requireState(expected, false)
		c.requireConfiguration(client.ConfigurationDiffers, "c has started, regroup_interval is 0s instead of 30s")
		c.restartNodes("b")
		expected.RegroupInterval, expected.RegroupDelay, expected.Window, expected.RepairDelay = "0s", "1s", "1m", "1h"
		requireState(expected, true)
		c.restartNodes("a")
		c.requireConfiguration(client.ConfigurationConsistent, "")
	})
}
