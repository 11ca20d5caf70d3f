package record

import (
	"cmp"
	"hash/maphash"
	"slices"
)

// LargeValueBytes is the size above which rows share a resource or a scope instead of copying it.
const LargeValueBytes = 4 << 10

// valueSeeds are random, so that a sender cannot choose values whose hashes collide.
var valueSeeds = [...]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

// ValueHash identifies a value within one process, without a copy of its text.
type ValueHash [len(valueSeeds)]uint64

// HashValue returns the ValueHash of value.
func HashValue(value []byte) ValueHash {
	return ValueHash{maphash.Bytes(valueSeeds[0], value), maphash.Bytes(valueSeeds[1], value)}
}

// GroupByLargeResource sorts rows stably, so that those whose large resources have the same address are adjacent.
func GroupByLargeResource(rows []Row) {
	numbersByAddress := map[*byte]int{}
	getNumber := func(resource []byte) int {
		if len(resource) <= LargeValueBytes {
			return 0
		}
		if numbersByAddress[&resource[0]] == 0 {
			numbersByAddress[&resource[0]] = len(numbersByAddress) + 1
		}
		return numbersByAddress[&resource[0]]
	}
	for index := range rows {
		getNumber(rows[index].Resource)
	}
	if len(numbersByAddress) > 0 {
		slices.SortStableFunc(rows, func(first, second Row) int { return cmp.Compare(getNumber(first.Resource), getNumber(second.Resource)) })
	}
}
