package state

import (
	"maps"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

// Unwritten is the applied idempotency records and drops that the table of a replica may lack.
type Unwritten struct {
	// Records and Drops are in log order. Their elements are never modified, so a copy of either slice stays valid.
	Records []idempotency.LoggedRecord
	Drops   []idempotency.Drop
	// LastDropOffsets has the offset of the last drop of each total that changed after DropsListedAfter and State.Replicated.
	LastDropOffsets  map[idempotency.DropKey]logpos.Offset
	DropsListedAfter logpos.Offset
	// CopiedThrough is an offset through which the table holds every record.
	CopiedThrough logpos.Offset
	// ReleasedThrough is the offset through which the records have left memory. It
	// exceeds CopiedThrough only after the table has lost writes.
	ReleasedThrough logpos.Offset

	// releasedCount is the number of Records[0] among the records applied since open.
	releasedCount int
	// numberByID, unless nil, has the number of the newest of Records with each ID.
	numberByID map[protocol.Digest]int
}

// IsTableComplete reports whether the table and u together hold every applied record.
// If not, the replica votes but responds to no batch (I1).
func (u *Unwritten) IsTableComplete() bool { return u.CopiedThrough >= u.ReleasedThrough }

// SetIndexed builds or drops the index that FindRecord needs. Only a leader maintains it.
func (u *Unwritten) SetIndexed(isIndexed bool) {
	if u.numberByID = nil; !isIndexed {
		return
	}
	u.numberByID = make(map[protocol.Digest]int, len(u.Records))
	for index := range u.Records {
		u.numberByID[u.Records[index].ID] = u.releasedCount + index
	}
}

// FindRecord returns the newest record with id.
func (u *Unwritten) FindRecord(id protocol.Digest) (idempotency.Record, bool) {
	number, found := u.numberByID[id]
	if !found {
		return idempotency.Record{}, false
	}
	return u.Records[number-u.releasedCount].Record, true
}

func (u *Unwritten) addRecord(logged idempotency.LoggedRecord) {
	if u.numberByID != nil {
		u.numberByID[logged.ID] = u.releasedCount + len(u.Records)
	}
	u.Records = append(u.Records, logged)
}

// releaseThrough removes the records and drops through offset, and the LastDropOffsets through replicatedOffset.
func (u *Unwritten) releaseThrough(offset, replicatedOffset logpos.Offset) {
	u.ReleasedThrough = max(u.ReleasedThrough, offset)
	maps.DeleteFunc(u.LastDropOffsets, func(_ idempotency.DropKey, dropOffset logpos.Offset) bool { return dropOffset <= replicatedOffset })
	for len(u.Records) > 0 && u.Records[0].LogOffset <= offset {
		// A batch that a recovery may have lost can have a second, newer record.
		if id := u.Records[0].ID; u.numberByID[id] == u.releasedCount {
			delete(u.numberByID, id)
		}
		u.Records = u.Records[1:]
		u.releasedCount++
	}
	for len(u.Drops) > 0 && u.Drops[0].LogOffset <= offset {
		u.Drops = u.Drops[1:]
	}
}
