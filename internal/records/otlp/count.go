package otlp

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
)

// CountRecords counts the records of a protobuf request without reading them,
// up to the first malformed field of each group.
func CountRecords(signal record.Signal, body []byte) (recordCount int) {
	countMetric := func(metric []byte) error {
		for data := range wire.Fields(metric) {
			if wire.FindPointMessage(int32(data.Tag.Number())) != nil {
				recordCount += countPayloads(data.Payload, dataPointsNumber)
			}
		}
		return nil
	}
	countScope := func(scope []byte) {
		if signal == record.Metrics {
			_ = forEachPayload(scope, childrenNumber, countMetric)
		} else {
			recordCount += countPayloads(scope, childrenNumber)
		}
	}
	forEachScopeGroup(body, countScope)
	return recordCount
}

// MeasureScopeCopies returns at least the bytes that Parse allocates to give each metric of a protobuf request its scope.
func MeasureScopeCopies(signal record.Signal, body []byte) (copiedBytes int) {
	if signal != record.Metrics {
		return 0
	}
	forEachScopeGroup(body, func(group []byte) {
		scopeBytes, metricCount := len(group), 0
		_ = forEachPayload(group, childrenNumber, func(metric []byte) error {
			scopeBytes, metricCount = scopeBytes-1-protowire.SizeBytes(len(metric)), metricCount+1
			return nil
		})
		copiedBytes += metricCount * scopeBytes
	})
	return min(copiedBytes, MaxMetricScopeBytes)
}

func forEachScopeGroup(body []byte, visit func(group []byte)) {
	_ = forEachPayload(body, resourceGroupsNumber, func(resource []byte) error {
		// With wire.Fields, visit and its variables would escape to the heap for each resource.
		for {
			tag, _, payload, size := wire.ReadField(resource)
			if size == 0 {
				return nil
			}
			if resource = resource[size:]; tag == wire.MakeTag(childrenNumber, wire.Bytes) || tag == wire.MakeTag(retiredChildrenNumber, wire.Bytes) {
				visit(payload)
			}
		}
	})
}

func countPayloads(data []byte, number int) (payloadCount int) {
	for tag := wire.MakeTag(number, wire.Bytes); ; {
		remaining, shortCount := wire.SkipShortFields(data, tag)
		nextTag, _, _, size := wire.ReadField(remaining)
		if payloadCount += shortCount; size == 0 {
			return payloadCount
		}
		if data = remaining[size:]; nextTag == tag {
			payloadCount++
		}
	}
}
