package record

// textTraceMarker is the ParentSpanID of a log record, which has no parent, whose TraceID comes from an attribute or from its body.
var textTraceMarker = [8]byte{1}

// SetTextTraceID gives r the trace that one of its attributes or its body states.
func (r *Row) SetTextTraceID(traceID [16]byte) {
	if r.TraceID = traceID; r.Signal == Logs {
		r.ParentSpanID = textTraceMarker
	}
}

// GetSentTraceID returns TraceID, or zeros for a log record that has it from SetTextTraceID.
func (r *Row) GetSentTraceID() [16]byte {
	if r.Signal == Logs && r.ParentSpanID == textTraceMarker {
		return [16]byte{}
	}
	return r.TraceID
}

// GetParentSpanID returns the parent of a span, or zeros.
func (r *Row) GetParentSpanID() [8]byte {
	if r.Signal == Logs {
		return [8]byte{}
	}
	return r.ParentSpanID
}
