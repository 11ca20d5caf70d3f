package fanout

import (
	"slices"
	"testing"
)

func FuzzShardList(f *testing.F) {
	f.Add([]byte{0, 7, 1, 200, 1, 0, 3, 2})
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0x7f})
	f.Fuzz(func(t *testing.T, data []byte) {
		expected := slices.Collect(ShardList(data).All())
		var builder ShardListBuilder
		for _, id := range expected {
			builder.Add(id)
		}
		if actual := slices.Collect(builder.List.All()); !slices.Equal(actual, expected) {
			t.Fatalf("decoded %v, expected %v", actual, expected)
		}
	})
}
