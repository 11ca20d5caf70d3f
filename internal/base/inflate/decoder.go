package inflate

import (
	"encoding/binary"
	"sync"
)

const (
	maxMatchBytes = 258

	blockStored  = 0
	blockFixed   = 1
	blockDynamic = 2
)

// decoder decodes the deflate format of RFC 1951.
type decoder struct {
	// output has its whole capacity as its length.
	input, output []byte
	// inputOffset passes the end of input when bits is padded with zeros.
	inputOffset, outputOffset int
	// bits holds bitCount unread bits. Above them it has zeros or the next bits of input.
	bits, bitCount uint64
	dynamic        codes
}

var decoderPool = sync.Pool{New: func() any { return new(decoder) }}

func (d *decoder) release() {
	d.input, d.output = nil, nil
	decoderPool.Put(d)
}

// decodeStream decodes the stream that starts input into output, and returns the input after it.
func (d *decoder) decodeStream(output, input []byte) (content, rest []byte, err error) {
	d.input, d.output, d.inputOffset, d.outputOffset, d.bits, d.bitCount = input, output, 0, 0, 0, 0
	for isFinal := false; !isFinal && err == nil; {
		d.refillBits()
		isFinal = d.takeBits(1) != 0
		switch d.takeBits(2) {
		case blockStored:
			err = d.copyStoredBlock()
		case blockFixed:
			err = d.decodeBlock(fixedCodes)
		case blockDynamic:
			if err = d.readCodes(); err == nil {
				err = d.decodeBlock(&d.dynamic)
			}
		default:
			err = errCorrupt
		}
		if d.isOverread() {
			err = errTruncated
		}
	}
	if err != nil {
		return nil, nil, err
	}
	return output[:d.outputOffset], input[d.getReadBytes():], nil
}

// getReadBytes counts the bytes of input of which a bit was consumed.
func (d *decoder) getReadBytes() int { return d.inputOffset - int(d.bitCount/8) }

func (d *decoder) isOverread() bool { return d.getReadBytes() > len(d.input) }

// refillBits raises bitCount to at least 56.
func (d *decoder) refillBits() {
	var word uint64
	if d.inputOffset+8 <= len(d.input) {
		word = binary.LittleEndian.Uint64(d.input[d.inputOffset:])
	} else {
		word = d.loadPaddedWord()
	}
	d.bits |= word << (d.bitCount & 63)
	d.inputOffset += int(7 - d.bitCount/8)
	d.bitCount |= 56
}

func (d *decoder) loadPaddedWord() uint64 {
	var padded [8]byte
	copy(padded[:], d.input[min(d.inputOffset, len(d.input)):])
	return binary.LittleEndian.Uint64(padded[:])
}

func (d *decoder) takeBits(count uint32) uint32 {
	value := uint32(d.bits & (1<<(count&63) - 1))
	d.bits, d.bitCount = d.bits>>(count&63), d.bitCount-uint64(count&63)
	return value
}

// findEntry returns the entry of the next codeword in t, whose own bits are still to be taken.
func (d *decoder) findEntry(t *table) uint32 {
	entry := t.entries[d.bits&t.mask%tableSize]
	if entry&isSubtable != 0 {
		d.takeBits(entry)
		entry = t.entries[(uint64(entry>>valueShift)+d.bits&(1<<(entry>>8&15)-1))%tableSize]
	}
	return entry
}

// takeValue returns the base of entry plus its extra bits.
func (d *decoder) takeValue(entry uint32) int {
	return int(entry>>valueShift + d.takeBits(entry)>>(entry>>8&15))
}

func (d *decoder) copyStoredBlock() error {
	d.takeBits(uint32(d.bitCount % 8))
	length, complement := int(d.takeBits(16)), int(d.takeBits(16))
	start := d.getReadBytes()
	switch {
	case length^complement != 0xffff:
		return errCorrupt
	case start+length > len(d.input):
		return errTruncated
	case d.outputOffset+length > len(d.output):
		return ErrShortBuffer
	}
	d.outputOffset += copy(d.output[d.outputOffset:], d.input[start:start+length])
	d.inputOffset, d.bits, d.bitCount = start+length, 0, 0
	return nil
}

// lengthSymbolOrder is the order in which a block gives the code of its codeword lengths.
var lengthSymbolOrder = [...]uint8{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15}

// readCodes sets d.dynamic from the header of a dynamic block.
func (d *decoder) readCodes() error {
	literalCount, distanceCount, orderCount := 257+int(d.takeBits(5)), 1+int(d.takeBits(5)), 4+d.takeBits(4)
	var codeLengths [len(lengthSymbolOrder)]uint8
	for _, symbol := range lengthSymbolOrder[:orderCount] {
		d.refillBits()
		codeLengths[symbol] = uint8(d.takeBits(3))
	}
	lengthCode := &d.dynamic.distances
	if literalCount > literalSymbolCount-2 || distanceCount > distanceSymbolCount-2 || !lengthCode.build(codeLengths[:], literalEntries[:], distanceIndexBits) {
		return errCorrupt
	}
	var buffer [literalSymbolCount + distanceSymbolCount]uint8
	lengths := buffer[:literalCount+distanceCount]
	for index := 0; index < len(lengths); {
		const maxSymbolBits = 7 + 7
		if d.bitCount < maxSymbolBits {
			d.refillBits()
		}
		entry := lengthCode.entries[d.bits&lengthCode.mask%tableSize]
		d.takeBits(entry)
		var zeroCount uint32
		switch symbol := uint8(entry >> valueShift); {
		case entry&isSpecial != 0:
			return errCorrupt
		case symbol <= maxCodewordBits:
			lengths[index] = symbol
			index++
		case symbol == 17:
			zeroCount = 3 + d.takeBits(3)
		case symbol == 18:
			zeroCount = 11 + d.takeBits(7)
		default:
			end := index + 3 + int(d.takeBits(2))
			if index == 0 || end > len(lengths) {
				return errCorrupt
			}
			for ; index < end; index++ {
				lengths[index] = lengths[index-1]
			}
		}
		if index += int(zeroCount); index > len(lengths) {
			return errCorrupt
		}
	}
	if !d.dynamic.build(lengths[:literalCount], lengths[literalCount:]) {
		return errCorrupt
	}
	return nil
}

// decodeBlock decodes the symbols of a block through its end.
func (d *decoder) decodeBlock(c *codes) error {
	for {
		if isFinished, err := d.decodeAwayFromEnds(c); isFinished {
			return err
		}
		d.refillBits()
		entry := d.findEntry(&c.literals)
		for ; entry&isLiteral != 0 && d.bitCount >= 2*maxCodewordBits && d.outputOffset < len(d.output); entry = d.findEntry(&c.literals) {
			d.takeBits(entry)
			d.output[d.outputOffset] = byte(entry >> valueShift)
			d.outputOffset++
		}
		d.refillBits()
		length := d.takeValue(entry)
		switch {
		case d.isOverread():
			return errTruncated
		case entry&isLiteral != 0 && d.outputOffset == len(d.output):
			return ErrShortBuffer
		case entry&isLiteral != 0:
			d.output[d.outputOffset] = byte(length)
			d.outputOffset++
		case entry&isEndOfBlock != 0:
			return nil
		case entry&isSpecial != 0:
			return errCorrupt
		default:
			if err := d.copyMatch(c, length); err != nil {
				return err
			}
		}
	}
}

func (d *decoder) copyMatch(c *codes, length int) error {
	entry := d.findEntry(&c.distances)
	source, end := d.outputOffset-d.takeValue(entry), d.outputOffset+length
	if entry&isSpecial != 0 || source < 0 {
		return errCorrupt
	}
	if end > len(d.output) {
		return ErrShortBuffer
	}
	for d.outputOffset < end {
		d.outputOffset += copy(d.output[d.outputOffset:end], d.output[source:d.outputOffset])
	}
	return nil
}
