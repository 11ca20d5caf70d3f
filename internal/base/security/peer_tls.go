package security

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"
)

// Derived certificates are valid at any clock reading. The end is the value
// that RFC 5280 reserves for "no expiration".
var (
	validFrom  = time.Unix(0, 0).UTC()
	validUntil = time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)
)

var errSecretNotSet = errors.New("the cluster secret is not set")

func (s Secret) derivePeerKey() ed25519.PrivateKey {
	seed := s.DeriveKey("tombline peer certificate v1")
	return ed25519.NewKeyFromSeed(seed[:])
}

// NewPeerTLSConfig returns the TLS 1.3 configuration for both ends of a
// connection between nodes. Each end proves that it has the private key that
// derives from s, or from another secret that s accepts.
func (s Secret) NewPeerTLSConfig() (*tls.Config, error) {
	if s.key == [32]byte{} {
		return nil, errSecretNotSet
	}
	privateKey := s.derivePeerKey()
	var acceptedKeys []ed25519.PublicKey
	for _, accepted := range s.ListAccepted() {
		acceptedKeys = append(acceptedKeys, accepted.derivePeerKey().Public().(ed25519.PublicKey))
	}
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		Subject:      pkix.Name{CommonName: "Tombline node"},
		NotBefore:    validFrom,
		NotAfter:     validUntil,
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, privateKey.Public(), privateKey)
	if err != nil {
		return nil, fmt.Errorf("create peer certificate: %w", err)
	}
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}},
		ClientAuth:   tls.RequireAnyClientCert,
		// VerifyConnection pins the public key, which replaces chain, host name and
		// validity checks. The handshake still verifies the signature of the peer.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			isPeerKey := func(key ed25519.PublicKey) bool { return key.Equal(state.PeerCertificates[0].PublicKey) }
			if len(state.PeerCertificates) == 0 || !slices.ContainsFunc(acceptedKeys, isPeerKey) {
				return errors.New("the peer has another cluster secret")
			}
			return nil
		},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}, nil
}
