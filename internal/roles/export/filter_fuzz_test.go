package export

import (
	"testing"

	"github.com/torvik/tombline/internal/base/codec"
)

func FuzzDecodeFilter(f *testing.F) {
	filter := new(Manager).newSubjectFilter(0)
	filter.anonymousTraces.add(1)
	f.Add(encodeFilter(filter)[len(filterMagic)+codec.ChecksumBytes:])
	f.Add(make([]byte, 3*wordBytes))
	f.Fuzz(func(_ *testing.T, body []byte) {
		if decoded, err := decodeFilter(codec.EncodeEnvelope(filterMagic, body)); err == nil {
			decoded.mayContain(makeTestDigest(1))
			decoded.hasAnyTrace([]uint64{1})
		}
	})
}
