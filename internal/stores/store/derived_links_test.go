package store

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// recordingLinkLedger is a derivedlink.Ledger that lists the traces which it has committed.
type recordingLinkLedger struct {
	hasLostLinks, isUnavailable, precedesRules bool
	mutex                                      sync.Mutex
	traces                                     [][16]byte
	lossCount                                  atomic.Int64
}

func (l *recordingLinkLedger) MayPrecedeRules(layout.Round, logpos.Sequence) bool {
	return l.precedesRules
}

func (l *recordingLinkLedger) HasLostLinks(_, _ layout.Round) bool { return l.hasLostLinks }

func (l *recordingLinkLedger) WaitForDiscovery(_ context.Context, sequence logpos.Sequence) (logpos.Sequence, error) {
	if l.isUnavailable {
		return 0, errors.New("the controllers have no quorum")
	}
	return sequence, nil
}

func (l *recordingLinkLedger) CommitDerivedLinks(_ context.Context, rows []record.Row, _ watermark.Stamp) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, row := range rows {
		if link.GetKind(row.Owners[0]) == link.Pending {
			l.traces = append(l.traces, row.TraceID)
		}
	}
	return nil
}

func (*recordingLinkLedger) RetainLinks(context.Context, []record.Row, logpos.Sequence) error {
	return nil
}

func (l *recordingLinkLedger) listTraces() [][16]byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.traces)
}

func TestDerivedLinksHoldOnlyTheErasuresOfTheirRecords(t *testing.T) {
	runWithStore(t, Config{Links: &recordingLinkLedger{isUnavailable: true}}, Options{}, func(t *testing.T, f *fixture) {
		spans, _ := f.ledger.listTraceRows(1)
		require.NoError(t, buildRows(f.Store, spans, 1, watermark.Stamp{}))
		// One sweep takes all four erasures.
		require.NoError(t, f.scrubber.lock.Acquire(t.Context(), 1))
		for _, rider := range []string{"absent-1", "absent-2", "rider-3", "rider-4"} {
			f.ledger.erase(f.ledger.digestSubject("user.id", rider))
		}
		f.scrubber.lock.Release(1)
		waitForBackgroundWork()
		if acknowledged := f.Acknowledge(watermark.Unbounded); acknowledged.Sequence != 2 || f.GetScrubbedSequence() != 4 {
			t.Errorf("the watermark is %v and the scrubbed sequence %d, expected the sequences 2 and 4", acknowledged, f.GetScrubbedSequence())
		}

		restarted := openStore(t, f.fs.CrashClone(vfs.CrashCloneCfg{}), f.ledger, Config{Links: &recordingLinkLedger{isUnavailable: true}}, Options{})
		waitForBackgroundWork()
		if acknowledged := restarted.Acknowledge(watermark.Unbounded); acknowledged.Sequence != 0 || restarted.GetScrubbedSequence() != 0 {
			t.Errorf("after a restart the watermark is %v and the scrubbed sequence %d, expected 0", acknowledged, restarted.GetScrubbedSequence())
		}
	})
}

func TestDerivedLinkHoldsTheEarliestErasureThatItsRecordNames(t *testing.T) {
	runWithStore(t, Config{Links: &recordingLinkLedger{isUnavailable: true}}, Options{}, func(t *testing.T, f *fixture) {
		row := record.Row{Signal: record.Traces, TraceID: [16]byte{1}, Attributes: encodeAttributes("user.id", "second"), Resource: encodeResource("user.id", "first")}
		first := f.ledger.digestSubject("user.id", "first")
		for _, digest := range []record.SubjectDigest{f.ledger.digestSubject("user.id", "absent"), first, f.ledger.digestSubject("user.id", "second")} {
			f.ledger.erase(digest)
		}
		// Only the link of the second subject is queued, and its file has the digest of the first.
		view := f.ledger.set.View()
		discovered := tombstone.Link{Sequence: 4, Erasure: 2, Owner: record.Owner{Digest: first}, Trace: view.Digester().DigestTrace(&row.TraceID)}
		require.NoError(t, f.ledger.set.Apply(tombstone.Delta{After: 3, Through: 4, Links: []tombstone.Link{discovered}}))
		view.Matcher().SetSubjects(&row)
		require.NoError(t, f.derivedLinks.AddErasedRecord(view, &row, nil, false))
		if acknowledged := f.Acknowledge(watermark.Unbounded); acknowledged.Sequence != 1 {
			t.Errorf("the watermark is %v, expected the sequence 1", acknowledged)
		}
	})
}

func TestDerivedLinksSurviveAPowerLossAndHoldTheWatermark(t *testing.T) {
	runWithStore(t, Config{Links: &recordingLinkLedger{hasLostLinks: true, isUnavailable: true}}, Options{}, func(t *testing.T, f *fixture) {
		spans, _ := f.ledger.listTraceRows(1)
		require.NoError(t, buildRows(f.Store, spans, 1, watermark.Stamp{}))
		f.ledger.erase(f.ledger.digestSubject("user.id", "rider-3"))
		erased := f.ledger.set.View().Stamp()
		waitForBackgroundWork()
		if spanCount, _ := f.countStoredRows(storeDirectory); spanCount != len(spans)-2 || f.Acknowledge(watermark.Unbounded).Covers(erased) {
			t.Fatalf("%d spans and the watermark %v, expected %d and one below %v", spanCount, f.Acknowledge(watermark.Unbounded), len(spans)-2, erased)
		}

		committed, disk := new(recordingLinkLedger), f.fs.CrashClone(vfs.CrashCloneCfg{})
		restarted := openStore(t, disk, f.ledger, Config{Links: committed}, Options{})
		waitForBackgroundWork()
		if traces := committed.listTraces(); len(traces) != 2 || !restarted.Acknowledge(watermark.Unbounded).Covers(erased) {
			t.Errorf("the committed traces %x and the watermark %v, expected 2 traces and %v", traces, restarted.Acknowledge(watermark.Unbounded), erased)
		}
		if _, err := disk.Stat(restarted.directory.JoinPath("derived-links-1")); err == nil {
			t.Error("the file of derived links exists after they are committed")
		}
	})
}
