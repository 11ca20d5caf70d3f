package simulation

import (
	"slices"
	"strings"
	"time"

	"github.com/torvik/tombline/internal/base/datadir"
)

// eraseFromExpiredSpill cuts a storage replica off from the collectors for the whole retention, so that
// the spills hold the last copies of a trace. One of them stops after its acknowledgement.
func (i injector) eraseFromExpiredSpill() {
	i.deleteExports(i.listMachines()[0].newClient())
	described := i.waitUntilRepaired().Partitions[0]
	var ends []func()
	for _, replica := range described.Log {
		ends = append(ends, i.blockLink(described.Storage[0].Node, replica.Node))
	}
	i.sleep(10 * time.Second)
	i.sendLinkedRecord()
	i.sendNamingRecord()
	i.sleep(i.config.Retention + 40*time.Second)
	isOutsideSpill := func(path string) bool { return !strings.HasPrefix(path, getDirectoryPath(datadir.Log)) }
	if paths := i.listLinkedRecordPaths(); len(paths) == 0 || slices.ContainsFunc(paths, isOutsideSpill) {
		i.failf("the linked record is in %q, expected only spills", paths)
	}
	erasureID := ruleChange{injector: i}.fileErasure(linkedSubject)
	i.sleep(20 * time.Second)
	defer i.findMachine(described.Log[0].Node).holdDown(stopKill)()
	combineEnds(ends)()
	i.waitForReceipt(erasureID)
	if paths := i.listLinkedRecordPaths(); len(paths) > 0 {
		i.failf("erased record: the linked record is in %q after the completion", paths)
	}
}

func init() {
	scenarios["spill-outlives-retention"] = newRetentionScenario(20*time.Second, injector.eraseFromExpiredSpill)
}
