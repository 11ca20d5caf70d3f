package inflate

import (
	"bytes"
	"compress/flate"
	"compress/gzip"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
)

// generateContent mixes literals of very unequal frequency, which need subtables, with matches of every length and distance.
func generateContent(random *rand.Rand, size int) []byte {
	var content []byte
	matchPercent, skew := random.IntN(60), 0.3+20*random.Float64()*random.Float64()
	for len(content) < size {
		if len(content) == 0 || random.IntN(100) >= matchPercent {
			content = append(content, byte(random.ExpFloat64()*skew))
			continue
		}
		distance := 1 + random.IntN(min(len(content), 1<<random.IntN(16)))
		for range 3 + random.IntN(1<<random.IntN(10)) {
			content = append(content, content[len(content)-distance])
		}
	}
	return content
}

func compressMember(random *rand.Rand, content []byte) []byte {
	var member bytes.Buffer
	writer, _ := gzip.NewWriterLevel(&member, gzip.HuffmanOnly+random.IntN(9))
	if random.IntN(4) == 0 {
		writer.Name, writer.Comment, writer.Extra = "name", "comment", []byte("extra")
	}
	split := random.IntN(len(content) + 1)
	_, _ = writer.Write(content[:split])
	if random.IntN(2) == 0 {
		_ = writer.Flush()
	}
	_, _ = writer.Write(content[split:])
	_ = writer.Close()
	return member.Bytes()
}

func TestAppendGzipRestoresContent(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		var input, expected []byte
		for range 1 + random.IntN(2) {
			content := generateContent(random, random.IntN(1<<random.IntN(19)))
			input, expected = append(input, compressMember(random, content)...), append(expected, content...)
		}
		// Without spare capacity the portable loop decodes the end, and the bytes after it must stay.
		buffer := make([]byte, len(expected)+512)
		actual, err := AppendGzip(buffer[:0:len(expected)], input)
		if err != nil || !bytes.Equal(actual, expected) || !bytes.Equal(buffer[len(expected):], make([]byte, 512)) {
			t.Fatalf("AppendGzip returned %d bytes and %v, expected %d bytes and no write beyond them", len(actual), err, len(expected))
		}
		if len(expected) > 0 {
			if _, err := AppendGzip(buffer[:0:random.IntN(len(expected))], input); !errors.Is(err, ErrShortBuffer) {
				t.Fatalf("error with a short buffer is %v, expected ErrShortBuffer", err)
			}
		}
		if _, err := AppendGzip(buffer[:0], input[:len(input)-1-random.IntN(trailerBytes+4)]); err == nil {
			t.Fatal("a truncated member was accepted")
		}
		input[len(input)-1-random.IntN(trailerBytes)] ^= 1
		if _, err := AppendGzip(buffer[:0], input); !errors.Is(err, errChecksum) {
			t.Fatalf("error with a wrong trailer is %v, expected %v", err, errChecksum)
		}
	}
}

// checkStream compares the decoder with the standard library, without the checksum that would refuse every mutation.
func checkStream(t *testing.T, stream []byte, capacity int) {
	source, buffer := bytes.NewReader(stream), make([]byte, capacity+512)
	expected, expectedErr := io.ReadAll(io.LimitReader(flate.NewReader(source), int64(capacity)+1))
	actual, rest, err := new(decoder).decodeStream(buffer[:capacity], stream)
	if !bytes.Equal(buffer[capacity:], make([]byte, 512)) {
		t.Fatalf("the decoder wrote beyond %d bytes", capacity)
	}
	if isValid := expectedErr == nil && len(expected) <= capacity; isValid != (err == nil) {
		t.Fatalf("error is %v, but the standard library has %v after %d bytes", err, expectedErr, len(expected))
	}
	if err == nil && (!bytes.Equal(actual, expected) || len(rest) != source.Len()) {
		t.Fatalf("decoded %d bytes and left %d, expected %d and %d", len(actual), len(rest), len(expected), source.Len())
	}
}

func generateStream(random *rand.Rand) []byte {
	stream, _ := skipHeader(compressMember(random, generateContent(random, random.IntN(1<<random.IntN(15)))))
	return stream
}

func TestMutatedStreamsAgreeWithTheStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 100 {
		original := generateStream(random)
		for range 50 {
			stream := bytes.Clone(original)
			stream[random.IntN(min(len(stream), 1<<random.IntN(14)))] ^= 1 << random.IntN(8)
			checkStream(t, stream, 1<<(8+random.IntN(8)))
		}
	}
}

func FuzzDecodeStream(f *testing.F) {
	random := rand.New(rand.NewPCG(5, 6))
	for range 20 {
		f.Add(generateStream(random), uint16(1<<15))
	}
	f.Fuzz(func(t *testing.T, stream []byte, capacity uint16) { checkStream(t, stream, int(capacity)) })
}

func FuzzAppendGzip(f *testing.F) {
	random := rand.New(rand.NewPCG(7, 8))
	for range 10 {
		f.Add(compressMember(random, generateContent(random, 100)))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		actual, err := AppendGzip(make([]byte, 0, 1<<16), input)
		// The standard library limits the length of a name.
		if reader, headerErr := gzip.NewReader(bytes.NewReader(input)); headerErr == nil && !errors.Is(err, ErrShortBuffer) {
			expected, expectedErr := io.ReadAll(reader)
			if !errors.Is(expectedErr, gzip.ErrHeader) && (err == nil) != (expectedErr == nil) || err == nil && expectedErr == nil && !bytes.Equal(actual, expected) {
				t.Fatalf("decoded %d bytes with %v, expected %d with %v", len(actual), err, len(expected), expectedErr)
			}
		}
	})
}
