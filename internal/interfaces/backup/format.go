package backup

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/s2"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/replication/control"
)

const (
	magic         = "TLLEDGER"
	formatVersion = 1
	// A block ends with the pair that reaches targetBlockBytes. A restore makes it one command.
	targetBlockBytes = 1 << 20
	// maxFrameBytes leaves room for the largest value, a delta of 100,000 tombstones.
	maxFrameBytes = 16 << 20
	// lastFrameFlag is set in the length of the last frame.
	lastFrameFlag = 1 << 31
)

// The causes for which a file is refused.
var (
	ErrNotBackup = errors.New("the file is not a ledger backup")
	ErrTruncated = errors.New("the backup is truncated")
	ErrDamaged   = errors.New("the backup is damaged")
	ErrForeign   = errors.New("the backup belongs to a cluster with another secret")
)

// header is the first frame. It is not encrypted.
type header struct {
	client.LedgerBackup
	WrappedKey []byte `json:"wrapped_key"`
	// LedgerMatcherVersion is the matcher to which the ledger was upgraded. It is absent for subject.UnstatedMatcherVersion.
	LedgerMatcherVersion int `json:"ledger_matcher_version,omitempty"`
	// HasOwnSettings is false if the exporter does not know settingsKey, so that such a pair is left from an earlier restore.
	HasOwnSettings bool `json:"has_own_settings,omitempty"`
}

// computeLedgerID returns the public name of clusterKey.
func computeLedgerID(clusterKey [32]byte) string {
	digest := security.DeriveKey(clusterKey, "ledger id")
	return hex.EncodeToString(digest[:8])
}

// newCipher returns the cipher of one file. Its key depends on every byte of
// encodedHeader, which has a random ID, so the blocks authenticate the header.
func newCipher(clusterKey [32]byte, encodedHeader []byte) (cipher.AEAD, error) {
	key := security.DeriveKey(clusterKey, "ledger backup "+string(encodedHeader))
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// makeNonce binds a block to its position, so that none can be moved, repeated or removed.
func makeNonce(blockIndex uint64, isLast bool) []byte {
	return append(binary.LittleEndian.AppendUint64(nil, blockIndex), codec.EncodeBool(isLast), 0, 0, 0)
}

// writer encodes a backup.
type writer struct {
	output     io.Writer
	cipher     cipher.AEAD
	block      []byte
	blockIndex uint64
}

func newWriter(output io.Writer, content header, clusterKey [32]byte) (*writer, error) {
	encoded, err := json.Marshal(content)
	if err != nil {
		return nil, err
	}
	w := &writer{output: output}
	if w.cipher, err = newCipher(clusterKey, encoded); err != nil {
		return nil, err
	}
	_, err = output.Write(appendFrame(append([]byte(magic), formatVersion), encoded, false))
	return w, err
}

func appendFrame(dst, payload []byte, isLast bool) []byte {
	start, length := len(dst), uint32(len(payload))
	if isLast {
		length |= lastFrameFlag
	}
	dst = append(binary.LittleEndian.AppendUint32(dst, length), payload...)
	return codec.AppendChecksum(dst, start)
}

func (w *writer) writePair(pair control.Pair) error {
	if w.block = appendPair(w.block, pair); len(w.block) < targetBlockBytes {
		return nil
	}
	return w.flushBlock(false)
}

func appendPair(block []byte, pair control.Pair) []byte {
	return codec.AppendSized(codec.AppendSized(block, pair.Key), pair.Value)
}

func (w *writer) flushBlock(isLast bool) error {
	compressed := s2.Encode(nil, w.block)
	sealed := w.cipher.Seal(compressed[:0], makeNonce(w.blockIndex, isLast), compressed, nil)
	if size := max(len(w.block), len(sealed)); size > maxFrameBytes {
		return fmt.Errorf("block %d of the backup has %d bytes, expected at most %d", w.blockIndex, size, maxFrameBytes)
	}
	w.block, w.blockIndex = w.block[:0], w.blockIndex+1
	_, err := w.output.Write(appendFrame(nil, sealed, isLast))
	return err
}

// reader decodes a backup. Its memory is bounded by maxFrameBytes.
type reader struct {
	header
	input         io.Reader
	encodedHeader []byte
	cipher        cipher.AEAD
	frame         bytes.Buffer
	// frameCount includes the header.
	frameCount uint64
	hasEnded   bool
}

// newReader reads the header, which is authentic only once a block has been read.
func newReader(input io.Reader) (*reader, error) {
	r := &reader{input: input}
	err := r.readBytes(len(magic) + 1)
	if start := r.frame.Bytes(); !bytes.HasPrefix([]byte(magic), start[:min(len(start), len(magic))]) {
		return nil, ErrNotBackup
	} else if err != nil {
		return nil, err
	} else if version := start[len(magic)]; version != formatVersion {
		return nil, fmt.Errorf("the backup has format version %d, expected %d", version, formatVersion)
	}
	payload, err := r.readFrame()
	if err != nil {
		return nil, err
	}
	if r.encodedHeader = bytes.Clone(payload); json.Unmarshal(payload, &r.header) != nil || r.hasEnded {
		return nil, fmt.Errorf("%w: its header is malformed", ErrDamaged)
	}
	return r, nil
}

// readBytes appends byteCount bytes to r.frame, which grows only as they arrive.
func (r *reader) readBytes(byteCount int) error {
	_, err := io.CopyN(&r.frame, r.input, int64(byteCount))
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: it ends in frame %d", ErrTruncated, r.frameCount)
	}
	return err
}

// readFrame returns a payload that is valid until the next call, or io.EOF after the last one.
func (r *reader) readFrame() ([]byte, error) {
	const lengthBytes = 4
	r.frame.Reset()
	err := r.readBytes(lengthBytes)
	switch {
	case r.hasEnded && r.frame.Len() > 0:
		return nil, fmt.Errorf("%w: bytes follow its last frame", ErrDamaged)
	case r.hasEnded && errors.Is(err, ErrTruncated):
		return nil, io.EOF
	case err != nil:
		return nil, err
	}
	word := binary.LittleEndian.Uint32(r.frame.Bytes())
	length := int(word &^ lastFrameFlag)
	if length > maxFrameBytes {
		return nil, fmt.Errorf("%w: frame %d has %d bytes, expected at most %d", ErrDamaged, r.frameCount, length, maxFrameBytes)
	}
	if err := r.readBytes(length + codec.ChecksumBytes); err != nil {
		return nil, err
	}
	frame, isIntact := codec.CutChecksum(r.frame.Bytes())
	if !isIntact {
		return nil, fmt.Errorf("%w: frame %d fails its checksum", ErrDamaged, r.frameCount)
	}
	r.frameCount, r.hasEnded = r.frameCount+1, word&lastFrameFlag != 0
	return frame[lengthBytes:], nil
}

// unwrapKey prepares r for readBlock.
func (r *reader) unwrapKey(secret security.Secret) error {
	clusterKey, err := secret.UnwrapKey(r.WrappedKey)
	if err != nil {
		return fmt.Errorf("%w: the secret file needs the secret under which it was exported, on any line", ErrForeign)
	}
	r.cipher, err = newCipher(clusterKey, r.encodedHeader)
	return err
}

// readBlock returns the next authenticated block, or io.EOF after the last one.
func (r *reader) readBlock() ([]byte, error) {
	frameIndex := r.frameCount
	sealed, err := r.readFrame()
	if err != nil {
		return nil, err
	}
	compressed, err := r.cipher.Open(sealed[:0], makeNonce(frameIndex-1, r.hasEnded), sealed, nil)
	if err != nil {
		return nil, fmt.Errorf("%w: frame %d fails authentication", ErrDamaged, frameIndex)
	}
	if length, err := s2.DecodedLen(compressed); err != nil || length > maxFrameBytes {
		return nil, fmt.Errorf("%w: frame %d has an invalid decompressed length", ErrDamaged, frameIndex)
	}
	return s2.Decode(nil, compressed)
}

// decodePairs returns the pairs of block, which they alias.
func decodePairs(block []byte) ([]control.Pair, error) {
	var pairs []control.Pair
	input := codec.Decoder{Data: block}
	for len(input.Data) > 0 {
		pairs = append(pairs, control.Pair{Key: input.ReadSized(), Value: input.ReadSized()})
	}
	if input.Failed {
		return nil, fmt.Errorf("%w: a block ends within pair %d", ErrDamaged, len(pairs)-1)
	}
	return pairs, nil
}

// readToEnd calls read until it returns an error, and returns that unless it is io.EOF.
func readToEnd(read func() ([]byte, error)) error {
	for {
		if _, err := read(); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// ReadDescription returns what the header of the backup in input states.
func ReadDescription(input io.Reader) (client.LedgerBackup, error) {
	r, err := newReader(input)
	if err != nil {
		return client.LedgerBackup{}, err
	}
	return r.LedgerBackup, nil
}

// Verify reads the whole backup in input. With a nil secret it checks only that
// the backup is complete and has valid checksums, and not that it is authentic.
func Verify(input io.Reader, secret *security.Secret) (client.LedgerBackup, error) {
	r, err := newReader(input)
	if err != nil {
		return client.LedgerBackup{}, err
	}
	if secret == nil {
		return r.LedgerBackup, readToEnd(r.readFrame)
	}
	if err := r.unwrapKey(*secret); err != nil {
		return r.LedgerBackup, err
	}
	return r.LedgerBackup, readToEnd(r.readBlock)
}
