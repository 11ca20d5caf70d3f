package security

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestSecretFile(t *testing.T) {
	path, secret := filepath.Join(t.TempDir(), "secret"), GenerateSecret()
	require.NoError(t, secret.WriteFile(path))
	if GenerateSecret().WriteFile(path) == nil {
		t.Error("WriteFile replaced an existing secret")
	}
	if loaded, err := LoadSecret(path); err != nil || loaded.key != secret.key {
		t.Errorf("LoadSecret returned another secret, error %v", err)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("os.Stat() = %v, %v, expected mode 0600", info, err)
	}
	if text := fmt.Sprintf("%v", struct{ Secret Secret }{secret}); strings.ContainsAny(text, "0123456789") {
		t.Errorf("formatted secret %q has digits", text)
	}
	for _, content := range []string{"", "password", strings.Repeat("0", 64), strings.Repeat("a", 62)} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		if _, err := LoadSecret(path); err == nil {
			t.Errorf("LoadSecret accepted %q", content)
		}
	}
}

func TestWrappedKeyNeedsItsSecret(t *testing.T) {
	original, rotated, key := GenerateSecret(), GenerateSecret(), [32]byte{1, 2, 3}
	wrapped := original.WrapKey(key)
	if _, err := rotated.UnwrapKey(wrapped); err == nil {
		t.Error("another secret unwrapped the key")
	}
	rotated.retiredKeys = [][32]byte{original.key}
	for _, secret := range []Secret{original, rotated} {
		if unwrapped, err := secret.UnwrapKey(wrapped); err != nil || unwrapped != key {
			t.Errorf("UnwrapKey() = %x, %v, expected %x", unwrapped, err, key)
		}
	}
	for index := range wrapped {
		wrapped[index] ^= 1
		_, damagedErr := original.UnwrapKey(wrapped)
		wrapped[index] ^= 1
		if _, truncatedErr := original.UnwrapKey(wrapped[:index]); damagedErr == nil || truncatedErr == nil {
			t.Errorf("UnwrapKey accepted a key that is damaged or truncated at byte %d", index)
		}
	}
}

func TestServerCertificateVerifiesAtAnyTime(t *testing.T) {
	secret := GenerateSecret()
	config, err := secret.NewServerTLSConfig([]string{"n1.example", "10.0.0.1"})
	require.NoError(t, err)
	verify := func(secret Secret, host string, year int) error {
		authority, err := secret.EncodeAuthority()
		require.NoError(t, err)
		roots := x509.NewCertPool()
		roots.AppendCertsFromPEM(authority)
		certificate, err := x509.ParseCertificate(config.Certificates[0].Certificate[0])
		require.NoError(t, err)
		_, err = certificate.Verify(x509.VerifyOptions{Roots: roots, DNSName: host, CurrentTime: time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC)})
		return err
	}
	require.NoError(t, verify(secret, "n1.example", 1971))
	require.NoError(t, verify(secret, "10.0.0.1", 2027))
	require.NoError(t, verify(secret, "localhost", 3000))
	if verify(secret, "n2.example", 2027) == nil || verify(GenerateSecret(), "n1.example", 2027) == nil {
		t.Error("the certificate verifies for another host or under another secret")
	}
}

func TestOperatorCertificateIsReloaded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "server.pem")
		writeCertificate := func(host string) {
			config, err := GenerateSecret().NewServerTLSConfig([]string{host})
			require.NoError(t, err)
			key, err := x509.MarshalPKCS8PrivateKey(config.Certificates[0].PrivateKey)
			require.NoError(t, err)
			content := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: config.Certificates[0].Certificate[0]})
			require.NoError(t, os.WriteFile(path, append(content, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600))
		}
		writeCertificate("first")
		config, err := LoadServerTLSConfig(path, path, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		requireHostAfterReload := func(host string) {
			time.Sleep(certificateReloadInterval)
			certificate, err := config.GetCertificate(new(tls.ClientHelloInfo))
			require.NoError(t, err)
			require.NoError(t, certificate.Leaf.VerifyHostname(host))
		}
		require.NoError(t, os.Remove(path))
		requireHostAfterReload("first")
		writeCertificate("second")
		requireHostAfterReload("second")
	})
}
