package segment

import (
	"math/rand/v2"
	"testing"
)

func TestCacheStaysWithinItsCapacityAndDropsRemovedFiles(t *testing.T) {
	cache, files, random := lruCache{capacityBytes: 100}, []*File{{}, {}, {}}, rand.New(rand.NewPCG(1, 2))
	valuesByFile := map[*File]map[int]int{files[0]: {}, files[1]: {}, files[2]: {}}
	for step := range 5000 {
		key, sizeBytes := cacheKey{files[random.IntN(len(files))], random.IntN(8)}, random.Int64N(120)>>random.IntN(6)
		switch values := valuesByFile[key.file]; random.IntN(10) {
		case 0:
			cache.removeFile(key.file)
			clear(values)
		case 1, 2, 3:
			cache.grow(key, cache.get(key), sizeBytes)
		default:
			cache.replace(key, step, sizeBytes)
			values[key.slot] = step
		}
		entry, totalBytes := cache.oldest, int64(0)
		for range cache.entries {
			if expected, isStored := valuesByFile[entry.key.file][entry.key.slot]; !isStored || entry.value != expected || cache.entries[entry.key] != entry {
				t.Fatalf("step %d: the list has the outdated value %v", step, entry.value)
			}
			entry, totalBytes = entry.next, totalBytes+entry.sizeBytes
		}
		if entry != cache.oldest || (entry == nil) != (len(cache.entries) == 0) {
			t.Fatalf("step %d: the list does not have the %d entries of the map", step, len(cache.entries))
		}
		if totalBytes != cache.sizeBytes || totalBytes > cache.capacityBytes {
			t.Fatalf("step %d: the entries have %d bytes, expected %d and at most %d", step, totalBytes, cache.sizeBytes, cache.capacityBytes)
		}
	}
}

func TestCacheKeepsAnEntryThatIsInUse(t *testing.T) {
	cache, usedKey := lruCache{capacityBytes: 10}, cacheKey{slot: 5}
	for slot := range 100 {
		if cache.add(cacheKey{slot: slot}, slot, 1); slot >= usedKey.slot && cache.get(usedKey) == nil {
			t.Fatalf("slot %d evicted the entry in use", slot)
		}
	}
}
