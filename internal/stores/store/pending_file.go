package store

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/build"
)

// writebackBytes of a pending file are written between two starts of writeback, so that
// its final fsync does not stall the fsyncs of the log on the same disk.
const writebackBytes = 4 << 20

// pendingFileSet writes the files of a Set that are not segments yet, and accounts for their stamps. Set.mutex guards it.
type pendingFileSet struct {
	set   *Set
	files map[*pendingFile]struct{}
	// lastNumber is in the name of the newest file.
	lastNumber uint64
}

// pendingFile is a file in flight. Its stamp holds back SetStatus.Scrubbed until it joins
// a chain or its removal is durable.
type pendingFile struct {
	// paths holds each name that the file may have.
	paths  []string
	output *pendingOutput
	// mayUseReserve is set for the link rows of an expired segment.
	mayUseReserve bool
	// file reads through handle.
	file   *segment.File
	handle *cachedFile

	// The fields below are guarded by Set.mutex.
	stamp       watermark.Stamp
	isDiscarded bool
	// merge is set if the pending file is the output of a merge.
	merge *mergeProgress
	// abandon, unless nil, ends the work on the pending file. deadline calls it, and runs
	// while the pending file holds an erasure back.
	abandon  func()
	deadline *time.Timer
}

// advanceFile records that the durable bytes of d, and all later ones, are scrubbed to sequence.
func (p *pendingFileSet) advanceFile(d *pendingFile, sequence logpos.Sequence) {
	p.set.update(func() {
		d.raiseSequenceLocked(sequence)
		p.watchFilesLocked()
	})
}

func (d *pendingFile) raiseSequenceLocked(sequence logpos.Sequence) {
	if sequence <= d.stamp.Sequence {
		return
	}
	if d.stamp.Sequence = sequence; d.deadline != nil {
		d.deadline.Stop()
		d.deadline = nil
	}
}

// watchFilesLocked lets the output of each merge follow the stamps of its inputs
// while no scrub has changed them, and limits how long a pending file may run while it is behind the sweeps.
func (p *pendingFileSet) watchFilesLocked() {
	sequence := p.set.scrubber.findSweptSequenceLocked(p.set.manager.tombstones.View())
	for d := range p.files {
		if d.merge != nil && slices.Equal(d.merge.generations, listGenerations(d.merge.inputs)) {
			d.raiseSequenceLocked(computeMinimumStampLocked(d.merge.inputs).Sequence)
		}
		if d.abandon != nil && d.deadline == nil && d.stamp.Sequence < sequence {
			d.deadline = time.AfterFunc(p.set.manager.config.MaxMergeDelay, d.abandon)
		}
	}
}

// pendingOutput writes the file of a pending file.
type pendingOutput struct {
	file            vfs.File
	writtenBytes    prometheus.Counter
	writebackOffset int64
	pacer           *pacer
}

// WriteAt implements io.WriterAt.
func (o *pendingOutput) WriteAt(data []byte, offset int64) (int, error) {
	o.pacer.waitForTurn(len(data))
	count, err := o.file.WriteAt(data, offset)
	o.writtenBytes.Add(float64(count))
	if end := offset + int64(count); err == nil && end-o.writebackOffset >= writebackBytes {
		o.writebackOffset = end
		_, err = o.file.SyncTo(end)
	}
	return count, err
}

// addFileLocked registers a pending file with stamp. The caller publishes the status.
func (p *pendingFileSet) addFileLocked(stamp watermark.Stamp) *pendingFile {
	p.lastNumber++
	d := &pendingFile{paths: []string{p.set.directory.JoinPath(fmt.Sprintf("%d%s%s", p.lastNumber, segment.FileSuffix, platform.TemporarySuffix))}, stamp: stamp}
	p.files[d] = struct{}{}
	return d
}

// admitFile registers a pending file for rows that are new to this disk (I7). It returns
// nil if stamp does not cover the minimum watermark.
func (p *pendingFileSet) admitFile(stamp watermark.Stamp) (d *pendingFile) {
	p.set.update(func() {
		if stamp.Covers(p.set.minWatermark) {
			d = p.addFileLocked(stamp)
		}
	})
	return d
}

// writeFile creates the file of d, calls write, makes it durable and opens it.
func (p *pendingFileSet) writeFile(d *pendingFile, operation string, write func(output *pendingOutput) error) error {
	defer p.set.manager.metrics.addBusyTime(operation, time.Now())
	file, err := p.createFile(d)
	if err != nil {
		return err
	}
	d.output = &pendingOutput{file: file, writtenBytes: p.set.manager.metrics.writtenBytes.WithLabelValues(operation)}
	if err := write(d.output); err != nil {
		return err
	}
	if err := p.set.directory.SyncTemporaryFile(file); err != nil {
		return err
	}
	d.handle = &cachedFile{cache: p.set.manager.descriptors, file: file}
	if d.file, err = p.set.manager.openSegment(d.handle); err == nil && d.mayUseReserve {
		platform.ShortenFile(file, d.file.Header().SizeBytes)
	}
	return err
}

// encodeFile is pendingFileSet.writeFile for the rows that addRows gives to a segment writer. pace may be nil.
func (p *pendingFileSet) encodeFile(ctx context.Context, d *pendingFile, lifetime build.Lifetime, pace *pacer, metadata segment.Metadata, addRows func(*build.Writer) error) error {
	return p.writeFile(d, operationBuild, func(output *pendingOutput) error {
		options := p.set.manager.writerOptions
		output.pacer, options.Lifetime = pace, lifetime
		writer := build.NewWriter(ctx, output, options)
		defer writer.Release()
		if err := addRows(writer); err != nil {
			return err
		}
		return writer.Finish(metadata)
	})
}

// finishFile discards d unless it was committed.
func (p *pendingFileSet) finishFile(d *pendingFile) {
	p.set.mutex.Lock()
	_, isPending := p.files[d]
	p.set.mutex.Unlock()
	if !isPending {
		return
	}
	// The file is about to be removed, so an error in closing it has no effect.
	if d.file != nil {
		_ = d.file.Close()
	} else if d.output != nil {
		_ = d.output.file.Close()
	}
	p.set.update(func() { d.isDiscarded = true })
	_ = p.set.collector.collectGarbage() // The maintenance task retries it and reports the error.
}
