package record

import (
	"encoding/binary"

	"github.com/torvik/tombline/internal/base/codec"
)

// OwnerCodec encodes or decodes a sequence of owner lists for a peer message. A list is a
// uvarint, its length times 2 plus 1 if it has keys, and then each digest with its key.
// The owners of a list without keys have the last key before it.
type OwnerCodec struct{ lastKey KeyID }

// AppendOwners appends the next list.
func (c *OwnerCodec) AppendOwners(dst []byte, owners []Owner) []byte {
	hasKeys := false
	for index := range owners {
		hasKeys = hasKeys || owners[index].Key != c.lastKey
	}
	dst = binary.AppendUvarint(dst, uint64(2*len(owners))+uint64(codec.EncodeBool(hasKeys)))
	for index := range owners {
		if dst = append(dst, owners[index].Digest[:]...); hasKeys {
			c.lastKey = owners[index].Key
			dst = binary.LittleEndian.AppendUint32(dst, uint32(c.lastKey))
		}
	}
	return dst
}

// ReadOwners appends the next list of d to dst.
func (c *OwnerCodec) ReadOwners(dst []Owner, d *codec.Decoder) []Owner {
	header, size := d.ReadUvarint(), len(SubjectDigest{})
	if header%2 == 1 {
		size = ownerBytes
	}
	for range header / 2 {
		if len(d.Data) < size {
			d.Fail()
			break
		}
		if size == ownerBytes {
			c.lastKey = KeyID(binary.LittleEndian.Uint32(d.Data[len(SubjectDigest{}):]))
		}
		dst, d.Data = append(dst, Owner{Digest: SubjectDigest(d.Data), Key: c.lastKey}), d.Data[size:]
	}
	return dst
}
