package partitionrpc

import (
	"encoding/binary"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

// History identifies the committed entries of a log through an offset.
type History struct {
	Terms   Terms         `json:"terms,omitempty"`
	Through logpos.Offset `json:"through"`
}

// Outcomes is what the entries in (After, Through] hold besides rows. A storage replica stores
// it before their segments, and keeps it while some log replica lacks those entries.
type Outcomes struct {
	After logpos.Offset `json:"after"`
	History
	// Records holds a varint of the log offset and the idempotency record of each batch.
	Records []byte `json:"records,omitempty"`
	// DropTotals holds the totals that changed after After.
	DropTotals []idempotency.Drop `json:"drop_totals,omitempty"`
	// DropIncrements replaces DropTotals, in log order, if the log replica has lost its totals. Storage adds them to its own.
	DropIncrements []idempotency.Drop `json:"drop_increments,omitempty"`
	// GapThrough is set by storage: the end of the last offsets for which it got no Outcomes.
	GapThrough logpos.Offset `json:"gap_through,omitempty"`
}

// AddRecord appends logged to o.Records.
func (o *Outcomes) AddRecord(logged *idempotency.LoggedRecord) {
	o.Records = idempotency.AppendRecord(binary.AppendUvarint(o.Records, uint64(logged.LogOffset)), &logged.Record)
}

// DecodeRecords returns those of o.Records whose log offsets are in offsets.
func (o *Outcomes) DecodeRecords(offsets cluster.OffsetRange) (records []idempotency.LoggedRecord, err error) {
	for decoder := (codec.Decoder{Data: o.Records}); len(decoder.Data) > 0; {
		logged := idempotency.LoggedRecord{LogOffset: logpos.Offset(decoder.ReadUvarint())}
		if logged.Record, decoder.Data, err = idempotency.DecodeRecord(decoder.Data); err != nil {
			return nil, err
		}
		if offsets.Contains(logged.LogOffset) {
			records = append(records, logged)
		}
	}
	return records, nil
}

// ReadOutcomesMethod returns, in order, the next Outcomes that a storage replica has after
// an offset. It returns none at their end, or if the replica cannot be opened.
var ReadOutcomesMethod = transport.NewMethod[ReadOutcomesRequest, []Outcomes]("storage.read_outcomes")

// ReadOutcomesRequest is the request of ReadOutcomesMethod.
type ReadOutcomesRequest struct {
	Partition cluster.PartitionID `json:"partition"`
	After     logpos.Offset       `json:"after"`
}

// FailedOutcomesMethod returns the next Outcomes of Offsets that a failed log replica can supply.
var FailedOutcomesMethod = transport.NewMethod[FailedOutcomesRequest, Outcomes]("partition.read_failed_outcomes")

// FailedOutcomesRequest is the request of FailedOutcomesMethod.
type FailedOutcomesRequest struct {
	Partition cluster.PartitionID `json:"partition"`
	Epoch     cluster.Epoch       `json:"epoch"`
	Offsets   cluster.OffsetRange `json:"offsets"`
}
