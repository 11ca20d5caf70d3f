package store

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/record/recordtest"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// appendModelSegments appends rows whose riders are in dictionaries as well as in pages.
func (f *fixture) appendModelSegments(segmentCount, rowCount int) {
	random := rand.New(rand.NewPCG(1, 1))
	for range segmentCount {
		offset, first := f.Status().Through+1, len(f.rows)
		for ordinal := range uint32(rowCount) {
			row := generateRow(random, record.Position{Offset: offset, Ordinal: ordinal})
			row.Attributes = append(row.Attributes, encodeAttributes("padding", fmt.Sprint(random.Perm(40)))...)
			if ordinal%500 == 0 {
				row.Resource = wire.AppendBytes(nil, 1, encodeAttributes("owner", formatKeylessID(random.IntN(48))))
			}
			f.ledger.set.View().Matcher().SetSubjects(&row)
			f.rows = append(f.rows, row)
		}
		require.NoError(f.t, buildRows(f.Store, f.rows[first:], offset, watermark.Stamp{}))
	}
}

func TestErasuresPassAMergeInProgress(t *testing.T) { testErasuresPassRewrite(t, 4, func(*ledger) {}) }

func TestErasuresPassABackfillInProgress(t *testing.T) {
	testErasuresPassRewrite(t, 1, func(l *ledger) { l.extendRules(subject.KeyRule{Key: "trip.id"}) })
}

func testErasuresPassRewrite(t *testing.T, segmentCount int, startRewrite func(*ledger)) {
	runWithStore(t, Config{PageBytes: 2048}, Options{}, func(t *testing.T, f *fixture) {
		f.appendModelSegments(segmentCount, 24_000/segmentCount)
		// The merge stops before each write that extends its output.
		resume := make(chan struct{})
		lastOffset := int64(0)
		f.interceptWrites(func(operation errorfs.Op) error {
			isOutput := strings.HasSuffix(operation.Path, fmt.Sprint("/", segmentCount+1)+segment.FileSuffix+platform.TemporarySuffix)
			if isOutput && operation.Kind == errorfs.OpFileWriteAt && operation.Offset > lastOffset && operation.Offset%(256<<10) == 0 {
				lastOffset = operation.Offset
				<-resume
			}
			return nil
		})
		func() {
			defer close(resume)
			startRewrite(f.ledger)
			time.Sleep(11 * time.Second)
			for round := range 4 {
				for rider := round * 12; rider < (round+1)*12; rider++ {
					f.ledger.erase(f.ledger.digestSubject("user.id", fmt.Sprint("r-", rider)), f.ledger.digestSubject("user.id", formatKeylessID(rider)))
				}
				resume <- struct{}{}
				time.Sleep(4 * time.Second)
				view := f.ledger.set.View()
				if actual, expected := f.Status().Scrubbed.Sequence, view.Stamp().Sequence; actual != expected {
					t.Fatalf("scrubbed sequence = %d, expected %d", actual, expected)
				}
				f.ledger.auditDirectory(f.fs.CrashClone(vfs.CrashCloneCfg{}), view, f.rows)
			}
			if fileCount := len(listSegmentPaths(t, f.fs)); fileCount != segmentCount+1 {
				t.Fatalf("%d segment files, expected %d inputs and the pending file", fileCount, segmentCount)
			}
		}()
		waitForBackgroundWork()
		if current := f.Status(); current.SegmentCount != 1 || readCounter(t, f.Store, "restarted_merges_total", "") != 0 {
			t.Fatalf("Status() = %+v, expected one segment without a restart", current)
		}
		f.requireScrubbed()
		recordtest.RequireSameRows(t, scanStore(t, f.Store, Selection{}), f.listSurvivors())
	})
}

// slowReader takes a second for each read of more than 100 KB.
type slowReader struct{ io.Reader }

func (r slowReader) Read(buffer []byte) (int, error) {
	if len(buffer) > 100_000 {
		time.Sleep(time.Second)
	}
	return r.Reader.Read(buffer)
}

func TestErasuresPassACopyInProgress(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		f.appendModelSegments(1, 20_000)
		receiver := &fixture{t: t, ledger: f.ledger, fs: vfs.NewCrashableMem(), rows: f.rows}
		receiver.Store = openStore(t, receiver.fs, f.ledger, Config{}, Options{})
		input, output := io.Pipe()
		defer input.Close()
		received := make(chan error, 1)
		go func() {
			output.CloseWithError(f.Send(context.Background(), output, Range{Through: 1}, watermark.Stamp{}))
		}()
		go func() { received <- receiver.Receive(context.Background(), slowReader{input}) }()
		time.Sleep(1100 * time.Millisecond)
		for range 3 {
			f.eraseStoredRider()
			time.Sleep(1100 * time.Millisecond)
			receiver.requireScrubbed()
		}
		if through := receiver.Status().Through; through != 0 {
			t.Fatalf("Through = %d, expected 0 while the copy runs", through)
		}
		require.NoError(t, <-received)
		receiver.requireScrubbed()
		recordtest.RequireSameRows(t, scanStore(t, receiver.Store, Selection{}), f.listSurvivors())
	})
}

func TestPartitionsReachTheirFirstMergeAtDifferentSegments(t *testing.T) {
	fanIns := map[int]bool{}
	for seed := range uint64(20) {
		policy := mergePolicy{seed: seed + 1, fanIn: 128}
		fanIn := policy.scaleLimits(new(entry)).fanIn
		if fanIns[fanIn] = true; fanIn < 96 || fanIn > maxMergeInputCount {
			t.Fatalf("fan-in of seed %d = %d, expected 96 to %d", policy.seed, fanIn, maxMergeInputCount)
		}
	}
	if len(fanIns) < 12 {
		t.Fatalf("20 partitions have %d distinct fan-ins, expected at least 12", len(fanIns))
	}
}
