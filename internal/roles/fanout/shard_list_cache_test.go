package fanout

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestRestoredRequestEqualsTheOriginalWithinTheMemoryLimit(t *testing.T) {
	random, lists := rand.New(rand.NewPCG(1, 2)), []ShardList{nil, {0, 2, 1}}
	for index := range 60 {
		list := bytes.Repeat([]byte{1}, minCachedListBytes<<(index%10))
		list[len(list)-1] = byte(index)
		lists = append(lists, list)
	}
	var cache ShardListCache
	restore := func(sent Request) (received Request, isRestored bool) {
		encoded, err := json.Marshal(sent)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(encoded, &received))
		return received, cache.RestoreRequest(&received)
	}
	missCount := 0
	for step := range 150 {
		var original Request
		for range 1 + random.IntN(3) {
			original.Targets = append(original.Targets, Target{Shards: lists[random.IntN(len(lists))], After: logpos.Offset(step)})
		}
		if step%50 == 49 {
			cache.RestoreRequest(&Request{Targets: []Target{{Shards: make(ShardList, maxGenerationBytes-step)}}})
		}
		if received, isRestored := restore(original.Abbreviate()); !isRestored {
			missCount++
			restore(original)
		} else if !reflect.DeepEqual(received.Targets, original.Targets) {
			t.Fatalf("step %d restores other targets", step)
		}
		if _, isRestored := restore(original.Abbreviate()); !isRestored || cache.currentBytes > maxGenerationBytes {
			t.Fatalf("step %d: a repeated request is restored: %t, with %d cached bytes", step, isRestored, cache.currentBytes)
		}
	}
	if missCount == 0 || missCount == 150 {
		t.Errorf("%d of 150 requests were unknown, expected some", missCount)
	}
}
