package prometheus

import (
	"encoding/binary"
	"math"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
)

// The field numbers in the OTLP data point messages.
const (
	numberDouble, numberInteger, numberFlags         = 4, 6, 8
	pointCount, pointSum                             = 4, 5
	histogramCounts, histogramBounds, histogramFlags = 6, 7, 10
	exponentialScale, exponentialZeroCount           = 6, 7
	exponentialPositive, exponentialNegative         = 8, 9
	bucketsOffset, bucketsCounts                     = 1, 2
	summaryQuantiles, quantileRank, quantileValue    = 6, 1, 2
	// flagNoRecordedValue is a bit of numberFlags, which a summary has too, and of histogramFlags.
	flagNoRecordedValue = 1
)

const (
	suffixSum, suffixCount, suffixBucket = "_sum", "_count", "_bucket"
	// zeroThreshold is the width of the zero bucket that Prometheus gives an exponential histogram.
	zeroThreshold = 1e-128
)

// sample is the value of one component: histogram, unless that is nil.
type sample struct {
	component
	value     float64
	histogram *histogram.FloatHistogram
}

func findScalar(message []byte, number int) uint64 {
	field, _ := wire.FindField(message, number)
	return field.Scalar
}

func findDouble(message []byte, number int) float64 {
	return math.Float64frombits(findScalar(message, number))
}

func findSigned(message []byte, number int) int64 {
	zigzag := uint32(findScalar(message, number))
	return int64(int32(zigzag>>1) ^ -int32(zigzag&1))
}

// readNumberPoint returns the value of a NumberDataPoint, or a staleness marker.
func readNumberPoint(point []byte) (number float64) {
	for field := range wire.Fields(point) {
		switch fieldNumber := field.Tag.Number(); {
		case fieldNumber == numberInteger:
			number = float64(int64(field.Scalar))
		case fieldNumber == numberDouble:
			number = math.Float64frombits(field.Scalar)
		case fieldNumber == numberFlags && field.Scalar&flagNoRecordedValue != 0:
			return math.Float64frombits(value.StaleNaN)
		}
	}
	return number
}

// appendSamples appends the samples of the data point row.
func appendSamples(samples []sample, row *record.Row) ([]sample, error) {
	point, first, flags := row.Rest, len(samples), uint64(0)
	add := func(c component, number float64) { samples = append(samples, sample{component: c, value: number}) }
	switch row.Kind {
	case record.MetricGauge, record.MetricSum:
		return append(samples, sample{value: readNumberPoint(point)}), nil
	case record.MetricSummary:
		flags = findScalar(point, numberFlags)
		add(component{suffix: suffixSum}, findDouble(point, pointSum))
		add(component{suffix: suffixCount}, float64(findScalar(point, pointCount)))
		for field := range wire.Fields(point) {
			if field.Tag.Number() == summaryQuantiles {
				add(component{label: model.QuantileLabel, bound: findDouble(field.Payload, quantileRank)}, findDouble(field.Payload, quantileValue))
			}
		}
	case record.MetricHistogram:
		var count float64
		var counts, bounds []byte
		for field := range wire.Fields(point) {
			switch field.Tag.Number() {
			case pointSum:
				add(component{suffix: suffixSum}, math.Float64frombits(field.Scalar))
			case pointCount:
				count = float64(field.Scalar)
			case histogramCounts:
				counts = field.Payload
			case histogramBounds:
				bounds = field.Payload
			case histogramFlags:
				flags = field.Scalar
			}
		}
		add(component{suffix: suffixCount}, count)
		var cumulativeCount uint64
		for ; len(counts) >= 8 && len(bounds) >= 8; counts, bounds = counts[8:], bounds[8:] {
			cumulativeCount += binary.LittleEndian.Uint64(counts)
			if bound := math.Float64frombits(binary.LittleEndian.Uint64(bounds)); !math.IsInf(bound, 1) {
				add(component{suffixBucket, model.BucketLabel, bound}, float64(cumulativeCount))
			}
		}
		add(component{suffixBucket, model.BucketLabel, math.Inf(1)}, count)
	case record.MetricExponentialHistogram:
		flags = findScalar(point, histogramFlags)
		samples = append(samples, sample{histogram: convertExponentialHistogram(point)})
	}
	isStale := flags&flagNoRecordedValue != 0
	for index := first; index < len(samples); index++ {
		if current := &samples[index]; isStale {
			current.value, current.histogram = math.Float64frombits(value.StaleNaN), nil
		} else if current.histogram != nil && current.histogram.Schema < histogram.ExponentialSchemaMin {
			return samples, status.Errorf(status.LimitExceeded, "an exponential histogram has a scale below %d, which PromQL cannot represent", histogram.ExponentialSchemaMin)
		}
	}
	return samples, nil
}

func convertExponentialHistogram(point []byte) *histogram.FloatHistogram {
	scale := findSigned(point, exponentialScale)
	schema := min(scale, int64(histogram.ExponentialSchemaMax))
	converted := &histogram.FloatHistogram{
		Schema: int32(schema), ZeroThreshold: zeroThreshold, ZeroCount: float64(findScalar(point, exponentialZeroCount)),
		Count: float64(findScalar(point, pointCount)), Sum: findDouble(point, pointSum),
	}
	converted.PositiveSpans, converted.PositiveBuckets = convertBuckets(wire.FindPayload(point, exponentialPositive), scale-schema)
	converted.NegativeSpans, converted.NegativeBuckets = convertBuckets(wire.FindPayload(point, exponentialNegative), scale-schema)
	return converted
}

// convertBuckets merges each 2^scaleReduction buckets into one.
func convertBuckets(buckets []byte, scaleReduction int64) (spans []histogram.Span, counts []float64) {
	offset, packed := findSigned(buckets, bucketsOffset), wire.FindPayload(buckets, bucketsCounts)
	for index := offset; ; index++ {
		count, size := wire.ReadNumber(packed, wire.Varint)
		if size == 0 {
			break
		}
		if packed = packed[size:]; index>>scaleReduction-offset>>scaleReduction == int64(len(counts)) {
			counts = append(counts, 0)
		}
		counts[len(counts)-1] += float64(count)
	}
	if len(counts) == 0 {
		return nil, nil
	}
	// OTLP numbers a bucket by its lower bound, and Prometheus by its upper bound.
	return []histogram.Span{{Offset: int32(offset>>scaleReduction) + 1, Length: uint32(len(counts))}}, counts
}
