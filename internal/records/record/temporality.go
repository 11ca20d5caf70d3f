package record

import "github.com/torvik/tombline/internal/records/wire"

// IsDelta reports whether the data point r has delta temporality. It reads Scope and Kind.
func (r *Row) IsDelta() bool {
	const scopeMetric, dataTemporality, temporalityDelta = 2, 2, 1
	temporality, _ := wire.FindField(wire.FindPayload(wire.FindPayload(r.Scope, scopeMetric), int(r.Kind)), dataTemporality)
	return temporality.Scalar == temporalityDelta
}
