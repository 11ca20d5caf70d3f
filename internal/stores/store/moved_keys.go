package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/record"
)

// The keys of a movedIndex grow with the records of two link horizons. A node keeps maxMovedKeyBytes of them in
// memory. The others are in one unlinked file for each set, with 16 bytes of memory for each block.

const (
	maxMovedKeyBytes = 64 << 20
	// maxMovedRunKeyCount bounds the unsorted keys of an index that is being built.
	maxMovedRunKeyCount = 1 << 20
	movedBlockKeyCount  = 512
	movedKeyBytes       = 8
	movedFileName       = "moved-keys" + platform.TemporarySuffix
)

// movedRun is sorted keys of a movedIndex. It has either keys, or blocks from offset of file.
type movedRun struct {
	keys   []uint64
	file   vfs.File
	offset int64
	blocks []movedBlock
}

type movedBlock struct {
	lastKey            uint64
	keyCount, checksum uint32
}

// movedKeyStore holds the runs of the segments of one set.
type movedKeyStore struct {
	mutex    sync.Mutex
	isClosed bool
	// memoryBytes has an element for each segment with a run. file is closed when none is left.
	memoryBytes map[*entry]int64
	file        vfs.File
	fileBytes   int64
}

// newMovedRun returns the run of the sorted keys of e, which is pinned. If the disk refuses them, they stay in memory.
func (s *Set) newMovedRun(e *entry, keys []uint64) movedRun {
	k, byteCount := &s.movedKeys, int64(movedKeyBytes*len(keys))
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.isClosed {
		return movedRun{keys: keys}
	}
	if k.memoryBytes == nil {
		k.memoryBytes = map[*entry]int64{}
	}
	if _, hasRun := k.memoryBytes[e]; !hasRun {
		k.memoryBytes[e] = 0
	}
	if s.manager.movedKeyBytes.Load()+byteCount > maxMovedKeyBytes {
		run, err := s.writeMovedRunLocked(keys)
		if err == nil {
			return run
		}
		s.env.Logger.Warn("writing an index for late links failed, so it stays in memory", "error", err)
	}
	s.manager.movedKeyBytes.Add(byteCount)
	k.memoryBytes[e] += byteCount
	return movedRun{keys: slices.Clone(keys)}
}

// writeMovedRunLocked appends keys to the file. The caller holds s.movedKeys.mutex.
func (s *Set) writeMovedRunLocked(keys []uint64) (movedRun, error) {
	k := &s.movedKeys
	if k.file == nil {
		path := s.directory.JoinPath(movedFileName)
		file, err := s.env.FS.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return movedRun{}, err
		}
		if err := s.env.FS.Remove(path); err != nil {
			return movedRun{}, errors.Join(err, file.Close())
		}
		k.file, k.fileBytes = file, 0
	}
	run, data := movedRun{file: k.file, offset: k.fileBytes}, make([]byte, 0, movedKeyBytes*len(keys))
	for block := range slices.Chunk(keys, movedBlockKeyCount) {
		start := len(data)
		for _, key := range block {
			data = binary.LittleEndian.AppendUint64(data, key)
		}
		run.blocks = append(run.blocks, movedBlock{block[len(block)-1], uint32(len(block)), codec.ComputeChecksum(data[start:])})
	}
	if _, err := k.file.WriteAt(data, k.fileBytes); err != nil {
		return movedRun{}, err
	}
	k.fileBytes += int64(len(data))
	return run, nil
}

// releaseMovedRuns frees the runs of e, which no reader has pinned.
func (s *Set) releaseMovedRuns(e *entry) {
	k := &s.movedKeys
	k.mutex.Lock()
	defer k.mutex.Unlock()
	s.manager.movedKeyBytes.Add(-k.memoryBytes[e])
	if delete(k.memoryBytes, e); len(k.memoryBytes) == 0 && k.file != nil {
		_ = k.file.Close() // Its content is no longer needed.
		k.file = nil
	}
}

// closeMovedKeys frees the runs of all segments of the closed set s.
func (s *Set) closeMovedKeys() {
	s.movedKeys.mutex.Lock()
	s.movedKeys.isClosed = true
	s.movedKeys.mutex.Unlock()
	for _, e := range s.segments {
		s.releaseMovedRuns(e)
	}
}

// appendPages appends the page number of each key of r that has the high half of the hash of one of the sorted traces.
func (r *movedRun) appendPages(numbers []uint32, traces []record.TraceDigest) ([]uint32, error) {
	keys, loadedIndex := r.keys, -1
	for _, trace := range traces {
		prefix := trace.Hash() &^ math.MaxUint32
		appendMatches := func() {
			for position, _ := slices.BinarySearch(keys, prefix); position < len(keys) && keys[position]&^math.MaxUint32 == prefix; position++ {
				numbers = append(numbers, uint32(keys[position]))
			}
		}
		if r.blocks == nil {
			appendMatches()
		}
		for index := sort.Search(len(r.blocks), func(index int) bool { return r.blocks[index].lastKey >= prefix }); index < len(r.blocks); index++ {
			if index != loadedIndex {
				var err error
				if keys, err = r.readBlock(keys[:0], index); err != nil {
					return nil, err
				}
				loadedIndex = index
			}
			if appendMatches(); r.blocks[index].lastKey&^math.MaxUint32 != prefix {
				break
			}
		}
	}
	return numbers, nil
}

func (r *movedRun) readBlock(dst []uint64, index int) ([]uint64, error) {
	data := make([]byte, movedKeyBytes*r.blocks[index].keyCount)
	if _, err := r.file.ReadAt(data, r.offset+int64(index)*movedBlockKeyCount*movedKeyBytes); err != nil {
		return nil, fmt.Errorf("read an index for late links: %w", err)
	}
	if codec.ComputeChecksum(data) != r.blocks[index].checksum {
		return nil, fmt.Errorf("block %d of an index for late links has a wrong checksum", index)
	}
	for key := range slices.Chunk(data, movedKeyBytes) {
		dst = append(dst, binary.LittleEndian.Uint64(key))
	}
	return dst, nil
}
