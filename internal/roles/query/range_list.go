package query

import (
	"encoding/base64"
	"encoding/binary"
	"errors"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/stores/store"
)

// rangeList is sent as uvarints in base64, because each request of an export has a range for every partition.
type rangeList []store.Range

// MarshalText implements encoding.TextMarshaler.
func (l rangeList) MarshalText() ([]byte, error) {
	data := make([]byte, 0, 8*len(l))
	for _, offsets := range l {
		data = binary.AppendUvarint(binary.AppendUvarint(data, offsets.After), offsets.Through)
	}
	return base64.StdEncoding.AppendEncode(nil, data), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (l *rangeList) UnmarshalText(text []byte) error {
	data, err := base64.StdEncoding.AppendDecode(nil, text)
	d := codec.Decoder{Data: data}
	for *l = nil; len(d.Data) > 0 && !d.Failed; {
		*l = append(*l, store.Range{After: d.ReadUvarint(), Through: d.ReadUvarint()})
	}
	if err != nil || d.Failed {
		return errors.New("partition_offsets is malformed")
	}
	return nil
}
