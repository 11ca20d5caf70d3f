package ledger

import (
	"cmp"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// keptTracePrefix is followed by the fields of a tombstone.KeptTrace, until its erasure completes.
// It is outside KeyPrefix, because a restore can give that sequence to another erasure.
const keptTracePrefix = "kept/"

func addKeptTraces(tx *control.Tx, traces []tombstone.KeptTrace) {
	for _, trace := range traces {
		tx.Set(MakeKey(keptTracePrefix, uint64(trace.Erasure), trace.TraceHash), nil)
	}
}

// ApplyKeptTraces records traces, which the holder of an export has found.
func ApplyKeptTraces(tx *control.Tx, traces *[]tombstone.KeptTrace) (*struct{}, error) {
	addKeptTraces(tx, *traces)
	return &struct{}{}, nil
}

// countKeptTraces replaces the kept traces of each erasure that r.Stamp completes by
// RemovalCount.KeptTraceCount, and deletes those that later arrivals have added to completed erasures.
func (r *CountedRemovals) countKeptTraces(tx *control.Tx) error {
	var sequences []logpos.Sequence
	hashesBySequence := map[logpos.Sequence][]uint64{}
	scanError := tx.Scan([]byte(keptTracePrefix), MakeKey(keptTracePrefix, uint64(r.Stamp.Sequence+1)), false, func(key, _ []byte) bool {
		sequence := GetLastNumber(key[:len(key)-8])
		if hashesBySequence[logpos.Sequence(sequence)] == nil {
			sequences = append(sequences, logpos.Sequence(sequence))
		}
		hashesBySequence[logpos.Sequence(sequence)] = append(hashesBySequence[logpos.Sequence(sequence)], GetLastNumber(key))
		return true
	})
	previous, err := ReadState(tx)
	if err = cmp.Or(scanError, err); err != nil {
		return err
	}
	finder := ErasureFinder{Reader: tx}
	for _, sequence := range sequences {
		// The erasure of an adopted tombstone is not in the ledger.
		switch erasure, err := finder.Find(sequence); {
		case err != nil && status.FromError(err).Code != status.NotFound:
			return err
		case err != nil || previous.Completed.Covers(erasure.GetRequiredStamp()):
		case !r.Stamp.Covers(erasure.GetRequiredStamp()):
			continue
		default:
			key, count := MakeKey(removalCountPrefix, r.ID, uint64(sequence)), RemovalCount{Sequence: sequence}
			_, readError := ReadValue(tx, key, &count)
			count.KeptTraceCount = uint64(len(hashesBySequence[sequence]))
			if err := cmp.Or(readError, WriteValue(tx, key, count)); err != nil {
				return err
			}
		}
		for _, hash := range hashesBySequence[sequence] {
			tx.Delete(MakeKey(keptTracePrefix, uint64(sequence), hash))
		}
	}
	return nil
}
