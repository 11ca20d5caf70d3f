package test

import (
	"fmt"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/test/harness"
)

func TestErasureRemovesLinkedRecordAfterNamingRecordExpires(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	const rider, trace, config = "erased-rider", "long-trace", "cut_interval: 300ms\nretention: 60s\nregroup_delay: 0s\nregroup_interval: "
	for name, initialInterval := range map[string]string{"without rounds": "0s", "after rounds stop": "200ms"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{Config: config + initialInterval})
			entry := cluster.Nodes[0]
			sendTraceBatch(t, entry, "root", trace, rider)
			time.Sleep(45 * time.Second)
			restartAfter(cluster, func(node *harness.Node) { node.SetConfig(config + "0s") })
			sendTraceBatch(t, entry, "child", trace, "")
			harness.WaitUntil(t, "the root has expired", func() error {
				if count := countRecords(t, entry, client.SignalTraces, "user.id", rider); count > 0 {
					return fmt.Errorf("%d spans name the rider", count)
				}
				return nil
			})
			time.Sleep(10 * time.Second) // The check for exports keeps the links of a window for 5 s.
			waitForCount(t, entry, client.SignalTraces, "session.id", trace, 1)
			waitUntilErased(t, entry, fileErasure(t, entry, rider))
			if count := countRecords(t, entry, client.SignalTraces, "session.id", trace); count != 0 {
				t.Errorf("trace %q has %d spans after the completion, expected 0", trace, count)
			}
		})
	}
}
