package erasure

import (
	"testing"
)

func FuzzParseID(f *testing.F) {
	ids := newIDCodec([32]byte{1})
	f.Add(ids.format(17))
	f.Fuzz(func(t *testing.T, id string) {
		if sequence, err := ids.parse(id); err == nil && ids.format(sequence) != id {
			t.Errorf("ID %q is accepted for sequence %d", id, sequence)
		}
	})
}
