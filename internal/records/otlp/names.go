package otlp

import (
	"strconv"

	"github.com/torvik/tombline/internal/records/wire"
)

var (
	kindNames        = []string{"unspecified", "internal", "server", "client", "producer", "consumer"}
	statusNames      = []string{"unset", "ok", "error"}
	temporalityNames = []string{"unspecified", "delta", "cumulative"}
	severityNames    = []string{
		"UNSPECIFIED",
		"TRACE", "TRACE2", "TRACE3", "TRACE4", "DEBUG", "DEBUG2", "DEBUG3", "DEBUG4",
		"INFO", "INFO2", "INFO3", "INFO4", "WARN", "WARN2", "WARN3", "WARN4",
		"ERROR", "ERROR2", "ERROR3", "ERROR4", "FATAL", "FATAL2", "FATAL3", "FATAL4",
	}
)

// KindName returns the name of a span kind, such as "server". An unknown kind is in decimal.
func KindName(kind int32) string { return formatEnum(kindNames, kind) }

// StatusName returns the name of a span status code: "unset", "ok" or "error".
func StatusName(code int32) string { return formatEnum(statusNames, code) }

// SeverityName returns the name of a log severity number, such as "INFO" or "WARN2".
func SeverityName(number int32) string { return formatEnum(severityNames, number) }

// TemporalityName returns the name of an aggregation temporality, such as "delta".
func TemporalityName(temporality int32) string { return formatEnum(temporalityNames, temporality) }

// MetricTypeName returns the name of the Kind of a data point, such as "gauge".
func MetricTypeName(metricType int32) string {
	if wire.FindPointMessage(metricType) == nil {
		return strconv.Itoa(int(metricType))
	}
	return wire.Metric.FindDescriptor(int(metricType)).Name
}

func formatEnum(names []string, value int32) string {
	if value >= 0 && int(value) < len(names) {
		return names[value]
	}
	return strconv.Itoa(int(value))
}
