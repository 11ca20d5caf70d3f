package execute

import (
	"bytes"
	"hash/maphash"
	"slices"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/query/expression"
)

var resourceSeed = maphash.MakeSeed()

// sharedResources holds one copy of each large resource of a result, by its hash.
type sharedResources map[uint64]*sharedResource

type sharedResource struct {
	content  []byte
	hash     uint64
	rowCount int
}

// acquire returns the copy of content for one more row, and its size if it is new.
func (s sharedResources) acquire(content []byte) (_ *sharedResource, addedBytes int) {
	hash := maphash.Bytes(resourceSeed, content)
	if s[hash] == nil || !bytes.Equal(s[hash].content, content) {
		s[hash], addedBytes = &sharedResource{content: slices.Clone(content), hash: hash}, len(content)
	}
	s[hash].rowCount++
	return s[hash], addedBytes
}

// release undoes one acquire, and returns the size of resource if no row uses it any more.
func (s sharedResources) release(resource *sharedResource) (freedBytes int) {
	if resource.rowCount--; resource.rowCount > 0 {
		return 0
	}
	delete(s, resource.hash)
	return len(resource.content)
}

// GroupSharedResources makes the spans of Engine.SearchTraces that share a large resource adjacent, if
// a copy for each would exceed MaxResultBytes. OTLP and a frame then hold each resource once.
func GroupSharedResources(rows []record.Row) {
	sizeBytes := 0
	for index := range rows {
		sizeBytes += measureRow(&rows[index])
	}
	if sizeBytes > expression.MaxResultBytes {
		record.GroupByLargeResource(rows)
	}
}
