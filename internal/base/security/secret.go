// Package security derives every credential of a cluster from one secret: the
// TLS identity of its nodes, the certificate authority for clients, and the key
// that wraps the cluster key. Each use has its own derived key, and no
// credential between nodes depends on a clock.
package security

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"time"
)

const wrappedKeyVersion = 1

// Secret is the shared secret of a cluster.
type Secret struct {
	key [32]byte
	// During a rotation, nextKey or previousKey is set, and is accepted like key.
	nextKey, previousKey [32]byte
	// retiredKeys are earlier secrets. They only unwrap keys.
	retiredKeys [][32]byte
}

// GenerateSecret returns a new random secret.
func GenerateSecret() Secret {
	var secret Secret
	_, _ = rand.Read(secret.key[:]) // rand.Read never returns an error.
	return secret
}

// datedSecretPrefix starts a key whose next 4 bytes are its creation time in Unix minutes. 176 bits stay random.
const datedSecretPrefix = "TLSEC\x01"

// GenerateDatedSecret returns a new random secret that every copy shows to be created at now.
func GenerateDatedSecret(now time.Time) Secret {
	secret := GenerateSecret()
	copy(secret.key[:], binary.BigEndian.AppendUint32([]byte(datedSecretPrefix), uint32(now.Unix()/60)))
	return secret
}

// IsCreatedBefore reports whether s is from a call of GenerateDatedSecret before threshold.
func (s Secret) IsCreatedBefore(threshold time.Time) bool {
	rest, isDated := bytes.CutPrefix(s.key[:], []byte(datedSecretPrefix))
	return isDated && int64(binary.BigEndian.Uint32(rest)) < threshold.Unix()/60
}

// HasOtherKeys reports whether s is from a rotation, finished or not.
func (s Secret) HasOtherKeys() bool { return len(s.listKeys()) > 1 }

// String hides the value of s from formatted output.
func (s Secret) String() string { return "security.Secret(redacted)" }

// DeriveKey returns the key for purpose. It changes when the secret is rotated;
// keys of stored digests derive from the cluster key instead.
func (s Secret) DeriveKey(purpose string) [32]byte { return DeriveKey(s.key, purpose) }

// WrapKey encrypts and authenticates key under s.
func (s Secret) WrapKey(key [32]byte) []byte {
	version := []byte{wrappedKeyVersion}
	return newWrappingCipher(s.key).Seal([]byte{wrappedKeyVersion}, nil, key[:], version)
}

// UnwrapKey reverses WrapKey. It fails if wrapped is damaged or was wrapped
// under none of the secrets of s.
func (s Secret) UnwrapKey(wrapped []byte) ([32]byte, error) {
	if len(wrapped) == 0 || wrapped[0] != wrappedKeyVersion {
		return [32]byte{}, errors.New("unwrap key: unknown format version")
	}
	for _, secretKey := range s.listKeys() {
		key, err := newWrappingCipher(secretKey).Open(nil, nil, wrapped[1:], wrapped[:1])
		if err == nil && len(key) == 32 {
			return [32]byte(key), nil
		}
	}
	return [32]byte{}, errors.New("unwrap key: the key is damaged or belongs to a cluster with another secret")
}

func (s Secret) listKeys() (keys [][32]byte) {
	for _, accepted := range s.ListAccepted() {
		keys = append(keys, accepted.key)
	}
	return append(keys, s.retiredKeys...)
}

// DeriveKey returns an independent key for each purpose: HMAC-SHA-256(key, purpose).
func DeriveKey(key [32]byte, purpose string) [32]byte {
	mac := hmac.New(sha256.New, key[:])
	mac.Write([]byte(purpose))
	return [32]byte(mac.Sum(nil))
}

func newWrappingCipher(secretKey [32]byte) cipher.AEAD {
	key := DeriveKey(secretKey, "tombline key wrapping v1")
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // The key length is constant.
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	if err != nil {
		panic(err) // The block cipher is AES.
	}
	return aead
}
