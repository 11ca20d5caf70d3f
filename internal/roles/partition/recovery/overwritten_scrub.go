package recovery

import (
	"slices"
	"sync"

	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partition/batches"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// The resend of an entry can wait for disk space or for storage, and an erasure waits for neither. So the replica filters
// the entry as a leader would. No discovery reads it, so the spill first derives the links of the removed records (I13).

// scrubEntries lets the replica acknowledge the current tombstones while it has entries.
func (o *OverwriteRepair) scrubEntries() error {
	view, entries := o.log.Tombstones.View(), o.Uncommitted.listEntries()
	if o.Uncommitted.LimitStamp(view.Stamp()) == view.Stamp() {
		return nil
	}
	scrubbed, err := o.filterEntries(view, entries)
	if err != nil {
		return err
	}
	return o.Uncommitted.replaceEntries(entries, scrubbed, view.Stamp())
}

// filterEntries returns entries without what view erases, once the spill has stored the links of that.
func (o *OverwriteRepair) filterEntries(view *tombstone.View, entries []entryCopy) ([]entryCopy, error) {
	getOwners := sync.OnceValue(func() map[record.TraceDigest][]record.Owner { return collectOwners(view, entries) })
	findOwners := func(trace record.TraceDigest) []record.Owner { return getOwners()[trace] }
	scrubbed := slices.Clone(entries)
	var rows record.Batch
	for index, entry := range entries {
		data, err := filterEntry(view, entry.Data)
		if err != nil {
			return nil, err
		} else if data == nil {
			continue
		}
		if err := logentry.DecodeRows(&rows, entry.Data); err != nil {
			return nil, err
		}
		if err := o.spill.DeriveLinks(view, rows.Rows, findOwners); err != nil {
			return nil, err
		}
		scrubbed[index].Data = data
	}
	if !areIdentical(entries, scrubbed) {
		if err := o.spill.StoreDerivedLinks(); err != nil {
			return nil, err
		}
	}
	return scrubbed, nil
}

// filterEntry returns the log entry data without what view erases, or nil if that is nothing.
func filterEntry(view *tombstone.View, data []byte) ([]byte, error) {
	entry, err := logentry.Decode(data)
	if err != nil || !entry.HasContent() {
		return nil, err
	}
	return batches.FilterEntry(view, &entry)
}

// collectOwners returns the owners that the link rows of entries would have. They can veto a mention, or share a trace.
func collectOwners(view *tombstone.View, entries []entryCopy) map[record.TraceDigest][]record.Owner {
	ownersByTrace := map[record.TraceDigest][]record.Owner{}
	var linked batches.Linked
	for _, entry := range entries {
		decoded, err := logentry.Decode(entry.Data)
		logged := batches.Logged{Payload: decoded.Payload, DroppedLinks: decoded.DroppedLinks}
		// filterEntry reports an undecodable entry.
		if err != nil || !decoded.HasContent() || logged.Decode(&linked, view, watermark.Stamp{Rules: view.Stamp().Rules}) != nil {
			continue
		}
		for _, row := range linked.GetLinkRows() {
			ownersByTrace[row.TraceID] = link.MergeOwners(ownersByTrace[row.TraceID], row.Owners)
		}
	}
	return ownersByTrace
}
