package store

import (
	"fmt"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/record/recordtest"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func (l *ledger) eraseAbsentRiders(riderCount int) {
	for index := range riderCount {
		l.erase(l.digestSubject("user.id", fmt.Sprint("absent-", index)))
	}
}

// With many open erasures, a lookup confirms its rows instead of searching the indexes.
func TestLookupsAreMaskedWhileScrubsLag(t *testing.T) {
	for _, absentCount := range []int{0, 10, 200} {
		runWithStore(t, Config{PageBytes: 512}, Options{}, func(t *testing.T, f *fixture) {
			spans, linkRows := f.ledger.listTraceRows(1)
			require.NoError(t, buildRows(f.Store, slices.Concat(spans, linkRows), 1, f.ledger.set.View().Stamp()))
			require.NoError(t, f.scrubSlot.Acquire(t.Context(), 1))
			defer f.scrubSlot.Release(1)
			owner, companion := linkRows[0].Owners[0], f.ledger.digestSubject("user.id", "companion")
			f.ledger.erase(owner.Digest)
			f.ledger.eraseAbsentRiders(absentCount)
			recordtest.RequireSameRows(t, scanStore(t, f.Store, Selection{Subject: &owner.Digest}), nil)
			recordtest.RequireSameRows(t, scanStore(t, f.Store, Selection{TraceID: &spans[0].TraceID}), spans[1:3])
			f.ledger.eraseTraces(tombstone.Link{Owner: owner}, spans[0].TraceID)
			recordtest.RequireSameRows(t, scanStore(t, f.Store, Selection{TraceID: &spans[0].TraceID}), spans[2:3])
			if rows := scanStore(t, f.Store, Selection{Subject: &companion}); len(rows) != 20 {
				t.Fatalf("the lookup of a subject that is not erased has %d rows, expected 20", len(rows))
			}
			f.ledger.erase(companion)
			recordtest.RequireSameRows(t, scanStore(t, f.Store, Selection{Subject: &companion}), nil)
			recordtest.RequireSameRows(t, scanStore(t, f.Store, Selection{TraceID: &spans[6].TraceID}), spans[6:8])
		})
	}
}

func TestLookupWithoutPagesListsNoTombstones(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		f.append(1, 4)
		require.NoError(t, f.scrubSlot.Acquire(t.Context(), 1))
		defer f.scrubSlot.Release(1)
		f.eraseStoredRider()
		settle()
		f.eraseStoredRider()
		expectedCount := len(f.manager.fingerprints.tombstones.entries)
		scanStore(t, f.Store, Selection{TraceID: &[16]byte{1}})
		scanStore(t, f.Store, Selection{Subject: &record.SubjectDigest{1}})
		if count := len(f.manager.fingerprints.tombstones.entries); count != expectedCount {
			t.Fatalf("%d lists are cached after the lookups, expected %d", count, expectedCount)
		}
	})
}

func TestListsShareTheirLinksUntilTheNextLinkEntry(t *testing.T) {
	l, cache := newLedger(t), fingerprintCache{maxCount: maxListedTombstoneCount}
	getLinks := func(after uint64, expectedTraceCount int) *linkList {
		list, err := cache.getList(l.set.View(), after)
		require.NoError(t, err)
		if len(list.traces.hashes) != expectedTraceCount {
			t.Fatalf("the list after sequence %d has %d traces, expected %d", after, len(list.traces.hashes), expectedTraceCount)
		}
		return list.linkList
	}
	template := tombstone.Link{Owner: record.Owner{Digest: l.digestSubject("user.id", "absent-0")}}
	l.eraseAbsentRiders(2)
	l.eraseTraces(template, [16]byte{1})
	first := getLinks(0, 1)
	if l.eraseAbsentRiders(1); getLinks(2, 1) != first {
		t.Fatal("the link tombstones were read again for the same link entry")
	}
	getLinks(3, 0)
	l.eraseTraces(template, [16]byte{2})
	getLinks(2, 2)
	getLinks(3, 1)
}
