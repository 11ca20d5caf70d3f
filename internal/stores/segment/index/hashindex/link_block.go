package hashindex

import (
	"encoding/binary"
	"math/bits"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// A join looks up about two traces in every block of the link index. Its keys therefore
// have a fixed width, and are searched without being decoded.

// linkKeyPaddingBytes follow the keys, so that each is read with one 64-bit load.
const linkKeyPaddingBytes = 8

// appendLinkBlock is appendBlock for the link index.
func (c *Codec) appendLinkBlock(dst []byte, entries []uint64, shift uint32) []byte {
	var first, last uint64
	if len(entries) > 0 {
		first, last = entries[0]>>page.NumberBits>>shift, entries[len(entries)-1]>>page.NumberBits>>shift
	}
	start, width := len(dst), (bits.Len64(last-first)+7)/8
	dst = encoding.AppendCount(binary.AppendUvarint(encoding.AppendCount(encoding.AppendCount(frame.Begin(dst, frame.KindLinkIndex), len(entries)), int(shift)), first), width)
	c.pages = encoding.Resize(c.pages, len(entries))
	for index, entry := range entries {
		dst, c.pages[index] = binary.LittleEndian.AppendUint64(dst, entry>>page.NumberBits>>(shift&63)-first)[:len(dst)+width], entry%page.MaxCount
	}
	dst = encoding.AppendIntegers(append(dst, make([]byte, linkKeyPaddingBytes)...), c.pages)
	frame.End(dst[start:])
	return dst
}

// searchLinkBlock is searchBlock for the link index. It adds the keys of the block to filter, unless that is nil.
func (c *Codec) searchLinkBlock(pages []uint32, payload []byte, fingerprints []uint64, filter *segment.LinkFilter, block uint32) ([]uint32, error) {
	d := codec.Decoder{Data: payload}
	count, shift, first, width := d.ReadCount(8*len(payload)), d.ReadCount(page.FingerprintBits), d.ReadUvarint(), d.ReadCount(page.FingerprintBytes)
	keys, mask := d.ReadBytes(uint64(count*width+linkKeyPaddingBytes)), uint64(1)<<(8*width)-1
	c.pages = c.pages[:0]
	if filter != nil && !d.Failed {
		filter.AddBlock(block, count, func(index int) uint64 { return (first + encoding.LoadWord(&keys[0], index*width)&mask) << (shift & 63) })
	}
	// Many lookups first test a bitmap of the low bits of the keys.
	var bitmap [256]uint64
	usesBitmap := len(fingerprints) > count/16 && !d.Failed
	for index := 0; usesBitmap && index < count; index++ {
		key := encoding.LoadWord(&keys[0], index*width) & mask
		bitmap[key/64%256] |= 1 << (key % 64)
	}
	for position := 0; position < len(fingerprints) && count > 0 && !d.Failed; position++ {
		key, index := fingerprints[position]>>(shift&63)-first, 0
		if usesBitmap && bitmap[key/64%256]>>(key%64)&1 == 0 {
			continue
		}
		// The search for the last stored key that is not above key takes no branch.
		for length := count; length > 1; length -= length >> 1 {
			_, isAbove := bits.Sub64(key, encoding.LoadWord(&keys[0], (index+length>>1)*width)&mask, 0)
			index += length >> 1 & int(isAbove-1)
		}
		for ; index >= 0 && encoding.LoadWord(&keys[0], index*width)&mask == key; index-- {
			if len(c.pages) == 0 {
				c.pages = encoding.ReadIntegers(&d, c.pages, count)
			}
			pages = append(pages, uint32(c.pages[index]%page.MaxCount))
		}
	}
	if d.Failed {
		return nil, frame.NewCorruptionError("invalid link index block")
	}
	return pages, nil
}
