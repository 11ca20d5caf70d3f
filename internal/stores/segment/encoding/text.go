package encoding

import (
	"slices"

	"github.com/klauspost/compress/huff0"
	"github.com/minio/minlz"

	"github.com/torvik/tombline/internal/base/codec"
)

// The bits of the mode of stored text.
const (
	textMinLZ = 1 << iota
	textHuffman
)

const (
	minCompressedTextBytes = 48
	// minHuffmanBytes is the size below which building the table costs more CPU
	// time than the few saved bytes are worth.
	minHuffmanBytes = 2048
	// A reader fills a table of 2^huffmanTableBits entries for each text, which has only a few thousand bytes.
	huffmanTableBits = 10
)

// textCodec compresses with MinLZ, then entropy-codes the result. Unlike a zstd
// encoder it holds no channel, so it can be pooled across synctest bubbles.
type textCodec struct {
	block   []byte
	huffman *huff0.Scratch
	// OmitsHuffman is set for text that is soon encoded again.
	OmitsHuffman bool
	// HasReadHuffman is set by ReadText for Huffman-coded text, and cleared by the user of the codec.
	HasReadHuffman bool
}

// AppendText appends text without its length.
func (c *textCodec) AppendText(dst, text []byte) []byte {
	if len(text) == 0 {
		return dst
	}
	mode, stored := 0, text
	if len(text) >= minCompressedTextBytes && len(text) <= minlz.MaxBlockSize {
		c.block = Resize(c.block, minlz.MaxEncodedLen(len(text)))
		if block, err := minlz.Encode(c.block, text, minlz.LevelFastest); err == nil && len(block) < len(text) {
			mode, stored = textMinLZ, block
		}
	}
	if len(stored) >= minHuffmanBytes && len(stored) <= huff0.BlockSizeMax && !c.OmitsHuffman {
		if c.huffman == nil {
			c.huffman = &huff0.Scratch{}
		}
		c.huffman.Reuse, c.huffman.WantLogLess, c.huffman.TableLog = huff0.ReusePolicyNone, 4, huffmanTableBits
		// An error means that entropy coding does not pay.
		if coded, _, err := huff0.Compress4X(stored, c.huffman); err == nil {
			return codec.AppendSized(AppendCount(AppendCount(dst, mode|textHuffman), len(stored)), coded)
		}
	}
	return codec.AppendSized(AppendCount(dst, mode), stored)
}

// ReadStoredText splits what AppendText stored for a non-empty text. blockSize is set only for textHuffman.
func ReadStoredText(d *codec.Decoder) (mode, blockSize int, stored []byte) {
	if mode = d.ReadCount(textMinLZ | textHuffman); mode&textHuffman != 0 {
		blockSize = d.ReadCount(huff0.BlockSizeMax)
	}
	return mode, blockSize, d.ReadSized()
}

// ReadText appends to dst the size bytes of text that AppendText stored.
func (c *textCodec) ReadText(d *codec.Decoder, dst []byte, size int) []byte {
	if size == 0 {
		return dst
	}
	mode, blockSize, stored := ReadStoredText(d)
	if mode&textHuffman != 0 {
		stored, c.HasReadHuffman = c.decodeHuffman(stored, blockSize), true
	}
	if mode&textMinLZ == 0 {
		if len(stored) != size {
			d.Fail()
			return dst
		}
		return append(dst, stored...)
	}
	if isMinLZ, decodedSize, err := minlz.IsMinLZ(stored); err != nil || !isMinLZ || decodedSize != size {
		d.Fail()
		return dst
	}
	dst = slices.Grow(dst, size)
	end := len(dst) + size
	text, err := minlz.Decode(dst[len(dst):end:end], stored)
	if err != nil || len(text) != size {
		d.Fail()
		return dst
	}
	return append(dst, text...)
}

// decodeHuffman returns size decoded bytes, or nil if coded is invalid.
func (c *textCodec) decodeHuffman(coded []byte, size int) []byte {
	scratch, streams, err := huff0.ReadTable(coded, c.huffman)
	if err != nil {
		c.huffman = nil
		return nil
	}
	c.huffman, c.block = scratch, Resize(c.block, size)
	decoded, err := scratch.Decoder().Decompress4X(c.block[:0:size], streams)
	if err != nil || len(decoded) != size {
		return nil
	}
	return decoded
}
