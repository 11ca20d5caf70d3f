package store

import (
	"context"
	"errors"
	"sync"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/build"
)

// ErrMergeTooSlow is the error of a merge that was abandoned. One with fewer inputs may succeed.
var ErrMergeTooSlow = errors.New("merge held back an erasure for too long")

// mergeProgress relates a merge in progress to the scrubs of its inputs.
type mergeProgress struct {
	inputs []*entry
	// generations holds those of the inputs at the start of the merge.
	generations []uint64
}

func listGenerations(entries []*entry) []uint64 {
	generations := make([]uint64, len(entries))
	for index, e := range entries {
		generations[index] = e.file.Generation()
	}
	return generations
}

// combineMetadata returns the metadata of a merge of inputs, without a stamp.
func combineMetadata(inputs []*entry) segment.Metadata {
	metadata := segment.CombineArrivals(getOffsets(inputs), listMetadata(inputs))
	for _, e := range inputs {
		metadata.Level = max(metadata.Level, e.file.Header().Level+1)
	}
	return metadata
}

// listMetadata omits the entries without a header.
func listMetadata(entries []*entry) (listed []segment.Metadata) {
	for _, e := range entries {
		if e.file != nil {
			listed = append(listed, e.file.Header().Metadata)
		}
	}
	return listed
}

// merge replaces the pinned inputs with one segment, which inherits their stamp. If their large
// values do not fit one, it only sets an isMergeBoundary, and the caller chooses other inputs.
func (c *Chain) merge(ctx context.Context, inputs []*entry) error {
	s := c.set
	if err := s.checkLinksApplied(inputs...); err != nil {
		return err
	}
	mergeCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	progress, metadata := &mergeProgress{inputs: inputs}, combineMetadata(inputs)
	var d *pendingFile
	s.update(func() {
		// The stamp of a removed input no longer holds the watermark back.
		if areLiveLocked(inputs) {
			metadata.Stamp, progress.generations = computeMinimumStampLocked(inputs), listGenerations(inputs)
			d = s.pending.addFileLocked(metadata.Stamp)
			d.merge, d.abandon = progress, func() { cancel(ErrMergeTooSlow) }
		}
	})
	if d == nil {
		return errSuperseded
	}
	defer s.pending.finishFile(d)
	defer s.update(func() { d.merge = nil })
	files := make([]*segment.File, len(inputs))
	for index, e := range inputs {
		files[index] = e.file
	}
	err := s.pending.encodeMaskedFile(mergeCtx, d, operationMerge, metadata, func(writer *build.Writer) error { return writer.AddFiles(files) })
	if err == nil {
		return c.commitFiles(ctx, []*pendingFile{d}, func() bool { return areLiveLocked(inputs) })
	}
	if errors.Is(err, ErrMergeTooSlow) {
		s.manager.metrics.restartedMerges.Inc()
	}
	if inputErr, isInputErr := errors.AsType[*build.InputError](err); isInputErr {
		if errors.Is(err, build.ErrTooManyLargeValues) {
			s.update(func() { inputs[inputErr.Index].isMergeBoundary = true })
			return nil
		}
		return s.checkReadError(inputs[inputErr.Index], err)
	}
	return err
}

// withRules returns a context that ends when the matching rules are newer than rules.
// stop ends it too.
func (s *Set) withRules(ctx context.Context, rules logpos.Sequence) (rulesCtx context.Context, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		defer cancel()
		// WaitFor would make the node fetch a sequence that does not exist yet, and back off.
		tombstones := s.manager.tombstones
		for changed := tombstones.Changed(); ctx.Err() == nil && tombstones.View().Stamp().Rules <= rules; changed = tombstones.Changed() {
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
	})
	return ctx, func() {
		cancel()
		watcher.Wait()
	}
}
