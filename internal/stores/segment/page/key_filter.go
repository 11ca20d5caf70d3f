package page

import (
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/records/record"
)

const (
	// ServiceNameKey is the attribute that names the service of a resource.
	ServiceNameKey = "service.name"
)

// KeyFilter is a Bloom filter of attribute keys.
type KeyFilter [2]uint64

func newKeyFilter(key []byte) KeyFilter {
	var low, high uint64
	for hash, probe := xxh3.Hash(key), 0; probe < 3; hash, probe = hash>>7, probe+1 {
		isHigh := hash >> 6 & 1
		low, high = low|(1-isHigh)<<(hash&63), high|isHigh<<(hash&63)
	}
	return KeyFilter{low, high}
}

// KeySet is a set of attribute keys in the form that a Entry is tested against.
type KeySet struct {
	hasServiceName bool
	// filters has an element for each other key.
	filters []KeyFilter
}

// NewKeySet returns the set of keys.
func NewKeySet(keys ...string) (set KeySet) {
	for _, key := range keys {
		if key == ServiceNameKey {
			set.hasServiceName = true
		} else {
			set.filters = append(set.filters, newKeyFilter([]byte(key)))
		}
	}
	return set
}

// CanHaveAttribute reports whether a row of the page can have a record attribute with one of keys.
func (e *Entry) CanHaveAttribute(keys KeySet) bool {
	stored := e.AttributeKeys
	return keys.hasServiceName && e.Flags&FlagServiceAttribute != 0 ||
		slices.ContainsFunc(keys.filters, func(key KeyFilter) bool { return stored[0]&key[0] == key[0] && stored[1]&key[1] == key[1] })
}

// addAttributeKey records that a row of the page has a record attribute with key.
func (e *Entry) addAttributeKey(key []byte) {
	filter := newKeyFilter(key)
	e.AttributeKeys[0] |= filter[0]
	e.AttributeKeys[1] |= filter[1]
	if string(key) == ServiceNameKey || e.Signal == record.Metrics && record.HasLabelName(key, ServiceLabel) {
		e.Flags |= FlagServiceAttribute
	}
}

// NestedKeyFilter is a Bloom filter of the keys in Row.Body and Row.Rest. A key has one bit in each word.
type NestedKeyFilter [6]uint64

// FullNestedKeyFilter can contain every key.
var FullNestedKeyFilter = NestedKeyFilter(slices.Repeat([]uint64{math.MaxUint64}, len(NestedKeyFilter{})))

func (f *NestedKeyFilter) addKeyValue(keyValue []byte) {
	key, _ := record.SplitKeyValue(keyValue)
	hash := xxh3.Hash(key)
	for index := range f {
		f[index] |= 1 << (hash >> (6 * index) & 63)
	}
}

// CanContain reports whether a key with the xxh3 hash may have been added to f.
func (f *NestedKeyFilter) CanContain(hash uint64) bool {
	for index, word := range f {
		if word>>(hash>>(6*index)&63)&1 == 0 {
			return false
		}
	}
	return true
}

// ServiceLabel is the label form of service.name. The label of a resource is the text of its
// first attribute whose key has that form, which is nearly always a string under service.name.
const ServiceLabel = "service_name"
