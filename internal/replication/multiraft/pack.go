package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/torvik/tombline/internal/base/codec"
)

// A prototype: consecutive small batch entries of a partition share one Raft entry.
// It works only on a new cluster without recoveries, and shows what the design can gain.
const (
	// MaxPackSize entries share one index.
	MaxPackSize = 16
	packMarker  = 0xff
)

func isPackable(data []byte) bool { return len(data) >= 2 && len(data) < 4<<10 && data[1] == 1 }

// Pack returns one entry for members.
func Pack(members [][]byte) []byte {
	byteCount := 2
	for _, member := range members {
		byteCount += len(member) + 2
	}
	data := append(make([]byte, 0, byteCount), packMarker, packMarker)
	for _, member := range members {
		data = codec.AppendSized(data, member)
	}
	return data
}

// Unpack appends the members of data, which may be a plain entry.
func Unpack(dst [][]byte, data []byte) [][]byte {
	if len(data) < 2 || data[0] != packMarker {
		return append(dst, data)
	}
	for decoder := (codec.Decoder{Data: data[2:]}); len(decoder.Data) > 0; {
		dst = append(dst, decoder.ReadSized())
	}
	return dst
}

func packEntries(entries []*raftpb.Entry) (packed []*raftpb.Entry) {
	var members [][]byte
	for index, entry := range entries {
		if !isPackable(entry.Data) {
			packed = append(packed, entry)
			continue
		}
		members = append(members, entry.Data)
		if len(members) == MaxPackSize || index+1 == len(entries) || !isPackable(entries[index+1].Data) {
			packed, members = append(packed, &raftpb.Entry{Data: Pack(members)}), members[:0]
		}
	}
	return packed
}
