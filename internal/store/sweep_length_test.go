package store

import "testing"

func TestFewSweepsCrossTheSequenceGapOfARecovery(t *testing.T) {
	var sequence uint64
	length := uint64(initialSweepLength)
	for range 30 {
		sequence, length = sequence+length, adaptSweepLength(length, 0)
	}
	if sequence < 1<<51 {
		t.Fatalf("30 sweeps reach sequence %d, expected at least 2^51", sequence)
	}
}
