package store

import (
	"bytes"
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/record/recordtest"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// localPeer is a MergePeer in the same process.
type localPeer struct {
	*Store
	// editStream, unless nil, returns what the receiver reads of a complete stream.
	editStream func(ctx context.Context, stream []byte) io.Reader
}

func (p localPeer) Open(ctx context.Context, offsets Range, minimum watermark.Stamp) (io.ReadCloser, error) {
	var stream bytes.Buffer
	if err := p.Send(ctx, &stream, offsets, minimum); err != nil || p.editStream == nil {
		return io.NopCloser(&stream), err
	}
	return io.NopCloser(p.editStream(ctx, stream.Bytes())), nil
}

// stalledReader blocks until ctx ends.
type stalledReader struct{ ctx context.Context }

func (r stalledReader) Read([]byte) (int, error) {
	<-r.ctx.Done()
	return 0, r.ctx.Err()
}

// silentPeer never answers.
type silentPeer struct{ localPeer }

func (silentPeer) WaitForMerge(ctx context.Context, _ Range, _ logpos.Offset) (Range, error) {
	<-ctx.Done()
	return Range{}, ctx.Err()
}

func TestMergeIsCopiedFromThePeerOnlyIfItIsComplete(t *testing.T) {
	for name, test := range map[string]struct {
		newPeer            func(l *ledger, source *Store, rows []record.Row) MergePeer
		peerLacksRow       bool
		expectedPeerMerges float64
	}{
		"healthy": {expectedPeerMerges: 1, newPeer: func(_ *ledger, source *Store, _ []record.Row) MergePeer { return localPeer{Store: source} }},
		"erasure during the copy": {expectedPeerMerges: 1, newPeer: func(l *ledger, source *Store, rows []record.Row) MergePeer {
			return localPeer{source, func(_ context.Context, stream []byte) io.Reader {
				l.erase(filterRows(rows, func(row *record.Row) bool { return len(row.NamedSubjects()) > 0 })[0].NamedSubjects()[0])
				return bytes.NewReader(stream)
			}}
		}},
		"missing row": {peerLacksRow: true, newPeer: func(_ *ledger, source *Store, _ []record.Row) MergePeer { return localPeer{Store: source} }},
		"no answer":   {newPeer: func(_ *ledger, source *Store, _ []record.Row) MergePeer { return silentPeer{localPeer{Store: source}} }},
		"damaged stream": {newPeer: func(_ *ledger, source *Store, _ []record.Row) MergePeer {
			return localPeer{source, func(_ context.Context, stream []byte) io.Reader {
				stream[len(stream)/2]++
				return bytes.NewReader(stream)
			}}
		}},
		"stalled stream": {newPeer: func(_ *ledger, source *Store, _ []record.Row) MergePeer {
			return localPeer{source, func(ctx context.Context, stream []byte) io.Reader {
				return io.MultiReader(bytes.NewReader(stream[:len(stream)/2]), stalledReader{ctx})
			}}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l, fs, config := newLedger(t), vfs.NewMem(), Config{FanIn: 4, PeerMergeTimeout: 30 * time.Second}
				rows := newSource(t, workload.Config{Seed: 1, BatchSize: 50}).nextRows(l.set.View(), 4)
				source := openStore(t, vfs.NewMem(), l, config, Options{})
				peer := test.newPeer(l, source, rows)
				replica := openStore(t, fs, l, config, Options{ChooseMergePeer: func(Range) MergePeer { return peer }})
				for offset := logpos.Offset(1); offset <= 4; offset++ {
					batch := filterRows(rows, func(row *record.Row) bool { return row.Position.Offset == offset })
					require.NoError(t, buildRows(replica, batch, offset, watermark.Stamp{}))
					if test.peerLacksRow && offset == 2 {
						batch = batch[1:]
					}
					require.NoError(t, buildRows(source, batch, offset, watermark.Stamp{}))
				}
				waitForBackgroundWork()
				view := l.set.View()
				if current := replica.Status(); current.SegmentCount != 1 || current.Scrubbed != view.Stamp() {
					t.Fatalf("Status() = %+v, expected 1 segment at %v", current, view.Stamp())
				}
				recordtest.RequireSameRows(t, scanStore(t, replica, Selection{}), listSurvivors(t, view, rows))
				l.auditDirectory(fs, view, rows)
				peerMerges, mergedBytes := readCounter(t, replica, "peer_merges_total", ""), readCounter(t, replica, "written_bytes_total", operationMerge)
				if peerMerges != test.expectedPeerMerges || (mergedBytes == 0) != (peerMerges == 1) {
					t.Fatalf("%v peer merges and %v bytes merged locally, expected %v peer merges", peerMerges, mergedBytes, test.expectedPeerMerges)
				}
			})
		})
	}
}

func TestPeerRefusesAMergeThatItDoesNotPlan(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		f.append(6, 1)
		_, err := f.WaitForMerge(t.Context(), Range{Through: 1}, 4)
		requireCode(t, err, status.OutOfRange)
	})
}

func TestBackfillDoesNotWaitForTheMergeOfThePeer(t *testing.T) {
	runWithStore(t, Config{FanIn: 4}, Options{ChooseMergePeer: func(Range) MergePeer { return silentPeer{} }}, func(t *testing.T, f *fixture) {
		f.append(4, 1)
		time.Sleep(time.Second)
		if sequence := f.ledger.set.RequestedSequence(); sequence != 0 {
			t.Errorf("the waiting merge requests ledger sequence %d, which does not exist", sequence)
		}
		f.ledger.extendRules(subject.KeyRule{Key: "trip.id"})
		time.Sleep(time.Second)
		f.requireScrubbed()
	})
}

func TestReplicasWithOtherMergeBoundariesConverge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, config := newLedger(t), Config{FanIn: 4, MaxSegmentRowCount: 400, IdleMergeDelay: never}
		spill, source := openStore(t, vfs.NewMem(), l, Config{FanIn: 100}, Options{Spill: true}), openStore(t, vfs.NewMem(), l, config, Options{})
		replica := openStore(t, vfs.NewMem(), l, config, Options{ChooseMergePeer: func(Range) MergePeer { return localPeer{Store: source} }})
		batches := newSource(t, workload.Config{Seed: 1, BatchSize: 50})
		rows := appendSegments(t, spill, batches, 1, 1)
		copySegments(t, spill, source)
		// The replica starts one segment later, so its first merge is another one.
		require.NoError(t, replica.DropThrough(1))
		for range 11 {
			rows = append(rows, appendSegments(t, spill, batches, 1, 1)...)
			copySegments(t, spill, source)
			copySegments(t, spill, replica)
			waitForBackgroundWork()
		}
		recordtest.RequireSameRows(t, scanStore(t, replica, Selection{}), filterRows(rows, func(row *record.Row) bool { return row.Position.Offset > 1 }))
		if peerMerges, segmentCount := readCounter(t, replica, "peer_merges_total", ""), replica.Status().SegmentCount; peerMerges != 2 || segmentCount != 3 {
			t.Fatalf("%v peer merges and %d segments, expected 2 and 3", peerMerges, segmentCount)
		}
	})
}
