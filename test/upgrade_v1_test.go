package test

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

// fixture is the directory of a "tombline dev" cluster that was killed while its
// storage nodes were paused. docs/internals/format/README.md describes it.
type fixture struct {
	path string
	// basePort is that of the cluster that wrote it, below the ports that the harness reserves.
	basePort int
}

var (
	version1Fixture = fixture{"testdata/cluster.tar.gz", 19900}
	version2Fixture = fixture{"testdata/cluster_v2.tar.gz", 15800}
	version3Fixture = fixture{"testdata/cluster_v3.tar.gz", 15900}
	version4Fixture = fixture{"testdata/cluster_v4.tar.gz", 13300}
	version5Fixture = fixture{"testdata/cluster_v5.tar.gz", 13350}
)

const (
	// fixtureManifestName is the file in the archive that holds a fixtureManifest.
	fixtureManifestName = "manifest.json"
	fixtureNodeCount    = 5
	// fixtureConfig retains the records for 100 years.
	fixtureConfig = "retention: 876000h\ncut_interval: 1s\n"
	// fixtureAlias is an alias of user.id that an operator has added.
	fixtureAlias = "rider.id"
)

// The riders of the fixture. The erasure of completedRider is completed, and that of
// blockedRider is blocked by the storage nodes.
const (
	keptRider      = "kept-rider"
	completedRider = "completed-rider"
	blockedRider   = "blocked-rider"
)

// fixtureManifest is what the clients of the cluster had been told when it was killed.
type fixtureManifest struct {
	// Batches each hold one record of each rider.
	Batches            []fixtureBatch
	CompletedErasureID string
	BlockedErasureID   string
	// DropCount is that of the completed erasure.
	DropCount  uint64
	ReceiptKey *client.ReceiptKey
	Receipt    *client.Receipt
	Rules      client.Rules
	// Export holds the spans of keptRider that storage has.
	Export       *client.Export
	ValidToken   string
	RevokedToken string
	// Version2 is zero in version1Fixture.
	Version2 version2Manifest
	// Version3 is zero before version3Fixture.
	Version3 version3Manifest
	// Version4 is zero before version4Fixture.
	Version4 version4Manifest
	// Version5 is zero before version5Fixture.
	Version5 version5Manifest
}

type fixtureBatch struct {
	Batch client.Batch
	Ack   client.Ack
}

func startFixtureCluster(t *testing.T, directory string, basePort int) *harness.Cluster {
	t.Helper()
	return harness.StartCluster(t, harness.Options{StorageNodeCount: 2, PartitionCount: 2, Config: fixtureConfig, Directory: directory, BasePort: basePort})
}

func TestFixtureOpensWithItsData(t *testing.T) {
	t.Parallel()
	directory, manifest := version1Fixture.extractFiles(t)
	cluster := startFixtureCluster(t, directory, 0)
	waitUntilErased(t, cluster.Nodes[0], manifest.BlockedErasureID)
	rulesVersion := harness.Retry(t, cluster.Nodes[0].Client.GetRules).Version
	manifest.Rules = manifest.Rules.ApplyUpgrade(subject.Upgrade{Version: logpos.Sequence(rulesVersion), MatcherVersion: subject.MatcherVersion, ErasedKeys: []string{"user.id"}})
	expectFixtureData(t, cluster, manifest)
}

// extractFiles returns a copy of f on which a cluster can start.
func (f fixture) extractFiles(t *testing.T) (directory string, manifest *fixtureManifest) {
	t.Helper()
	directory = t.TempDir()
	extractArchive(t, f.path, directory)
	encoded, err := os.ReadFile(filepath.Join(directory, fixtureManifestName))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &manifest))
	// The audit decodes the files of the export even after its expiry.
	expectRecordsInFiles(t, directory, "n[1-3]", "log/*/wal/*", "log/*/spill/*.seg", "exports/*/*.rows", "exports/*/*.parquet")
	expectRecordsInFiles(t, directory, "n[45]", "storage/*/*.seg")
	f.occupyPeerPorts(t)
	return directory, manifest
}

// expectFixtureData checks what every fixture holds, once its blocked erasure is completed.
func expectFixtureData(t *testing.T, cluster *harness.Cluster, manifest *fixtureManifest) {
	entry := cluster.Nodes[0]
	dropCount := harness.Retry(t, func(ctx context.Context) (uint64, error) {
		return entry.Client.GetDroppedRecordCount(ctx, manifest.CompletedErasureID)
	})
	if dropCount != manifest.DropCount || dropCount == 0 {
		t.Errorf("drop count = %d, expected %d and more than 0", dropCount, manifest.DropCount)
	}
	if rules := harness.Retry(t, entry.Client.GetRules); !reflect.DeepEqual(rules.Rules, manifest.Rules) {
		t.Errorf("rules = %+v, expected %+v", rules, manifest.Rules)
	}
	if receipt := getVerifiedReceipt(t, entry, manifest.CompletedErasureID, manifest.ReceiptKey); !reflect.DeepEqual(receipt, manifest.Receipt) {
		t.Errorf("receipt = %+v, expected %+v", receipt, manifest.Receipt)
	}
	getVerifiedReceipt(t, entry, manifest.BlockedErasureID, manifest.ReceiptKey)
	if erasureID := fileErasure(t, entry, completedRider); erasureID != manifest.CompletedErasureID {
		t.Errorf("a retry of erasure %s has the ID %s", manifest.CompletedErasureID, erasureID)
	}
	expectFixtureExport(t, entry, manifest.Export)

	keptCounts := map[client.Signal]int{}
	for _, sent := range manifest.Batches {
		expectFirstAnswer(t, entry, sent.Batch, sent.Ack)
		keptCounts[sent.Batch.Signal]++
	}
	for _, signal := range allSignals {
		if ack := sendBatch(t, entry, newRiderBatch(t, "new", signal)); ack.RejectedCount != 2 {
			t.Errorf("answer to a new batch = %+v, expected 2 rejected records", ack)
		}
	}
	for _, signal := range allSignals {
		waitForCount(t, entry, signal, fixtureAlias, keptRider, keptCounts[signal]+1)
		waitForCount(t, entry, signal, "user.id", completedRider, 0)
		waitForCount(t, entry, signal, "user.id", blockedRider, 0)
	}
	for _, node := range cluster.Nodes {
		if matchCount, report := node.Inspect("user.id", completedRider, blockedRider); matchCount != 0 {
			t.Errorf("%s holds an erased rider: %s", node.Name, report)
		}
	}

	url, credentialsDirectory := restartSecured(cluster.Nodes[fixtureNodeCount-1])
	waitUntilTokenIsAccepted(t, newTokenClient(t, url, credentialsDirectory, manifest.ValidToken))
	if _, err := newTokenClient(t, url, credentialsDirectory, manifest.RevokedToken).GetCluster(t.Context()); !client.HasStatus(err, http.StatusUnauthorized) {
		t.Errorf("request with the revoked token: error = %v, expected 401", err)
	}
}

// occupyPeerPorts listens on the peer ports that the nodes of f remember
// and closes each connection, so that they reach no other program.
func (f fixture) occupyPeerPorts(t *testing.T) {
	t.Helper()
	const portsPerNode, peerPortOffset = 10, 2
	for index := range fixtureNodeCount {
		var listener net.Listener
		harness.WaitUntil(t, "a port of the fixture is free", func() (err error) {
			listener, err = net.Listen("tcp", fmt.Sprint("127.0.0.1:", f.basePort+portsPerNode*index+peerPortOffset))
			return err
		})
		t.Cleanup(func() { listener.Close() })
		go func() {
			for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
				connection.Close()
			}
		}()
	}
}

// expectRecordsInFiles expects, for each of filePatterns, that "tombline inspect" finds a record
// of keptRider in such a file, in one of the data directories that match nodePattern.
func expectRecordsInFiles(t *testing.T, directory, nodePattern string, filePatterns ...string) {
	t.Helper()
	dataDirectories, err := filepath.Glob(filepath.Join(directory, nodePattern))
	require.NoError(t, err)
	for _, dataDirectory := range dataDirectories {
		output, _ := runCommand(t, "inspect", "--data-dir", dataDirectory, "--subject", "user.id="+keptRider)
		var report struct {
			Files []struct {
				Path        string `json:"path"`
				RecordCount int    `json:"record_count"`
			} `json:"files"`
		}
		require.NoError(t, json.Unmarshal(output, &report))
		for _, file := range report.Files {
			filePatterns = slices.DeleteFunc(filePatterns, func(pattern string) bool {
				isMatch, _ := filepath.Match(pattern, file.Path)
				return isMatch && file.RecordCount > 0
			})
		}
	}
	if len(filePatterns) > 0 {
		t.Fatalf("no file %q of %s holds a record of %s", filePatterns, nodePattern, keptRider)
	}
}

// expectFixtureExport expects the parts of written until it expires, and 410 afterwards.
func expectFixtureExport(t *testing.T, node *harness.Node, written *client.Export) {
	t.Helper()
	switch remaining := time.Until(written.ExpiresAt); {
	case remaining > harness.Timeout:
		if export := downloadExport(t, node, written.ID, t.TempDir(), nil); !reflect.DeepEqual(export.Parts, written.Parts) {
			t.Errorf("parts = %+v, expected %+v", export.Parts, written.Parts)
		}
	case remaining < 0:
		export := harness.Retry(t, func(ctx context.Context) (*client.Export, error) { return node.Client.GetExport(ctx, written.ID) })
		err := node.Client.DoJSON(t.Context(), http.MethodGet, written.Parts[0].URL, nil, nil)
		if export.State != client.ExportExpired || !client.HasStatus(err, http.StatusGone) {
			t.Errorf("export = %+v and download error = %v, expected an expired export and 410", export, err)
		}
	}
}

// newRiderBatch returns a batch with one record of each rider of the fixture.
func newRiderBatch(t *testing.T, stage string, signal client.Signal) client.Batch {
	t.Helper()
	return newBatch(t, fmt.Sprint(stage, "-", signal), signal, keptRider, completedRider, blockedRider)
}

func getVerifiedReceipt(t *testing.T, node *harness.Node, erasureID string, key *client.ReceiptKey) *client.Receipt {
	t.Helper()
	signed := harness.Retry(t, func(ctx context.Context) (*client.SignedReceipt, error) {
		return node.Client.GetReceipt(ctx, erasureID)
	})
	receipt, err := signed.Verify(key.PublicKey)
	require.NoError(t, err)
	return receipt
}

// restartSecured restarts node with TLS and tokens.
func restartSecured(node *harness.Node) (url, credentialsDirectory string) {
	node.Stop()
	return node.StartSecured()
}

func newTokenClient(t *testing.T, url, credentialsDirectory, token string) *client.Client {
	t.Helper()
	tokenClient, err := client.New(client.Config{URL: url, Token: token, CAFile: filepath.Join(credentialsDirectory, "ca.pem")})
	require.NoError(t, err)
	return tokenClient
}

func waitUntilTokenIsAccepted(t *testing.T, tokenClient *client.Client) {
	t.Helper()
	harness.WaitUntil(t, "the token is accepted", func() error {
		_, err := tokenClient.GetCluster(t.Context())
		return err
	})
}
