package export

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/catalog"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
)

const (
	// orphanScanInterval bounds the life of an entry whose creation was committed after its timeout.
	orphanScanInterval = time.Hour
	orphanPageSize     = 100
	lostFilesReason    = "its holder lost its files, or restarted together with the controllers before it was ready"
)

// ReadOldestPin returns the minimum of the pins of the exports whose holder may still have files. Such an export
// needs its links also after its deletion: the holder acknowledges erasures by the link tombstones that discovery finds.
// So does an export whose downloaded traces the ledger has yet to look up.
func ReadOldestPin(reader control.Reader, clusterMap *cluster.Map) (catalog.LinkPin, error) {
	oldest := catalog.LinkPin{CommittedRound: math.MaxUint64, RowsExpiredThrough: math.MaxUint64}
	scanError := scanUndestroyedEntries(reader, func(stored *entry) {
		if holder := clusterMap.FindNode(stored.Holder); holder == nil || !holder.Decommissioned {
			oldest = oldest.Min(stored.LinkPin)
		}
	})
	// This read follows the scan, because a download is recorded before its export ends.
	unresolved, err := listUnresolvedEntries(reader)
	for _, stored := range unresolved {
		if stored != nil {
			oldest = oldest.Min(stored.LinkPin)
		}
	}
	return oldest, cmp.Or(scanError, err)
}

// scanUndestroyedEntries visits the entries without IsDestroyed. The others stay for ever, so it does not decode them.
func scanUndestroyedEntries(reader control.Reader, visit func(*entry)) error {
	// A JSON string cannot hold this text, because it escapes its quotes.
	destroyedMember := []byte(`"is_destroyed":true`)
	return control.ScanPrefix(reader, catalogPrefix, func(pair control.Pair) error {
		if bytes.Contains(pair.Value, destroyedMember) {
			return nil
		}
		stored := new(entry)
		err := json.Unmarshal(pair.Value, stored)
		visit(stored)
		return err
	})
}

// listUnresolvedEntries returns the entry of each of ledger.ListUnresolvedExports, or nil for one that the catalog lacks.
func listUnresolvedEntries(reader control.Reader) ([]*entry, error) {
	ids, err := ledger.ListUnresolvedExports(reader)
	entries := make([]*entry, len(ids))
	for index := 0; index < len(ids) && err == nil; index++ {
		if entries[index], err = readEntry(reader, ids[index]); errors.Is(err, errUnknownExport) {
			err = nil
		}
	}
	return entries, err
}

// reportDestroyed records that this node has no file of export id. An entry that is running or ready fails with reason.
func (m *Manager) reportDestroyed(ctx context.Context, id, reason string, withdrawnRevisionCount int) error {
	_, err := callCatalog(ctx, m.config.Control, transitionMethod, &transitionCommand{
		ID: id, State: client.ExportFailed, Reason: reason, IsDestroyed: true, WithdrawnRevisionCount: withdrawnRevisionCount,
	})
	if status.Is(err, status.NotFound) {
		return nil
	}
	return err
}

// runOrphanScans restarts or reports the entries of this node that no supervise call covers, such as those of an earlier process.
func (m *Manager) runOrphanScans() {
	markScanned := sync.OnceFunc(func() { close(m.orphansScanned) })
	for m.retryUntilDone(m.ctx, "report the exports without files", m.reportOrphans) == nil {
		markScanned()
		_ = platform.Sleep(m.ctx, orphanScanInterval)
	}
}

func (m *Manager) reportOrphans(ctx context.Context) error {
	for request := (listRequest{Limit: orphanPageSize, Holder: m.config.Transport.LocalID()}); ; {
		page, err := callCatalog(ctx, m.config.Control, listEntriesMethod, &request)
		if err != nil {
			return err
		}
		for _, stored := range page.Entries {
			// An export is in m.exports from before its creation until its files are removed.
			m.mutex.Lock()
			isHeld := m.exports[stored.ID] != nil
			m.mutex.Unlock()
			if request.Before = stored.ID; isHeld {
				continue
			}
			if err := m.restartOrFail(ctx, &stored); err != nil {
				return err
			}
		}
		if !page.HasMore {
			return nil
		}
	}
}
