package export

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/platform"
)

// The filter of a part can be recomputed from its source file. So the filters of a node share one budget, beyond which
// that of a finished part moves to a file, and that of an unfinished part discards its lists.
const (
	filterSuffix = ".filter"
	filterMagic  = "TXF1"
	// A finished part keeps its filter in memory while all filters take at most the Go memory limit divided by residentMemoryDivisor.
	residentMemoryDivisor = 8
)

var errMalformedFilter = errors.New("the filter file is malformed")

func (e *localExport) getFilterPath(v *version) string {
	return e.manager.env.FS.PathJoin(e.directory, v.ID+filterSuffix)
}

// charge sets the share of f in the budget of the node to its size, and returns the size of all filters.
func (f *subjectFilter) charge() int64 {
	wordCount := cap(f.anonymousTraces.values) + cap(f.identifiedTraces.values)
	if f.fingerprints != nil {
		wordCount += cap(f.fingerprints.values)
	}
	for _, layer := range f.layers {
		wordCount += len(layer)
	}
	growthBytes := int64(wordCount)*wordBytes - f.addedBytes
	f.addedBytes += growthBytes
	return f.nodeBytes.Add(growthBytes)
}

func (f *subjectFilter) hasTraces() bool {
	return f.hasOmittedTraces || len(f.anonymousTraces.values)+len(f.identifiedTraces.values) > 0
}

func (f *subjectFilter) discardLists() {
	f.hasOmittedTraces = f.hasTraces()
	f.fingerprints, f.anonymousTraces, f.identifiedTraces = nil, fingerprintList{}, fingerprintList{}
}

// limitFilterLocked charges the filter of p after a change, and shrinks it if the node is beyond its budget. The caller holds the lock of p.
func (e *localExport) limitFilterLocked(p *part) {
	f, memoryLimit := p.filter, e.manager.memoryLimit
	switch nodeBytes := f.charge(); {
	case p.SHA256 == "":
		if nodeBytes > memoryLimit/layerMemoryDivisor {
			f.discardLists()
			f.charge()
		}
	case f.hasOmittedTraces:
		p.discardFilterLocked()
	case nodeBytes > memoryLimit/residentMemoryDivisor:
		// The file is not synchronized, because a restart removes it.
		fs, path := e.manager.env.FS, e.getFilterPath(&p.version)
		_ = fs.Remove(path) // If an earlier, longer file stays, the checksum fails.
		if err := writeBlock(fs, path, 0, encodeFilter(f)); err != nil {
			e.manager.env.Logger.Warn("the filter of an export part stays in memory", "export", e.id, "error", err)
			return
		}
		f.discardLists()
		f.layers, f.isInFile = nil, true
		f.charge()
	}
}

// discardFilterLocked makes the next examination of p, which is finished, rebuild its filter.
func (p *part) discardFilterLocked() {
	p.filter.release()
	p.filter = nil
}

// loadFilterLocked returns the filter of p, which is a temporary copy if it is in a file.
// It returns nil if p has none or the file is unreadable. The caller holds the lock of p.
func (e *localExport) loadFilterLocked(p *part) *subjectFilter {
	if p.filter == nil || !p.filter.isInFile {
		return p.filter
	}
	var loaded *subjectFilter
	data, err := platform.ReadFile(e.manager.env.FS, e.getFilterPath(&p.version))
	if err == nil {
		loaded, err = decodeFilter(data)
	}
	if err != nil {
		e.manager.env.Logger.Warn("the filter of an export part is rebuilt", "export", e.id, "error", err)
		p.discardFilterLocked()
	}
	return loaded
}

// encodeFilter returns the two lists of traces and the layers of f, each as its length and its words.
func encodeFilter(f *subjectFilter) []byte {
	body := make([]byte, 0, f.addedBytes+int64(2+len(f.layers))*wordBytes)
	for _, words := range append([][]uint64{f.anonymousTraces.compact(), f.identifiedTraces.compact()}, f.layers...) {
		body = binary.LittleEndian.AppendUint64(body, uint64(len(words)))
		for _, word := range words {
			body = binary.LittleEndian.AppendUint64(body, word)
		}
	}
	return codec.EncodeEnvelope(filterMagic, body)
}

func decodeFilter(data []byte) (*subjectFilter, error) {
	body, err := codec.DecodeEnvelope(filterMagic, data)
	if err != nil {
		return nil, err
	}
	var arrays [][]uint64
	for len(body) > 0 {
		if len(body) < wordBytes || binary.LittleEndian.Uint64(body) >= uint64(len(body)/wordBytes) {
			return nil, errMalformedFilter
		}
		words := make([]uint64, binary.LittleEndian.Uint64(body))
		for index := range words {
			words[index] = binary.LittleEndian.Uint64(body[(index+1)*wordBytes:])
		}
		arrays, body = append(arrays, words), body[(len(words)+1)*wordBytes:]
	}
	if len(arrays) < 3 || slices.ContainsFunc(arrays[2:], func(layer []uint64) bool { return len(layer) == 0 }) {
		return nil, errMalformedFilter
	}
	return &subjectFilter{
		bloomFilter:     bloomFilter{layers: arrays[2:]},
		anonymousTraces: fingerprintList{arrays[0], len(arrays[0])}, identifiedTraces: fingerprintList{arrays[1], len(arrays[1])},
	}, nil
}
