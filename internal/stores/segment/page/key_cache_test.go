package page

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
)

func TestKeyCacheAddsEveryKey(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	var cache keyCache
	for range 3000 {
		var attributes encoding.StringList
		var expected, actual Entry
		stem := bytes.Repeat([]byte("k"), random.IntN(maxKeyPrefixBytes))
		for range 6 {
			key := append(slices.Clip(stem), []byte("ab\x00")[random.IntN(3):]...)
			parts := [][]byte{wire.AppendBytes(nil, 1, key), wire.AppendBytes(nil, 2, make([]byte, random.IntN(100)))}
			if random.IntN(4) == 0 {
				slices.Reverse(parts)
			}
			attributes.Add(wire.AppendBytes(nil, 1, bytes.Join(parts, nil)))
			expected.addAttributeKey(key)
		}
		if cache.addKeys(&actual, &attributes); actual != expected {
			t.Fatalf("attributes %q have the filter %x, expected %x", attributes.Text, actual.AttributeKeys, expected.AttributeKeys)
		}
	}
}
