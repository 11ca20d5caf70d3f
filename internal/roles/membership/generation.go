package membership

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/replication/clusterclock"
)

// The generation file has two slots, which are overwritten alternately. An update
// therefore costs one fdatasync, needs no free space, and survives a torn write.
// Each slot has a mirror, without which damage to the newer one would look like a rollback.
const (
	generationMagic     = "TLGEN\x00\x00\x03"
	generationMagicV2   = "TLGEN\x00\x00\x02"
	generationMagicV1   = "TLGEN\x00\x00\x01"
	generationSlotBytes = 32 << 10
	mirrorOffset        = 2 * generationSlotBytes
	generationFileBytes = 2 * mirrorOffset
	slotHeaderBytes     = len(generationMagic) + 8 + 8 + 8 + 2 + 2
	slotEntryBytes      = 16
	// maxEntryCount bounds each of the two lists of a slot.
	maxEntryCount = (generationSlotBytes - slotHeaderBytes - codec.ChecksumBytes) / slotEntryBytes / 2

	// latencySampleCount is how many updates in a row must be slow to count.
	latencySampleCount = 4
)

// generationSlot is the content of one slot.
type generationSlot struct {
	id         cluster.NodeID
	generation uint64
	// witnessed holds the highest generation that each peer has published.
	witnessed map[cluster.NodeID]uint64
	// logPositions holds the durable end of each local Raft log, by replica ID.
	logPositions map[uint64]uint64
	// uptime is that of the cluster.
	uptime time.Duration
}

func (s generationSlot) getOffset() int64 { return int64(s.generation%2) * generationSlotBytes }

func (s generationSlot) encode() []byte {
	data := binary.LittleEndian.AppendUint64([]byte(generationMagic), uint64(s.id))
	data = binary.LittleEndian.AppendUint64(data, s.generation)
	data = binary.LittleEndian.AppendUint64(data, uint64(s.uptime))
	data = binary.LittleEndian.AppendUint16(data, uint16(len(s.witnessed)))
	data = binary.LittleEndian.AppendUint16(data, uint16(len(s.logPositions)))
	data = appendEntries(appendEntries(data, s.witnessed), s.logPositions)
	return codec.AppendChecksum(data, 0)
}

func appendEntries[Key ~uint64](data []byte, entries map[Key]uint64) []byte {
	for _, key := range slices.Sorted(maps.Keys(entries)) {
		data = binary.LittleEndian.AppendUint64(data, uint64(key))
		data = binary.LittleEndian.AppendUint64(data, entries[key])
	}
	return data
}

func decodeEntries[Key ~uint64](data []byte) map[Key]uint64 {
	entries := map[Key]uint64{}
	for entry := range slices.Chunk(data, slotEntryBytes) {
		entries[Key(binary.LittleEndian.Uint64(entry))] = binary.LittleEndian.Uint64(entry[8:])
	}
	return entries
}

// decodeGenerationSlot decodes the slot at the start of data, if it is intact.
func decodeGenerationSlot(data []byte) (generationSlot, bool) {
	if len(data) < slotHeaderBytes || !slices.Contains([]string{generationMagic, generationMagicV2, generationMagicV1}, string(data[:len(generationMagic)])) {
		return generationSlot{}, false
	}
	fields := data[len(generationMagic):]
	witnessedEnd := slotHeaderBytes + int(binary.LittleEndian.Uint16(fields[24:]))*slotEntryBytes
	end := witnessedEnd + int(binary.LittleEndian.Uint16(fields[26:]))*slotEntryBytes
	if len(data) < end+codec.ChecksumBytes || binary.LittleEndian.Uint32(data[end:]) != codec.ComputeChecksum(data[:end]) {
		return generationSlot{}, false
	}
	return generationSlot{
		id:           cluster.NodeID(binary.LittleEndian.Uint64(fields)),
		generation:   binary.LittleEndian.Uint64(fields[8:]),
		uptime:       time.Duration(binary.LittleEndian.Uint64(fields[16:])),
		witnessed:    decodeEntries[cluster.NodeID](data[slotHeaderBytes:witnessedEnd]),
		logPositions: decodeEntries[uint64](data[witnessedEnd:end]),
	}, true
}

// generationFile stores the generation of this directory and those of its peers.
type generationFile struct {
	env        platform.Env
	file       vfs.File
	clock      *clusterclock.Clock
	hasMirrors bool

	mutex sync.Mutex
	// slot.generation is durable. The other fields become durable with the next one.
	slot      generationSlot
	latencies [latencySampleCount]time.Duration
	// updateStart is zero unless an update is in progress.
	updateStart time.Time
}

// errNoIntactSlot is the error of a generation file that is missing or damaged throughout.
var errNoIntactSlot = errors.New("no intact slot")

func createGenerationFile(filesystem vfs.FS, path string, id cluster.NodeID) error {
	return writeGenerationFile(filesystem, path, generationSlot{id: id})
}

// writeGenerationFile replaces the file at path with one that holds only slot.
func writeGenerationFile(filesystem vfs.FS, path string, slot generationSlot) error {
	data := make([]byte, generationFileBytes)
	copy(data[slot.getOffset():], slot.encode())
	copy(data[mirrorOffset:], data[:mirrorOffset])
	return platform.WriteFileAtomically(filesystem, path, data)
}

func openGenerationFile(env platform.Env, path string, id cluster.NodeID) (*generationFile, error) {
	data, err := platform.ReadFile(env.FS, path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	g := &generationFile{env: env}
	hasNewerVersion, hasEarlierVersion := false, false
	for slotData := range slices.Chunk(data, generationSlotBytes) {
		const versionOffset = len(generationMagic) - 1
		if len(slotData) > versionOffset && string(slotData[:versionOffset]) == generationMagic[:versionOffset] {
			hasNewerVersion = hasNewerVersion || slotData[versionOffset] > generationMagic[versionOffset]
			hasEarlierVersion = hasEarlierVersion || slotData[versionOffset] < generationMagic[versionOffset]
		}
		if slot, ok := decodeGenerationSlot(slotData); ok && slot.id == id && slot.generation >= g.slot.generation {
			g.slot = slot
		}
	}
	if g.slot.id != id && hasNewerVersion {
		return nil, fmt.Errorf("%s has an unknown format version", path)
	}
	if g.slot.id != id {
		return nil, fmt.Errorf("%s has %w for node %s", path, errNoIntactSlot, id)
	}
	// No slot of an earlier version may stay, or that release would open the directory. On a full disk,
	// the next two updates replace them, and a file of version 1 stays without mirrors until the next start.
	g.hasMirrors = len(data) >= generationFileBytes
	if !g.hasMirrors || hasEarlierVersion {
		err := writeGenerationFile(env.FS, path, g.slot)
		if g.hasMirrors = g.hasMirrors || err == nil; err != nil && !errors.Is(err, syscall.ENOSPC) {
			return nil, err
		}
	}
	g.clock = clusterclock.New(g.slot.uptime)
	if g.file, err = env.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	// A killed process may have written the newest slot without syncing it. The next
	// update overwrites the other slot, so this one must be durable first.
	if err := g.file.SyncData(); err != nil {
		_ = g.file.Close() // The error of the sync is the one that matters.
		return nil, fmt.Errorf("sync %s: %w", path, err)
	}
	// Reading or writing the whole file caches it in large folios, which each update would dirty as a whole.
	platform.EvictCleanPages(g.file)
	return g, nil
}

func (g *generationFile) close() error { return g.file.Close() }

// get returns the durable generation.
func (g *generationFile) get() uint64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.slot.generation
}

// advance durably raises the generation by 1 and returns it. Calls must not overlap.
func (g *generationFile) advance() (uint64, error) {
	g.mutex.Lock()
	next := g.slot
	next.generation++
	next.uptime = g.clock.GetUptime()
	data := next.encode()
	g.updateStart = time.Now()
	g.mutex.Unlock()

	_, err := g.file.WriteAt(data, next.getOffset())
	if err == nil && g.hasMirrors {
		_, err = g.file.WriteAt(data, mirrorOffset+next.getOffset())
	}
	if err == nil {
		if err = g.file.SyncData(); err != nil {
			g.env.Fail(fmt.Errorf("sync generation %d: %w", next.generation, err))
		}
	}

	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.latencies[next.generation%latencySampleCount], g.updateStart = time.Since(g.updateStart), time.Time{}
	if err != nil {
		return 0, fmt.Errorf("store generation %d: %w", next.generation, err)
	}
	g.slot.generation = next.generation
	return next.generation, nil
}

// getSyncLatency returns the shortest of the recent updates, so that one outlier
// does not count, or a share of an update that is stalled.
func (g *generationFile) getSyncLatency() time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	latency := slices.Min(g.latencies[:])
	if !g.updateStart.IsZero() {
		latency = max(latency, time.Since(g.updateStart)/latencySampleCount)
	}
	return latency
}

// recordWitnessed remembers that peer has reached generation.
func (g *generationFile) recordWitnessed(peer cluster.NodeID, generation uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if previous, isKnown := g.slot.witnessed[peer]; isKnown || len(g.slot.witnessed) < maxEntryCount {
		g.slot.witnessed[peer] = max(previous, generation)
	}
}

// getWitnessed returns the highest generation that peer has published, or 0.
func (g *generationFile) getWitnessed(peer cluster.NodeID) uint64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.slot.witnessed[peer]
}

// GetLogPosition implements multiraft.LogPositions.
func (g *generationFile) GetLogPosition(replicaID uint64) uint64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.slot.logPositions[replicaID]
}

// SetLogPosition implements multiraft.LogPositions.
func (g *generationFile) SetLogPosition(replicaID, position uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if _, isKnown := g.slot.logPositions[replicaID]; isKnown || len(g.slot.logPositions) < maxEntryCount {
		g.slot.logPositions[replicaID] = position
	}
}

// removeObsoleteEntries drops the peers that will never boot again, and the logs
// that will never be opened again.
func (g *generationFile) removeObsoleteEntries(clusterMap *cluster.Map) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	isAssigned := map[uint64]bool{uint64(g.slot.id): true}
	for index := range clusterMap.Partitions {
		for _, replica := range clusterMap.Partitions[index].Log {
			if replica.Node == g.slot.id {
				isAssigned[uint64(replica.Epoch)] = true
			}
		}
	}
	maps.DeleteFunc(g.slot.logPositions, func(replicaID, _ uint64) bool { return !isAssigned[replicaID] })
	maps.DeleteFunc(g.slot.witnessed, func(id cluster.NodeID, _ uint64) bool { return isDecommissioned(clusterMap, id) })
}

func isDecommissioned(clusterMap *cluster.Map, id cluster.NodeID) bool {
	node := clusterMap.FindNode(id)
	return node != nil && node.Decommissioned
}
