package test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

// securedCluster is a cluster whose nodes need TLS and tokens.
type securedCluster struct {
	*harness.Cluster
	t                *testing.T
	url, credentials string
	admin            *client.Client
}

func startSecuredCluster(t *testing.T) *securedCluster {
	c := &securedCluster{t: t, Cluster: harness.StartCluster(t, harness.Options{})}
	c.KillAll()
	for _, node := range slices.Backward(c.Nodes) {
		c.url, c.credentials = node.StartSecured()
	}
	token, err := client.ReadTokenFile(c.getPath("admin.token"))
	require.NoError(t, err)
	c.admin, err = client.New(client.Config{URL: c.url, CAFile: c.getPath("ca.pem"), Token: token})
	require.NoError(t, err)
	c.waitUntilReady()
	return c
}

func (c *securedCluster) getPath(name string) string { return filepath.Join(c.credentials, name) }

func (c *securedCluster) waitUntilReady() {
	harness.WaitUntil(c.t, "the first node is ready", func() error { return c.admin.DoJSON(c.t.Context(), http.MethodGet, "/readyz", nil, nil) })
}

func runTombline(t *testing.T, arguments ...string) (string, error) {
	output, err := exec.CommandContext(t.Context(), harness.GetBinary(t, "tombline"), arguments...).CombinedOutput()
	return string(output), err
}

func (c *securedCluster) runAsAdmin(arguments ...string) (string, error) {
	return runTombline(c.t, append(arguments, "--url", c.url, "--ca-file", c.getPath("ca.pem"), "--token-file", c.getPath("admin.token"))...)
}

func (c *securedCluster) requireCommand(arguments ...string) {
	c.t.Helper()
	if output, err := c.runAsAdmin(arguments...); err != nil {
		c.t.Fatalf("tombline %v: %v\n%s", arguments, err, output)
	}
}

// createSenders returns a sender over HTTP and one over gRPC, with a new token in the file name.
func (c *securedCluster) createSenders(name string) (senders []*client.Sender) {
	c.requireCommand("token", "create", "--name", name, "--scopes", "ingest", "--output", c.getPath(name))
	token, err := client.ReadTokenFile(c.getPath(name))
	require.NoError(c.t, err)
	for _, grpcAddresses := range [][]string{nil, {c.Nodes[0].GRPCAddress}} {
		sender, err := client.NewSender(client.SenderConfig{
			URLs: []string{c.url}, GRPCAddresses: grpcAddresses, Token: token, CAFile: c.getPath("ca.pem"), Backoff: client.Backoff{Max: time.Second},
		})
		require.NoError(c.t, err)
		c.t.Cleanup(func() { sender.Close() })
		senders = append(senders, sender)
	}
	return senders
}

func destroyDataDirectories(t *testing.T, cluster *harness.Cluster) {
	cluster.KillAll()
	for _, node := range cluster.Nodes {
		require.NoError(t, os.RemoveAll(node.DataDirectory))
	}
}

// reinstall starts the nodes with extraArguments, on machines that have nothing but the secret.
func (c *securedCluster) reinstall(extraArguments ...string) {
	destroyDataDirectories(c.t, c.Cluster)
	require.NoError(c.t, os.Remove(filepath.Join(c.Directory, "secret.used")))
	for _, node := range c.Nodes {
		node.Command = append(node.Command, extraArguments...)
		node.Start()
	}
	c.waitUntilReady()
}

// bufferingPhone keeps the batches of one rider on disk until they are acknowledged.
type bufferingPhone struct {
	riderID string
	buffer  *client.Buffer
	sender  *client.Sender
}

func (p *bufferingPhone) drainBuffer(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := p.buffer.Drain(ctx, func(ctx context.Context, batch client.Batch) error {
		_, err := p.sender.Send(ctx, batch)
		return err
	})
	return err
}

func TestPhonesReplayAfterEveryDataDirectoryIsDestroyed(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	const phoneCount, erasedCount, offlineBatchCount = 4, 2, 5
	c := startSecuredCluster(t)
	senders, revokedSenders := c.createSenders("phones"), c.createSenders("leaked")
	var phones []*bufferingPhone
	for index := range phoneCount {
		buffer, err := client.OpenBuffer(t.TempDir(), client.BufferConfig{})
		require.NoError(t, err)
		defer buffer.Close()
		phone := &bufferingPhone{riderID: fmt.Sprint("rider-", index), buffer: buffer, sender: senders[index%len(senders)]}
		for batchIndex := range 1 + offlineBatchCount {
			_, err := buffer.Append(newBatch(t, fmt.Sprint("batch-", index, "-", batchIndex), client.SignalLogs, phone.riderID))
			require.NoError(t, err)
			if batchIndex == 0 {
				require.NoError(t, phone.drainBuffer(t.Context(), harness.Timeout))
			}
		}
		phones = append(phones, phone)
	}
	receipts := map[string]*client.SignedReceipt{}
	var lastErasure *client.Erasure
	for _, phone := range phones[:erasedCount] {
		var err error
		lastErasure, err = c.admin.FileErasure(t.Context(), client.ErasureRequest{Subjects: []client.Subject{{Key: "user.id", Value: phone.riderID}}})
		require.NoError(t, err)
		harness.WaitUntil(t, "the erasure has a receipt", func() (err error) {
			receipts[lastErasure.ID], err = c.admin.GetReceipt(t.Context(), lastErasure.ID)
			return err
		})
	}
	backupPath := c.getPath("ledger.backup")
	c.requireCommand("token", "revoke", c.getPath("leaked"))
	c.requireCommand("ledger", "export", "--output", backupPath)

	c.reinstall()
	for _, phone := range phones {
		harness.WaitUntil(t, "the phone is told of the missing ledger", func() error {
			err := phone.drainBuffer(t.Context(), 500*time.Millisecond)
			if phone.buffer.Len() != offlineBatchCount {
				t.Fatalf("without the ledger, %s has %d buffered batches after %v, expected %d", phone.riderID, phone.buffer.Len(), err, offlineBatchCount)
			}
			if text := fmt.Sprint(err); strings.Contains(text, "HTTP 503") && strings.Contains(text, "--restore-ledger") {
				return nil
			}
			return err
		})
	}
	if output, err := c.runAsAdmin("ledger", "export", "--output", backupPath); err == nil || !strings.Contains(output, "is not replaced") {
		t.Fatalf("an export of the empty ledger over the backup printed %q, expected a refusal", output)
	}

	c.reinstall("--restore-ledger", backupPath)
	for _, phone := range phones {
		require.NoError(t, phone.drainBuffer(t.Context(), harness.Timeout))
	}
	for _, sender := range revokedSenders {
		if _, err := sender.Send(t.Context(), newBatch(t, "revoked", client.SignalLogs, "rider-9")); !client.HasStatus(err, http.StatusUnauthorized) {
			t.Errorf("a batch with the revoked token returned %v, expected 401", err)
		}
	}
	harness.WaitUntil(t, "the replayed records of the other riders are queryable", func() error {
		response, err := c.admin.Count(t.Context(), client.CountRequest{QueryRequest: client.QueryRequest{Selection: client.Selection{Signal: "logs"}}})
		if err == nil && response.Count != (phoneCount-erasedCount)*offlineBatchCount {
			err = fmt.Errorf("count = %d, expected %d", response.Count, (phoneCount-erasedCount)*offlineBatchCount)
		}
		return err
	})
	key := harness.Retry(t, c.admin.GetReceiptKey)
	for id, expected := range receipts {
		actual, err := c.admin.GetReceipt(t.Context(), id)
		if err != nil || !bytes.Equal(actual.Receipt, expected.Receipt) || !bytes.Equal(actual.Signature, expected.Signature) {
			t.Errorf("receipt of %s = %+v, %v, expected %+v", id, actual, err, expected)
		}
		_, err = expected.Verify(key.PublicKey)
		require.NoError(t, err)
	}
	log, err := os.ReadFile(filepath.Join(c.Directory, "n1.log"))
	if expected := "last erasure filed at " + lastErasure.RequestedAt.Format(time.RFC3339Nano); err != nil || !bytes.Contains(log, []byte(expected)) {
		t.Errorf("the output of the node lacks %q: %v", expected, err)
	}
	for _, node := range c.Nodes {
		if matchCount, report := node.Inspect("user.id", phones[0].riderID, phones[1].riderID); matchCount != 0 {
			t.Errorf("inspect on %s: %s", node.Name, report)
		}
	}
}

func TestDevClusterWaitsForItsLedger(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	directory, backupPath := t.TempDir(), filepath.Join(t.TempDir(), "ledger.backup")
	// Each phase is a subtest, so that its dev command has ended before the next. One whose name ends in _kept leaves its data directories.
	runPhase := func(name, ledgerBackupPath string, test func(*testing.T, *harness.Node)) {
		if !t.Run(name, func(t *testing.T) {
			cluster := harness.StartCluster(t, harness.Options{Directory: directory, LedgerBackupPath: ledgerBackupPath})
			test(t, cluster.Nodes[0])
			if cluster.KillAll(); !strings.HasSuffix(name, "_kept") {
				destroyDataDirectories(t, cluster)
			}
			require.NoError(t, os.Remove(cluster.DescriptionPath()))
		}) {
			t.FailNow()
		}
	}
	requireOutput := func(t *testing.T, expected string, arguments ...string) {
		t.Helper()
		if output, err := runTombline(t, arguments...); !strings.Contains(output, expected) {
			t.Fatalf("tombline %v printed %q and returned %v, expected %q", arguments, output, err, expected)
		}
	}
	runPhase("export", "", func(t *testing.T, node *harness.Node) {
		fileErasure(t, node, "rider-erased")
		requireOutput(t, "No backup has the erasures", "ledger", "status", "--url", node.HTTPURL)
		requireOutput(t, "through sequence 1", "ledger", "export", "--output", backupPath, "--url", node.HTTPURL)
		requireOutput(t, "is intact", "ledger", "verify", backupPath, "--secret-file", filepath.Join(directory, "secret"))
		requireOutput(t, "needs the secret of its cluster", "dev", "--dir", t.TempDir(), "--restore-ledger", backupPath)
		requireOutput(t, "not a ledger backup", append(slices.Clone(node.Command[1:]), "--restore-ledger", filepath.Join(directory, "n1.log"))...)
	})
	runPhase("unused_cluster_kept", "", func(*testing.T, *harness.Node) {})
	runPhase("restore", backupPath, func(t *testing.T, node *harness.Node) {
		if ack := sendBatch(t, node, newBatch(t, "late", client.SignalLogs, "rider-erased", "rider-kept")); ack.RejectedCount != 1 {
			t.Fatalf("%d records were rejected, expected 1", ack.RejectedCount)
		}
		waitUntilErased(t, node, fileErasure(t, node, "rider-erased"))
	})
	runPhase("fresh_start_kept", "", func(t *testing.T, node *harness.Node) {
		if err := node.Client.DoJSON(t.Context(), http.MethodPost, "/v1/logs", struct{}{}, nil); !client.HasStatus(err, http.StatusServiceUnavailable) {
			t.Fatalf("ingest without the ledger returned %v, expected 503", err)
		}
		requireOutput(t, "without its erasure ledger", "ledger", "export", "--output", backupPath, "--url", node.HTTPURL)
		requireOutput(t, "now accepts", "ledger", "fresh-start", "--declared-by", "operator", "--url", node.HTTPURL)
		sendBatch(t, node, newBatch(t, "late", client.SignalLogs, "rider-kept"))
	})
	requireOutput(t, "restore into empty data directories", "dev", "--dir", directory, "--base-port", fmt.Sprint(harness.ReservePorts(t, 30)), "--restore-ledger", backupPath)
	runPhase("after_the_refusal", "", func(t *testing.T, node *harness.Node) {
		waitForCount(t, node, client.SignalLogs, "user.id", "rider-kept", 1)
	})
}

func TestLedgerExportWritesTheTargetOfASymbolicLink(t *testing.T) {
	t.Parallel()
	node, directory := harness.StartCluster(t, harness.Options{}).Nodes[0], t.TempDir()
	linkPath := filepath.Join(directory, "ledger.backup")
	require.NoError(t, os.Symlink("offsite.backup", linkPath))
	if output, err := runTombline(t, "ledger", "export", "--output", linkPath, "--url", node.HTTPURL); err == nil {
		t.Fatalf("an export to a dangling link printed %q, expected an error", output)
	}
	exportLedger(t, node, filepath.Join(directory, "offsite.backup"))
	previous := readFiles(t, directory, "offsite.backup")[0]
	exportLedger(t, node, linkPath)
	if _, err := os.Readlink(linkPath); err != nil || bytes.Equal(readFiles(t, directory, "offsite.backup")[0], previous) {
		t.Errorf("Readlink returned %v, expected the link and a new backup in its target", err)
	}
}
