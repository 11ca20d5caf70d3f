package node

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func makeAliasRules(key string, aliases ...string) subject.Rules {
	return subject.Rules{Keys: []subject.KeyRule{{Key: key, Aliases: aliases}}}
}

func TestDataNodesAddTheirAliasesAndRefuseAConflictingOne(t *testing.T) {
	runSeparateNodes(t, func(t *testing.T, c *restorableCluster) {
		nodes := map[string]*separateNode{"controller": c.startNode("controller", controllerRoles, nil, "controller")}
		c.matching = makeAliasRules("device.id", "client.ref")
		for _, name := range restorableHosts {
			nodes[name] = c.startNode(name, dataRoles, nil, "controller")
		}
		require.WaitUntil(t, time.Minute, time.Second, "the cluster has the alias of the data nodes", func() bool {
			rules, err := c.admin.GetRules(t.Context())
			return err == nil && strings.Contains(fmt.Sprint(rules.Keys), "client.ref")
		})
		time.Sleep(5 * time.Second)

		c.matching = makeAliasRules("user.id", "client.ref", "rider.id")
		restarted := c.startNode("b", dataRoles, nodes["b"].stop(), "controller")
		time.Sleep(30 * time.Second)
		if restarted.stop(); !strings.Contains(fmt.Sprint(restarted.err), `"client.ref" is already an alias`) {
			t.Errorf("the first node with the new file ended with %v, expected a refusal of its rules", restarted.err)
		}
	})
}

func TestAddedBackupKeepsAWidenedPattern(t *testing.T) {
	runRestorableCluster(t, func(t *testing.T, c *restorableCluster) {
		const uuidPattern = "[0-9a-f]{8}-[0-9a-f]{4}-[0-9a-f]{4}-[0-9a-f]{4}-[0-9a-f]{12}"
		addRules := func(addition subject.Rules) {
			_, err := c.admin.AddRules(t.Context(), addition)
			require.NoError(t, err)
		}
		addRules(subject.Rules{Keys: []subject.KeyRule{{Key: "user.id", ValuePattern: uuidPattern}}})
		older := c.exportLedger()
		addRules(subject.Rules{Keys: []subject.KeyRule{{Key: "user.id", ValuePattern: "[0-9]{8}"}}})
		for _, alias := range []string{"rider.id", "passenger.id", "customer.id"} {
			addRules(makeAliasRules("user.id", alias))
		}
		newer := c.exportLedger()
		c.restart(newEmptyDisks(), older)
		c.restart(c.copyDisks(), newer)
		rules, err := c.admin.GetRules(t.Context())
		require.NoError(t, err)
		if expected := "(?:[0-9]{8})|" + uuidPattern; rules.Keys[0].ValuePattern != expected {
			t.Errorf("the pattern is %s, expected %s", rules.Keys[0].ValuePattern, expected)
		}
	})
}
