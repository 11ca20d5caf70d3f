package backup

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// testSecret is the all-zero secret, under which testdata/version1.backup holds smallPairs.
var (
	testSecret security.Secret
	smallPairs = []control.Pair{{Key: []byte("e/a"), Value: []byte("CASE-1042")}, {Key: []byte("e/b")}}
)

func encodeBackup(t testing.TB, pairs []control.Pair) []byte {
	var output bytes.Buffer
	clusterKey := [32]byte{1}
	w, err := newWriter(&output, header{LedgerBackup: client.LedgerBackup{ID: "id", Sequence: 7}, WrappedKey: testSecret.WrapKey(clusterKey)}, clusterKey)
	require.NoError(t, err)
	for _, pair := range pairs {
		require.NoError(t, w.writePair(pair))
	}
	require.NoError(t, w.flushBlock(true))
	return output.Bytes()
}

func decodeBackup(encoded []byte) (pairs []control.Pair, err error) {
	r, err := newReader(bytes.NewReader(encoded))
	if err == nil {
		err = r.unwrapKey(testSecret)
	}
	if err != nil {
		return nil, err
	}
	err = readToEnd(func() ([]byte, error) {
		block, err := r.readBlock()
		decoded, decodeError := decodePairs(block)
		pairs = append(pairs, decoded...)
		return nil, errors.Join(err, decodeError)
	})
	return pairs, err
}

func TestVersion1Decodes(t *testing.T) {
	encoded, err := os.ReadFile("testdata/version1.backup")
	require.NoError(t, err)
	if pairs, err := decodeBackup(encoded); err != nil || !reflect.DeepEqual(pairs, smallPairs) {
		t.Fatalf("pairs = %q, %v, expected %q", pairs, err, smallPairs)
	}
}

func TestEveryTruncationAndBitFlipIsRefused(t *testing.T) {
	encoded := encodeBackup(t, smallPairs)
	if bytes.Contains(encoded, smallPairs[0].Value) {
		t.Error("the backup holds a value in clear text")
	}
	if _, err := Verify(bytes.NewReader(encoded), new(security.GenerateSecret())); !errors.Is(err, ErrForeign) {
		t.Errorf("Verify with another secret = %v, expected ErrForeign", err)
	}
	for _, secret := range []*security.Secret{nil, &testSecret} {
		if _, err := Verify(bytes.NewReader(append(slices.Clone(encoded), 0)), secret); !errors.Is(err, ErrDamaged) {
			t.Errorf("Verify with a trailing byte = %v, expected ErrDamaged", err)
		}
		for index := range encoded {
			if _, err := Verify(bytes.NewReader(encoded[:index]), secret); !errors.Is(err, ErrTruncated) {
				t.Fatalf("Verify of %d bytes = %v, expected ErrTruncated", index, err)
			}
			for bit := range 8 {
				damaged := slices.Clone(encoded)
				damaged[index] ^= 1 << bit
				if _, err := Verify(bytes.NewReader(damaged), secret); err == nil || errors.Is(err, ErrForeign) {
					t.Fatalf("Verify with bit %d of byte %d flipped = %v, expected damage", bit, index, err)
				}
			}
		}
	}
}

func TestEditedFramesWithValidChecksumsAreRefused(t *testing.T) {
	random, pairs := rand.NewChaCha8([32]byte{}), make([]control.Pair, 5)
	for index := range pairs {
		pairs[index] = control.Pair{Key: fmt.Append(nil, "e/", index), Value: make([]byte, targetBlockBytes/2)}
		_, _ = random.Read(pairs[index].Value)
	}
	r, err := newReader(bytes.NewReader(encodeBackup(t, pairs)))
	require.NoError(t, err)
	frames := [][]byte{r.encodedHeader}
	for !r.hasEnded {
		payload, err := r.readFrame()
		require.NoError(t, err)
		frames = append(frames, bytes.Clone(payload))
	}
	assemble := func(payloads ...[]byte) []byte {
		encoded := append([]byte(magic), formatVersion)
		for index, payload := range payloads {
			encoded = appendFrame(encoded, payload, index == len(payloads)-1)
		}
		return encoded
	}
	if decoded, err := decodeBackup(assemble(frames...)); err != nil || !reflect.DeepEqual(decoded, pairs) {
		t.Fatalf("the unchanged frames decode to %d pairs, %v, expected %d", len(decoded), err, len(pairs))
	}
	for name, encoded := range map[string][]byte{
		"reordered":     assemble(frames[0], frames[2], frames[1], frames[3]),
		"block removed": assemble(frames[0], frames[1], frames[3]),
		"end removed":   assemble(frames[:3]...),
		"header only":   assemble(frames[0]),
		"header edited": assemble(bytes.Replace(frames[0], []byte(`"sequence":7`), []byte(`"sequence":8`), 1), frames[1], frames[2], frames[3]),
	} {
		if _, err := Verify(bytes.NewReader(encoded), &testSecret); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s: Verify = %v, expected ErrDamaged", name, err)
		}
	}
}

func FuzzReader(f *testing.F) {
	valid := encodeBackup(f, smallPairs)
	r, err := newReader(bytes.NewReader(valid))
	require.NoError(f, err)
	f.Add(valid)
	f.Add(r.encodedHeader)
	block, err := r.readFrame()
	require.NoError(f, err)
	f.Fuzz(func(t *testing.T, data []byte) {
		// Valid checksums take the input past the frame decoder.
		start := append([]byte(magic), formatVersion)
		asHeader := appendFrame(appendFrame(slices.Clone(start), data, false), block, true)
		asBlock := appendFrame(appendFrame(slices.Clone(start), r.encodedHeader, false), data, true)
		for _, encoded := range [][]byte{data, asHeader, asBlock} {
			if pairs, err := decodeBackup(encoded); err == nil && !reflect.DeepEqual(pairs, smallPairs) {
				t.Errorf("the reader accepted the forged pairs %q", pairs)
			}
		}
		_, _ = decodePairs(data)
		_ = new(blockRequest).UnmarshalBinary(data)
	})
}

func TestBackupOfALaterMatcherIsRefused(t *testing.T) {
	for matcherVersion := range subject.MatcherVersion + 2 {
		err := (&beginRequest{header: header{LedgerMatcherVersion: matcherVersion}}).checkMatcherVersion(version.Baseline)
		if isRefused := matcherVersion > subject.MatcherVersion; (err != nil) != isRefused {
			t.Errorf("checkMatcherVersion() = %v for version %d, expected an error: %t", err, matcherVersion, isRefused)
		}
	}
}
