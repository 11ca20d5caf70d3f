package expression

import (
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
)

// testRecordSources evaluates the positive operator of a key of ScopeTag on each value of row outside its resource.
func (c *Condition) testRecordSources(row *record.Row, scratch *[]byte) bool {
	var collector valueCollector
	if collector.searchList(row.Attributes, c.key.Name); c.path != nil {
		collector.searchFlatRecord(row, c.path, scratch)
	}
	if c.searchesNested {
		collector.searchOtherLists(row, c.key.Name)
	}
	return c.testEach(&collector, scratch)
}

// testResourceSources is testRecordSources for resource.
func (c *Condition) testResourceSources(resource []byte, scratch *[]byte) resourceResult {
	var collector valueCollector
	collector.searchList(record.ResourceAttributes(resource), c.key.Name)
	isMatch := c.testEach(&collector, scratch)
	return resourceResult{isMatch: isMatch, needsFallback: !isMatch, needsOnlyNested: c.searchesNested && c.path == nil}
}

// testEach reports whether a value of collector passes the positive operator. An array also does by its text.
func (c *Condition) testEach(collector *valueCollector, scratch *[]byte) bool {
	for element := range wire.Fields(collector.elements) {
		value := record.ParseValue(element.Payload)
		if c.testValue(value, true, scratch) {
			return true
		}
		if value.Kind == record.ArrayValue {
			if *scratch = AppendText((*scratch)[:0], value); c.testText(*scratch) {
				return true
			}
		}
	}
	return false
}
