package test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/loadtools/load"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

// manifest has the fields of a rendered ConfigMap or StatefulSet that start a node.
type manifest struct {
	Kind     string
	Metadata struct{ Name string }
	Data     map[string]string
	Spec     struct {
		Replicas int
		Template struct {
			Spec struct{ Containers []struct{ Args []string } }
		}
	}
}

func renderChart(t *testing.T, values string) ([]byte, error) {
	command := exec.CommandContext(t.Context(), harness.FindProgram(t, "helm"), "template", "store", "../deploy/helm/tombline", "--namespace", "telemetry",
		"--set", "image=tombline:test,secretName=credentials", "--values", "-")
	command.Stdin = strings.NewReader(values)
	return command.CombinedOutput()
}

func TestChartRefusesAClusterThatCannotForm(t *testing.T) {
	t.Parallel()
	for values, expected := range map[string]string{
		`{}`:              "zones",
		`{zones: [a, b]}`: "expected at least 3",
		`{zones: [a, b, c], groups: {more: {roles: [controller]}}}`:                "several groups have the role controller",
		`{zones: [a, b, c], groups: {core: {roles: [controller, collector]}}}`:     "expected at least",
		`{zones: [a, b, c], groups: {core: {replicas: 3}}}`:                        "replicas",
		`{zones: [a, b, c], ingestIngress: {host: otlp.example}}`:                  "tlsSecretName",
		`{zones: [a, b, c], recoverControllers: {pod: store-core-a-1}}`:            "expected a pod with the role controller",
		`{zones: [a, b, c], groups: {core: {extraArgs: [--recover-controllers]}}}`: "set recoverControllers.pod",
		`{zones: [a, b, c], restoreLedger: {zone: d}}`:                             "expected one of zones",
	} {
		if output, err := renderChart(t, values); err == nil || !bytes.Contains(output, []byte(expected)) {
			t.Errorf("values %s gave %.300s (%v), expected an error with %q", values, output, err, expected)
		}
	}
}

func TestChartListsEveryControllerInJoin(t *testing.T) {
	t.Parallel()
	release := newChartRelease(t)
	release.render(`{zones: [a, b, c], groups: {core: {replicasPerZone: 4}}}`)
	var config struct{ Join []string }
	require.NoError(t, yaml.Unmarshal([]byte(release.configText), &config))
	if len(config.Join) != 12 {
		t.Errorf("join = %q, expected all 12 controllers", config.Join)
	}
}

func TestChartIngressPassesLargeBatches(t *testing.T) {
	t.Parallel()
	rendered, err := renderChart(t, `{zones: [a, b, c], ingestIngress: {host: otlp.example, tlsSecretName: tls, annotations: {team: data}}}`)
	if err != nil || !bytes.Contains(rendered, []byte(`proxy-body-size: "0"`)) {
		t.Errorf("the chart is %s (%v), expected an Ingress without a body limit", rendered, err)
	}
}

// chartRelease runs the commands of a rendered chart as processes, with local paths and ports.
type chartRelease struct {
	t *testing.T
	// directory has the credentials, the configuration, the backup and the volume of each pod.
	directory, configText string
	// podNames is that of the first rendering. arguments has those of each current pod, and of the Job under jobName.
	podNames  []string
	arguments map[string][]string
	basePort  int
}

const jobName = "job"

func newChartRelease(t *testing.T) *chartRelease { return &chartRelease{t: t, directory: t.TempDir()} }

func (r *chartRelease) render(values string) {
	rendered, err := renderChart(r.t, values)
	if err != nil {
		r.t.Fatalf("helm template: %v\n%s", err, rendered)
	}
	r.configText, r.arguments = "", map[string][]string{}
	for decoder := yaml.NewDecoder(bytes.NewReader(rendered)); ; {
		var object manifest
		err := decoder.Decode(&object)
		if errors.Is(err, io.EOF) {
			break
		}
		require.NoError(r.t, err)
		r.configText += object.Data["config.yaml"]
		for index := range object.Spec.Replicas {
			r.arguments[fmt.Sprintf("%s-%d", object.Metadata.Name, index)] = object.Spec.Template.Spec.Containers[0].Args
		}
		if object.Kind == "Job" {
			r.arguments[jobName] = object.Spec.Template.Spec.Containers[0].Args
		}
	}
}

// install starts every pod of values, and returns a function that kills each.
func (r *chartRelease) install(values string) (target load.Target, kills []func()) {
	if r.render(values); r.podNames == nil {
		r.podNames = slices.Sorted(maps.Keys(r.arguments))
		r.basePort = harness.ReservePorts(r.t, 3*len(r.podNames))
		require.NoError(r.t, exec.CommandContext(r.t.Context(), harness.GetBinary(r.t, "tombline"), "init", "--dir", r.directory).Run())
	}
	var urls []string
	configText := r.configText
	for _, name := range r.podNames {
		configText, urls = strings.ReplaceAll(configText, name+".store.telemetry.svc.cluster.local:4319", r.getAddress(name, 2)), append(urls, "https://"+r.getAddress(name, 1))
	}
	require.NoError(r.t, os.WriteFile(filepath.Join(r.directory, "config.yaml"), []byte(configText), 0o600))
	for _, name := range r.podNames {
		kills = append(kills, harness.StartProgram(r.t, r.buildCommand(name, r.arguments[name])...))
	}
	return copyCredentials(r.t, urls, r.directory), kills
}

func (r *chartRelease) getAddress(podName string, portIndex int) string {
	return fmt.Sprint("127.0.0.1:", r.basePort+3*slices.Index(r.podNames, podName)+portIndex)
}

// buildCommand returns arguments for the volume and the ports of the pod with name.
func (r *chartRelease) buildCommand(name string, arguments []string) []string {
	require.NoError(r.t, os.MkdirAll(filepath.Join(r.directory, name), 0o700))
	const domain = ".store.telemetry.svc.cluster.local"
	replacer := strings.NewReplacer("$(POD_NAME)"+domain, "127.0.0.1", name+domain, "127.0.0.1", "$(POD_NAME)", name, "/var/lib/tombline", filepath.Join(r.directory, name),
		"/etc/tombline/config", r.directory, "/etc/tombline/secret", r.directory, "/etc/tombline/backup", r.directory)
	command := []string{harness.GetBinary(r.t, "tombline")}
	for _, argument := range arguments {
		command = append(command, replacer.Replace(argument))
	}
	return append(command, "--grpc-listen", r.getAddress(name, 0), "--http-listen", r.getAddress(name, 1), "--peer-listen", r.getAddress(name, 2))
}

func TestRenderedChartRestoresABackupAndRecoversTheControllers(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	const values, survivor = `{zones: [a, b, c]}`, "store-core-a-0"
	release := newChartRelease(t)
	target, kills := release.install(values)
	apiClient := newTargetClient(t, target, 0)
	erasure := harness.Retry(t, func(ctx context.Context) (*client.Erasure, error) {
		return apiClient.FileErasure(ctx, client.ErasureRequest{Subjects: []client.Subject{{Key: "user.id", Value: "rider-1"}}})
	})
	body, err := apiClient.OpenLedgerBackup(t.Context(), nil)
	require.NoError(t, err)
	encoded, err := io.ReadAll(body)
	require.NoError(t, errors.Join(err, body.Close(), os.WriteFile(filepath.Join(release.directory, "ledger.backup"), encoded, 0o600)))
	loseVolumes := func(keptName string) {
		for index, name := range release.podNames {
			if kills[index](); name != keptName {
				require.NoError(t, os.RemoveAll(filepath.Join(release.directory, name)))
			}
		}
	}
	waitForErasure := func() {
		harness.Retry(t, func(ctx context.Context) (*client.Erasure, error) { return apiClient.GetErasure(ctx, erasure.ID) })
	}

	loseVolumes("")
	_, kills = release.install(`{zones: [a, b, c], restoreLedger: {volume: {secret: {secretName: backup}}, zone: b}}`)
	waitForErasure()

	loseVolumes(survivor)
	release.render(`{zones: [a, b, c], recoverControllers: {pod: ` + survivor + `}}`)
	if release.arguments[survivor] != nil {
		t.Fatalf("pod %s runs beside the Job", survivor)
	}
	command := release.buildCommand(survivor, release.arguments[jobName])
	if output, err := exec.CommandContext(t.Context(), command[0], command[1:]...).CombinedOutput(); err != nil {
		t.Fatalf("the Job printed %s and returned %v", output, err)
	}
	release.install(values)
	waitForErasure()
}

func TestRenderedChartFormsASecuredCluster(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	release := newChartRelease(t)
	target, _ := release.install(`{zones: [a, b, c], config: {retention: 48h}, groups: {core: {roles: [controller, collector, query]}, storage: {roles: [storage]}}}`)
	apiClient := newTargetClient(t, target, 0)
	harness.WaitUntil(t, "the cluster forms", func() error { return apiClient.DoJSON(t.Context(), http.MethodGet, "/readyz", nil, nil) })

	report, err := load.RunServices(t.Context(), load.ServicesConfig{
		Target: target, Workload: workload.Config{BatchSize: 100}, RecordLimit: 20_000, Concurrency: 4, GeneratorCount: 1,
		ErasedFraction: workload.DefaultErasedFraction, Verify: true, SkipUsage: true,
	})
	if err != nil || !report.Verified || report.DroppedCount == 0 {
		t.Fatalf("report = %+v (%v), expected verified counts and drops of erased riders", report, err)
	}
	nodes := harness.Retry(t, apiClient.GetCluster).Nodes
	drainedIndex := slices.IndexFunc(nodes, func(node client.Node) bool { return node.Name == "store-storage-c-0" && node.Zone == "c" })
	if len(nodes) != 6 || drainedIndex < 0 {
		t.Fatalf("nodes = %+v, expected 6 with the names and zones of their pods", nodes)
	}

	// Kubernetes restarts the container of a drained node, which must not join as a new one.
	drained := nodes[drainedIndex]
	harness.Retry(t, func(ctx context.Context) (*client.Node, error) {
		return apiClient.DecommissionNode(ctx, drained.ID, client.DecommissionRequest{})
	})
	command := release.buildCommand(drained.Name, release.arguments[drained.Name])
	markerIndex := slices.IndexFunc(command, func(argument string) bool { return strings.HasPrefix(argument, "--decommission-marker-file=") })
	harness.WaitUntil(t, "the drain ends", func() error {
		_, err := os.Stat(strings.TrimPrefix(command[markerIndex], "--decommission-marker-file="))
		return err
	})
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	if output, err := exec.CommandContext(ctx, command[0], command[1:]...).CombinedOutput(); err == nil || !bytes.Contains(output, []byte("is decommissioned")) {
		t.Errorf("the restart of a drained node gave %s (%v), expected a refusal", output, err)
	}
}
