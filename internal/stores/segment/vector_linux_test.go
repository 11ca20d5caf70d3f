package segment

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
	encoder := new(stringEncoder)
	for size := 1; size <= vectorBytes+1; size++ {
		value := bytes.Repeat([]byte("0123456789"), 7)[:size]
		encoder.reset()
		encoder.add(copyToPageEnd(value))
		encoder.add(value)
		if encoder.flush(); !bytes.Equal(encoder.values.text, value) || !slices.Equal(encoder.references, []uint64{referenceNew, 2}) {
			t.Fatalf("stored %q with references %v, expected %q once", encoder.values.text, encoder.references, value)
		}
	}
	for width := range maxPackedWidth {
		values := make([]uint64, 256)
		for index := range values {
			values[index] = uint64(index) * 0x9E3779B97F4A7C15 >> (63 - width)
		}
		if decoded := readIntegers(&codec.Decoder{Data: copyToPageEnd(appendIntegers(nil, values))}, nil, len(values)); !slices.Equal(decoded, values) {
			t.Fatalf("decoded %v, expected %v", decoded, values)
		}
	}
}
