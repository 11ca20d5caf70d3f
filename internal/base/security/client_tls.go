package security

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"math/big"
	"net"
)

// authority is the certificate authority that signs the default server certificates.
type authority struct {
	certificate *x509.Certificate
	privateKey  *ecdsa.PrivateKey
}

// deriveAuthority uses P-256, because browsers accept no Ed25519 certificate.
func (s Secret) deriveAuthority() (*authority, error) {
	if s.key == [32]byte{} {
		return nil, errSecretNotSet
	}
	var privateKey *ecdsa.PrivateKey
	// A scalar is out of range with a probability of 2^-32.
	for attempt := 0; privateKey == nil; attempt++ {
		scalar := s.DeriveKey(fmt.Sprintf("tombline certificate authority v1 %d", attempt))
		privateKey, _ = ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar[:])
	}
	fingerprint, _, _ := s.ComputeFingerprints()
	template := &x509.Certificate{
		SerialNumber:          big.NewInt(1),
		Subject:               pkix.Name{CommonName: "Tombline cluster " + fingerprint},
		NotBefore:             validFrom,
		NotAfter:              validUntil,
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, privateKey.Public(), privateKey)
	if err != nil {
		return nil, fmt.Errorf("create the certificate authority: %w", err)
	}
	certificate, err := x509.ParseCertificate(encoded)
	return &authority{certificate: certificate, privateKey: privateKey}, err
}

// EncodeAuthority returns, in PEM, the certificate that clients must trust to verify the servers
// of NewServerTLSConfig, or during a rotation both. It is not confidential.
func (s Secret) EncodeAuthority() (encoded []byte, err error) {
	for _, accepted := range s.ListAccepted() {
		signer, err := accepted.deriveAuthority()
		if err != nil {
			return nil, err
		}
		encoded = append(encoded, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signer.certificate.Raw})...)
	}
	return encoded, nil
}

// NewServerTLSConfig returns the configuration of the client-facing ports, with
// a new certificate for loopback and for hosts: DNS names or IP addresses.
// The previous secret signs it until it is retired, since clients may know only that authority.
func (s Secret) NewServerTLSConfig(hosts []string) (*tls.Config, error) {
	signer, err := s.GetOldestAccepted().deriveAuthority()
	if err != nil {
		return nil, err
	}
	privateKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, fmt.Errorf("generate the server key: %w", err)
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: "Tombline server"},
		NotBefore:   validFrom,
		NotAfter:    validUntil,
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	for _, host := range append([]string{"localhost", "127.0.0.1", "::1"}, hosts...) {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else if host != "" {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, signer.certificate, privateKey.Public(), signer.privateKey)
	if err != nil {
		return nil, fmt.Errorf("create the server certificate for %q: %w", hosts, err)
	}
	return &tls.Config{
		MinVersion:   tls.VersionTLS12,
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}},
	}, nil
}
