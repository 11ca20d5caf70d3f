package otel

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

// hasUsedNextRelease reports whether the process of a node has counted use; see harness.BuildNextRelease.
func (c *rollingCluster) hasUsedNextRelease(nodeIndex int, use string) bool {
	response, err := (&http.Client{Transport: c}).Get(c.urls[nodeIndex] + "/metrics")
	require.NoError(c.t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return strings.Contains(string(metrics), fmt.Sprintf("tombline_next_release_uses_total{use=%q}", use))
}

// waitForUse waits until each of nodeIndexes, or with needsAll false one of them, has counted use.
func (c *rollingCluster) waitForUse(use string, needsAll bool, nodeIndexes ...int) {
	harness.WaitUntil(c.t, "the nodes count "+use, func() error {
		missing := slices.DeleteFunc(slices.Clone(nodeIndexes), func(index int) bool { return c.hasUsedNextRelease(index, use) })
		if len(missing) == len(nodeIndexes) || needsAll && len(missing) > 0 {
			return fmt.Errorf("the nodes with the indexes %v have not", missing)
		}
		return nil
	})
}

// hasNextSegmentFormat reports whether a file of node starts with a frame that this release refuses.
func hasNextSegmentFormat(node *harness.Node) (isFound bool) {
	const versionOffset = frame.HeaderBytes - 2
	currentVersion := frame.Begin(nil, frame.KindHeader)[versionOffset]
	// The node runs, so any file can vanish.
	_ = filepath.WalkDir(node.DataDirectory, func(path string, _ fs.DirEntry, _ error) error {
		if file, err := os.Open(path); err == nil {
			defer file.Close()
			var header [frame.HeaderBytes]byte
			_, err = io.ReadFull(file, header[:])
			isFound = isFound || err == nil && frame.CanStart(header[:]) && header[versionOffset] > currentVersion
		}
		return nil
	})
	return isFound
}

// earlierErasure is a rider who is erased before the finalization, with one record that only the next matcher assigns to them.
type earlierErasure struct {
	*rollingCluster
	// traceID lets a count find that record without a scan of the whole store.
	rider, traceID string
}

func (c *rollingCluster) eraseBeforeNextMatcher() earlierErasure {
	e := earlierErasure{c, "rider", getTraceID(0)}
	request := json.RawMessage(fmt.Sprintf(`{"resourceLogs": [{"scopeLogs": [{"logRecords": [{"traceId": %q, "attributes": [{"key": %q, "value": {"stringValue": %q}}]}]}]}]}`,
		e.traceID, harness.NextReleaseAlias, e.rider))
	harness.Retry(c.t, func(ctx context.Context) (any, error) {
		return nil, c.admin.DoJSON(ctx, http.MethodPost, "/v1/logs", request, nil, client.WithIdempotencyKey("next-matcher"))
	})
	c.completeErasure(e.rider)
	return e
}

func (e earlierErasure) requireRecordCount(expectedCount int) {
	e.t.Helper()
	var request client.CountRequest
	request.Signal, request.Filters = string(client.SignalLogs), []client.Filter{{Key: "trace_id", Op: "eq", Value: e.traceID}}
	for index, node := range e.Nodes {
		response := harness.Retry(e.t, func(ctx context.Context) (*client.CountResponse, error) {
			return e.newClient(index).Count(ctx, request)
		})
		if int(response.Count) != expectedCount {
			e.t.Errorf("%s counts %d records with %s, expected %d", node.Name, response.Count, harness.NextReleaseAlias, expectedCount)
		}
	}
}

func TestRollingUpgradeRollsBackAndFinalizes(t *testing.T) {
	harness.SkipUnlessSlow(t)
	harness.FindProgram(t, "haproxy")
	current, next := harness.GetBinary(t, "tombline"), harness.BuildNextRelease(t)
	c := startRollingCluster(t)
	erased := c.eraseBeforeNextMatcher()
	requireClosedGate := func(upgradedIndexes ...int) {
		t.Helper()
		c.waitForUse("refused_message", true, upgradedIndexes...)
		erased.requireRecordCount(1)
		for index, node := range c.Nodes {
			if c.hasUsedNextRelease(index, "applied_command") || c.hasUsedNextRelease(index, "received_message") || hasNextSegmentFormat(node) {
				t.Fatalf("%s has a command, message or segment of the next release before the finalization", node.Name)
			}
		}
	}
	c.runBesideCollector(func() {
		c.runBesideSenders(func() {
			c.restartNodes(next, 0, 1)
			requireClosedGate(0, 1)
			harness.WaitUntil(t, "the finalization is refused", func() error {
				_, err := c.admin.FinalizeUpgrade(t.Context())
				if err == nil {
					t.Fatal("the upgrade was finalized beside a node of the current release")
				} else if client.HasStatus(err, http.StatusConflict) && strings.Contains(err.Error(), c.Nodes[2].Name) {
					return nil
				}
				return err
			})
			c.restartNodes(current, 1, 0)

			c.restartNodes(next, 2, 1, 0)
			c.waitForUse("refused_command", false, 0, 1, 2)
			requireClosedGate(0, 1, 2)
			finalized := harness.Retry(t, func(ctx context.Context) (*client.ClusterVersion, error) { return c.admin.FinalizeUpgrade(ctx) })
			if expected := uint32(version.Supported.Max + 1); finalized.Version != expected {
				t.Fatalf("the cluster has version %d, expected %d", finalized.Version, expected)
			}
			c.waitForUse("applied_command", true, 0, 1, 2)
			erased.requireRecordCount(0)
			c.waitForUse("received_message", true, 0, 1, 2)
			for _, node := range c.Nodes {
				harness.WaitUntil(t, node.Name+" stores the next segment format", func() error {
					if !hasNextSegmentFormat(node) {
						return errors.New("it has no such file")
					}
					return nil
				})
			}

			// A rollback after the finalization is refused, and leaves the directory usable.
			refused := c.Nodes[2]
			c.stopNode(2)
			c.startNode(2, current)
			refused.WaitUntilExited()
			log, err := os.ReadFile(filepath.Join(c.Directory, refused.Name+".log"))
			if require.NoError(t, err); !strings.Contains(string(log), "install a newer release") {
				t.Errorf("the log of %s does not tell the operator to install a newer release", refused.Name)
			}
			c.startNode(2, next)
			c.waitUntilReady(2)
			c.restartNodes(next, 1)
			// That erasure has completed, so the scan of the next matcher has too.
			erased.requireRecordCount(0)
			if rules := harness.Retry(t, c.admin.GetRules); rules.Upgrade == nil || rules.BackfilledVersion < rules.Version {
				t.Errorf("rules = %+v after a completed erasure, expected an upgrade that is backfilled", rules)
			}
		})
	})
}

// listPeerKeys returns the public key of the certificate on the peer port of each node.
func (c *rollingCluster) listPeerKeys() (keys []string) {
	for _, node := range c.Nodes {
		key := ""
		// The handshake ends at the certificate of the node, because the test has none to offer.
		_, err := tls.Dial("tcp", node.Command[slices.Index(node.Command, "--peer-listen")+1], &tls.Config{
			InsecureSkipVerify: true, VerifyConnection: func(state tls.ConnectionState) error {
				key = string(state.PeerCertificates[0].RawSubjectPublicKeyInfo)
				return errors.ErrUnsupported
			},
		})
		if key == "" {
			c.t.Fatalf("%s has sent no certificate: %v", node.Name, err)
		}
		keys = append(keys, key)
	}
	return keys
}

func TestRollingSecretRotationLosesNothing(t *testing.T) {
	harness.SkipUnlessSlow(t)
	c, binary := startRollingCluster(t), harness.GetBinary(t, "tombline")
	oldKeys := c.listPeerKeys()
	runStep := func(step string, expectsOldKeys bool) {
		if output, err := exec.CommandContext(t.Context(), binary, "secret", step, "--dir", c.credentialsDirectory).CombinedOutput(); err != nil {
			t.Fatalf("tombline secret %s: %v\n%s", step, err, output)
		}
		c.restartNodes(binary, 0, 1, 2)
		for index, key := range c.listPeerKeys() {
			if isOld := key == oldKeys[index]; isOld != expectsOldKeys {
				t.Errorf("after %s, %s has its old peer certificate: %t, expected %t", step, c.Nodes[index].Name, isOld, expectsOldKeys)
			}
		}
	}
	c.runBesideCollector(func() {
		c.runBesideSenders(func() {
			runStep("prepare", true)
			runStep("activate", false)
		})
		c.loadCredentials()
		c.runBesideSenders(func() { runStep("retire", false) })
	})
}
