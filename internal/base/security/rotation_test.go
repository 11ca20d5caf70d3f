package security

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/testsupport/require"
)

// listRotationSteps returns a secret before a rotation, and after each step.
func listRotationSteps(t testing.TB) []Secret {
	original := GenerateSecret()
	prepared, err := original.Prepare(GenerateSecret())
	require.NoError(t, err)
	activated, err := prepared.Activate()
	require.NoError(t, err)
	retired, err := activated.Retire()
	require.NoError(t, err)
	return []Secret{original, prepared, activated, retired}
}

func acceptsPeer(t *testing.T, local, remote Secret) bool {
	localConfig, err := local.NewPeerTLSConfig()
	require.NoError(t, err)
	remoteConfig, err := remote.NewPeerTLSConfig()
	require.NoError(t, err)
	certificate, err := x509.ParseCertificate(remoteConfig.Certificates[0].Certificate[0])
	require.NoError(t, err)
	return localConfig.VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{certificate}}) == nil
}

func TestOnlyNodesOfAdjacentStepsAcceptEachOther(t *testing.T) {
	steps := listRotationSteps(t)
	for localIndex, local := range steps {
		for remoteIndex, remote := range steps {
			expected := max(localIndex-remoteIndex, remoteIndex-localIndex) <= 1
			if actual := acceptsPeer(t, local, remote) && acceptsPeer(t, remote, local); actual != expected {
				t.Errorf("steps %d and %d connect: %t, expected %t", localIndex, remoteIndex, actual, expected)
			}
			if _, err := local.UnwrapKey(remote.WrapKey([32]byte{1})); err != nil && (expected || remoteIndex < localIndex) {
				t.Errorf("step %d cannot unwrap the key of step %d: %v", localIndex, remoteIndex, err)
			}
		}
	}
}

func TestRotationStepsAreOrderedAndIdempotent(t *testing.T) {
	steps := listRotationSteps(t)
	prepare := func(s Secret) (Secret, error) { return s.Prepare(GenerateSecret()) }
	for index, advance := range []func(Secret) (Secret, error){prepare, Secret.Activate, Secret.Retire} {
		if repeated, err := advance(steps[index+1]); err != nil || !reflect.DeepEqual(repeated, steps[index+1]) {
			t.Errorf("repeating step %d changed the secret, or failed: %v", index+1, err)
		}
		if _, err := advance(steps[(index+2)%3]); err == nil {
			t.Errorf("step %d succeeded out of order, expected an error", index+1)
		}
	}
}

func TestSecretFileRefusesMisplacedPrefixes(t *testing.T) {
	path, key := filepath.Join(t.TempDir(), "secret"), strings.Repeat("a", 64)
	for _, content := range []string{"next:K", "previous:K K", "K next:K next:K", "K next:K previous:K", "K old:K", "K next: K"} {
		require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(content, "K", key)), 0o600))
		if _, err := LoadSecret(path); err == nil || strings.Contains(err.Error(), key) {
			t.Errorf("LoadSecret(%q) = %v, expected an error without the key", content, err)
		}
	}
}

func FuzzSecretFile(f *testing.F) {
	for _, secret := range listRotationSteps(f) {
		path := filepath.Join(f.TempDir(), "secret")
		require.NoError(f, secret.WriteFile(path))
		if loaded, err := LoadSecret(path); err != nil || !reflect.DeepEqual(loaded, secret) {
			f.Fatalf("LoadSecret returned another secret, error %v", err)
		}
		content, err := os.ReadFile(path)
		require.NoError(f, err)
		f.Add(content)
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		path := filepath.Join(t.TempDir(), "secret")
		require.NoError(t, os.WriteFile(path, content, 0o600))
		secret, err := LoadSecret(path)
		if err != nil {
			return
		}
		require.NoError(t, secret.ReplaceFile(path))
		if loaded, err := LoadSecret(path); err != nil || !reflect.DeepEqual(loaded, secret) {
			t.Errorf("the rewritten file has another secret, error %v", err)
		}
	})
}
