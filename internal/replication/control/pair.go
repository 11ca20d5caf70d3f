package control

// Pair is one key of the state with its value.
type Pair struct{ Key, Value []byte }

// ScanPrefix calls visit with each pair whose key has prefix, in key order, until it
// returns an error. The pair is valid only during visit.
func ScanPrefix(reader Reader, prefix string, visit func(Pair) error) error {
	var visitError error
	if err := reader.Scan([]byte(prefix), PrefixEnd([]byte(prefix)), false, func(key, value []byte) bool {
		visitError = visit(Pair{key, value})
		return visitError == nil
	}); err != nil {
		return err
	}
	return visitError
}

// SetIfAbsent stores pair unless its key exists.
func (tx *Tx) SetIfAbsent(pair Pair) error {
	_, found, err := tx.Get(pair.Key)
	if err == nil && !found {
		tx.Set(pair.Key, pair.Value)
	}
	return err
}
