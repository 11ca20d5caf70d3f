package fanout

import (
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
)

const (
	// A shorter list costs less than the repeated request after a miss.
	minCachedListBytes = 1 << 10
	// A ShardListCache holds up to twice maxGenerationBytes, which is the lists of all nodes among 1,000.
	maxGenerationBytes = 6 << 20
)

// omittedShards stands for the Shards of one target of a request.
type omittedShards struct {
	TargetIndex int          `json:"target_index"`
	Digest      xxh3.Uint128 `json:"digest"`
}

// Abbreviate returns r with digests in place of its long lists of shards. A node gets the same
// list of about 10 KB with every query, until a window opens, expires or changes its holders.
func (r Request) Abbreviate() Request {
	for index, target := range r.Targets {
		if len(target.Shards) < minCachedListBytes {
			continue
		}
		if r.OmittedShards == nil {
			r.Targets = slices.Clone(r.Targets)
		}
		r.Targets[index].Shards, r.OmittedShards = nil, append(r.OmittedShards, omittedShards{index, xxh3.Hash128(target.Shards)})
	}
	return r
}

// ShardListCache holds the long lists of the recent requests to a node, by the digest of their
// content. So it is never stale. The zero value is ready for concurrent use.
type ShardListCache struct {
	mutex sync.Mutex
	// current replaces previous once it has maxGenerationBytes.
	current, previous map[xxh3.Uint128]ShardList
	currentBytes      int
}

// RestoreRequest reverses Request.Abbreviate, and remembers the lists that request has in full.
// If it returns false, the caller must send the request again, unabbreviated.
func (c *ShardListCache) RestoreRequest(request *Request) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, target := range request.Targets {
		if len(target.Shards) >= minCachedListBytes {
			c.addLocked(xxh3.Hash128(target.Shards), target.Shards)
		}
	}
	for _, omitted := range request.OmittedShards {
		list := c.current[omitted.Digest]
		if list == nil {
			list = c.previous[omitted.Digest]
		}
		if list == nil || omitted.TargetIndex < 0 || omitted.TargetIndex >= len(request.Targets) {
			return false
		}
		request.Targets[omitted.TargetIndex].Shards = list
		c.addLocked(omitted.Digest, list)
	}
	request.OmittedShards = nil
	return true
}

func (c *ShardListCache) addLocked(digest xxh3.Uint128, list ShardList) {
	if c.current[digest] != nil || len(list) > maxGenerationBytes {
		return
	}
	if c.current == nil || c.currentBytes+len(list) > maxGenerationBytes {
		c.current, c.previous, c.currentBytes = map[xxh3.Uint128]ShardList{}, c.current, 0
	}
	c.current[digest], c.currentBytes = slices.Clip(list), c.currentBytes+len(list)
}
