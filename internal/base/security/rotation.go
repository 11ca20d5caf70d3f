package security

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// A rotation has three steps: Prepare, Activate and Retire. The nodes of two
// adjacent steps accept each other, so each step is a rolling restart.

// Prepare returns s with next as a further accepted secret. An earlier next one stays.
func (s Secret) Prepare(next Secret) (Secret, error) {
	if _, found := s.GetPrevious(); found {
		return s, errors.New("the last rotation is unfinished: retire its previous secret first")
	}
	if !s.isRotating() {
		s.nextKey = next.key
	}
	return s, nil
}

// Activate returns s with its next secret as the current one. The previous one is still accepted.
func (s Secret) Activate() (Secret, error) {
	if !s.isRotating() {
		return s, errors.New("there is no next secret: prepare one first")
	}
	if s.nextKey != [32]byte{} {
		s.key, s.previousKey, s.nextKey = s.nextKey, s.key, [32]byte{}
	}
	return s, nil
}

// Retire returns s with its previous secret as a retired one.
func (s Secret) Retire() (Secret, error) {
	if s.nextKey != [32]byte{} {
		return s, errors.New("the next secret is not active yet: activate it first")
	}
	if s.isRotating() {
		s.retiredKeys, s.previousKey = slices.Concat([][32]byte{s.previousKey}, s.retiredKeys), [32]byte{}
	}
	return s, nil
}

func (s Secret) isRotating() bool { return s.nextKey != [32]byte{} || s.previousKey != [32]byte{} }

// GetPrevious returns the secret that s has replaced, until that is retired.
func (s Secret) GetPrevious() (previous Secret, found bool) {
	return Secret{key: s.previousKey}, s.previousKey != [32]byte{}
}

// GetOldestAccepted returns the previous secret until that is retired, and else s. The file of
// every step of a rotation has it, so what it signs or wraps outlasts an undo.
func (s Secret) GetOldestAccepted() Secret {
	if previous, found := s.GetPrevious(); found {
		return previous
	}
	return s
}

// ListAccepted returns the secrets whose nodes and tokens are accepted, the current one first.
func (s Secret) ListAccepted() []Secret {
	if !s.isRotating() {
		return []Secret{{key: s.key}}
	}
	return []Secret{{key: s.key}, {key: cmp.Or(s.nextKey, s.previousKey)}}
}

// ComputeFingerprints returns public identifiers of the current, next and previous secret. An absent one is empty.
func (s Secret) ComputeFingerprints() (current, next, previous string) {
	compute := func(key [32]byte) string {
		if key == [32]byte{} {
			return ""
		}
		return fmt.Sprintf("%.4x", DeriveKey(key, "tombline certificate authority name v1"))
	}
	return compute(s.key), compute(s.nextKey), compute(s.previousKey)
}
