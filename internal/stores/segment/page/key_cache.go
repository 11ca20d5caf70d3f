package page

import (
	"github.com/torvik/tombline/internal/stores/segment/encoding"
)

const (
	keySlotBits = 7
	// The prefix of an attribute field is its two headers of 2 bytes and its key, if that comes first.
	keyPrefixHeaderBytes = 4
	maxKeyPrefixBytes    = 40
)

// keyPrefix is the prefix of an attribute field without the length of the field, padded with zeros.
type keyPrefix [maxKeyPrefixBytes / 8]uint64

var keyPrefixMasks = func() (masks [maxKeyPrefixBytes + 1]keyPrefix) {
	for size := range masks {
		for index := range size {
			masks[size][index/8] |= 0xFF << (index % 8 * 8)
		}
		masks[size][0] &^= 0xFF00
	}
	return masks
}()

// keyCache spares most attributes of a page the parsing and hashing of their key.
type keyCache struct {
	// prefixes holds those that the entry of the current page covers.
	prefixes [1 << keySlotBits]keyPrefix
}

// addKeys adds the keys of attributes, whose elements are fields of a KeyValueList, to entry.
func (c *keyCache) addKeys(entry *Entry, attributes *encoding.StringList) {
	const keyTag = 0x0A
	clear(c.prefixes[:])
	text := attributes.Text
	for _, s := range attributes.Spans {
		if int(s.Start)+maxKeyPrefixBytes <= len(text) {
			data := (*[maxKeyPrefixBytes]byte)(text[s.Start:])
			size := keyPrefixHeaderBytes + int(data[3])
			if size <= min(s.Length(), maxKeyPrefixBytes) && int(data[1])+2 == s.Length() && data[1] < 0x80 && data[2] == keyTag {
				mask := &keyPrefixMasks[size]
				w0, w1, w2 := encoding.LoadWord(&data[0], 0)&mask[0], encoding.LoadWord(&data[0], 8)&mask[1], encoding.LoadWord(&data[0], 16)&mask[2]
				w3, w4 := encoding.LoadWord(&data[0], 24)&mask[3], encoding.LoadWord(&data[0], 32)&mask[4]
				slot := &c.prefixes[(w0+3*w1+5*w2+7*w3)*0x9E3779B97F4A7C15>>(64-keySlotBits)]
				if (slot[0]^w0)|(slot[1]^w1)|(slot[2]^w2)|(slot[3]^w3)|(slot[4]^w4) == 0 {
					continue
				}
				slot[0], slot[1], slot[2], slot[3], slot[4] = w0, w1, w2, w3, w4
			}
		}
		for fields := text[s.Start:s.End]; len(fields) > 0; {
			_, size := measureField(fields)
			entry.addAttributeKey(getAttributeKey(fields))
			fields = fields[size:]
		}
	}
}
