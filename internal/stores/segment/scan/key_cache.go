package scan

import "github.com/torvik/tombline/internal/stores/segment/encoding"

// keyTestCache remembers a test of attribute keys for one page, whose values have few distinct ones.
type keyTestCache struct {
	// text is that of the page, and readsKey the test. nil accepts every key.
	text     []byte
	readsKey func(key []byte) bool
	slots    [16]struct {
		key    encoding.Span
		isRead bool
	}
}

// canRead reports whether the element of the attribute column at value may have a key that is read.
func (c *keyTestCache) canRead(value encoding.Span) bool {
	const attributeTag, keyTag, keyStart = 1<<3 | 2, 1<<3 | 2, 4
	element := c.text[value.Start:value.End]
	// Nearly each is one short field that starts with its key.
	if c.readsKey == nil || len(element) <= keyStart || element[0] != attributeTag || element[1] >= 0x80 || int(element[1])+2 != len(element) ||
		element[2] != keyTag || element[3] == 0 || keyStart+int(element[3]) > len(element) {
		return true
	}
	key := element[keyStart : keyStart+int(element[3])]
	slot := &c.slots[(len(key)+int(key[0])+3*int(key[len(key)-1]))%len(c.slots)]
	if string(c.text[slot.key.Start:slot.key.End]) != string(key) {
		slot.key, slot.isRead = encoding.Span{Start: value.Start + keyStart, End: value.Start + keyStart + uint32(len(key))}, c.readsKey(key)
	}
	return slot.isRead
}
