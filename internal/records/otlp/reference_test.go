package otlp_test

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"go.opentelemetry.io/collector/pdata/plog/plogotlp"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"
	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"
	logspb "go.opentelemetry.io/proto/otlp/logs/v1"
	metricspb "go.opentelemetry.io/proto/otlp/metrics/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/torvik/tombline/internal/records/record"
)

// This file uses pdata and the official descriptors, and nothing of package
// wire, so a field that is missing from its tables fails a test.

type pdataRequest interface {
	UnmarshalProto([]byte) error
	MarshalProto() ([]byte, error)
	UnmarshalJSON([]byte) error
	MarshalJSON() ([]byte, error)
}

func newPdataRequest(signal record.Signal) pdataRequest {
	switch signal {
	case record.Traces:
		return ptraceotlp.NewExportRequest()
	case record.Logs:
		return plogotlp.NewExportRequest()
	}
	return pmetricotlp.NewExportRequest()
}

func getRequestDescriptor(signal record.Signal) protoreflect.MessageDescriptor {
	switch signal {
	case record.Traces:
		return (&tracepb.TracesData{}).ProtoReflect().Descriptor()
	case record.Logs:
		return (&logspb.LogsData{}).ProtoReflect().Descriptor()
	}
	return (&metricspb.MetricsData{}).ProtoReflect().Descriptor()
}

// describeProto returns the records of body as pdata decodes them.
func describeProto(signal record.Signal, body []byte) ([]string, error) {
	request := newPdataRequest(signal)
	if err := request.UnmarshalProto(body); err != nil {
		return nil, err
	}
	return describeRequest(signal, request)
}

// describeJSON is describeProto for OTLP JSON.
func describeJSON(signal record.Signal, body []byte) ([]string, error) {
	request := newPdataRequest(signal)
	if err := request.UnmarshalJSON(body); err != nil {
		return nil, err
	}
	return describeRequest(signal, request)
}

func describeRequest(signal record.Signal, request pdataRequest) ([]string, error) {
	body, err := request.MarshalProto()
	_, records := describeMessage(getRequestDescriptor(signal), body)
	return records, err
}

func isRecord(message protoreflect.MessageDescriptor) bool {
	return message.Name() == "Span" || message.Name() == "LogRecord" || strings.HasSuffix(string(message.Name()), "DataPoint")
}

func isEnvelope(message protoreflect.MessageDescriptor) bool {
	return slices.Contains(strings.Fields(`ResourceSpans ScopeSpans ResourceLogs ScopeLogs ResourceMetrics ScopeMetrics
		Metric Gauge Sum Histogram ExponentialHistogram Summary`), string(message.Name()))
}

// describeMessage returns the fields of data that are not at their default,
// and each record below it with all that the record inherits.
func describeMessage(message protoreflect.MessageDescriptor, data []byte) (description string, records []string) {
	var values [17][]string
	for len(data) > 0 {
		number, wireType, tagSize := protowire.ConsumeTag(data)
		value := data[tagSize : tagSize+protowire.ConsumeFieldValue(number, wireType, data[tagSize:])]
		data = data[tagSize+len(value):]
		if wireType == protowire.BytesType {
			value, _ = protowire.ConsumeBytes(value)
		}
		field := message.Fields().ByNumber(number)
		if field == nil || strings.HasSuffix(string(field.Name()), "_strindex") {
			continue
		}
		text := fmt.Sprintf("%q", value)
		isDefault := len(value) == 0 || len(bytes.Trim(value, "\x00")) == 0 && (wireType != protowire.BytesType || isID(field))
		if child := field.Message(); child != nil {
			var childRecords []string
			if text, childRecords = describeMessage(child, value); isRecord(child) {
				childRecords = []string{text}
			}
			for _, childRecord := range childRecords {
				records = append(records, string(field.Name())+childRecord)
			}
			if isDefault = text == "{}"; isRecord(child) || isEnvelope(child) {
				continue
			}
		}
		if !isDefault || field.IsList() || field.ContainingOneof() != nil {
			values[number] = append(values[number], string(field.Name())+":"+text)
		}
	}
	description = "{" + strings.Join(slices.Concat(values[:]...), " ") + "}"
	for index := range records {
		records[index] = description + records[index]
	}
	return description, records
}

func isID(field protoreflect.FieldDescriptor) bool {
	return strings.HasSuffix(string(field.Name()), "_id")
}

func isPackedFixed(field protoreflect.FieldDescriptor) bool {
	return field.IsPacked() && field.Kind() != protoreflect.Uint64Kind
}

// hiddenText is in each unknown field of a generated request.
const hiddenText = "HIDDEN"

// generator writes random requests that use every field of the official descriptors, in random order.
type generator struct {
	random *rand.Rand
	// isIrregular adds unknown and duplicate fields, long varints and unpacked numbers.
	isIrregular bool
	// fitsJSON leaves out invalid UTF-8, NaN payloads and negative zero.
	fitsJSON bool
}

func (g *generator) isDrawn(oneIn int) bool { return g.isIrregular && g.random.IntN(oneIn) == 0 }

func pick[Value any](random *rand.Rand, values ...Value) Value {
	return values[random.IntN(len(values))]
}

func (g *generator) generateMessage(message protoreflect.MessageDescriptor, depth int) []byte {
	var fields [][]byte
	for index := range message.Fields().Len() {
		field := message.Fields().Get(index)
		count := min(g.random.IntN(4), 1)
		if oneof := field.ContainingOneof(); oneof != nil && !oneof.IsSynthetic() {
			count = 0
			if index == oneof.Fields().Get(0).Index() {
				field, count = oneof.Fields().Get(g.random.IntN(oneof.Fields().Len())), 1
			}
		} else if field.IsList() && !field.IsPacked() {
			count = pick(g.random, 0, 1, 1, 2, 2)
		}
		if g.isDrawn(30) && !isPackedFixed(field) {
			count++
		}
		if depth > 12 || !g.isIrregular && strings.HasSuffix(string(field.Name()), "_strindex") {
			continue
		}
		for range count {
			fields = append(fields, g.generateField(field, depth))
		}
	}
	if g.isDrawn(20) {
		unknown := protowire.AppendString(protowire.AppendTag(nil, pick[protowire.Number](g.random, 17, 99, 5000), protowire.BytesType), hiddenText)
		fields = append(fields, unknown)
	}
	g.random.Shuffle(len(fields), func(first, second int) { fields[first], fields[second] = fields[second], fields[first] })
	return slices.Concat(fields...)
}

func (g *generator) generateField(field protoreflect.FieldDescriptor, depth int) []byte {
	var payload []byte
	switch {
	case field.Message() != nil:
		payload = g.generateMessage(field.Message(), depth+1)
	case isID(field):
		length := 8
		if field.Name() == "trace_id" {
			length = 16
		}
		payload = bytes.Repeat([]byte{byte(g.random.IntN(4) * 85)}, pick(g.random, length, length, length, 0))
	case field.Kind() == protoreflect.StringKind || field.Kind() == protoreflect.BytesKind:
		payload = []byte(pick(g.random, "", "a", "a", "key", "é\"\\\n\x01<", strings.Repeat("long", 40)))
		if !g.fitsJSON && g.random.IntN(10) == 0 {
			payload = append(payload, 0xff)
		}
	case field.IsPacked() && !g.isDrawn(3):
		for range g.random.IntN(4) {
			payload, _ = g.appendScalar(payload, field)
		}
	default:
		value, wireType := g.appendScalar(nil, field)
		return append(g.appendVarint(nil, protowire.EncodeTag(field.Number(), wireType)), value...)
	}
	tag := g.appendVarint(nil, protowire.EncodeTag(field.Number(), protowire.BytesType))
	return append(g.appendVarint(tag, uint64(len(payload))), payload...)
}

func (g *generator) appendScalar(dst []byte, field protoreflect.FieldDescriptor) ([]byte, protowire.Type) {
	value := pick(g.random, 0, 1, 2, 300, 18e17, 18e17, math.MaxUint64, g.random.Uint64())
	switch field.Kind() {
	case protoreflect.DoubleKind:
		if g.fitsJSON || g.random.IntN(2) == 0 {
			value = math.Float64bits(pick(g.random, 0, 1.5, -1e-9, 1e300, math.NaN(), math.Inf(1), math.Inf(-1)))
		}
		return protowire.AppendFixed64(dst, value), protowire.Fixed64Type
	case protoreflect.Fixed64Kind, protoreflect.Sfixed64Kind:
		return protowire.AppendFixed64(dst, value), protowire.Fixed64Type
	case protoreflect.Fixed32Kind:
		return protowire.AppendFixed32(dst, uint32(value)), protowire.Fixed32Type
	case protoreflect.Sint32Kind:
		value = uint64(uint32(value))
	case protoreflect.Int64Kind, protoreflect.Uint64Kind:
	default:
		if !g.isIrregular {
			value %= 2
		}
	}
	return g.appendVarint(dst, value), protowire.VarintType
}

func (g *generator) appendVarint(dst []byte, value uint64) []byte {
	dst = protowire.AppendVarint(dst, value)
	if value < 1<<56 && g.isDrawn(100) {
		dst[len(dst)-1] |= 0x80
		dst = append(dst, 0)
	}
	return dst
}

// forEachGeneratedRequest visits count requests of each signal.
func forEachGeneratedRequest(g generator, count int, visit func(signal record.Signal, body []byte)) {
	g.random = rand.New(rand.NewPCG(1, 2))
	for range count {
		for _, signal := range record.Signals {
			visit(signal, g.generateMessage(getRequestDescriptor(signal), 0))
		}
	}
}

// isComparable reports whether data is valid protobuf that pdata decodes as the
// protobuf specification says. pdata accepts a varint or a tag that overflows,
// keeps bit 32 of a sint32, leaves a group after its first field, and lets a
// packed field of fixed-width numbers replace its earlier occurrences. It ignores the
// reserved field by which ConvertJSON marks a defect.
func isComparable(message protoreflect.MessageDescriptor, data []byte) bool {
	isSeen := map[protowire.Number]bool{}
	for len(data) > 0 {
		number, wireType, size := protowire.ConsumeField(data)
		if size < 0 || number > protowire.MaxValidNumber || number == protowire.LastReservedNumber || wireType == protowire.StartGroupType {
			return false
		}
		_, _, tagSize := protowire.ConsumeTag(data)
		payload, _ := protowire.ConsumeBytes(data[tagSize:size])
		scalar, _ := protowire.ConsumeVarint(data[tagSize:size])
		data = data[size:]
		if number == 1000 && strings.HasPrefix(string(message.Name()), "Resource") {
			number = 2 // The retired field has the layout of its successor.
		}
		field := message.Fields().ByNumber(number)
		if field != nil && field.Kind() == protoreflect.Sint32Kind && scalar > math.MaxUint32 {
			return false
		}
		if field != nil && isPackedFixed(field) && isSeen[number] && wireType == protowire.BytesType {
			return false
		}
		if isSeen[number] = true; field == nil || wireType != protowire.BytesType {
			continue
		}
		if field.Message() != nil && !isComparable(field.Message(), payload) {
			return false
		}
		for field.IsPacked() && len(payload) > 0 {
			elementType := protowire.Fixed64Type
			if field.Kind() == protoreflect.Uint64Kind {
				elementType = protowire.VarintType
			}
			elementSize := protowire.ConsumeFieldValue(number, elementType, payload)
			if elementSize < 0 {
				return false
			}
			payload = payload[elementSize:]
		}
	}
	return true
}
