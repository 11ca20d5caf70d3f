package links

import (
	"encoding/binary"
	"errors"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/links/provisional"
)

// resolveMarkersMethod is served by the controller leader, and forwardMarkersMethod by every node.
var (
	resolveMarkersMethod = transport.NewMethod[markersRequest, markersResponse]("erasure.settle_markers")
	forwardMarkersMethod = transport.NewMethod[markersRequest, markersResponse]("erasure.forward_markers")
)

var errMalformedMarkers = errors.New("a message about pending markers is truncated or malformed")

type markersRequest struct {
	// Level is the number of levels of delegates up to the sender, and 0 for the node of a batch.
	Level uint8
	// IsResent is set if the batch may have been acknowledged before the open erasures were filed.
	IsResent bool
	Entries  provisional.Entries
}

func (r *markersRequest) AppendBinary(dst []byte) ([]byte, error) {
	return append(append(dst, r.Level, codec.EncodeBool(r.IsResent)), r.Entries...), nil
}

func (r *markersRequest) UnmarshalBinary(data []byte) error {
	input := codec.Decoder{Data: data}
	if r.Level, r.IsResent = input.ReadUint8(), input.ReadUint8() != 0; input.Failed || r.Level > maxDelegateLevelCount {
		return errMalformedMarkers
	}
	r.Entries = input.Data
	return r.Entries.Validate()
}

type markersResponse struct {
	// Witnessed is the ledger sequence that two log replicas must have before a batch is acknowledged.
	Witnessed logpos.Sequence
	// Head is that of the ledger. The sooner a collector has a link tombstone, the fewer of its records it writes and then scrubs.
	Head logpos.Sequence
	// CallBudget is the calls a second that the leader takes from all lower delegates together. It is 0 until callBudgetGate is open.
	CallBudget uint64
}

func (r *markersResponse) AppendBinary(dst []byte) ([]byte, error) {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(r.Witnessed)), uint64(r.Head))
	if r.CallBudget > 0 {
		dst = binary.AppendUvarint(dst, r.CallBudget)
	}
	return dst, nil
}

func (r *markersResponse) UnmarshalBinary(data []byte) error {
	input := codec.Decoder{Data: data}
	*r = markersResponse{Witnessed: logpos.Sequence(input.ReadUvarint()), Head: logpos.Sequence(input.ReadUvarint())}
	if len(input.Data) > 0 {
		r.CallBudget = input.ReadUvarint()
	}
	if input.Failed || len(input.Data) > 0 {
		return errMalformedMarkers
	}
	return nil
}
