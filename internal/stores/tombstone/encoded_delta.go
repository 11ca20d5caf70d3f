package tombstone

import (
	"encoding/binary"
	"fmt"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/logpos"
)

// EncodedDelta is a Delta whose link tombstones are still in the encoding of the file or the
// database that they come from. Every node gets all of them, and only the receiver decodes them.
type EncodedDelta struct {
	// Delta has no Links.
	Delta     Delta
	LinkParts []LinkPart
}

// LinkPart is the encoding of a Delta with only Links. Their sequences shift so that its Through becomes this one.
type LinkPart struct {
	Through logpos.Sequence
	Encoded []byte
}

// AppendLinks appends the link tombstones of p.
func (p LinkPart) AppendLinks(dst []Link) ([]Link, error) {
	var stored Delta
	input, err := stored.decodeUpToLinks(p.Encoded)
	if err == nil && p.Encoded[0] > 1 {
		start := len(dst)
		dst = readLinks(dst, &input)
		for index := start; index < len(dst); index++ {
			dst[index].Sequence += p.Through - stored.Through
		}
		if summaryCount := input.ReadUvarint(); input.Failed || summaryCount > 0 || len(input.Data) > 0 {
			err = errMalformedDelta
		}
	}
	if err != nil {
		return nil, fmt.Errorf("decode the link entries through sequence %d: %w", p.Through, err)
	}
	return dst, nil
}

// Decode returns the delta of e. Its Links reuse the capacity of buffer.
func (e *EncodedDelta) Decode(buffer []Link) (decoded Delta, err error) {
	decoded = e.Delta
	decoded.Links = buffer[:0]
	for _, part := range e.LinkParts {
		if decoded.Links, err = part.AppendLinks(decoded.Links); err != nil {
			return Delta{}, err
		}
	}
	return decoded, decoded.validate()
}

// AppendBinary appends the encoding of e, which only passes between nodes.
func (e *EncodedDelta) AppendBinary(dst []byte) ([]byte, error) {
	header, err := e.Delta.AppendBinary(nil)
	dst = codec.AppendSized(dst, header)
	for _, part := range e.LinkParts {
		dst = codec.AppendSized(binary.AppendUvarint(dst, uint64(part.Through)), part.Encoded)
	}
	return dst, err
}

// UnmarshalBinary replaces e with the output of AppendBinary. e aliases data.
func (e *EncodedDelta) UnmarshalBinary(data []byte) error {
	input := codec.Decoder{Data: data}
	header := input.ReadSized()
	for e.LinkParts = nil; len(input.Data) > 0 && !input.Failed; {
		e.LinkParts = append(e.LinkParts, LinkPart{logpos.Sequence(input.ReadUvarint()), input.ReadSized()})
	}
	if input.Failed {
		return errMalformedDelta
	}
	return e.Delta.UnmarshalBinary(header)
}
