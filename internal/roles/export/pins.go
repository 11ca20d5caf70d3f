package export

import (
	"cmp"
	"context"
	"encoding/json"
	"math"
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
	lostFilesReason    = "its holder restarted before it was ready, or lost its files"
)

// ReadOldestPin returns the minimum of the pins of the exports whose holder may still have files. Such an export
// needs its links also after its deletion: the holder acknowledges erasures by the link tombstones that discovery finds.
// So does an export whose downloaded traces the ledger has yet to look up.
func ReadOldestPin(reader control.Reader, clusterMap *cluster.Map) (catalog.LinkPin, error) {
	oldest, endedPins := catalog.LinkPin{CommittedRound: math.MaxUint64, RowsExpiredThrough: math.MaxUint64}, map[string]catalog.LinkPin{}
	err := control.ScanPrefix(reader, catalogPrefix, func(pair control.Pair) error {
		var stored entry
		err := json.Unmarshal(pair.Value, &stored)
		if holder := clusterMap.FindNode(stored.Holder); !stored.IsDestroyed && (holder == nil || !holder.Decommissioned) {
			oldest = oldest.Min(stored.LinkPin)
		} else {
			endedPins[stored.ID] = stored.LinkPin
		}
		return err
	})
	// This read follows the scan, because a download is recorded before its export ends.
	unresolvedIDs, listError := ledger.ListUnresolvedExports(reader)
	for _, id := range unresolvedIDs {
		if pin, hasEnded := endedPins[id]; hasEnded {
			oldest = oldest.Min(pin)
		}
	}
	return oldest, cmp.Or(err, listError)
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

// runOrphanScans reports the entries of this node that no supervise call covers, such as those of an earlier process.
func (m *Manager) runOrphanScans() {
	for m.retryUntilDone(m.ctx, "report the exports without files", m.reportOrphans) == nil {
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
			if err := m.reportDestroyed(ctx, stored.ID, lostFilesReason, 0); err != nil {
				return err
			}
		}
		if !page.HasMore {
			return nil
		}
	}
}
