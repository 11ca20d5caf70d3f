package verify

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"strings"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/loadtools/workload"
)

// SubjectKey is the key of the riders that a Recorder sends and erases.
const SubjectKey = "user.id"

const (
	recordKey = "verify.record"
	batchKey  = "verify.batch"
	// batchTimeStep is the difference between the event times of consecutive batches.
	batchTimeStep = 10 * time.Millisecond
	// controlInterval: a subject whose index is a multiple of it is never erased.
	controlInterval = 4
	// A subject whose index has sessionRemainder modulo sessionInterval is a session, and any other a rider.
	sessionInterval, sessionRemainder = 8, 5
	sessionKey                        = "session.id"
	// malformedDepth exceeds the limit on nested values.
	malformedDepth = 70
	// unboundedBatch is the Selector.EndBatch of a read that has no batch filter.
	unboundedBatch = math.MaxInt32
)

const (
	signalTraces  = "traces"
	signalLogs    = "logs"
	signalMetrics = "metrics"
)

var signals = []string{signalTraces, signalLogs, signalMetrics}

func getSubjectKey(subjectIndex int) string {
	if subjectIndex%sessionInterval == sessionRemainder {
		return sessionKey
	}
	return SubjectKey
}

func newSubject(name string, subjectIndex int) client.Subject {
	return client.Subject{Key: getSubjectKey(subjectIndex), Value: formatSubject(name, subjectIndex)}
}

// ParseSubject returns the subject of the erasure with the reference text, if a Recorder has filed it.
func ParseSubject(text string) (subject client.Subject, ok bool) {
	parsed, ok := parseReference(text)
	return newSubject(parsed.name, parsed.subjectIndex), ok
}

// formatSubject gives every third subject enough digits to match without a key, whatever name is.
func formatSubject(name string, subjectIndex int) string {
	if subjectIndex%3 == 1 {
		return fmt.Sprintf("rider-%s-%04d-x", name, subjectIndex)
	}
	return fmt.Sprintf("rider-%s-%d-x", name, subjectIndex)
}

// reference is the content of an erasure's reference, from which any machine can derive the subject.
type reference struct {
	name         string
	subjectIndex int
	// lateAliasIndex is the index of the subject's alias with Config.HasLateAliases, and otherwise noLateAlias.
	lateAliasIndex int
}

const noLateAlias = -1

func (r *Recorder) formatReference(subjectIndex int) string {
	text := fmt.Sprintf("verify/%s/%d", r.config.Name, subjectIndex)
	if r.config.HasLateAliases {
		text += fmt.Sprintf("/%d", subjectIndex/r.config.SubjectsPerAlias)
	}
	return text
}

func parseReference(text string) (parsed reference, ok bool) {
	parsed.lateAliasIndex = noLateAlias
	// The last field is optional, so fieldCount decides and not the error.
	fieldCount, _ := fmt.Sscanf(strings.ReplaceAll(text, "/", " "), "verify %s %d %d", &parsed.name, &parsed.subjectIndex, &parsed.lateAliasIndex)
	return parsed, fieldCount >= 2
}

// getEventTime returns the time of a record relative to History.Epoch. Times tie
// within and between batches, and every 16th batch is a replay of six hours ago.
func getEventTime(id RecordID) time.Duration {
	eventTime := time.Duration(id.batchIndex()&^3)*batchTimeStep + time.Duration(id.ordinal()/8)
	if id.batchIndex()%16 == 15 {
		eventTime -= 6 * time.Hour
	}
	return eventTime
}

// hasErrorStatus reports whether record id, if it is a span, has the status error.
func hasErrorStatus(id RecordID) bool { return id%5 == 0 }

func (s *Selector) matches(id RecordID, batch *Batch) bool {
	eventTime, context := getEventTime(id), batch.getContext(id.ordinal())
	return batch.Signal == s.Signal && s.FirstBatch <= id.batchIndex() && id.batchIndex() < s.EndBatch &&
		(s.Subject == noSubject || s.Subject == batch.Subjects[id.ordinal()] || s.Subject == context.Session && context.Session != 0) &&
		(s.Trace == 0 || s.Trace == context.Trace) && (!s.IsErrorOnly || hasErrorStatus(id)) &&
		(s.StartTime == s.EndTime || s.StartTime <= eventTime && eventTime < s.EndTime)
}

func (r *Recorder) getServiceName() string { return "verify-" + r.config.Name }

func (r *Recorder) getDriverKey() string { return "verify_" + r.config.Name + "_driver" }

func (r *Recorder) getTraceID(trace int) pcommon.TraceID { return DeriveTraceID(r.config.Name, trace) }

// DeriveTraceID returns the ID of Context.Trace in the history of the Recorder with name.
func DeriveTraceID(name string, trace int) [16]byte {
	if trace == 0 {
		return [16]byte{}
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%s/%d", name, trace))
	return [16]byte(digest[:16])
}

func (r *Recorder) newSelection(s *Selector) client.Selection {
	selection := client.Selection{Signal: s.Signal}
	filter := client.Filter{Key: "service.name", Op: "eq", Value: r.getServiceName()}
	if s.Subject != noSubject {
		filter = client.Filter{Key: getSubjectKey(s.Subject), Op: "eq", Value: formatSubject(r.config.Name, s.Subject)}
	}
	selection.Filters = append(selection.Filters, filter)
	if s.EndBatch != unboundedBatch {
		selection.Filters = append(selection.Filters,
			client.Filter{Key: batchKey, Op: "ge", Value: s.FirstBatch}, client.Filter{Key: batchKey, Op: "lt", Value: s.EndBatch})
	}
	if s.IsErrorOnly {
		selection.Filters = append(selection.Filters, client.Filter{Key: "status", Op: "eq", Value: "error"})
	}
	if s.StartTime != s.EndTime {
		selection.Start, selection.End = r.epoch.Add(s.StartTime), r.epoch.Add(s.EndTime)
	}
	return selection
}

// encodeBatch returns the same OTLP request for the same arguments. Every fifth batch is JSON.
func (r *Recorder) encodeBatch(batchIndex int, batch Batch) (body []byte, contentType string, err error) {
	traces, logs, metrics := ptrace.NewTraces(), plog.NewLogs(), pmetric.NewMetrics()
	for ordinal, subjectIndex := range batch.Subjects {
		id, context := newRecordID(batchIndex, ordinal), batch.getContext(ordinal)
		spanID := pcommon.SpanID(binary.BigEndian.AppendUint64(nil, uint64(id)+1))
		timestamp := pcommon.NewTimestampFromTime(r.epoch.Add(getEventTime(id)))
		var resource, attributes pcommon.Map
		switch batch.Signal {
		case signalTraces:
			resourceSpans := traces.ResourceSpans().AppendEmpty()
			span := resourceSpans.ScopeSpans().AppendEmpty().Spans().AppendEmpty()
			span.SetTraceID(r.getTraceID(context.Trace))
			span.SetSpanID(spanID)
			if context.ReferencedTrace != 0 {
				link := span.Links().AppendEmpty()
				link.SetTraceID(r.getTraceID(context.ReferencedTrace))
				link.SetSpanID(spanID)
			}
			span.SetName("verify")
			span.SetStartTimestamp(timestamp)
			span.SetEndTimestamp(timestamp + 1000)
			if hasErrorStatus(id) {
				span.Status().SetCode(ptrace.StatusCodeError)
			}
			resource, attributes = resourceSpans.Resource().Attributes(), span.Attributes()
		case signalLogs:
			resourceLogs := logs.ResourceLogs().AppendEmpty()
			logRecord := resourceLogs.ScopeLogs().AppendEmpty().LogRecords().AppendEmpty()
			logRecord.SetTimestamp(timestamp)
			logRecord.SetTraceID(r.getTraceID(context.Trace))
			logRecord.Body().SetStr("verify")
			resource, attributes = resourceLogs.Resource().Attributes(), logRecord.Attributes()
		default:
			resourceMetrics := metrics.ResourceMetrics().AppendEmpty()
			metric := resourceMetrics.ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
			metric.SetName("verify")
			point := metric.SetEmptyGauge().DataPoints().AppendEmpty()
			point.SetTimestamp(timestamp)
			point.SetIntValue(int64(id))
			if context.ReferencedTrace != 0 {
				exemplar := point.Exemplars().AppendEmpty()
				exemplar.SetIntValue(1)
				exemplar.SetTraceID(r.getTraceID(context.ReferencedTrace))
			}
			resource, attributes = resourceMetrics.Resource().Attributes(), point.Attributes()
		}
		resource.PutStr("service.name", r.getServiceName())
		attributes.PutInt(batchKey, int64(batchIndex))
		attributes.PutInt(recordKey, int64(id))
		if context.IsKeyless {
			attributes.PutStr("note", "charged "+formatSubject(r.config.Name, subjectIndex))
		} else if context.IsMention {
			attributes.PutStr("note", "invitation for user: Patron(id="+formatSubject(r.config.Name, subjectIndex)+")")
		} else if subjectIndex != noSubject {
			r.putSubject(resource, attributes, id, subjectIndex)
		}
		putNonPersonValue(resource, attributes, id)
		if context.Session != 0 {
			attributes.PutStr(sessionKey, formatSubject(r.config.Name, context.Session))
		}
		if context.HasDriver {
			attributes.PutStr(r.getDriverKey(), "driver")
		}
		for depth := 0; context.IsMalformed && depth < malformedDepth; depth++ {
			attributes = attributes.PutEmptyMap("nested")
		}
	}
	isJSON := batchIndex%5 == 4
	switch {
	case batch.Signal == signalTraces && isJSON:
		body, err = new(ptrace.JSONMarshaler).MarshalTraces(traces)
	case batch.Signal == signalTraces:
		body, err = new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	case batch.Signal == signalLogs && isJSON:
		body, err = new(plog.JSONMarshaler).MarshalLogs(logs)
	case batch.Signal == signalLogs:
		body, err = new(plog.ProtoMarshaler).MarshalLogs(logs)
	case isJSON:
		body, err = new(pmetric.JSONMarshaler).MarshalMetrics(metrics)
	default:
		body, err = new(pmetric.ProtoMarshaler).MarshalMetrics(metrics)
	}
	if isJSON {
		return body, jsonContentType, err
	}
	return body, "application/x-protobuf", err
}

// putNonPersonValue gives about half of the records a placeholder, an expression or the account of a process. None of those may keep a linked record.
func putNonPersonValue(resource, attributes pcommon.Map, id RecordID) {
	switch index := (id.batchIndex() + 7*id.ordinal()) % (2*len(workload.NonPersonAttributes) + 3); {
	case index < len(workload.NonPersonAttributes):
		attribute := workload.NonPersonAttributes[index]
		// The prefix keeps it apart from the attributes of putSubject, and from the label user_id.
		attributes.PutStr("verify."+attribute[0], attribute[1])
	case index == len(workload.NonPersonAttributes):
		resource.PutInt(workload.ProcessUserKey, workload.ProcessUserID)
	}
}

// addedAliasVariant is the variant of the records that use the alias of Config.SubjectsPerAlias.
const addedAliasVariant = 5

// getSubjectVariant selects the location of the subject in record id.
func getSubjectVariant(id RecordID) int { return (id.batchIndex() + id.ordinal()) % 6 }

// getAlias returns the alias of a subject, or SubjectKey without Config.SubjectsPerAlias.
func (r *Recorder) getAlias(subjectIndex int) string {
	if r.config.SubjectsPerAlias == 0 {
		return SubjectKey
	}
	return fmt.Sprintf("verify_%s_%d_id", r.config.Name, subjectIndex/r.config.SubjectsPerAlias)
}

// putSubject writes a subject to one of the locations that an erasure must find.
func (r *Recorder) putSubject(resource, attributes pcommon.Map, id RecordID, subjectIndex int) {
	value := formatSubject(r.config.Name, subjectIndex)
	switch getSubjectVariant(id) {
	case 0:
		resource.PutStr(SubjectKey, value)
	case 1:
		attributes.PutStr("enduser.id", value)
	case 2:
		attributes.PutStr("url.full", "/trips?user_id="+value+"&page=2")
	case 3:
		attributes.PutEmptyMap("user").PutStr("id", value)
	case addedAliasVariant:
		r.putAlias(attributes, id, r.getAlias(subjectIndex), value)
	default:
		attributes.PutStr(SubjectKey, value)
	}
}

// putAlias writes value to one of the locations that the rules of newAliasRules describe.
func (r *Recorder) putAlias(attributes pcommon.Map, id RecordID, alias, value string) {
	switch variant := id.ordinal() % 4; {
	case variant == 0 || !r.config.HasLateAliases:
		attributes.PutStr(alias, value)
	case variant == 1:
		attributes.PutEmptyMap("map_"+alias).PutStr("id", value)
	case variant == 2:
		attributes.PutStr("url.full", "/trips?"+strings.ReplaceAll(alias, "_", "%5F")+"%3D"+value)
	default:
		attributes.PutStr("url.full", "/path_"+alias+"/"+value+"/trips")
	}
}

// mergedKeyCount aliases, from the second on, are subject keys of their own until their rule change merges
// them into SubjectKey. Each merged key adds a digest to every value, so the later aliases are not.
const mergedKeyCount = 3

func (r *Recorder) countMergedKeys() int {
	if r.config.SubjectsPerAlias == 0 || r.config.HasLateAliases {
		return 0
	}
	return mergedKeyCount
}

// newAliasRules returns the rule change for the alias of a subject.
func (r *Recorder) newAliasRules(subjectIndex int) client.Rules {
	alias := r.getAlias(subjectIndex)
	if !r.config.HasLateAliases {
		rules := client.Rules{Keys: []client.KeyRule{{Key: SubjectKey, Aliases: []string{alias}}}}
		if subjectIndex/r.config.SubjectsPerAlias < mergedKeyCount {
			rules.Keys = append(rules.Keys, client.KeyRule{Key: r.getAlias(subjectIndex + r.config.SubjectsPerAlias)})
		}
		return rules
	}
	return client.Rules{
		Keys:    []client.KeyRule{{Key: SubjectKey, Aliases: []string{alias, "map_" + alias + ".id"}}},
		Markers: []client.Marker{{Key: SubjectKey, Kind: "after", Text: "/path_" + alias + "/"}},
	}
}

// returnedRecord is the part of a record in an answer that is compared with what was sent.
type returnedRecord struct {
	Time       time.Time       `json:"time"`
	Attributes json.RawMessage `json:"attributes"`
	Resource   json.RawMessage `json:"resource"`
}

// addRecords appends the ID of each of records to operation, and sets its Defect
// if one differs from the record that was sent under that ID.
func (r *Recorder) addRecords(operation *Operation, records []returnedRecord) {
	for _, record := range records {
		var attributes struct {
			ID *RecordID `json:"verify.record"`
		}
		if json.Unmarshal(record.Attributes, &attributes) != nil || attributes.ID == nil {
			operation.Defect = "a record has no attribute " + recordKey
			continue
		}
		id := *attributes.ID
		batch, found := r.getBatch(id.batchIndex())
		if id < 0 || !found || id.ordinal() >= len(batch.Subjects) || !bytes.Contains(record.Resource, []byte(r.getServiceName())) {
			operation.Defect = fmt.Sprintf("record %v was never sent", id)
			continue
		}
		operation.Records = append(operation.Records, id)
		if expected := r.epoch.Add(getEventTime(id)); !record.Time.Equal(expected) {
			operation.Defect = fmt.Sprintf("record %v has time %v, expected %v", id, record.Time, expected)
		}
		for _, subjectIndex := range batch.listSubjects(id.ordinal()) {
			value := []byte(formatSubject(r.config.Name, subjectIndex))
			if !bytes.Contains(record.Attributes, value) && !bytes.Contains(record.Resource, value) {
				operation.Defect = fmt.Sprintf("record %v lacks subject %d", id, subjectIndex)
			}
		}
	}
}

// decodeOTLPJSON returns the records of one OTLP JSON request.
func decodeOTLPJSON(signal string, body []byte) (records []returnedRecord, err error) {
	add := func(timestamp pcommon.Timestamp, resource pcommon.Resource, attributes pcommon.Map) {
		// A value that cannot be encoded was never sent, which addRecords reports.
		attributesJSON, _ := json.Marshal(attributes.AsRaw())
		resourceJSON, _ := json.Marshal(resource.Attributes().AsRaw())
		records = append(records, returnedRecord{Time: timestamp.AsTime(), Attributes: attributesJSON, Resource: resourceJSON})
	}
	switch signal {
	case signalTraces:
		traces, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces(body)
		if err != nil {
			return nil, err
		}
		for _, resource := range traces.ResourceSpans().All() {
			for _, scope := range resource.ScopeSpans().All() {
				for _, span := range scope.Spans().All() {
					add(span.StartTimestamp(), resource.Resource(), span.Attributes())
				}
			}
		}
	case signalLogs:
		logs, err := new(plog.JSONUnmarshaler).UnmarshalLogs(body)
		if err != nil {
			return nil, err
		}
		for _, resource := range logs.ResourceLogs().All() {
			for _, scope := range resource.ScopeLogs().All() {
				for _, logRecord := range scope.LogRecords().All() {
					add(logRecord.Timestamp(), resource.Resource(), logRecord.Attributes())
				}
			}
		}
	default:
		metrics, err := new(pmetric.JSONUnmarshaler).UnmarshalMetrics(body)
		if err != nil {
			return nil, err
		}
		for _, resource := range metrics.ResourceMetrics().All() {
			for _, scope := range resource.ScopeMetrics().All() {
				for _, metric := range scope.Metrics().All() {
					if metric.Type() != pmetric.MetricTypeGauge {
						return nil, fmt.Errorf("a metric has type %v, expected a gauge", metric.Type())
					}
					for _, point := range metric.Gauge().DataPoints().All() {
						add(point.Timestamp(), resource.Resource(), point.Attributes())
					}
				}
			}
		}
	}
	return records, nil
}
