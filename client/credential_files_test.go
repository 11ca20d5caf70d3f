package client_test

import (
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestCredentialFilesOpenInEveryEncodingOfAnEditor(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	server.Close()
	keyBytes, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	key := string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyBytes}))
	certificate := string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})) + "# Tromsø\n"

	for name, fileEncoding := range map[string]encoding.Encoding{
		"utf-8-bom":    unicode.UTF8BOM,
		"utf-16le":     unicode.UTF16(unicode.LittleEndian, unicode.UseBOM),
		"utf-16be":     unicode.UTF16(unicode.BigEndian, unicode.UseBOM),
		"windows-1252": charmap.Windows1252,
	} {
		t.Run(name, func(t *testing.T) {
			writeFile := func(text string) string {
				content, err := fileEncoding.NewEncoder().String(strings.ReplaceAll(text, "\n", "\r\n"))
				require.NoError(t, err)
				path := filepath.Join(t.TempDir(), "credential")
				require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
				return path
			}
			if token, err := client.ReadTokenFile(writeFile("token-1\n")); err != nil || token != "token-1" {
				t.Errorf("ReadTokenFile() = %q, %v, expected token-1", token, err)
			}
			if _, err := client.LoadTLSConfig(writeFile(certificate)); err != nil {
				t.Error(err)
			}
			if _, err := security.LoadSecret(writeFile(strings.Repeat("a1", 32) + "\n")); err != nil {
				t.Error(err)
			}
			if _, err := security.LoadServerTLSConfig(writeFile(certificate), writeFile(key), slog.Default()); err != nil {
				t.Error(err)
			}
		})
	}
}
