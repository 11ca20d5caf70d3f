package erasure

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/replication/control"
)

func TestErasureThatAnEarlierReleaseRenumberedIsListedOnce(t *testing.T) {
	fileErasure := func(s *Service, tx *control.Tx, reference string) error {
		_, err := s.applyFile(tx, &fileRequest{Filings: []filing{{Reference: reference, Digests: bytes.Repeat([]byte(reference), digestBytes)}}})
		// The clock of every new control group is the same.
		var filed chunk
		_, readError := readValue(tx, makeKey(entryPrefix, 1), &filed)
		filed.RequestedAt += int64(reference[0])
		return errors.Join(err, readError, writeValue(tx, makeKey(entryPrefix, 1), filed))
	}
	exportPairs := func(tx *control.Tx, pairs *[]control.Pair) error {
		return ScanBackup(tx, func(pair control.Pair) error {
			*pairs = append(*pairs, control.Pair{Key: bytes.Clone(pair.Key), Value: bytes.Clone(pair.Value)})
			return nil
		})
	}
	addBackup := func(s *Service, tx *control.Tx, pairs []control.Pair, tracksRenumbering bool) error {
		mergeError := errors.Join(s.BeginRestore(tx, "", tracksRenumbering), s.MergeBackup(tx, pairs))
		_, err := s.FinishRestore(tx, false)
		return errors.Join(mergeError, err)
	}
	var original, renumbered []control.Pair
	runOnEmptyLedger(t, func(s *Service, tx *control.Tx) error {
		return errors.Join(fileErasure(s, tx, "A"), exportPairs(tx, &original))
	})
	runOnEmptyLedger(t, func(s *Service, tx *control.Tx) error {
		return errors.Join(fileErasure(s, tx, "B"), addBackup(s, tx, original, false), exportPairs(tx, &renumbered))
	})
	for _, backups := range [][2][]control.Pair{{original, renumbered}, {renumbered, original}} {
		var references []string
		runOnEmptyLedger(t, func(s *Service, tx *control.Tx) error {
			mergeError := errors.Join(addBackup(s, tx, backups[0], true), addBackup(s, tx, backups[1], true))
			erasures, _, err := selectPage(tx, &listRequest{Through: 1 << 62, Limit: 10})
			for _, erasure := range erasures {
				references = append(references, erasure.Reference)
			}
			return errors.Join(mergeError, err)
		})
		if slices.Sort(references); !slices.Equal(references, []string{"A", "B"}) {
			t.Errorf("the listed references are %q, expected A and B", references)
		}
	}
}
