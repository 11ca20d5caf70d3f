package split

// CountShardRows returns the number of rows in the slice of the shard with index.
func (s *Splitter) CountShardRows(index int) int64 { return s.shards[index].rowCount }

// MeasureSymbols returns the bytes of the shared values of column.
func (s *Splitter) MeasureSymbols(column int) int { return len(s.symbols[column].Text) }

// LimitSharedBytes sets Options.MaxSharedBytes.
func (s *Splitter) LimitSharedBytes(sizeBytes int) { s.options.MaxSharedBytes = sizeBytes }
