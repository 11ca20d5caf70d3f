package simulator

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/torvik/tombline/client"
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
	// readable has the result of getRecoveryKey as its key.
	readable map[string]readablePositions
	// firstCallAt precedes every recovery.
	firstCallAt time.Time
}

// readablePositions is what the surviving disks have at a recovery, by kind of file. logs includes every frame and the spills.
type readablePositions struct {
	logs, spills, storage, shards readableCopies
	// committedOn is the result of listCommittedPositionsLocked.
	committedOn map[string]map[string]bool
	outcomeAudit
}

// readableCopies is what the surviving disks have in one kind of file.
type readableCopies struct {
	// holders is a result of findHoldersLocked.
	holders []uint64
	// positions holds the batches of which they have every record that a destroyed disk has.
	positions map[string]bool
}

func getRecoveryKey(recovery client.Recovery) string {
	return fmt.Sprint(recovery.Partition, " ", recovery.Time.UnixNano())
}

func (s *simulation) getRecoveryAudit() recoveryAudit {
	s.AuditMutex.Lock()
	defer s.AuditMutex.Unlock()
	return recoveryAudit{slices.Clone(s.recoveryAudit.slots), maps.Clone(s.recoveryAudit.storageNodes), maps.Clone(s.recoveryAudit.readable), s.recoveryAudit.firstCallAt}
}

func (s *simulation) recordSlots(description *client.Cluster) {
	s.AuditMutex.Lock()
	defer s.AuditMutex.Unlock()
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
	s.AuditMutex.Lock()
	defer s.AuditMutex.Unlock()
	anywhere, _ := s.findHoldersLocked(true, IsRecordPath)
	listPositions := func(isCounted func(path string) bool) readableCopies {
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
		return readableCopies{holders, isReadable}
	}
	isLogPath := func(path string) bool { return strings.HasPrefix(path, GetDirectoryPath(datadir.Log)) }
	return readablePositions{
		logs:        listPositions(isLogPath),
		spills:      listPositions(func(path string) bool { return isLogPath(path) && IsSegmentPath(path) }),
		storage:     listPositions(func(path string) bool { return strings.HasPrefix(path, GetDirectoryPath(datadir.Storage)) }),
		shards:      listPositions(IsShardPath),
		committedOn: s.listCommittedPositionsLocked(),
	}
}

// RecoverPartition calls recover, and records which records it must keep whatever it reports.
func (s *simulation) RecoverPartition(ctx context.Context, c *client.Client, partition uint32) (*client.Recovery, error) {
	description, err := c.GetCluster(ctx)
	if err != nil {
		return nil, err
	}
	s.auditUnconfirmedRecoveries(description)
	call := recoveryCall{s.listReadablePositions(), description}
	s.AuditMutex.Lock()
	s.recoveryAudit.firstCallAt = cmp.Or(s.recoveryAudit.firstCallAt, time.Now())
	s.AuditMutex.Unlock()
	recovery, err := c.RecoverPartition(ctx, partition)
	if err == nil {
		s.auditRecovery(*recovery, call)
	} else if !client.HasStatus(err, http.StatusConflict) {
		s.unconfirmedRecoveries.Store(partition, call)
	}
	return recovery, err
}

// recoveryCall is the state of the disks and the cluster before a call of recover.
type recoveryCall struct {
	readable    readablePositions
	description *client.Cluster
}

// auditUnconfirmedRecoveries audits the recoveries in description whose response was lost.
func (s *simulation) auditUnconfirmedRecoveries(description *client.Cluster) {
	for _, partition := range description.Partitions {
		if call, found := s.unconfirmedRecoveries.Load(partition.ID); found {
			for _, recovery := range partition.Recoveries {
				s.auditRecovery(recovery, call.(recoveryCall))
			}
		}
	}
}

// auditRecovery records the evidence for the exemptions of recovery, unless an earlier call has.
func (s *simulation) auditRecovery(recovery client.Recovery, call recoveryCall) {
	s.AuditMutex.Lock()
	if s.recoveryAudit.readable == nil {
		s.recoveryAudit.readable = map[string]readablePositions{}
	}
	_, isAudited := s.recoveryAudit.readable[getRecoveryKey(recovery)]
	if !isAudited {
		s.recoveryAudit.readable[getRecoveryKey(recovery)] = call.readable
	}
	s.AuditMutex.Unlock()
	if !isAudited && recovery.MayBeLostAfter != nil {
		s.auditOutcomes(recovery, call.description)
	}
}

// damageStores stops target, and removes or damages several files of one of its stores, often `state` and the oldest
// or newest segment. It returns the function that starts target.
func (i Injector) damageStores(target *Machine, name string) (start func()) {
	start = target.HoldDown(Pick(i.Random, StopKill, StopPowerLoss))
	segments := i.ListSegmentPaths(target, name)
	if len(segments) == 0 {
		return start
	}
	directory := path.Dir(Pick(i.Random, segments...))
	segments = slices.DeleteFunc(segments, func(other string) bool { return path.Dir(other) != directory })
	paths := []string{directory + "/state", directory + "/state", segments[0], segments[len(segments)-1], Pick(i.Random, segments...), directory + "/redo", directory + "/verification"}
	i.Random.Shuffle(len(paths), func(a, b int) { paths[a], paths[b] = paths[b], paths[a] })
	i.RecordCorruption(target)
	for _, selected := range paths[:2+i.Random.IntN(4)] {
		if i.Random.IntN(2) == 0 {
			i.CorruptFiles(target, func(path string) bool { return path == selected }, 1)
			continue
		}
		i.Logf("operation: remove %s on %s", selected, target.Name)
		i.AddToTotal("removals of "+GetFileKind(selected), 1)
		target.Update(func() {
			if err := platform.RemoveDirectory(target.Disk, selected); err != nil {
				i.Failf("remove %s on %s: %v", selected, target.Name, err)
			}
		})
	}
	return start
}

// drawDamagedStore returns a node and one of its directories, after letting segments gather there, and another node with the same records.
func (i Injector) drawDamagedStore() (target, peer *Machine, name string, endStall func()) {
	description := i.WaitUntilRepaired()
	partition := Pick(i.Random, description.Partitions...)
	name, replicas, endStall := Pick(i.Random, datadir.Storage, datadir.Storage, datadir.Shards, datadir.Log), partition.Storage, func() {}
	switch name {
	case datadir.Log:
		replicas, endStall = partition.Log, i.StallEverywhere(datadir.Storage)
	case datadir.Storage:
		endStall = i.StallEverywhere(datadir.Shards)
	}
	i.Sleep(DrawDuration(i.Random, 3*time.Second, 15*time.Second))
	if len(replicas) < 2 {
		return i.ListMachines()[0], i.ListMachines()[0], name, endStall // The simulation has failed.
	}
	order := i.Random.Perm(len(replicas))
	return i.FindMachine(replicas[order[0]].Node), i.FindMachine(replicas[order[1]].Node), name, endStall
}

// DamageSeveralFiles damages one disk, which must lose no record: neither in the next rounds, nor in a drain of the intact copy, nor to recover.
func (i Injector) DamageSeveralFiles() {
	target, peer, name, endStall := i.drawDamagedStore()
	start := i.damageStores(target, name)
	endStall()
	start()
	if i.Random.IntN(2) == 0 && slices.Contains(i.DrawExpendableMachines(), peer) {
		i.Drain(peer)
	}
	i.RecoverPartitions(1)
	i.ExposeCorruption(target)
}

// DamageFilesAndLoseDisk damages one disk and destroys another with the same records. Whatever is still readable must survive the recovery.
func (i Injector) DamageFilesAndLoseDisk() {
	description := i.WaitUntilRepaired()
	target, peer, name, endStall := i.drawDamagedStore()
	if target == peer || peer.hasRole(cluster.RoleController) && !slices.Contains(i.DrawExpendableMachines(), peer) {
		endStall()
		return
	}
	lost := []*Machine{peer}
	restorePower, removedDisks := i.RemoveDisks(lost)
	start := i.damageStores(target, name)
	CombineEnds([]func(){endStall, start, restorePower})()
	i.AttestDisks(description, lost, removedDisks)
	// The second start verifies every segment, so that no damage stays unnoticed.
	for range 2 {
		i.RecoverPartitions(2)
		target.HoldDown(StopKill)()
		i.Sleep(5 * time.Second)
	}
	i.RecoverPartitions(2)
}

// ListSegmentPaths returns the segments of target under the directory name, sorted by replica and offset.
func (i Injector) ListSegmentPaths(target *Machine, name string) (paths []string) {
	target.Update(func() {
		for _, file := range i.Disks.ListDurableFiles(target.Disk)[0] {
			if IsSegmentPath(file.Path) && strings.HasPrefix(file.Path, GetDirectoryPath(name)) {
				paths = append(paths, file.Path)
			}
		}
	})
	slices.Sort(paths)
	return paths
}
