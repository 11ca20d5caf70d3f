package node

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestDropsKeepTheirServiceNamesWhenTheLeaderChanges(t *testing.T) {
	runRestorableCluster(t, func(t *testing.T, c *restorableCluster) {
		c.waitForReceipt(c.eraseSubject("user.id", "r-1", "CASE-A").ID)
		// While a node is cut off, another leads its partitions and drops the record.
		for index, host := range restorableHosts {
			c.network.Isolate(host)
			time.Sleep(10 * time.Second)
			for offset := 1; offset < len(restorableHosts); offset++ {
				body := fmt.Sprintf(`{"resourceLogs": [{"resource": {"attributes": [{"key": "service.name", "value": {"stringValue": "billing-%s%d"}}]},
					"scopeLogs": [{"logRecords": [{"timeUnixNano": "1", "attributes": [{"key": "user.id", "value": {"stringValue": "r-1"}}]}]}]}]}`, host, offset)
				sender := c.newHostClient(restorableHosts[(index+offset)%len(restorableHosts)])
				require.NoError(t, sender.DoJSON(t.Context(), http.MethodPost, "/v1/logs", decodeJSON[any](t, []byte(body)), nil))
			}
			c.network.Heal()
			time.Sleep(30 * time.Second)
		}
		drops := decodeJSON[client.ErasureDrops](t, c.fetchBody("/api/v1/erasures/drops"))
		for _, service := range drops.Services {
			if service.ServiceName == "" || len(drops.Services) != 6 {
				t.Fatalf("drops = %+v, expected 6 named services", drops)
			}
		}
	})
}
