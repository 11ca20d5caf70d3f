package countindex

import (
	"bytes"
	"slices"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// emptyServiceValue stands for a service.name without a value, which differs from an absent one.
var emptyServiceValue = []byte{0}

// getServiceValue returns the encoded AnyValue of the service.name of resource, or nil.
func getServiceValue(resource []byte) []byte {
	serviceValue, _ := findServiceValues(resource)
	return serviceValue
}

// findServiceValues returns getServiceValue, and the same for the page.ServiceLabel of resource.
func findServiceValues(resource []byte) (serviceValue, labelValue []byte) {
	for field := range wire.Fields(record.ResourceAttributes(resource)) {
		if field.Tag.Number() != 1 {
			continue
		}
		key, value := record.SplitKeyValue(field.Payload)
		if len(value) == 0 {
			value = emptyServiceValue
		}
		isServiceName := string(key) == page.ServiceNameKey
		if labelValue == nil && (isServiceName || record.HasLabelName(key, page.ServiceLabel)) {
			labelValue = value
		}
		if isServiceName {
			return value, labelValue
		}
	}
	return nil, labelValue
}

// encodeServiceName returns the result of getServiceValue for a service.name that is the string name.
func encodeServiceName(name string) []byte {
	return wire.AppendBytes(nil, int(record.StringValue), name)
}

// EncodeServiceResource returns a new resource for which getServiceValue returns value.
func EncodeServiceResource(value []byte) []byte { return appendServiceResource(nil, value) }

// serviceResourceOverheadBytes bounds what appendServiceResource adds to a value.
const serviceResourceOverheadBytes = 32

func appendServiceResource(dst, value []byte) []byte {
	if len(value) == 0 {
		return dst
	}
	resource, outer := wire.BeginField(slices.Grow(dst, len(value)+serviceResourceOverheadBytes), 1, 0)
	resource, attribute := wire.BeginField(resource, 1, 0)
	resource = wire.AppendBytes(wire.AppendBytes(resource, 1, page.ServiceNameKey), 2, value)
	return wire.EndField(wire.EndField(resource, attribute), outer)
}

func appendServiceBlock(c *encoding.ColumnCodec, dst, text []byte, spans []encoding.Span) []byte {
	start := len(dst)
	dst = c.AppendStrings(frame.Begin(dst, frame.KindServices), text, spans)
	frame.End(dst[start:])
	return dst
}

// findLabelExceptions takes the results of findServiceValues.
func findLabelExceptions(serviceValue, labelValue []byte) segment.LabelExceptions {
	switch {
	case labelValue == nil:
		return 0
	case serviceValue == nil:
		return segment.ExceptionOnlyLabel
	case bytes.Equal(serviceValue, labelValue) && (serviceValue[0] == page.StringValueTag || bytes.Equal(serviceValue, emptyServiceValue)):
		return 0
	}
	return segment.ExceptionOtherValue
}

// listServiceValues returns the results of getServiceValue that Selection.ServiceNames selects.
func listServiceValues(names []string) (values [][]byte) {
	for _, name := range names {
		if values = append(values, encodeServiceName(name)); name == "" {
			values = append(values, nil, emptyServiceValue)
		}
	}
	return values
}
