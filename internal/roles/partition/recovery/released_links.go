package recovery

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// ReleasedLinks has the keptLinks of the discarded replicas of a node, which outlast their files. The zero value is empty.
type ReleasedLinks struct {
	mutex   sync.Mutex
	byEpoch map[cluster.Epoch]*releasedReplica
}

type releasedReplica struct {
	links *keptLinks
	// expiresAt is zero during an attempt of the resend.
	expiresAt time.Time
}

// retainLinks keeps the links of the replica with epoch, if any, until resentLinkRetention after the call of release.
func (r *ReleasedLinks) retainLinks(epoch cluster.Epoch) (release func()) {
	setExpiry := func(expiresAt time.Time) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if replica := r.byEpoch[epoch]; replica != nil {
			replica.expiresAt = expiresAt
		}
	}
	setExpiry(time.Time{})
	return func() { setExpiry(time.Now().Add(resentLinkRetention)) }
}

// setLinks must be called between retainLinks and its release.
func (r *ReleasedLinks) setLinks(epoch cluster.Epoch, links *keptLinks) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.byEpoch == nil {
		r.byEpoch = map[cluster.Epoch]*releasedReplica{}
	}
	r.byEpoch[epoch] = &releasedReplica{links: links}
}

// RemoveExpiredLinks forgets the replicas whose resend has ended over resentLinkRetention ago.
func (r *ReleasedLinks) RemoveExpiredLinks() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.byEpoch, func(_ cluster.Epoch, replica *releasedReplica) bool {
		return !replica.expiresAt.IsZero() && time.Now().After(replica.expiresAt)
	})
}

// ScanLinks is OverwriteRepair.ListKeptLinks for each discarded replica.
func (r *ReleasedLinks) ScanLinks(view *tombstone.View, traces []record.TraceDigest, visit func(rows []record.Row) error) error {
	r.mutex.Lock()
	replicas := slices.Collect(maps.Values(r.byEpoch))
	r.mutex.Unlock()
	for _, replica := range replicas {
		rows, err := replica.links.listRows(view, traces)
		if err == nil {
			err = visit(rows)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// publishLinks gives searches the identities of the committed entries and of the spill of d, until it has maxReturnedTraceCount traces.
// recovered, which is zero without a leader, shows the commits that d has missed. An unreadable spill is left to the resend.
func (d *DiscardedReplica) publishLinks(ctx context.Context, recovered recoveredLog, entries []entryCopy, spill *store.Store, spilled []cluster.OffsetRange) {
	view := d.Log.Tombstones.View()
	state := publishedState{isPublished: true, hasLeader: recovered.partition != nil, rules: view.Stamp().Rules}
	if state == d.published {
		return
	}
	links := &keptLinks{}
	addEntry := func(entry entryCopy) error {
		if len(links.rowsByHash) >= maxReturnedTraceCount {
			return errBackupsFull
		}
		links.addEntries(view, []entryCopy{entry})
		return nil
	}
	var err error
	for _, entry := range entries {
		if err == nil && (entry.IsCommitted || entry.Offset <= recovered.through && recovered.terms.FindTerm(entry.Offset).Number == entry.Term) {
			err = addEntry(entry)
		}
	}
	for _, offsets := range spilled {
		if err == nil {
			err = forEachSpilledBatch(ctx, spill, offsets, func(offset logpos.Offset, rows []record.Row) error {
				return addEntry(entryCopy{Offset: offset, Data: encodeSpilledBatch(&idempotency.Record{}, false, rows)})
			})
		}
	}
	d.ReleasedLinks.setLinks(d.Log.Epoch, links)
	if err == nil || errors.Is(err, errBackupsFull) {
		d.published = state
	}
}

// publishedState is what the result of publishLinks depends on.
type publishedState struct {
	isPublished, hasLeader bool
	rules                  logpos.Sequence
}
