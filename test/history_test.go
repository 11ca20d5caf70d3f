package test

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/torvik/tombline/internal/loadtools/verify"
	"github.com/torvik/tombline/test/harness"
)

func TestHistoryOfKillsAndPausesKeepsEveryPromise(t *testing.T) {
	harness.SkipUnlessSlow(t)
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
	var recorders []*verify.Recorder
	var group sync.WaitGroup
	runContext, stopRun := context.WithCancel(t.Context())
	defer stopRun()
	for _, config := range []verify.Config{
		{Name: "test", Seed: 1, ErasureRate: 2, ExportRate: 1, CompatibleReadRate: 4, SubjectsPerAlias: 24, HasOtherParty: true, HasMalformedRecords: true, HasSlowExports: true},
		{Name: "late", Seed: 2, ErasureRate: 1, SubjectsPerAlias: 8, HasLateAliases: true},
	} {
		config.URLs, config.HTTPClient, config.GRPCConnections = cluster.ListURLs(), http.DefaultClient, connections
		recorder, err := verify.NewRecorder(config)
		if err != nil {
			t.Fatal(err)
		}
		recorders = append(recorders, recorder)
		group.Go(func() { recorder.Run(runContext) })
	}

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
		endAbsence := recorders[0].BeginAbsence(node.Name)
		time.Sleep(faultDuration)
		endAbsence()
		fault.end(node)
	}
	stopRun()
	group.Wait()
	finishContext, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	histories := make([]*verify.History, len(recorders))
	for index, recorder := range recorders {
		group.Go(func() {
			recorder.Finish(finishContext)
			histories[index] = recorder.History()
		})
	}
	group.Wait()

	report := verify.Check(histories...)
	if report.ViolationCount > 0 || report.CompletedErasureCount == 0 || report.ReturnedRecordCount == 0 || report.LinkedRecordCount == 0 {
		var text strings.Builder
		err := report.WriteText(&text)
		t.Fatalf("expected completed erasures, returned and linked records and no violation (write error %v):\n%s", err, &text)
	}
	for _, kind := range []verify.Kind{"ingest_grpc", verify.KindHistogram, verify.KindRuleChange, verify.KindErasedCount, verify.KindLokiQuery, verify.KindPrometheusQuery} {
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
