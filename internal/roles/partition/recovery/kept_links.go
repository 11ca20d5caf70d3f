package recovery

import (
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// The batches of lost storage return in no order across partitions, so a link can be searched before the identities that veto
// it or share its trace. Until its resend, only the kept entry has those. A search reads them with the derived links of the node.

// resentLinkRetention outlasts a search that has read the link rows before a resend, and the derived links after it.
const resentLinkRetention = 10 * time.Minute

// decodedEntry identifies an entry whose link rows were derived under the rules with that version.
type decodedEntry struct {
	offset logpos.Offset
	term   uint64
	rules  logpos.Sequence
}

// keptLinks caches the link rows of kept entries. Only its memory has them.
type keptLinks struct {
	mutex      sync.Mutex
	isDecoded  map[decodedEntry]bool
	rowsByHash map[uint64][]keptRow
	expiresAt  time.Time
}

// keptRow is a link row that was derived under the rules with that version.
type keptRow struct {
	record.Row
	rules logpos.Sequence
}

// addEntries adds the link rows of those of entries that k lacks, and postpones the expiry.
func (k *keptLinks) addEntries(view *tombstone.View, entries []entryCopy) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if len(entries) == 0 {
		return
	} else if k.isDecoded == nil {
		k.isDecoded, k.rowsByHash = map[decodedEntry]bool{}, map[uint64][]keptRow{}
	}
	k.expiresAt = time.Now().Add(resentLinkRetention)
	var added []entryCopy
	for _, entry := range entries {
		if key := (decodedEntry{entry.Offset, entry.Term, view.Stamp().Rules}); !k.isDecoded[key] {
			k.isDecoded[key], added = true, append(added, entry)
		}
	}
	for trace, owners := range collectOwners(view, added) {
		if len(owners) > 0 {
			row := record.Row{Signal: record.Links, TraceID: trace, Owners: owners}
			k.rowsByHash[trace.Hash()] = append(k.rowsByHash[trace.Hash()], keptRow{row, view.Stamp().Rules})
		}
	}
}

func (k *keptLinks) removeExpiredRows() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if time.Now().After(k.expiresAt) {
		k.isDecoded, k.rowsByHash = nil, nil
	}
}

// listRows returns the link rows with the hashes of traces, with their Shared markers and the subjects that view does not erase.
// It omits the subjects of earlier rules, which a search would take for current ones and never withdraw.
func (k *keptLinks) listRows(view *tombstone.View, traces []record.TraceDigest) (rows []record.Row, _ error) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, trace := range traces {
		for _, cached := range k.rowsByHash[trace.Hash()] {
			row := record.Row{Signal: record.Links, TraceID: cached.TraceID}
			for _, owner := range cached.Owners {
				_, isErased, err := view.Lookup(owner.Digest)
				if err != nil {
					return nil, err
				}
				if kind := link.GetKind(owner); kind == link.Shared || kind == link.Subject && !isErased && cached.rules >= view.Stamp().Rules {
					row.Owners = append(row.Owners, owner)
				}
			}
			rows = append(rows, row)
		}
	}
	return rows, nil
}

// ListKeptLinks returns the link rows of traces in the committed entries that the replica keeps, or has just resent. It compares only hashes.
func (o *OverwriteRepair) ListKeptLinks(traces []record.TraceDigest) ([]record.Row, error) {
	view := o.log.Tombstones.View()
	o.keptLinks.addEntries(view, o.selectCommitted(o.Uncommitted.listEntries()))
	return o.keptLinks.listRows(view, traces)
}

// retainResentLinks must precede the removal of finished.
func (o *OverwriteRepair) retainResentLinks(finished []entryCopy) {
	placement := o.log.GetPlacement()
	resent := slices.DeleteFunc(slices.Clone(finished), func(entry entryCopy) bool { return !hasLostRows(placement, entry.Offset) })
	o.keptLinks.addEntries(o.log.Tombstones.View(), o.selectCommitted(resent))
}

// selectCommitted omits the attempts that a later leader has replaced, which veto nothing.
func (o *OverwriteRepair) selectCommitted(entries []entryCopy) []entryCopy {
	o.log.Mutex.Lock()
	defer o.log.Mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(entries), func(entry entryCopy) bool {
		return !entry.IsCommitted && o.log.State.Terms.FindTerm(entry.Offset).Number != entry.Term
	})
}
