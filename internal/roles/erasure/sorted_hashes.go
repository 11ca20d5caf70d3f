package erasure

import (
	"encoding/binary"
	"fmt"
	"sort"
)

const (
	// sortedHashesVersion is the first byte of a ledger value that holds SortedHashes.
	sortedHashesVersion = 1
	hashBytes           = 8
)

// SortedHashes is the concatenation of ascending big-endian trace hashes or subject fingerprints.
type SortedHashes []byte

// EncodeSortedHashes encodes the sorted hashes.
func EncodeSortedHashes(hashes []uint64) SortedHashes { return makeKey("", hashes...) }

func (h SortedHashes) countHashes() int { return len(h) / hashBytes }

func (h SortedHashes) getHash(index int) uint64 {
	return binary.BigEndian.Uint64(h[index*hashBytes:])
}

func (h SortedHashes) appendHashes(dst []uint64) []uint64 {
	for index := range h.countHashes() {
		dst = append(dst, h.getHash(index))
	}
	return dst
}

// skipBelow returns the hashes of h that are at least hash, by exponential search.
func (h SortedHashes) skipBelow(hash uint64) SortedHashes {
	end := 0
	for end < h.countHashes() && h.getHash(end) < hash {
		end = 2*end + 1
	}
	return h[hashBytes*sort.Search(min(end, h.countHashes()), func(index int) bool { return h.getHash(index) >= hash }):]
}

func (h SortedHashes) startsWith(hash uint64) bool {
	return h.countHashes() > 0 && h.getHash(0) == hash
}

func (h SortedHashes) encodeValue() []byte { return append([]byte{sortedHashesVersion}, h...) }

// decodeSortedHashes returns a part of encoded, the value of key.
func decodeSortedHashes(key, encoded []byte) (SortedHashes, error) {
	if len(encoded)%hashBytes != 1 || encoded[0] != sortedHashesVersion {
		return nil, fmt.Errorf("ledger value %q of %d bytes is not a list of hashes of version %d", key, len(encoded), sortedHashesVersion)
	}
	return encoded[1:], nil
}
