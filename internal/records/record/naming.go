package record

// Naming states that the row at RowIndex of a batch names Owner under its key.
type Naming struct {
	Owner    Owner
	RowIndex uint32
}

// CanLink reports whether r is a span or a log record with a trace ID.
func (r *Row) CanLink() bool { return r.Signal < Metrics && r.TraceID != [16]byte{} }
