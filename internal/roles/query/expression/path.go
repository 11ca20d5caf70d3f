package expression

import (
	"bytes"
	"errors"
	"slices"
	"strings"

	"github.com/parquet-go/jsonlite"

	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/stores/segment"
)

const (
	memberAttributes = "attributes"
	memberResource   = "resource"

	// nestedColumns hold the attribute lists other than those of the record and its resource.
	nestedColumns = segment.ColumnScope | segment.ColumnBody | segment.ColumnRest | segment.ColumnKind
)

var errUnknownMember = errors.New("the key starts with a dot, but the records of the signal have no such member")

// isFlatMember reports whether a flat record of signal can have the top-level member name.
func isFlatMember(signal record.Signal, name string) bool {
	members := "time attributes resource scope flags resource_schema_url resource_dropped_attributes_count entity_refs "
	switch signal {
	case record.Traces:
		members += "trace_id span_id parent_span_id trace_state name kind status status_message duration_ms end_time events links " +
			"dropped_attributes_count dropped_events_count dropped_links_count"
	case record.Logs:
		members += "trace_id span_id severity severity_number severity_text body observed_time event_name dropped_attributes_count"
	case record.Metrics:
		members += "name description unit metadata type start_time exemplars value aggregation_temporality is_monotonic count sum min max " +
			"bucket_counts explicit_bounds scale zero_count zero_threshold positive negative quantile_values"
	}
	return slices.Contains(strings.Fields(members), name)
}

// flatPath names values of the flat record: a top-level member, and the dotted path below it.
type flatPath struct {
	member, subpath string
	// quotedMember occurs in each flat record that has member.
	quotedMember []byte
}

// parseFlatPath returns nil unless path starts with a member of the flat records of signal.
func parseFlatPath(signal record.Signal, path string) *flatPath {
	member, subpath, _ := strings.Cut(path, ".")
	if !isFlatMember(signal, member) {
		return nil
	}
	return &flatPath{member: member, subpath: subpath, quotedMember: []byte(`"` + member + `":`)}
}

// isTime reports whether p, which may be nil, names a time in RFC 3339.
func (p *flatPath) isTime() bool {
	return p != nil && (p.subpath == "" && strings.HasSuffix(p.member, "time") || p.subpath == "time" && (p.member == "events" || p.member == "exemplars"))
}

// valueCollector gathers the values at one path.
type valueCollector struct {
	// isLabel makes a path the label form of the dotted keys.
	isLabel bool
	// elements is the content of an ArrayValue.
	elements   []byte
	valueCount int
}

// getValue returns the only value, or an array of all of them.
func (c *valueCollector) getValue() (record.Value, bool) {
	if c.valueCount <= 1 {
		return record.ParseValue(wire.FindPayload(c.elements, 1)), c.valueCount == 1
	}
	return record.ParseValue(wire.AppendBytes(nil, int(record.ArrayValue), c.elements)), true
}

// searchValue collects the values at path below anyValue. An array adds nothing to a path.
func (c *valueCollector) searchValue(anyValue []byte, path string) {
	switch value := record.ParseValue(anyValue); {
	case path == "":
		c.elements, c.valueCount = wire.AppendBytes(c.elements, 1, anyValue), c.valueCount+1
	case value.Kind == record.MapValue:
		c.searchList(value.Bytes(), path)
	case value.Kind == record.ArrayValue:
		for element := range wire.Fields(value.Bytes()) {
			c.searchValue(element.Payload, path)
		}
	}
}

func (c *valueCollector) searchList(keyValueList []byte, path string) {
	for field := range wire.Fields(keyValueList) {
		if field.Tag.Number() == 1 {
			c.searchKeyValue(field.Payload, path)
		}
	}
}

func (c *valueCollector) searchKeyValue(keyValue []byte, path string) {
	key, anyValue := record.SplitKeyValue(keyValue)
	if remainder, isPrefix := cutKey(path, key, c.isLabel); isPrefix {
		c.searchValue(anyValue, remainder)
	}
}

// searchMessage searches each attribute list in data, which has the type message, at any depth.
func (c *valueCollector) searchMessage(message *wire.Message, data []byte, path string) {
	record.ForEachKeyValue(message, data, func(keyValue []byte) { c.searchKeyValue(keyValue, path) })
}

// searchOtherLists searches the attribute lists of row other than its own and that of its resource.
func (c *valueCollector) searchOtherLists(row *record.Row, path string) {
	c.searchMessage(row.RestMessage(), row.Rest, path)
	c.searchValue(row.Body, path)
	c.searchMessage(row.Signal.Envelope().ScopeGroup, row.Scope, path)
}

// searchFlatRecord collects the values at path. It reads the JSON that a response has, so
// that a filter and the display cannot disagree. scratch is a reusable buffer.
func (c *valueCollector) searchFlatRecord(row *record.Row, path *flatPath, scratch *[]byte) {
	switch path.member {
	case memberAttributes, memberResource:
		list := row.Attributes
		if path.member == memberResource {
			list = record.ResourceAttributes(row.Resource)
		}
		*scratch = wire.AppendBytes((*scratch)[:0], int(record.MapValue), list)
		c.searchValue(*scratch, path.subpath)
	case fieldBody:
		if len(row.Body) > 0 {
			c.searchValue(row.Body, path.subpath)
		}
	default:
		reduced := *row
		if reduced.Attributes, reduced.Body = nil, nil; !strings.HasPrefix(path.member, memberResource) && path.member != "entity_refs" {
			reduced.Resource = nil
		}
		if *scratch = otlp.AppendFlatJSON((*scratch)[:0], &reduced); !bytes.Contains(*scratch, path.quotedMember) {
			return
		}
		flat, err := jsonlite.ParseMaxDepth(string(*scratch), 1)
		if err != nil {
			panic("AppendFlatJSON returned invalid JSON") // The text of err can quote the record.
		}
		if member := flat.Lookup(path.member); member != nil {
			c.searchValue(otlp.ConvertPlainJSON(member), path.subpath)
		}
	}
}

// hasFallback reports whether findFallback can find a value.
func (a *Accessor) hasFallback() bool { return a.path != nil || a.searchesMaps() }

// searchesMaps reports whether the key can name an entry of a map attribute.
func (a *Accessor) searchesMaps() bool {
	return a.searchesNested || a.key.Scope == ScopeLogLabel && a.key.IsLabel
}

// findFallback returns the value of the key in a row that has no such record or resource
// attribute: that in a map attribute, else in the flat record, else in any other attribute list.
// resource is that of row, or nil if its maps are known to lack the key.
func (a *Accessor) findFallback(row *record.Row, resource []byte, scratch *[]byte) (record.Value, bool) {
	name, collector := a.key.Name, valueCollector{isLabel: a.key.IsLabel}
	if a.searchesMaps() {
		if collector.searchList(row.Attributes, name); collector.valueCount == 0 {
			collector.searchList(record.ResourceAttributes(resource), name)
		}
	}
	if collector.valueCount == 0 && a.path != nil {
		if a.key.Scope == ScopeLogLabel && a.path.member == memberAttributes {
			// A label has the value of its first attribute, where a path has an array of all.
			first := Accessor{key: Key{Name: a.path.subpath, IsLabel: a.key.IsLabel}}
			if value, found := first.findInList(row.Attributes); found {
				return value, true
			}
		}
		collector.searchFlatRecord(row, a.path, scratch)
	}
	if collector.valueCount == 0 && a.searchesNested {
		collector.searchOtherLists(row, name)
	}
	return collector.getValue()
}
