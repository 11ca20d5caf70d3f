package storage

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

// docs/internals/format/store.md has the layout.
const (
	outcomeFileNameFormat = "outcomes-%016x"
	outcomeMagic          = "TOUT\x01"
	maxOutcomeFileBytes   = 64 << 10
	// minOutcomeFileCount files stay although the logs have their content, for a recovery from a restored log.
	minOutcomeFileCount = 64
)

// outcomeFiles holds the partitionrpc.Outcomes of a storage replica in append-only files.
// Only readPage, getFirstOffset and getHistory may run concurrently with the other methods.
type outcomeFiles struct {
	filesystem vfs.FS
	directory  string
	// history is that of the last intact Outcomes. It is written under mutex.
	history partitionrpc.History
	// file, unless nil, is the last one. No write follows one that has failed or that a crash may have torn.
	file      vfs.File
	fileBytes int

	mutex sync.Mutex
	// starts holds, in order, the offset after which each file starts. It is replaced, never modified.
	starts []logpos.Offset
	// gapThrough is the end of the last known gap, such as the offsets before the replica has joined.
	gapThrough logpos.Offset
}

func openOutcomeFiles(filesystem vfs.FS, directory string) (*outcomeFiles, error) {
	names, err := filesystem.List(directory)
	if err != nil {
		return nil, err
	}
	o := &outcomeFiles{filesystem: filesystem, directory: directory}
	for _, name := range slices.Sorted(slices.Values(names)) {
		var start logpos.Offset
		if _, err := fmt.Sscanf(name, outcomeFileNameFormat, &start); err == nil {
			o.starts = append(o.starts, start)
		}
	}
	// A read error only understates what the files hold.
	if first, _ := o.readPage(0); len(first) > 0 {
		o.gapThrough = first[0].After
	} else if len(o.starts) > 0 {
		o.gapThrough = o.starts[len(o.starts)-1]
	}
	for _, start := range slices.Backward(o.starts) {
		stored, err := o.readFile(start)
		if len(stored) > 0 {
			last := stored[len(stored)-1]
			o.history, o.gapThrough = last.History, max(o.gapThrough, last.GapThrough)
		}
		if len(stored) > 0 || err != nil {
			return o, err
		}
	}
	return o, nil
}

func (o *outcomeFiles) getPath(start logpos.Offset) string {
	return o.filesystem.PathJoin(o.directory, fmt.Sprintf(outcomeFileNameFormat, start))
}

func (o *outcomeFiles) readFile(start logpos.Offset) ([]partitionrpc.Outcomes, error) {
	data, err := platform.ReadFile(o.filesystem, o.getPath(start))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return decodeOutcomeFile(data), err
}

// decodeOutcomeFile skips what is torn or damaged. The logs have the same content.
func decodeOutcomeFile(data []byte) (stored []partitionrpc.Outcomes) {
	for part := range bytes.SplitSeq(data, []byte(outcomeMagic)) {
		var outcomes partitionrpc.Outcomes
		decoder := codec.Decoder{Data: part}
		if body, isIntact := codec.CutChecksum(decoder.ReadSized()); isIntact && json.Unmarshal(body, &outcomes) == nil {
			stored = append(stored, outcomes)
		}
	}
	return stored
}

// readPage returns the Outcomes that end after the offset after, from the first file that has any.
func (o *outcomeFiles) readPage(after logpos.Offset) ([]partitionrpc.Outcomes, error) {
	o.mutex.Lock()
	starts := o.starts
	o.mutex.Unlock()
	index, _ := slices.BinarySearch(starts, after+1)
	for _, start := range starts[max(index-1, 0):] {
		stored, err := o.readFile(start)
		if stored = slices.DeleteFunc(stored, func(outcomes partitionrpc.Outcomes) bool { return outcomes.Through <= after }); len(stored) > 0 || err != nil {
			return stored, err
		}
	}
	return nil, nil
}

func (o *outcomeFiles) setStarts(starts []logpos.Offset) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.starts = starts
}

func (o *outcomeFiles) setHistory(history partitionrpc.History) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.history = history
}

func (o *outcomeFiles) getHistory() partitionrpc.History {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.history
}

// getFirstOffset returns the offset after which o has every Outcomes, or math.MaxUint64 if it has none.
func (o *outcomeFiles) getFirstOffset() logpos.Offset {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if len(o.starts) == 0 {
		return math.MaxUint64
	}
	return max(o.starts[0], o.gapThrough)
}

// findDamage raises the result of getFirstOffset beyond the last Outcomes that is damaged or missing. It reads the files from the newest back to that.
func (o *outcomeFiles) findDamage() {
	after := o.history.Through
	for _, start := range slices.Backward(o.starts) {
		stored, _ := o.readFile(start) // An unreadable file supplies nothing either.
		for index := len(stored) - 1; index >= 0 && after > start && stored[index].Through >= after; index-- {
			after = min(after, stored[index].After)
		}
		if after > start {
			break
		}
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.gapThrough = max(o.gapThrough, after)
}

// resolveDropIncrements replaces outcomes.DropIncrements with the totals that result from the newest ones in o.
func (o *outcomeFiles) resolveDropIncrements(outcomes *partitionrpc.Outcomes) error {
	totals, unresolved := map[idempotency.DropKey]idempotency.Drop{}, map[idempotency.DropKey]bool{}
	for _, increment := range outcomes.DropIncrements {
		unresolved[increment.GetKey()] = true
	}
	for index := len(o.starts) - 1; index >= 0 && len(unresolved) > 0; index-- {
		stored, err := o.readFile(o.starts[index])
		if err != nil {
			return err
		}
		for _, earlier := range slices.Backward(stored) {
			for _, total := range earlier.DropTotals {
				if key := total.GetKey(); unresolved[key] {
					totals[key] = total
					delete(unresolved, key)
				}
			}
		}
	}
	for _, increment := range outcomes.DropIncrements {
		key := increment.GetKey()
		totals[key] = totals[key].Add(increment)
	}
	outcomes.DropTotals, outcomes.DropIncrements = slices.AppendSeq(outcomes.DropTotals, maps.Values(totals)), nil
	return nil
}

// appendOutcomes durably stores outcomes, which end after o.history.
func (o *outcomeFiles) appendOutcomes(outcomes *partitionrpc.Outcomes) (err error) {
	if err := o.resolveDropIncrements(outcomes); err != nil {
		return err
	}
	if outcomes.After > o.history.Through || o.history.Through == 0 {
		o.mutex.Lock()
		o.gapThrough = outcomes.After
		o.mutex.Unlock()
	}
	outcomes.GapThrough = o.gapThrough
	isNewFile := o.file == nil
	if isNewFile {
		// A file with this name has no intact content.
		start := o.history.Through
		file, err := o.filesystem.Create(o.getPath(start), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		o.file, o.fileBytes = file, 0
		o.setStarts(slices.Compact(slices.Sorted(slices.Values(append(slices.Clip(o.starts), start)))))
	}
	body, _ := json.Marshal(outcomes) // It holds only numbers and bytes.
	data := codec.AppendSized([]byte(outcomeMagic), codec.AppendChecksum(body, 0))
	o.fileBytes += len(data)
	if _, err = o.file.Write(data); err == nil {
		err = o.file.Sync()
	}
	if err == nil && isNewFile {
		err = platform.SyncDirectory(o.filesystem, o.directory)
	}
	if err == nil {
		o.setHistory(outcomes.History)
	}
	if err != nil || o.fileBytes >= maxOutcomeFileBytes {
		o.closeFile()
	}
	return err
}

func (o *outcomeFiles) closeFile() {
	if o.file != nil {
		_ = o.file.Close() // Each write was synced, or has failed.
		o.file = nil
	}
}

// dropThrough removes the files that end at or before offset, except the one with o.history and the newest minFileCount.
func (o *outcomeFiles) dropThrough(offset logpos.Offset, minFileCount int) error {
	count := 0
	for count+minFileCount < len(o.starts) && o.starts[count+1] <= offset && o.starts[count+1] < o.history.Through {
		count++
	}
	return o.removeFiles(count)
}

// removeAll durably removes every file.
func (o *outcomeFiles) removeAll() error {
	o.closeFile()
	err := o.removeFiles(len(o.starts))
	if err == nil {
		err = platform.SyncDirectory(o.filesystem, o.directory)
	}
	if err == nil {
		o.setHistory(partitionrpc.History{})
	}
	return err
}

// removeFiles removes the oldest count files.
func (o *outcomeFiles) removeFiles(count int) error {
	for _, start := range o.starts[:count] {
		if err := o.filesystem.Remove(o.getPath(start)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		o.setStarts(o.starts[1:])
	}
	return nil
}
