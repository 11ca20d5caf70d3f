package codec

import (
	"encoding/binary"
	"math/bits"
)

// Decoder consumes Data. A read past its end sets Failed, and it and every later
// read return zero values, so a caller checks Failed once, after the last read.
type Decoder struct {
	Data   []byte
	Failed bool
}

// Fail discards the rest of Data and sets Failed.
func (d *Decoder) Fail() { d.Data, d.Failed = nil, true }

// ReadUvarint reads an unsigned varint.
func (d *Decoder) ReadUvarint() uint64 {
	if len(d.Data) >= 8 {
		word := binary.LittleEndian.Uint64(d.Data)
		if ends := ^word & continuationBits; ends != 0 {
			d.Data = d.Data[bits.TrailingZeros64(ends)/8+1:]
			word &= ends ^ (ends - 1)
			word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
			word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
			return word&0x0fffffff | word>>32<<28
		}
	}
	value, size := binary.Uvarint(d.Data)
	if size <= 0 {
		d.Fail()
		return 0
	}
	d.Data = d.Data[size:]
	return value
}

// ReadCount reads an unsigned varint, and fails if it exceeds limit.
func (d *Decoder) ReadCount(limit int) int {
	value := d.ReadUvarint()
	if value > uint64(limit) {
		d.Fail()
		return 0
	}
	return int(value)
}

// ReadZigzag reads a zigzag-encoded varint and returns its two's complement.
func (d *Decoder) ReadZigzag() uint64 {
	value := d.ReadUvarint()
	return value>>1 ^ -(value & 1)
}

// ReadUint8 reads one byte.
func (d *Decoder) ReadUint8() byte {
	if len(d.Data) == 0 {
		d.Failed = true
		return 0
	}
	value := d.Data[0]
	d.Data = d.Data[1:]
	return value
}

// ReadBytes returns the next size bytes of Data without spare capacity, or nil if size is 0.
func (d *Decoder) ReadBytes(size uint64) []byte {
	if size > uint64(len(d.Data)) {
		d.Fail()
		return nil
	}
	if size == 0 {
		return nil
	}
	value := d.Data[:size:size]
	d.Data = d.Data[size:]
	return value
}

// ReadSized reads what AppendSized appends.
func (d *Decoder) ReadSized() []byte {
	if data := d.Data; len(data) > 0 && data[0]-1 < 0x7f && int(data[0]) < len(data) {
		end := 1 + int(data[0])
		d.Data = d.Data[end:]
		return data[1:end:end]
	}
	return d.ReadBytes(d.ReadUvarint())
}
