package ingest

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
)

// ingestIDDomain and partIDDomain differ from every record.Signal, the domains of payloads.
const (
	ingestIDDomain = 0
	partIDDomain   = 255
)

// digester computes the keyed digests of idempotency records. They are a stored
// format: see docs/internals/format/ingest-digest.md and journal/decisions/payload-digest.md.
//
// A digest is AES(finalKey, GMAC(hashKey, domain, data)). GMAC with a fixed nonce
// is a universal hash, not a MAC, so its tag never leaves this type; the block
// cipher under a second key turns it into a pseudorandom function.
type digester struct {
	hash  cipher.AEAD
	final cipher.Block
}

func newDigester(clusterKey [32]byte) *digester {
	newBlock := func(purpose string) cipher.Block {
		key := security.DeriveKey(clusterKey, purpose)
		block, err := aes.NewCipher(key[:])
		if err != nil {
			panic(err) // The key length is constant.
		}
		return block
	}
	hash, err := cipher.NewGCM(newBlock("tombline ingest digest hash v1"))
	if err != nil {
		panic(err) // The block cipher is AES.
	}
	return &digester{hash: hash, final: newBlock("tombline ingest digest final v1")}
}

func (d *digester) digest(domain byte, data []byte) protocol.Digest {
	// One array holds the tag and the nonce, because both escape to the heap.
	var scratch [16 + 12]byte
	nonce := scratch[16:]
	nonce[0] = domain
	tag := d.hash.Seal(scratch[:0:16], nonce, nil, data)
	d.final.Encrypt(tag, tag)
	return protocol.Digest(tag)
}

func (d *digester) digestPayload(signal record.Signal, body []byte) protocol.Digest {
	return d.digest(byte(signal), body)
}

// NewPayloadDigester returns partition.Config.DigestPayload.
func NewPayloadDigester(clusterKey [32]byte) func(record.Signal, []byte) protocol.Digest {
	return newDigester(clusterKey).digestPayload
}

// digestIngestID returns the digest of an Idempotency-Key, with the slot that
// clients can compute in its first two bytes.
func (d *digester) digestIngestID(ingestID string) protocol.Digest {
	digest := d.digest(ingestIDDomain, []byte(ingestID))
	binary.BigEndian.PutUint16(digest[:], uint16(cluster.HashIngestID(ingestID)))
	return digest
}
