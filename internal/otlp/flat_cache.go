package otlp

import (
	"encoding/binary"

	"github.com/torvik/tombline/internal/record"
)

// FlatResource is the parts of a flat record that derive from one Row.Resource.
type FlatResource struct {
	// Attributes is the member "resource", as JSON.
	Attributes  []byte
	ServiceName []byte
	details     []byte
}

// FlatCache renders each distinct resource and scope of one signal once. It grows
// without a limit. The zero value is ready for use.
type FlatCache struct {
	resources map[string]*FlatResource
	scopes    map[string][]byte
	scratch   []byte
	sizeBytes int
}

// SizeBytes returns the approximate memory of c.
func (c *FlatCache) SizeBytes() int { return c.sizeBytes }

// cacheEntryBytes approximates the memory of an entry without its key and text.
const cacheEntryBytes = 128

// RenderResource returns the rendering of resource, which must not be modified.
func (c *FlatCache) RenderResource(resource []byte) *FlatResource {
	if rendered := c.resources[string(resource)]; rendered != nil {
		return rendered
	}
	if c.resources == nil {
		c.resources, c.scopes = map[string]*FlatResource{}, map[string][]byte{}
	}
	c.scratch = AppendAttributesJSON(c.scratch[:0], record.ResourceAttributes(resource))
	attributesEnd := len(c.scratch)
	c.scratch = appendResourceDetails(c.scratch, resource)
	detailsEnd := len(c.scratch)
	c.scratch = append(c.scratch, record.ServiceName(resource)...)
	text := append([]byte(nil), c.scratch...)
	rendered := &FlatResource{Attributes: text[:attributesEnd], details: text[attributesEnd:detailsEnd], ServiceName: text[detailsEnd:]}
	c.resources[string(resource)] = rendered
	c.sizeBytes += len(resource) + len(text) + cacheEntryBytes
	return rendered
}

// AppendDetailsJSON appends an object with the members of the flat record that
// come after "resource": the second time, Row.Rest, the metric and the scope.
// resource is the result of RenderResource for row.
func (c *FlatCache) AppendDetailsJSON(dst []byte, row *record.Row, resource *FlatResource) []byte {
	key := row.Scope
	if row.Signal == record.Metrics {
		c.scratch = binary.LittleEndian.AppendUint32(append(c.scratch[:0], key...), uint32(row.Kind))
		key = c.scratch
	}
	scope := c.scopes[string(key)]
	if scope == nil {
		scope = appendScopeDetails([]byte{'{'}, row)[1:]
		c.scopes[string(key)] = scope
		c.sizeBytes += len(key) + len(scope) + cacheEntryBytes
	}
	dst = appendComma(appendRowDetails(append(dst, '{'), row))
	return append(append(append(dst, scope...), resource.details...), '}')
}
