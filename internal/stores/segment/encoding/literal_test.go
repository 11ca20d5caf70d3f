package encoding

import (
	"math/rand/v2"
	"testing"
)

func TestFindCandidateReturnsTheFirstPositionWithItsThreeBytes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	generateText := func(length int) []byte {
		text := make([]byte, length)
		for index := range text {
			text[index] = "aAbc\x00\xe1"[random.IntN(6)]
		}
		return text
	}
	for range 5000 {
		text, literal := generateText(random.IntN(200)), generateText(1+random.IntN(40))
		start, expected := random.IntN(len(text)+1), -1
		for position := len(text) - len(literal); position >= start; position-- {
			isEqual := func(distance int) bool { return text[position+distance]|0x20 == literal[distance]|0x20 }
			if isEqual(0) && isEqual(len(literal)/2) && isEqual(len(literal)-1) {
				expected = position
			}
		}
		forEachInstructionSet(func() {
			if actual := FindCandidate(text, literal, start); actual != expected {
				t.Fatalf("FindCandidate(%q, %q, %d) = %d with HasVectors=%t, expected %d", text, literal, start, actual, HasVectors, expected)
			}
		})
	}
}
