package security

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/codec"
)

// certificateReloadInterval is how often the operator's certificate files are read again.
const certificateReloadInterval = time.Minute

// LoadServerTLSConfig returns the configuration of the client-facing ports with the operator's
// PEM files. Renewed files take effect within a minute; while they cannot be read, or are outside
// their validity period, a valid previous certificate stays. An expired certificate is logged but
// is no error, because the replicas of the node and its erasures do not depend on it.
func LoadServerTLSConfig(certificateFile, keyFile string, logger *slog.Logger) (*tls.Config, error) {
	if certificateFile == "" || keyFile == "" {
		return nil, errors.New("a TLS certificate needs both a certificate file and a key file")
	}
	var current *tls.Certificate
	var loadTime time.Time
	loadCertificate := func() error {
		loadTime = time.Now()
		certificate, err := loadKeyPair(certificateFile, keyFile)
		if err != nil {
			return fmt.Errorf("load the TLS certificate %s with key %s: %w", certificateFile, keyFile, err)
		}
		if err := checkValidityPeriod(&certificate); err != nil {
			if current != nil && checkValidityPeriod(current) == nil {
				return err
			}
			logger.Error("clients will refuse the TLS certificate", "path", certificateFile, "error", err)
		}
		current = &certificate
		return nil
	}
	if err := loadCertificate(); err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	getCertificate := func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		mutex.Lock()
		defer mutex.Unlock()
		if time.Since(loadTime) >= certificateReloadInterval {
			if err := loadCertificate(); err != nil {
				logger.Warn("keeping the previous TLS certificate", "error", err)
			}
		}
		return current, nil
	}
	return &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: getCertificate}, nil
}

func loadKeyPair(certificateFile, keyFile string) (tls.Certificate, error) {
	certificate, err := codec.ReadTextFile(certificateFile)
	if err != nil {
		return tls.Certificate{}, err
	}
	key, err := codec.ReadTextFile(keyFile)
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}

// getValidityPeriod returns the period in which every certificate of chain is valid.
func getValidityPeriod(chain *tls.Certificate) (notBefore, notAfter time.Time) {
	notAfter = validUntil
	for _, encoded := range chain.Certificate {
		certificate, err := x509.ParseCertificate(encoded)
		if err == nil && certificate.NotBefore.After(notBefore) {
			notBefore = certificate.NotBefore
		}
		if err == nil && certificate.NotAfter.Before(notAfter) {
			notAfter = certificate.NotAfter
		}
	}
	return notBefore, notAfter
}

func checkValidityPeriod(chain *tls.Certificate) error {
	switch notBefore, notAfter := getValidityPeriod(chain); {
	case time.Now().After(notAfter):
		return fmt.Errorf("the certificate or its chain expired at %s", notAfter.Format(time.RFC3339))
	case time.Now().Before(notBefore):
		return fmt.Errorf("the certificate or its chain is not valid before %s", notBefore.Format(time.RFC3339))
	}
	return nil
}

// GetCertificateExpiry returns when the current chain of config, from LoadServerTLSConfig or NewServerTLSConfig, expires.
func GetCertificateExpiry(config *tls.Config) time.Time {
	if config.GetCertificate == nil {
		return validUntil
	}
	chain, _ := config.GetCertificate(nil) // It keeps the previous certificate on error.
	_, notAfter := getValidityPeriod(chain)
	return notAfter
}
