package simulation

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
)

// shareTraceDuringRuleChange sends the values of a shared trace, and then its late link,
// while the leader has a rule change that its log gets only at the next cut.
func (i injector) shareTraceDuringRuleChange() {
	i.waitForReceipt(ruleChange{injector: i}.fileErasure(linkedSubject))
	i.sleep(2 * i.config.CutInterval)
	lateTrace{i, 1}.sendChild("start-of-range")
	var change sync.WaitGroup
	defer change.Wait()
	change.Go(func() {
		i.retryUntilSuccess("the rule change", func(ctx context.Context, c *client.Client) error {
			_, err := c.AddRules(ctx, client.Rules{OtherPartyKeys: []string{"vehicle.id"}})
			return err
		})
	})
	i.sleep(1500 * time.Millisecond)

	shared := lateTrace{i, 2}
	for index := range 9 {
		shared.requireStatus(http.StatusOK, fmt.Sprint("value-", index), makeNamingRow(fmt.Sprint("other-", index)))
	}
	shared.sendChild("summary")
	shared.sendRoot(http.StatusOK)
	i.sleep(30 * time.Second)
	shared.requireChildCount(1, 0)
}

func init() {
	scenarios["shared-trace-during-rule-change"] = scenario{
		configure: func(c *config.Config) {
			c.Partitions, c.CutInterval, c.SpillQuota, c.LinkHorizon = 1, 8*time.Second, config.Default().SpillQuota, config.Default().LinkHorizon
			c.RegroupInterval = 0
		},
		run: func(i injector) { i.sleep(time.Second) }, finish: injector.shareTraceDuringRuleChange,
	}
}
