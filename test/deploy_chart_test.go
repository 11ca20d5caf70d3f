package test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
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
		`{zones: [a, b, c], groups: {more: {roles: [controller]}}}`:            "several groups have the role controller",
		`{zones: [a, b, c], groups: {core: {roles: [controller, collector]}}}`: "expected at least",
		`{zones: [a, b, c], groups: {core: {replicas: 3}}}`:                    "replicas",
		`{zones: [a, b, c], ingestIngress: {host: otlp.example}}`:              "tlsSecretName",
	} {
		if output, err := renderChart(t, values); err == nil || !bytes.Contains(output, []byte(expected)) {
			t.Errorf("values %s gave %.300s (%v), expected an error with %q", values, output, err, expected)
		}
	}
}

// startRenderedPods runs the command of each pod as a process, with local paths and ports. It returns each command, and the URL of its node.
func startRenderedPods(t *testing.T, rendered []byte, credentialsDirectory string) (commands [][]string, urls []string) {
	var configText string
	var podNames []string
	for decoder := yaml.NewDecoder(bytes.NewReader(rendered)); ; {
		var object manifest
		err := decoder.Decode(&object)
		if errors.Is(err, io.EOF) {
			break
		}
		require.NoError(t, err)
		configText += object.Data["config.yaml"]
		for index := range object.Spec.Replicas {
			podNames, commands = append(podNames, fmt.Sprintf("%s-%d", object.Metadata.Name, index)), append(commands, object.Spec.Template.Spec.Containers[0].Args)
		}
	}
	basePort, configDirectory := harness.ReservePorts(t, 3*len(podNames)), t.TempDir()
	getAddress := func(podIndex, portIndex int) string { return fmt.Sprint("127.0.0.1:", basePort+3*podIndex+portIndex) }
	for index, name := range podNames {
		configText = strings.ReplaceAll(configText, name+".store.telemetry.svc.cluster.local:4319", getAddress(index, 2))
	}
	require.NoError(t, os.WriteFile(filepath.Join(configDirectory, "config.yaml"), []byte(configText), 0o600))
	for index, name := range podNames {
		replacer := strings.NewReplacer("$(POD_NAME).store.telemetry.svc.cluster.local", "127.0.0.1", "$(POD_NAME)", name,
			"/etc/tombline/config", configDirectory, "/etc/tombline/secret", credentialsDirectory, "/var/lib/tombline", t.TempDir())
		command := []string{harness.GetBinary(t, "tombline")}
		for _, argument := range commands[index] {
			command = append(command, replacer.Replace(argument))
		}
		commands[index] = append(command, "--grpc-listen", getAddress(index, 0), "--http-listen", getAddress(index, 1), "--peer-listen", getAddress(index, 2))
		urls = append(urls, "https://"+getAddress(index, 1))
		harness.StartProgram(t, commands[index]...)
	}
	return commands, urls
}

func TestRenderedChartFormsASecuredCluster(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	rendered, err := renderChart(t, `{zones: [a, b, c], config: {retention: 48h}, groups: {core: {roles: [controller, collector, query]}, storage: {roles: [storage]}}}`)
	if err != nil {
		t.Fatalf("helm template: %v\n%s", err, rendered)
	}
	directory := t.TempDir()
	require.NoError(t, exec.CommandContext(t.Context(), harness.GetBinary(t, "tombline"), "init", "--dir", directory).Run())
	commands, urls := startRenderedPods(t, rendered, directory)
	target := copyCredentials(t, urls, directory)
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
	command := commands[slices.Index(urls, drained.HTTPURL)]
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
