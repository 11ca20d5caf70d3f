// Package token issues and checks scoped bearer tokens.
//
// Invariants:
//   - A token is signed with a key derived from the cluster secret, so checking
//     one needs no other node, and ingest continues while the controllers are down.
//   - The control group stores claims and revocations, never a token.
//   - A node never forgets a revocation, and accepts no token before it has
//     loaded the revocation list once.
package token

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/base/status"
)

const (
	// prefix holds the format version, and lets secret scanners find a leaked token.
	prefix         = "tombline2_"
	version1Prefix = "tombline1_"
	// originBytes precede fixedBytes, except in version 1.
	originBytes  = 8 + 8
	fixedBytes   = 8 + 8 + 1
	maxNameBytes = 64
	macBytes     = 16
	// maxLifetime keeps an expiry within what RFC 3339 can express.
	maxLifetime = 100 * 365 * 24 * time.Hour
)

// scopeBits assigns each scope its bit, from the lowest. The order is part of the format.
var scopeBits = [...]api.Scope{api.ScopeIngest, api.ScopeQuery, api.ScopeExport, api.ScopeErase, api.ScopeAdmin}

// ID identifies a token. It is random and not confidential.
type ID uint64

func (id ID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// MarshalText returns id as 16 hexadecimal digits.
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText parses the output of MarshalText.
func (id *ID) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 16, 64)
	if err != nil || len(text) != 16 {
		return status.Errorf(status.InvalidArgument, "a token ID has 16 hexadecimal digits")
	}
	*id = ID(value)
	return nil
}

// Claims is what a token states.
type Claims struct {
	ID ID `json:"id"`
	// Name identifies the holder in the audit log.
	Name   string      `json:"name"`
	Scopes []api.Scope `json:"scopes"`
	// ExpiresAt is zero for a token that does not expire.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	// IssuedAt is zero in a token of version 1.
	IssuedAt time.Time `json:"-"`
	// OriginID is the Origin.ID of the cluster that created the token. It is 0 in a
	// token that was signed offline or has version 1.
	OriginID uint64 `json:"-"`
}

func (c Claims) isExpired(now time.Time) bool {
	return !c.ExpiresAt.IsZero() && !now.Before(c.ExpiresAt)
}

// CheckName fails unless a token can have name.
func CheckName(name string) error {
	if name == "" || len(name) > maxNameBytes || strings.ContainsFunc(name, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return status.Errorf(status.InvalidArgument, "the name of a token must have 1 to %d bytes of printable text", maxNameBytes)
	}
	return nil
}

// NewClaims validates its arguments and returns claims with a new ID. A lifetime
// of 0 is unlimited.
func NewClaims(name string, scopes []api.Scope, now time.Time, lifetime time.Duration) (Claims, error) {
	if err := CheckName(name); err != nil {
		return Claims{}, err
	}
	if len(scopes) == 0 || slices.ContainsFunc(scopes, func(scope api.Scope) bool { return !slices.Contains(scopeBits[:], scope) }) {
		return Claims{}, status.Errorf(status.InvalidArgument, "a token needs one or more of the scopes %v", scopeBits)
	}
	if lifetime < 0 || lifetime > maxLifetime {
		return Claims{}, status.Errorf(status.InvalidArgument, "the lifetime of a token must be from 0 (unlimited) to %s", maxLifetime)
	}
	claims := Claims{ID: ID(platform.RandomUint64()), Name: name, Scopes: decodeScopes(encodeScopes(scopes)), IssuedAt: now.Truncate(time.Second).UTC()}
	if lifetime > 0 {
		claims.ExpiresAt = now.Add(lifetime).Truncate(time.Second).UTC()
	}
	return claims, nil
}

func encodeScopes(scopes []api.Scope) (mask byte) {
	for bit, scope := range scopeBits {
		if slices.Contains(scopes, scope) {
			mask |= 1 << bit
		}
	}
	return mask
}

func decodeScopes(mask byte) []api.Scope {
	scopes := make([]api.Scope, 0, len(scopeBits))
	for bit, scope := range scopeBits {
		if mask&(1<<bit) != 0 {
			scopes = append(scopes, scope)
		}
	}
	return scopes
}

// Signer signs and verifies tokens. docs/internals/format/tokens.md has the format.
type Signer struct {
	key [32]byte
}

// NewSigner returns the Signer of the cluster with secret.
func NewSigner(secret security.Secret) Signer {
	return Signer{key: secret.DeriveKey("tombline token v1")}
}

// computeMAC uses another key for each version, so that the bytes of one are no token of the other.
func (s Signer) computeMAC(signed []byte) []byte {
	key := s.key[:]
	if string(signed[:len(prefix)]) == prefix {
		key = append(key, prefix...)
	}
	mac := hmac.New(sha256.New, key)
	mac.Write(signed[len(prefix):])
	return mac.Sum(nil)[:macBytes]
}

// Sign returns the token with claims, which must come from NewClaims.
func (s Signer) Sign(claims Claims) string {
	var expiry int64
	if !claims.ExpiresAt.IsZero() {
		expiry = claims.ExpiresAt.Unix()
	}
	signed := binary.BigEndian.AppendUint64([]byte(prefix), claims.OriginID)
	signed = binary.BigEndian.AppendUint64(signed, uint64(claims.IssuedAt.Unix()))
	signed = binary.BigEndian.AppendUint64(signed, uint64(claims.ID))
	signed = binary.BigEndian.AppendUint64(signed, uint64(expiry))
	signed = append(append(signed, encodeScopes(claims.Scopes)), claims.Name...)
	return prefix + base64.RawURLEncoding.EncodeToString(append(signed[len(prefix):], s.computeMAC(signed)...))
}

// Verify returns the claims of token if s signed it. It checks neither expiry nor revocation.
func (s Signer) Verify(token string) (Claims, error) {
	signed, mac, ok := splitToken(token)
	if !ok || !hmac.Equal(mac, s.computeMAC(signed)) {
		return Claims{}, status.Errorf(status.Unauthenticated, "the bearer token is malformed or belongs to another cluster")
	}
	return decodeClaims(signed), nil
}

// ReadUnverifiedClaims returns what token states, without checking its signature.
func ReadUnverifiedClaims(token string) (Claims, error) {
	signed, _, ok := splitToken(token)
	if !ok {
		return Claims{}, status.Errorf(status.InvalidArgument, "the text is not a Tombline token")
	}
	return decodeClaims(signed), nil
}

// splitToken returns the prefix of token followed by its decoded claims, and its MAC.
func splitToken(token string) (signed, mac []byte, ok bool) {
	minBytes := fixedBytes + macBytes
	if strings.HasPrefix(token, prefix) {
		minBytes += originBytes
	} else if !strings.HasPrefix(token, version1Prefix) {
		return nil, nil, false
	}
	if len(token)-len(prefix) > base64.RawURLEncoding.EncodedLen(minBytes+maxNameBytes) {
		return nil, nil, false
	}
	data, err := base64.RawURLEncoding.Strict().AppendDecode([]byte(token[:len(prefix)]), []byte(token[len(prefix):]))
	if err != nil || len(data) < len(prefix)+minBytes {
		return nil, nil, false
	}
	return data[:len(data)-macBytes], data[len(data)-macBytes:], true
}

func decodeClaims(prefixed []byte) (claims Claims) {
	signed := prefixed[len(prefix):]
	if string(prefixed[:len(prefix)]) == prefix {
		claims.OriginID, claims.IssuedAt = binary.BigEndian.Uint64(signed), time.Unix(int64(binary.BigEndian.Uint64(signed[8:])), 0).UTC()
		signed = signed[originBytes:]
	}
	claims.ID, claims.Scopes, claims.Name = ID(binary.BigEndian.Uint64(signed)), decodeScopes(signed[16]), string(signed[fixedBytes:])
	if expiry := int64(binary.BigEndian.Uint64(signed[8:])); expiry != 0 {
		claims.ExpiresAt = time.Unix(expiry, 0).UTC()
	}
	return claims
}

// FormatScopes returns scopes separated by commas.
func FormatScopes(scopes []api.Scope) string {
	names := make([]string, len(scopes))
	for index, scope := range scopes {
		names[index] = string(scope)
	}
	return strings.Join(names, ",")
}
