package record

import "github.com/torvik/tombline/internal/records/wire"

// RemoveExemplars removes from a data point each exemplar for which shouldRemove
// returns true, and reports whether there was one. shouldRemove receives a row whose
// only content is that exemplar. r.Rest is replaced; its bytes are not modified.
func (r *Row) RemoveExemplars(shouldRemove func(exemplar *Row) bool) (hasRemoved bool) {
	message := r.RestMessage()
	if r.Signal != Metrics || message == nil {
		return false
	}
	var retained []byte
	exemplar := Row{Signal: r.Signal, Kind: r.Kind}
	for offset := 0; offset < len(r.Rest); {
		tag, _, _, size := wire.ReadField(r.Rest[offset:])
		if size == 0 {
			break
		}
		exemplar.Rest = r.Rest[offset : offset+size]
		descriptor := message.FindDescriptor(tag.Number())
		isRemoved := descriptor != nil && descriptor.Message == wire.Exemplar && shouldRemove(&exemplar)
		switch {
		case isRemoved && !hasRemoved:
			retained, hasRemoved = append(retained, r.Rest[:offset]...), true
		case !isRemoved && hasRemoved:
			retained = append(retained, exemplar.Rest...)
		}
		offset += size
	}
	if hasRemoved {
		r.Rest = retained
	}
	return hasRemoved
}

// WithoutExemplars returns r, or a shallow copy of it that has no exemplars. The
// subjects of the result are those whose erasure removes the whole record.
func (r *Row) WithoutExemplars() *Row {
	if r.Signal != Metrics {
		return r
	}
	point := *r
	point.RemoveExemplars(func(*Row) bool { return true })
	return &point
}
