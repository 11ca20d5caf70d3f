package test

import (
	"context"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/interfaces/token"
	"github.com/torvik/tombline/internal/loadtools/load"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

// copyCredentials returns a target with the current ca.pem and admin.token of directory.
func copyCredentials(t *testing.T, urls []string, directory string) load.Target {
	target := load.Target{URLs: urls, CAFile: filepath.Join(t.TempDir(), "ca.pem"), Timeout: harness.Timeout}
	authority, err := os.ReadFile(filepath.Join(directory, "ca.pem"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(target.CAFile, authority, 0o600))
	target.Token, err = client.ReadTokenFile(filepath.Join(directory, "admin.token"))
	require.NoError(t, err)
	return target
}

func newTargetClient(t *testing.T, target load.Target, nodeIndex int) *client.Client {
	apiClient, err := client.New(client.Config{URL: target.URLs[nodeIndex], Token: target.Token, CAFile: target.CAFile})
	require.NoError(t, err)
	return apiClient
}

func TestSecretRotatesUnderLoad(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	cluster.KillAll()
	urls, directory := make([]string, len(cluster.Nodes)), ""
	for index, node := range cluster.Nodes {
		urls[index], directory = node.StartSecured()
	}
	// runSteps restarts one node at a time after each step, beside a verified load with the credentials of target.
	runSteps := func(target load.Target, steps ...string) {
		stop := make(chan struct{})
		var group errgroup.Group
		var report *load.ServicesReport
		group.Go(func() (err error) {
			report, err = load.RunServices(t.Context(), load.ServicesConfig{
				Target: target, Workload: workload.Config{BatchSize: 50, Traits: workload.RealisticTraits}, Stop: stop, Rate: 2000, Concurrency: 64, GeneratorCount: 1,
				RetryFraction: 0.05, ErasedFraction: workload.DefaultErasedFraction, ErasureRate: 1, LookupRate: 2, Verify: true, SkipUsage: true,
			})
			return err
		})
		for _, step := range steps {
			if output, err := exec.CommandContext(t.Context(), harness.GetBinary(t, "tombline"), "secret", step, "--dir", directory).CombinedOutput(); err != nil {
				t.Fatalf("tombline secret %s: %v\n%s", step, err, output)
			}
			for index, node := range cluster.Nodes {
				node.Stop()
				node.Start()
				// A completion needs every node, so the restarted one has reached the others.
				apiClient := newTargetClient(t, target, index)
				erasure := harness.Retry(t, func(ctx context.Context) (*client.Erasure, error) {
					return apiClient.FileErasure(ctx, client.ErasureRequest{Subjects: []client.Subject{{Key: "user.id", Value: "r-48213007-" + step + node.Name}}})
				})
				harness.WaitUntil(t, "the erasure completes", func() error {
					_, err := apiClient.GetReceipt(t.Context(), erasure.ID)
					return err
				})
				time.Sleep(time.Second)
			}
		}
		close(stop)
		if err := group.Wait(); err != nil || !report.Verified || report.RecordCount == 0 {
			t.Fatalf("the load during %v: %+v (%v), expected verified records", steps, report, err)
		}
	}

	oldTarget := copyCredentials(t, urls, directory)
	created := harness.Retry(t, func(ctx context.Context) (created token.Created, err error) {
		err = newTargetClient(t, oldTarget, 0).DoJSON(ctx, http.MethodPost, "/api/v1/tokens", map[string]any{"name": "gateway", "scopes": []string{"ingest"}}, &created)
		return created, err
	})
	requireState := func(target load.Target, expected token.State) {
		list := harness.Retry(t, func(ctx context.Context) (list struct{ Tokens []token.Info }, err error) {
			err = newTargetClient(t, target, 0).DoJSON(ctx, http.MethodGet, "/api/v1/tokens", nil, &list)
			return list, err
		})
		if !slices.ContainsFunc(list.Tokens, func(info token.Info) bool { return info.ID == created.ID && info.State == expected }) {
			t.Fatalf("tokens = %+v, expected %s in the state %s", list.Tokens, created.ID, expected)
		}
	}
	runSteps(oldTarget, "prepare", "activate")
	requireState(oldTarget, token.StatePreviousSecret)

	newTarget := copyCredentials(t, urls, directory)
	runSteps(newTarget, "retire")
	requireState(copyCredentials(t, urls, directory), token.StateSecretChanged)
	newTarget.Token = oldTarget.Token
	if _, err := newTargetClient(t, newTarget, 0).GetCluster(t.Context()); !client.HasStatus(err, http.StatusUnauthorized) {
		t.Errorf("a token of the retired secret got %v, expected a 401", err)
	}
}
