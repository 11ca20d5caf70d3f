package test

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/torvik/tombline/internal/verify"
	"github.com/torvik/tombline/test/harness"
)

func TestHistoryOfKillsAndPausesKeepsEveryPromise(t *testing.T) {
	t.Parallel() // Most of its time is the wait for verify.QueryableDelay.
	cluster := harness.StartCluster(t, harness.Options{})
	var connections []*grpc.ClientConn
	for _, node := range cluster.Nodes {
		connection, err := grpc.NewClient(node.GRPCAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
		if err != nil {
			t.Fatal(err)
		}
		defer connection.Close()
		connections = append(connections, connection)
	}
	recorder, err := verify.NewRecorder(verify.Config{
		Name: "test", Seed: 1, URLs: cluster.ListURLs(), HTTPClient: http.DefaultClient, ErasureRate: 2, ExportRate: 1,
		GRPCConnections: connections, SubjectsPerAlias: 24,
	})
	if err != nil {
		t.Fatal(err)
	}
	runContext, stopRun := context.WithCancel(t.Context())
	defer stopRun()
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		recorder.Run(runContext)
	}()

	// The sleeps shape the faults. No check depends on their length.
	const faultDuration = 3 * time.Second
	for index, fault := range []struct{ begin, end func(*harness.Node) }{
		{(*harness.Node).Kill, (*harness.Node).Restart},
		{(*harness.Node).Pause, (*harness.Node).Resume},
		{func(*harness.Node) { cluster.KillAll() }, func(*harness.Node) { cluster.RestartAll() }},
	} {
		node := cluster.Nodes[index]
		time.Sleep(faultDuration)
		fault.begin(node)
		endAbsence := recorder.BeginAbsence(node.Name)
		time.Sleep(faultDuration)
		endAbsence()
		fault.end(node)
	}
	stopRun()
	<-stopped
	finishContext, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	recorder.Finish(finishContext)

	report := verify.Check(recorder.History())
	if report.ViolationCount > 0 || report.CompletedErasureCount == 0 || report.ReturnedRecordCount == 0 {
		var text strings.Builder
		err := report.WriteText(&text)
		t.Fatalf("expected completed erasures, returned records and no violation (write error %v):\n%s", err, &text)
	}
	for _, kind := range []verify.Kind{"ingest_grpc", verify.KindHistogram, verify.KindRuleChange, verify.KindErasedCount} {
		if counts := report.Operations[kind]; counts == nil || counts.Succeeded == 0 {
			t.Errorf("outcomes of %s = %+v, expected a success", kind, counts)
		}
	}

	// The commands audit every disk and merge the histories.
	var historyPaths []string
	for _, node := range cluster.Nodes {
		historyPaths = append(historyPaths, t.TempDir()+"/history")
		node.Kill()
		runLoadTool(t, new(verify.Report), "verify", "audit", "--cluster-file", cluster.DescriptionPath(), "--absence", "1s", "--data-dir", node.DataDirectory,
			"--secret-file", node.Command[slices.Index(node.Command, "--secret-file")+1],
			"--tombline", harness.GetBinary(t, "tombline"), "--controls", "--history", historyPaths[len(historyPaths)-1])
		node.Restart()
	}
	var merged verify.Report
	runLoadTool(t, &merged, append([]string{"verify", "check"}, historyPaths...)...)
	if audits := merged.Operations[verify.KindAudit]; audits == nil || audits.Succeeded != len(cluster.Nodes) {
		t.Fatalf("audits = %+v, expected one for each node", audits)
	}
}
