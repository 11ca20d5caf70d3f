package test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/test/harness"
)

func TestSafeToStopFollowsTheCopiesAndTheNodesThatHaveJustStopped(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{StorageNodeCount: 2, Config: "cut_interval: 100ms\nregroup_interval: 200ms\nregroup_delay: 100ms\n"})
	entry := cluster.Nodes[0]
	checkStop := func(names ...string) *client.StopCheck {
		return harness.Retry(t, func(ctx context.Context) (*client.StopCheck, error) {
			return entry.Client.CheckStop(ctx, client.StopRequest{Nodes: names})
		})
	}
	waitUntilSafe := func(names ...string) {
		harness.WaitUntil(t, fmt.Sprint(names, " are safe to stop"), func() error {
			if check := checkStop(names...); !check.IsSafe || check.NodeCount != len(names) {
				return fmt.Errorf("the check is %+v", check)
			}
			return nil
		})
	}
	requireReasons := func(check *client.StopCheck, expectedReasons ...string) {
		t.Helper()
		for _, expected := range expectedReasons {
			if check.IsSafe || !strings.Contains(strings.Join(check.Reasons, "\n"), expected) {
				t.Fatalf("the check is %+v, expected the reason %q", check, expected)
			}
		}
	}
	sendTraceLogs(t, entry, "trip", "user.id=48213007")
	harness.WaitUntil(t, "the record is in a shard", func() error {
		description, err := entry.Client.GetCluster(t.Context())
		if err == nil && description.Layout.SizeBytes == 0 {
			return errors.New("the layout is empty")
		}
		return err
	})

	waitUntilSafe("n2", "n4")
	requireReasons(checkStop("n2", "n3"), "quorum of the controllers", "quorum of log replicas")
	requireReasons(checkStop("n4", "n5"), "intact storage replica", "Shards without an intact copy")
	for _, request := range []client.StopRequest{{Nodes: []string{"n2", "n9"}}, {Zones: []string{"absent"}}} {
		harness.Retry(t, func(ctx context.Context) (check *client.StopCheck, err error) {
			if check, err = entry.Client.CheckStop(ctx, request); client.HasStatus(err, http.StatusNotFound) {
				return nil, nil
			} else if err == nil {
				t.Fatalf("the check of %+v is %+v, expected a 404", request, check)
			}
			return nil, err
		})
	}

	// The controllers still count the killed node as up.
	cluster.FindNode("n4").Kill()
	requireReasons(checkStop("n5"), "Shards without an intact copy")
	waitUntilSafe("n4")
	cluster.FindNode("n4").Start()
	waitUntilSafe("n5")
}
