package simulation

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/platform"
)

// recoveryAudit is what the checks know about the recoveries, apart from their reports.
type recoveryAudit struct {
	// slots holds every assignment that a range of slots has had.
	slots []client.SlotRange
	// storageNodes holds every node that has had a storage replica of a partition.
	storageNodes map[uint32][]string
	// readable has the result of getRecoveryKey as its key. It lacks a recovery whose answer was lost.
	readable map[string]readablePositions
	// firstCallAt precedes every recovery.
	firstCallAt time.Time
}

// readablePositions holds the batches of which the surviving disks have, in one kind of file, every record that a destroyed disk has.
type readablePositions struct {
	inLogs, inSpills, inStorage, inShards map[string]bool
	outcomeAudit
}

func getRecoveryKey(recovery client.Recovery) string {
	return fmt.Sprint(recovery.Partition, " ", recovery.Time.UnixNano())
}

func (s *simulation) getRecoveryAudit() recoveryAudit {
	s.auditMutex.Lock()
	defer s.auditMutex.Unlock()
	return recoveryAudit{slices.Clone(s.recoveryAudit.slots), maps.Clone(s.recoveryAudit.storageNodes), maps.Clone(s.recoveryAudit.readable), s.recoveryAudit.firstCallAt}
}

func (s *simulation) noteSlots(description *client.Cluster) {
	s.auditMutex.Lock()
	defer s.auditMutex.Unlock()
	if s.recoveryAudit.storageNodes == nil {
		s.recoveryAudit.storageNodes = map[uint32][]string{}
	}
	for _, described := range description.Partitions {
		for _, replica := range described.Storage {
			if nodes := s.recoveryAudit.storageNodes[described.ID]; !slices.Contains(nodes, replica.NodeID) {
				s.recoveryAudit.storageNodes[described.ID] = append(nodes, replica.NodeID)
			}
		}
	}
	for _, slots := range description.Slots {
		if slots.MovingFrom = nil; !slices.Contains(s.recoveryAudit.slots, slots) {
			s.recoveryAudit.slots = append(s.recoveryAudit.slots, slots)
		}
	}
}

func (s *simulation) listReadablePositions() readablePositions {
	s.auditMutex.Lock()
	defer s.auditMutex.Unlock()
	anywhere, _ := s.findHoldersLocked(true, isRecordPath)
	listPositions := func(isCounted func(path string) bool) map[string]bool {
		// The audit finds the ID of a record whose other fields are destroyed. recoverDamagedPage checks the intact pages of such files.
		holders, _ := s.findHoldersLocked(false, func(path string) bool {
			_, isFlipped := s.flippedPaths.Load(path)
			return isCounted(path) && !isFlipped
		})
		isReadable := map[string]bool{}
		for id, position := range s.acknowledged {
			if wasReadable, isKnown := isReadable[position]; anywhere[id] != 0 {
				isReadable[position] = holders[id] != 0 && (wasReadable || !isKnown)
			}
		}
		return isReadable
	}
	isLogPath := func(path string) bool { return strings.HasPrefix(path, getDirectoryPath(datadir.Log)) }
	return readablePositions{
		inLogs:    listPositions(isLogPath),
		inSpills:  listPositions(func(path string) bool { return isLogPath(path) && isSegmentPath(path) }),
		inStorage: listPositions(func(path string) bool { return strings.HasPrefix(path, getDirectoryPath(datadir.Storage)) }),
		inShards:  listPositions(isShardPath),
	}
}

// recoverPartition calls recover, and notes which records it must keep whatever it reports.
func (s *simulation) recoverPartition(ctx context.Context, c *client.Client, partition uint32) (*client.Recovery, error) {
	readable := s.listReadablePositions()
	s.auditMutex.Lock()
	s.recoveryAudit.firstCallAt = cmp.Or(s.recoveryAudit.firstCallAt, time.Now())
	s.auditMutex.Unlock()
	recovery, err := c.RecoverPartition(ctx, partition)
	if err == nil {
		s.auditMutex.Lock()
		defer s.auditMutex.Unlock()
		if s.recoveryAudit.readable == nil {
			s.recoveryAudit.readable = map[string]readablePositions{}
		}
		s.recoveryAudit.readable[getRecoveryKey(*recovery)] = readable
	}
	return recovery, err
}

// damageStores stops target, and removes or damages several files of one of its stores, often `state` and the oldest
// or newest segment. It returns the function that starts target.
func (i injector) damageStores(target *machine, name string) (start func()) {
	start = target.holdDown(pick(i.random, stopKill, stopPowerLoss))
	segments := i.listSegmentPaths(target, name)
	if len(segments) == 0 {
		return start
	}
	directory := path.Dir(pick(i.random, segments...))
	segments = slices.DeleteFunc(segments, func(other string) bool { return path.Dir(other) != directory })
	paths := []string{directory + "/state", directory + "/state", segments[0], segments[len(segments)-1], pick(i.random, segments...), directory + "/redo", directory + "/verification"}
	i.random.Shuffle(len(paths), func(a, b int) { paths[a], paths[b] = paths[b], paths[a] })
	i.noteCorruption(target)
	for _, selected := range paths[:2+i.random.IntN(4)] {
		if i.random.IntN(2) == 0 {
			i.corruptFiles(target, func(path string) bool { return path == selected }, 1)
			continue
		}
		i.logf("operation: remove %s on %s", selected, target.name)
		i.addToTotal("removals of "+getFileKind(selected), 1)
		target.update(func() {
			if err := platform.RemoveDirectory(target.disk, selected); err != nil {
				i.failf("remove %s on %s: %v", selected, target.name, err)
			}
		})
	}
	return start
}

// drawDamagedStore returns a node and one of its directories, after letting segments gather there, and another node with the same records.
func (i injector) drawDamagedStore() (target, peer *machine, name string, endStall func()) {
	description := i.waitUntilRepaired()
	partition := pick(i.random, description.Partitions...)
	name, replicas, endStall := pick(i.random, datadir.Storage, datadir.Storage, datadir.Shards, datadir.Log), partition.Storage, func() {}
	switch name {
	case datadir.Log:
		replicas, endStall = partition.Log, i.stallEverywhere(datadir.Storage)
	case datadir.Storage:
		endStall = i.stallEverywhere(datadir.Shards)
	}
	i.sleep(drawDuration(i.random, 3*time.Second, 15*time.Second))
	if len(replicas) < 2 {
		return i.listMachines()[0], i.listMachines()[0], name, endStall // The simulation has failed.
	}
	order := i.random.Perm(len(replicas))
	return i.findMachine(replicas[order[0]].Node), i.findMachine(replicas[order[1]].Node), name, endStall
}

// damageSeveralFiles damages one disk, which must lose no record: neither in the next rounds, nor in a drain of the intact copy, nor to recover.
func (i injector) damageSeveralFiles() {
	target, peer, name, endStall := i.drawDamagedStore()
	start := i.damageStores(target, name)
	endStall()
	start()
	if i.random.IntN(2) == 0 && slices.Contains(i.drawExpendableMachines(), peer) {
		i.drain(peer)
	}
	i.recoverPartitions(1)
	i.exposeCorruption(target)
}

// damageFilesAndLoseDisk damages one disk and destroys another with the same records. Whatever is still readable must survive the recovery.
func (i injector) damageFilesAndLoseDisk() {
	description := i.waitUntilRepaired()
	target, peer, name, endStall := i.drawDamagedStore()
	if target == peer || peer.hasRole(cluster.RoleController) && !slices.Contains(i.drawExpendableMachines(), peer) {
		endStall()
		return
	}
	lost := []*machine{peer}
	restorePower, removedDisks := i.removeDisks(lost)
	start := i.damageStores(target, name)
	combineEnds([]func(){endStall, start, restorePower})()
	i.attestDisks(description, lost, removedDisks)
	// The second start verifies every segment, so that no damage stays unnoticed.
	for range 2 {
		i.recoverPartitions(2)
		target.holdDown(stopKill)()
		i.sleep(5 * time.Second)
	}
	i.recoverPartitions(2)
}

func init() {
	configure := func(c *config.Config) {
		configureShortWindows(c)
		c.Partitions, c.Window = 2, 15*time.Second
	}
	afterWarmUp := func(run func(injector)) func(injector) {
		return func(i injector) {
			i.sleep(8 * time.Second)
			run(i)
		}
	}
	scenarios["several-damaged-files"] = scenario{configure: configure, run: afterWarmUp(injector.damageSeveralFiles)}
	scenarios["several-damaged-files-and-a-lost-disk"] = scenario{configure: configure, run: afterWarmUp(injector.damageFilesAndLoseDisk)}
}
