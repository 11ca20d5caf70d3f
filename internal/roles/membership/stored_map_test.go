package membership

import (
	"reflect"
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func FuzzStoredMap(f *testing.F) {
	expected := &cluster.Map{Version: 9, ProvisionalVersion: 7, Nodes: []cluster.Node{{ID: 1, Name: "n1"}}, Partitions: []cluster.Partition{{Version: 3}}}
	encoded, err := encodeStoredMap(expected)
	require.NoError(f, err)
	if decoded, err := decodeStoredMap(encoded); err != nil || !reflect.DeepEqual(decoded, expected) {
		f.Fatalf("decodeStoredMap() = %+v, %v, expected %+v", decoded, err, expected)
	}
	f.Add(encoded)
	f.Add(encoded[:len(encoded)-1])
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := decodeStoredMap(data); err == nil && !reflect.DeepEqual(decoded, expected) {
			t.Fatalf("a changed file decodes to %+v", decoded)
		}
	})
}
