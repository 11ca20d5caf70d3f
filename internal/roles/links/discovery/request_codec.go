package discovery

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"slices"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/records/record"
)

// Every node gets the traces of every search, so they precede the JSON of a request as plain bytes.

// encodeHashes returns the concatenation of the distinct hashes of the sorted traces, or nil.
func encodeHashes(traces []record.TraceDigest) []byte {
	encoded := slices.Grow([]byte(nil), len(traces)*hashBytes)
	for index, trace := range traces {
		if index == 0 || trace.Hash() != traces[index-1].Hash() {
			encoded = binary.BigEndian.AppendUint64(encoded, trace.Hash())
		}
	}
	return encoded
}

func appendRequest(dst, traces []byte, request any) ([]byte, error) {
	encoded, err := json.Marshal(request)
	return append(codec.AppendSized(dst, traces), encoded...), err
}

// decodeRequest sets traces, a field of request, to a part of data, or to nil if there is no trace.
func decodeRequest(data []byte, traces *[]byte, request any) error {
	input := codec.Decoder{Data: data}
	if *traces = input.ReadSized(); input.Failed {
		return errors.New("the traces of a request are truncated")
	} else if len(*traces) == 0 {
		*traces = nil
	}
	return json.Unmarshal(input.Data, request)
}

func (r *readRequest) AppendBinary(dst []byte) ([]byte, error) {
	return appendRequest(dst, r.Traces, r)
}

func (r *readRequest) UnmarshalBinary(data []byte) error { return decodeRequest(data, &r.Traces, r) }

func (r *unstoredRequest) AppendBinary(dst []byte) ([]byte, error) {
	return appendRequest(dst, r.Traces, r)
}

func (r *unstoredRequest) UnmarshalBinary(data []byte) error {
	return decodeRequest(data, &r.Traces, r)
}

func (r *leaderStepRequest) AppendBinary(dst []byte) ([]byte, error) {
	return appendRequest(dst, r.Step.Traces, r)
}

func (r *leaderStepRequest) UnmarshalBinary(data []byte) error {
	return decodeRequest(data, &r.Step.Traces, r)
}
