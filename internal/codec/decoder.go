package codec

import "encoding/binary"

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
	value, size := binary.Uvarint(d.Data)
	if size <= 0 {
		d.Fail()
		return 0
	}
	d.Data = d.Data[size:]
	return value
}

// ReadZigzag reads a zigzag-encoded varint and returns its two's complement.
func (d *Decoder) ReadZigzag() uint64 {
	value := d.ReadUvarint()
	return value>>1 ^ -(value & 1)
}

// ReadUint8 reads one byte.
func (d *Decoder) ReadUint8() byte {
	if value := d.ReadBytes(1); value != nil {
		return value[0]
	}
	return 0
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
func (d *Decoder) ReadSized() []byte { return d.ReadBytes(d.ReadUvarint()) }
