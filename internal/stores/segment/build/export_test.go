package build

const (
	MaxSymbolLoadCount = maxSymbolLoadCount
	MinDictionaryBytes = minDictionaryBytes
	WriterLifetime     = writerLifetime
)
