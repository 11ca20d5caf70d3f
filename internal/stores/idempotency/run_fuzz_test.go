package idempotency

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// FuzzRunFile gives a page and its directory valid checksums, so that their other fields reach the decoder.
func FuzzRunFile(f *testing.F) {
	const firstHash = 5
	checkCanceled := func() error { return nil }
	var written bytes.Buffer
	require.NoError(f, writeRun(&written, []*mergeInput{{entries: []indexEntry{{firstHash, 1}, {9, 3}, {700, 2}}}}, 0, 8, checkCanceled))
	seed := written.Bytes()
	pageEnd := len(seed) - runFooterBytes - binary.Size(pageLocation{})
	f.Add(seed[:pageEnd-codec.ChecksumBytes], seed[pageEnd:len(seed)-codec.ChecksumBytes])
	f.Fuzz(func(t *testing.T, pageBody, directory []byte) {
		content := binary.LittleEndian.AppendUint32(slices.Clone(pageBody), codec.ComputeSeededChecksum(firstHash, pageBody))
		r := &run{file: vfs.NewMemFile(codec.AppendChecksum(append(content, directory...), len(content)))}
		if r.readDirectory() != nil {
			return
		}
		groups, err := r.appendGroups(nil, 9)
		if bytes.Equal(pageBody, seed[:pageEnd-codec.ChecksumBytes]) && bytes.Equal(directory, seed[pageEnd:len(seed)-codec.ChecksumBytes]) && !slices.Equal(groups, []uint64{3}) {
			t.Fatalf("appendGroups() = %v, %v, expected [3]", groups, err)
		}
		_ = writeRun(io.Discard, []*mergeInput{{run: r}}, 0, 8, checkCanceled)
	})
}
