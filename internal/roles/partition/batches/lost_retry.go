package batches

// markPossiblyErasedRows gives droppedSequence to each of the first acceptedCount rows
// that no erasure removes now and that d.MayBeErased accepts, and returns their number.
func (d *Decoded) markPossiblyErasedRows(acceptedCount int) (markedCount int, _ error) {
	for index := 0; index < acceptedCount && d.MayBeErased != nil; index++ {
		if d.sequences[index] != 0 {
			continue
		}
		if mayBeErased, err := d.MayBeErased(d.View, &d.Batch.Rows[index]); err != nil {
			return 0, err
		} else if mayBeErased {
			d.sequences[index], d.IsModified = droppedSequence, true
			markedCount++
		}
	}
	return markedCount, nil
}
