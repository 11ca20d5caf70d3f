package test

import (
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/test/harness"
)

func runControllerRecovery(node *harness.Node, flags ...string) (string, error) {
	output, err := exec.Command(node.Command[0], slices.Concat(node.Command[1:], []string{"--recover-controllers"}, flags)...).CombinedOutput()
	return string(output), err
}

func TestControllersRecoverFromASurvivorThatMissedAnErasure(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{NodeCount: 5, StorageNodeCount: 2, PartitionCount: 3})
	lost, survivor, entry := cluster.Nodes[:2], cluster.Nodes[2], cluster.Nodes[3]
	const batchCount = 12
	for index := range batchCount {
		sendBatch(t, entry, newBatch(t, fmt.Sprint("batch-", index), client.SignalLogs, "rider-before", "rider-missed", "rider-after", "rider-kept"))
	}
	waitForCount(t, entry, client.SignalLogs, "user.id", "rider-kept", batchCount)
	completedID := fileErasure(t, entry, "rider-before")
	waitUntilErased(t, entry, completedID)
	nodes := harness.Retry(t, entry.Client.GetCluster).Nodes

	survivor.Kill()
	missed := getErasure(t, entry, fileErasure(t, entry, "rider-missed"))
	waitForCount(t, entry, client.SignalLogs, "user.id", "rider-missed", 0)
	if output, err := runControllerRecovery(survivor); err == nil || !strings.Contains(output, "have a quorum") {
		t.Fatalf("recovery beside a quorum printed %q and returned %v, expected a refusal", output, err)
	}
	for _, node := range lost {
		node.Kill()
	}
	refusal, err := runControllerRecovery(survivor)
	_, confirmation, _ := strings.Cut(refusal, "--confirm-recovery ")
	if err == nil || confirmation == "" {
		t.Fatalf("the repetition of a refused recovery printed %q and returned %v, expected a confirmation code", refusal, err)
	}
	if output, err := runControllerRecovery(survivor, "--confirm-recovery", strings.TrimSpace(confirmation)); err != nil || !strings.Contains(output, "through sequence 1.") {
		t.Fatalf("recovery printed %q and returned %v, expected sequence 1", output, err)
	}
	survivor.Restart()

	// The lost nodes could regain their quorum, and serve their exports.
	harness.WaitUntil(t, "a filing is refused only because of the lost nodes", func() error {
		request := client.ErasureRequest{Subjects: []client.Subject{{Key: "user.id", Value: "rider-after"}}}
		accepted, err := survivor.Client.FileErasure(t.Context(), request)
		if err == nil {
			t.Fatalf("erasure before the attestation = %+v, expected a refusal", accepted)
		}
		if !client.HasStatus(err, http.StatusServiceUnavailable) || !strings.Contains(err.Error(), ": "+lost[0].Name+", "+lost[1].Name+". ") {
			return err
		}
		return nil
	})
	for _, node := range nodes {
		if node.Name == lost[0].Name || node.Name == lost[1].Name {
			harness.Retry(t, func(ctx context.Context) (*client.Node, error) {
				return survivor.Client.DecommissionNode(ctx, node.ID, client.DecommissionRequest{DiskDestroyed: true, AttestedBy: "test"})
			})
		}
	}
	if later := getErasure(t, survivor, fileErasure(t, survivor, "rider-after")); later.Sequence <= missed.Sequence {
		t.Fatalf("erasure after the recovery = %+v, expected a sequence above %d", later, missed.Sequence)
	}
	refiledID := fileErasure(t, survivor, "rider-missed")
	harness.WaitUntil(t, "the partitions are recovered and the erasures complete", func() error {
		for partitionID := range uint32(3) {
			// A partition that needs no recovery, or is not ready for it, answers 409.
			if _, err := survivor.Client.RecoverPartition(t.Context(), partitionID); err != nil && !client.HasStatus(err, http.StatusConflict) {
				return err
			}
		}
		if erasure := getErasure(t, survivor, refiledID); erasure.State != client.ErasureCompleted {
			return fmt.Errorf("erasure = %+v", erasure)
		}
		return nil
	})

	if state := getErasure(t, entry, completedID).State; state != client.ErasureCompleted {
		t.Fatalf("the erasure from before the loss is %s", state)
	}
	erasedIDs := []string{"rider-before", "rider-missed", "rider-after"}
	if ack := sendBatch(t, entry, newBatch(t, "late", client.SignalLogs, append(erasedIDs, "rider-kept")...)); ack.RejectedCount != 3 {
		t.Fatalf("%d late records were rejected, expected 3", ack.RejectedCount)
	}
	waitForCount(t, entry, client.SignalLogs, "user.id", "rider-kept", batchCount+1)
	for _, node := range cluster.Nodes[len(lost):] {
		if matchCount, report := node.Inspect("user.id", erasedIDs...); matchCount != 0 {
			t.Fatalf("inspect on %s: %s", node.Name, report)
		}
	}
}

func TestUnitWithALeftoverRecoveryFlagRecoversNothing(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{NodeCount: 3, PartitionCount: 1})
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	arguments := slices.Concat([]string{"-c", `SYSTEMD_EXEC_PID=$$ exec "$@"`, "sh"}, cluster.Nodes[0].Command, []string{"--recover-controllers"})
	if output, err := exec.Command("sh", arguments...).CombinedOutput(); err == nil || !strings.Contains(string(output), "a supervisor has started this command") {
		t.Errorf("the command prints %q and returns %v, expected a refusal", output, err)
	}
}
