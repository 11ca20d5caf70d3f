package prometheus

import (
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/interfaces/compat"
)

// newResultEncoder returns the member "data" of the answer with value, which stays valid after
// the query is closed. It calls charge with the memory that the result holds until it is sent.
func newResultEncoder(value parser.Value, charge func(byteCount int) error) (compat.Encoder, error) {
	addResult, sizeBytes := func(s *api.JSONStream) { s.AddValue(value) }, 0
	switch value := value.(type) {
	case promql.Vector:
		for _, sample := range value {
			if sizeBytes += seriesOverheadBytes + int(sample.Metric.ByteSize()); sample.H != nil {
				sizeBytes += sample.H.Size()
			}
		}
		addResult = func(s *api.JSONStream) {
			api.AddJSONArray(s, value, func(sample *promql.Sample) { addSample(s, sample) })
		}
	case promql.Matrix:
		matrix := make(promql.Matrix, len(value))
		for index, series := range value {
			matrix[index] = promql.Series{Metric: series.Metric, Floats: slices.Clone(series.Floats), Histograms: slices.Clone(series.Histograms)}
			sizeBytes += seriesOverheadBytes + int(series.Metric.ByteSize()) + floatBytes*(len(series.Floats)+len(series.Histograms))
			for _, point := range series.Histograms {
				sizeBytes += point.H.Size()
			}
		}
		addResult = func(s *api.JSONStream) {
			api.AddJSONArray(s, matrix, func(series *promql.Series) { addSeries(s, series) })
		}
	}
	// A streaming decoder needs resultType before result.
	prefix := `{"resultType":"` + string(value.Type()) + `","result":`
	return func(s *api.JSONStream) {
		s.AddText(prefix)
		addResult(s)
		s.AddText("}")
	}, charge(sizeBytes)
}

func addSample(s *api.JSONStream, sample *promql.Sample) {
	s.AddText(`{"metric":`)
	s.AddStringMap(sample.Metric.Map())
	if sample.H == nil {
		s.AddText(`,"value":`)
		s.AddValue(promql.FPoint{T: sample.T, F: sample.F})
	} else {
		s.AddText(`,"histogram":`)
		s.AddValue(promql.HPoint{T: sample.T, H: sample.H})
	}
	s.AddText("}")
}

func addSeries(s *api.JSONStream, series *promql.Series) {
	s.AddText(`{"metric":`)
	s.AddStringMap(series.Metric.Map())
	if len(series.Floats) > 0 {
		s.AddText(`,"values":`)
		api.AddJSONArray(s, series.Floats, func(point *promql.FPoint) {
			s.AddEncoded(func(dst []byte) []byte { return appendFloatPoint(dst, point) })
		})
	}
	if len(series.Histograms) > 0 {
		s.AddText(`,"histograms":`)
		api.AddJSONArray(s, series.Histograms, func(point *promql.HPoint) { s.AddValue(point) })
	}
	s.AddText("}")
}

// appendFloatPoint is promql.FPoint.MarshalJSON without reflection.
func appendFloatPoint(dst []byte, point *promql.FPoint) []byte {
	dst = strconv.AppendFloat(append(dst, '['), float64(point.T)/1000, 'f', -1, 64)
	return append(strconv.AppendFloat(append(dst, `,"`...), point.F, 'f', -1, 64), `"]`...)
}
