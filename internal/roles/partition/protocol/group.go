package protocol

import (
	"time"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
)

// Small batches for one leader share a call, also if it is local; journal/decisions/phone-requests.md has the measurements.
const (
	MaxGroupedBodyBytes = 8 << 10
	maxGroupSize        = 120
	// A group collects batches for up to groupDelay. With fewer than minGroupConcurrency
	// in flight to the partition, too few would arrive in that time.
	groupDelay          = 20 * time.Millisecond
	minGroupConcurrency = 4
	// groupTimeout bounds the call, which no single member may cancel.
	groupTimeout = 5 * time.Second
)

// computeGroupWait returns the time from now to the next odd multiple of half of groupDelay. By default the
// partitions commit at even ones, so all groups of a commit share their wake-ups and arrive in time for it.
func computeGroupWait(now time.Time) time.Duration {
	return now.Round(groupDelay).Add(groupDelay / 2).Sub(now)
}

// AppendGroupMethod is AppendMethod for several small batches of one partition. It redirects none.
var AppendGroupMethod = transport.NewMethod[GroupRequest, GroupResponse]("partition.append_group")

// GroupRequest is encoded AppendRequest values for one partition, each after its length.
type GroupRequest struct{ data []byte }

// AppendBinary appends r to dst.
func (r *GroupRequest) AppendBinary(dst []byte) ([]byte, error) { return append(dst, r.data...), nil }

// UnmarshalBinary makes r alias data.
func (r *GroupRequest) UnmarshalBinary(data []byte) error {
	r.data = data
	return nil
}

// Release implements transport.Releaser.
func (r *GroupRequest) Release() { r.data = nil }

// DecodeMembers returns the requests of r, which alias it.
func (r *GroupRequest) DecodeMembers() (members []AppendRequest, err error) {
	for decoder := (codec.Decoder{Data: r.data}); len(decoder.Data) > 0; {
		members = append(members, AppendRequest{})
		if err := members[len(members)-1].UnmarshalBinary(decoder.ReadSized()); err != nil {
			return nil, err
		}
	}
	return members, nil
}

// MemberResult has a failure or else a response.
type MemberResult struct {
	Response AppendResponse
	Failure  *status.Error
}

// GroupResponse has a result for each member of a GroupRequest.
type GroupResponse struct{ Results []MemberResult }

// AppendBinary appends, for each result, an error code and its message, or an empty code and the response.
func (r *GroupResponse) AppendBinary(dst []byte) ([]byte, error) {
	var encoded []byte
	for index := range r.Results {
		if failure := r.Results[index].Failure; failure != nil {
			dst = codec.AppendSized(codec.AppendSized(dst, []byte(failure.Code)), []byte(failure.Message))
			continue
		}
		encoded, _ = r.Results[index].Response.AppendBinary(encoded[:0]) // It cannot fail.
		dst = codec.AppendSized(codec.AppendSized(dst, nil), encoded)
	}
	return dst, nil
}

// UnmarshalBinary decodes the output of AppendBinary.
func (r *GroupResponse) UnmarshalBinary(data []byte) error {
	r.Results = make([]MemberResult, 0, min(len(data)/appendResponseHeaderBytes, maxGroupSize))
	for decoder := (codec.Decoder{Data: data}); len(decoder.Data) > 0; {
		var result MemberResult
		if code, content := decoder.ReadSized(), decoder.ReadSized(); decoder.Failed {
			return errTruncatedMessage
		} else if len(code) > 0 {
			result.Failure = &status.Error{Code: status.Code(code), Message: string(content)}
		} else if err := result.Response.UnmarshalBinary(content); err != nil {
			return err
		}
		r.Results = append(r.Results, result)
	}
	return nil
}
