//go:build !amd64

package subject

// summarize sets summary for text.
func (f *prefilter) summarize(summary *textSummary, text []byte) { f.summarizePortable(summary, text) }
