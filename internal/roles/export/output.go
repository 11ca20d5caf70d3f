package export

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"io/fs"
)

// chunkBytes is what a download reads and verifies between two checks for withdrawal.
const chunkBytes = 256 << 10

var errDamagedOutput = errors.New("the file of a part is damaged")

// outputHasher is an io.Writer that computes the checksums of a downloadable file.
type outputHasher struct {
	whole          hash.Hash
	chunkChecksums []uint32
	sizeBytes      int64
}

func newOutputHasher() *outputHasher { return &outputHasher{whole: sha256.New()} }

func (h *outputHasher) Write(data []byte) (int, error) {
	for remaining := data; len(remaining) > 0; {
		chunkOffset := int(h.sizeBytes % chunkBytes)
		if chunkOffset == 0 {
			h.chunkChecksums = append(h.chunkChecksums, 0)
		}
		checksum, byteCount := &h.chunkChecksums[len(h.chunkChecksums)-1], min(len(remaining), chunkBytes-chunkOffset)
		*checksum = crc32.Update(*checksum, crc32.IEEETable, remaining[:byteCount])
		h.sizeBytes, remaining = h.sizeBytes+int64(byteCount), remaining[byteCount:]
	}
	return h.whole.Write(data)
}

func (h *outputHasher) formatSHA256() string { return hex.EncodeToString(h.whole.Sum(nil)) }

// verifyOutputLocked checks the downloadable file of p against the manifest, and restores
// its chunk checksums. The caller holds the lock of p.
func (e *localExport) verifyOutputLocked(p *part) error {
	file, err := e.manager.env.FS.Open(e.getOutputPath(&p.version))
	if err != nil {
		return err
	}
	defer file.Close()
	hasher := newOutputHasher()
	if _, err := io.Copy(hasher, file); err != nil {
		return err
	}
	if hasher.formatSHA256() != p.SHA256 {
		return fmt.Errorf("%w: part %s does not have its SHA-256", errDamagedOutput, p.ID)
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	p.chunkChecksums = hasher.chunkChecksums
	return nil
}

// readChunk fills chunk from start, a multiple of chunkBytes, of the downloadable file of v, and verifies it.
func (e *localExport) readChunk(v *version, start int64, chunk []byte) error {
	file, err := e.manager.env.FS.Open(e.getOutputPath(v))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: part %s is missing", errDamagedOutput, v.ID)
	} else if err != nil {
		return err
	}
	defer file.Close()
	if byteCount, err := file.ReadAt(chunk, start); byteCount < len(chunk) {
		return fmt.Errorf("%w: read part %s at offset %d: %w", errDamagedOutput, v.ID, start, err)
	}
	if crc32.ChecksumIEEE(chunk) != v.chunkChecksums[start/chunkBytes] {
		return fmt.Errorf("%w: checksum mismatch in part %s at offset %d", errDamagedOutput, v.ID, start)
	}
	return nil
}

// copyPart writes the verified bytes of an admitted part from offset on, until the part
// is withdrawn. Damage fails the export. It holds the file open only while it reads, so
// a stalled receiver keeps no removed file on the disk.
func (e *localExport) copyPart(partID string, offset int64, output io.Writer) error {
	buffer := make([]byte, chunkBytes)
	for {
		_, v, err := e.findPart(partID)
		if err != nil || offset >= v.SizeBytes {
			return err
		}
		start := offset - offset%chunkBytes
		chunk := buffer[:min(chunkBytes, v.SizeBytes-start)]
		if err := e.readChunk(&v, start, chunk); err != nil {
			// A withdrawal may have removed the file meanwhile.
			if _, _, withdrawalErr := e.findPart(partID); withdrawalErr == nil && errors.Is(err, errDamagedOutput) {
				e.fail(err)
			}
			return err
		}
		if _, err := output.Write(chunk[offset-start:]); err != nil {
			return err
		}
		offset = start + int64(len(chunk))
	}
}
