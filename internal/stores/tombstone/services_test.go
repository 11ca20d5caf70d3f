package tombstone

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestServiceNameWithAnErasedValueInsideAWordIsHidden(t *testing.T) {
	set := openTestSet(t, newTestEnv(vfs.NewMem()))
	delta := Delta{Through: 1}
	for _, value := range []string{"77113355", "42", "ab12cd34", "Ada"} {
		digest, err := set.View().Matcher().DigestSubject("user.id", value)
		require.NoError(t, err)
		delta.Tombstones = append(delta.Tombstones, Tombstone{Sequence: 1, Digest: digest})
	}
	require.NoError(t, set.Apply(delta))
	for name, isShown := range map[string]bool{
		"rider77113355": false, "77113355app": false, "app42": false, "riderab12cd34": false, "phoneAda": false, "v277113355": false,
		"checkout": true, "app421": true, "k8s-api-v2": true,
	} {
		if shown := set.View().FindServiceName(set.View().RegisterService([]byte(name))); (shown == name) != isShown {
			t.Errorf("the name %s is shown as %q, expected it shown: %t", name, shown, isShown)
		}
	}
}

func TestServiceNameThatTheMatcherErasesIsHidden(t *testing.T) {
	set := openTestSet(t, newTestEnv(vfs.NewMem()))
	names := []string{"phone/ada%40example.com", "user_id%3Dr%2D1", `app \x22user_id\x22:\x22r\x2d1\x22`, "user_id=0x2a", "ada&#64;example.com"}
	for _, name := range names {
		if shown := set.View().FindServiceName(set.View().RegisterService([]byte(name))); shown != name {
			t.Fatalf("before the erasure, the name %s is shown as %q", name, shown)
		}
	}
	delta := Delta{Through: 1}
	for _, subject := range [][2]string{{"user.email", "ada@example.com"}, {"user.id", "r-1"}, {"user.id", "42"}} {
		digests, err := set.View().Matcher().ListTombstones(subject[0], subject[1])
		require.NoError(t, err)
		for _, digest := range digests {
			delta.Tombstones = append(delta.Tombstones, Tombstone{Sequence: 1, Digest: digest})
		}
	}
	require.NoError(t, set.Apply(delta))
	for _, name := range names {
		if shown := set.View().FindServiceName(set.View().RegisterService([]byte(name))); shown != "" {
			t.Errorf("the name %s is shown, expected it hidden", name)
		}
	}
}
