package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/records/subject"
)

func TestErasureBeforeTheFinalizationIgnoresAnIdentityOfEarlierRules(t *testing.T) {
	configure := func(o *Options) { o.Config.RegroupInterval, o.Config.RegroupDelay = 2*time.Second, time.Second }
	runConfiguredCluster(t, func(o *Options) { configure(o); withVersions(1, 2)(o) }, func(_ *testing.T, c configuredCluster) {
		linked, vetoed := fmt.Sprintf("%032x", 1), fmt.Sprintf("%032x", 2)
		c.requireResponse("{}", "batch", formatStoredLogs([]storedLog{
			{linked, "driver_user_id=99887766"}, {linked, "charged user_48213007"}, {linked, "Storgata 1"},
			{vetoed, "user.id=59990020"}, {vetoed, "charged user_48213007"}, {vetoed, "Storgata 2"},
		}))
		time.Sleep(10 * time.Second)
		c.addRules("a", subject.Rules{OtherPartyKeys: []string{"driver_user_id"}})
		c.configure = configure
		c.restartNodes(restorableHosts...)
		c.eraseSubject("user.id", "48213007", "CASE-A")
		c.requireLogCount(3)
	})
}
