package encoding

import (
	"bytes"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestVectorLoopsReadNoUnmappedPage(t *testing.T) {
	pageBytes := os.Getpagesize()
	memory, err := syscall.Mmap(-1, 0, 2*pageBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	require.NoError(t, err)
	defer func() { require.NoError(t, syscall.Munmap(memory)) }()
	require.NoError(t, syscall.Mprotect(memory[pageBytes:], syscall.PROT_NONE))
	copyToPageEnd := func(data []byte) []byte {
		copy(memory[pageBytes-len(data):], data)
		return memory[pageBytes-len(data) : pageBytes : pageBytes]
	}
	encoder := new(StringEncoder)
	for size := 1; size <= VectorBytes+1; size++ {
		value := bytes.Repeat([]byte("0123456789"), 7)[:size]
		encoder.Reset()
		encoder.Add(copyToPageEnd(value))
		encoder.Add(value)
		if encoder.Flush(); !bytes.Equal(encoder.Values.Text, value) || !slices.Equal(encoder.References, []uint64{ReferenceNew, 2}) {
			t.Fatalf("stored %q with references %v, expected %q once", encoder.Values.Text, encoder.References, value)
		}
	}
	for width := range maxPackedWidth {
		values := make([]uint64, 256)
		for index := range values {
			values[index] = uint64(index) * 0x9E3779B97F4A7C15 >> (63 - width)
		}
		if decoded := ReadIntegers(&codec.Decoder{Data: copyToPageEnd(AppendIntegers(nil, values))}, nil, len(values)); !slices.Equal(decoded, values) {
			t.Fatalf("decoded %v, expected %v", decoded, values)
		}
	}
}
