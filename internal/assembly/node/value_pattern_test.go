package node

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestLiteralOverridesAValuePatternOnlyAfterARestore(t *testing.T) {
	runRestorableCluster(t, func(t *testing.T, c *restorableCluster) {
		addPattern := func() {
			c.addRules("a", subject.Rules{Keys: []subject.KeyRule{{Key: "user.id", ValuePattern: `\d{8}`}}})
		}
		fileLogin := func(isLiteral bool) (*client.Erasure, error) {
			return c.admin.FileErasure(t.Context(), client.ErasureRequest{Subjects: []client.Subject{{Key: "user.id", Value: "cy1912"}}, Literal: isLiteral})
		}
		requireRefusal := func(isLiteral bool) {
			if _, err := fileLogin(isLiteral); err == nil || !strings.Contains(err.Error(), "value_pattern") {
				t.Fatalf("the filing with literal %t returns the error %v, expected one that names value_pattern", isLiteral, err)
			}
		}
		sendTrace := func(expectedText string, number int) {
			traceID := fmt.Sprintf("%032x", number)
			c.requireResponse(expectedText, traceID, formatStoredLogs([]storedLog{{traceID, `enduser.id="cy1912"`}, {traceID, "Storgata 1"}}))
		}
		backup := c.exportLedger()
		addPattern()
		requireRefusal(true)

		c.restart(newEmptyDisks(), backup)
		addPattern()
		requireRefusal(false)
		sendTrace("{}", 1)
		time.Sleep(2 * time.Minute) // A round stores the trace without an owner.
		erasure, err := fileLogin(true)
		require.NoError(t, err)
		c.waitForReceipt(erasure.ID)
		sendTrace("rejected", 2)
		c.requireLogCount(0)
	})
}

// The controllers skip sequences if a node is silent at their start, although nothing is lost.
func TestLiteralOverridesNoValuePatternAfterARestartWithoutOneNode(t *testing.T) {
	runConfiguredCluster(t, nil, func(t *testing.T, c configuredCluster) {
		c.addRules("a", subject.Rules{Keys: []subject.KeyRule{{Key: "user.id", ValuePattern: `\d{8}`}}})
		c.nodes[restorableHosts[2]].stop()
		c.restartNodes(restorableHosts[:2]...)
		fileSubject := func(value string) (*client.Erasure, error) {
			return c.admin.FileErasure(t.Context(), client.ErasureRequest{Subjects: []client.Subject{{Key: "user.id", Value: value}}, Literal: true})
		}
		var erasure *client.Erasure
		require.WaitUntil(t, 2*time.Minute, time.Second, "a value that fits is filed", func() bool {
			erasure, _ = fileSubject("48213007")
			return erasure != nil
		})
		if erasure.Sequence < ledger.MinSequenceGap {
			t.Fatalf("the erasure has sequence %d, expected one after a gap", erasure.Sequence)
		}
		time.Sleep(5 * time.Second)
		if _, err := fileSubject("cy1912"); err == nil || !strings.Contains(err.Error(), "value_pattern") {
			t.Errorf("the filing with literal returns the error %v, expected one that names value_pattern", err)
		}
	})
}
