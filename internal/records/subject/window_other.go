//go:build !amd64

package subject

// classify sets w for the first windowBytes of text, which is not empty.
func (w *window) classify(text []byte) { w.classifyPortable(text) }
