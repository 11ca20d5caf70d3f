package otlp

import (
	"bytes"
	"strings"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
)

// envelopeLevel describes one of the messages around the records.
type envelopeLevel struct {
	// children is the field that leads to the records. A Metric has one for each type; this is the first.
	children *wire.Descriptor
	// retired has the fields under their names from before OTLP 0.19.
	retired wire.Message
}

var envelopeLevels = func() map[*wire.Message]*envelopeLevel {
	levels := map[*wire.Message]*envelopeLevel{wire.Metric: {children: gaugeField}}
	for _, field := range wire.Metric.Fields {
		if field.Label == wire.Oneof {
			levels[field.Message] = &envelopeLevel{children: field.Message.FindDescriptor(dataPointsNumber)}
		}
	}
	for _, signal := range record.Signals {
		envelope := signal.Envelope()
		resourceLevel := &envelopeLevel{children: envelope.ResourceGroup.FindDescriptor(childrenNumber)}
		scopeLevel := &envelopeLevel{children: envelope.ScopeGroup.FindDescriptor(childrenNumber)}
		scopeGroups, scope, records := renameScopeField(*resourceLevel.children), renameScopeField(envelope.ScopeGroup.Fields[0]), *scopeLevel.children
		scopeGroups.Number = retiredChildrenNumber
		resourceLevel.retired.Fields, scopeLevel.retired.Fields = []wire.Descriptor{scopeGroups}, []wire.Descriptor{scope}
		if signal == record.Logs {
			records.Name, records.JSONName = "logs", "logs"
			scopeLevel.retired.Fields = append(scopeLevel.retired.Fields, records)
		}
		levels[envelope.Request] = &envelopeLevel{children: envelope.Request.FindDescriptor(resourceGroupsNumber)}
		levels[envelope.ResourceGroup], levels[envelope.ScopeGroup] = resourceLevel, scopeLevel
	}
	return levels
}()

// renameScopeField returns field under its name from when a scope was an instrumentation library.
func renameScopeField(field wire.Descriptor) wire.Descriptor {
	field.Name = strings.Replace(field.Name, "scope", "instrumentation_library", 1)
	field.JSONName = strings.Replace(field.JSONName, "scope", "instrumentationLibrary", 1)
	return field
}

// convertEnvelope converts a record or a message around records. OTLP requires unknown fields to be
// ignored, but one that stands where the records should be is reported, because ignoring it loses them.
func (c *converter) convertEnvelope(message *wire.Message) {
	level := envelopeLevels[message]
	if level == nil {
		defectCount := c.defectCount
		c.convertObject(message, 0)
		c.hasIntactRecord = c.hasIntactRecord || c.defectCount == defectCount
		c.recordCount++
		return
	}
	isRequest := c.offset == 0
	var hasChildren, hasUnknownContent bool
	var otherSignal record.Signal
	for c.offset++; c.hasElement('}'); {
		name := c.readText()
		descriptor := findDescriptorByName(message, name)
		if descriptor == nil {
			descriptor = findDescriptorByName(&level.retired, name)
		}
		switch first := c.peekToken(); {
		case descriptor == nil:
			value, isComposite := c.readValue(), first == '[' || first == '{'
			hasMembers := isComposite && bytes.IndexByte(value, ':') >= 0
			hasUnknownContent = hasUnknownContent || hasMembers || isRequest && first == '"'
			if signal := findSignalByRequestField(name); signal != 0 && isRequest && hasMembers {
				otherSignal = signal
			}
		case descriptor.Message == level.children.Message || descriptor.Label == wire.Oneof:
			hasChildren = true
			// A metric type without points must not override another.
			start, recordCount := len(c.output), c.recordCount
			if c.convertChildren(descriptor); descriptor.Label == wire.Oneof && c.recordCount == recordCount {
				c.output = c.output[:start]
			}
		default:
			c.convertMember(descriptor, 0)
		}
	}
	c.offset++
	if otherSignal != 0 || hasUnknownContent && !hasChildren {
		if c.defectCount++; c.firstDefect == nil {
			c.firstDefect = c.newUnreadRecordsError(level, otherSignal)
		}
		c.appendUnreadRecord(level.children, 0)
	}
}

// findSignalByRequestField returns the signal whose request has a field with name, or 0.
func findSignalByRequestField(name []byte) record.Signal {
	for _, signal := range record.Signals {
		if findDescriptorByName(signal.Envelope().Request, name) != nil {
			return signal
		}
	}
	return 0
}

func (c *converter) newUnreadRecordsError(level *envelopeLevel, otherSignal record.Signal) error {
	if otherSignal != 0 {
		return status.Errorf(status.InvalidArgument, "invalid OTLP JSON: the request holds %[1]s, expected %[2]s: send it to /v1/%[1]s", otherSignal, level.children.JSONName)
	}
	expectedName := level.children.JSONName
	if level.children == gaugeField {
		expectedName = "gauge, sum, histogram, exponentialHistogram or summary"
	}
	return status.Errorf(status.InvalidArgument, "invalid OTLP JSON: the object that ends at byte %d has its content in an unknown field, expected %s", c.offset, expectedName)
}

// appendUnreadRecord appends the field descriptor with one record, which Parse rejects for defect.
func (c *converter) appendUnreadRecord(descriptor *wire.Descriptor, defect uint64) {
	field := c.beginMessage(descriptor)
	if level := envelopeLevels[descriptor.Message]; level != nil {
		c.appendUnreadRecord(level.children, defect)
	} else {
		c.output = wire.AppendScalar(c.output, defectNumber, wire.Varint, defect)
		c.recordCount++
	}
	c.output = wire.EndField(c.output, field)
}

// convertChildren converts the value of a field that leads to records.
func (c *converter) convertChildren(descriptor *wire.Descriptor) {
	switch first := c.peekToken(); {
	case first == 'n' || descriptor.Label != wire.Repeated:
		c.convertChild(descriptor)
	case first == '[':
		for c.offset++; c.hasElement(']'); {
			c.convertChild(descriptor)
		}
		c.offset++
	case !isEmptyCollection(c.readValue()):
		c.rejectChild(descriptor)
	}
}

func (c *converter) convertChild(descriptor *wire.Descriptor) {
	switch isRecord := envelopeLevels[descriptor.Message] == nil; c.peekToken() {
	case 'n':
		c.skipValue()
	case '{':
		field := c.beginMessage(descriptor)
		c.convertEnvelope(descriptor.Message)
		c.output = wire.EndField(c.output, field)
	default:
		if !isEmptyCollection(c.readValue()) || isRecord {
			c.rejectChild(descriptor)
		}
	}
}

// rejectChild counts a value of the wrong type in the field descriptor as one rejected record.
func (c *converter) rejectChild(descriptor *wire.Descriptor) {
	c.countTypeDefect(descriptor)
	c.appendUnreadRecord(descriptor, envelopeDefect)
}

// isEmptyCollection reports whether value is {} or []. Lua and PHP write one for the other.
func isEmptyCollection(value []byte) bool {
	return (value[0] == '{' || value[0] == '[') && len(bytes.TrimSpace(value[1:])) == 1
}
