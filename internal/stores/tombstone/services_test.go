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
