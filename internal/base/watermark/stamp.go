// Package watermark defines the stamp that states how far a copy of the data
// is scrubbed. Consumers acknowledge erasures with it.
package watermark

import (
	"math"

	"github.com/torvik/tombline/internal/base/logpos"
)

// Stamp states that a copy holds no record which matches a tombstone with a
// sequence of at most Sequence under the matching rules of version Rules.
type Stamp struct {
	Sequence logpos.Sequence `json:"sequence"`
	// Rules is the ledger sequence of the newest rule change that the copy is
	// indexed under, or 0 for the default rules.
	Rules logpos.Sequence `json:"rules"`
}

// Unbounded is the identity of Min: the stamp of an empty set of copies.
var Unbounded = Stamp{Sequence: math.MaxUint64, Rules: math.MaxUint64}

// Covers reports whether both components of s are at least those of other.
func (s Stamp) Covers(other Stamp) bool {
	return s.Sequence >= other.Sequence && s.Rules >= other.Rules
}

// Min returns the component-wise minimum of s and other.
func (s Stamp) Min(other Stamp) Stamp {
	return Stamp{Sequence: min(s.Sequence, other.Sequence), Rules: min(s.Rules, other.Rules)}
}

// Max returns the component-wise maximum of s and other.
func (s Stamp) Max(other Stamp) Stamp {
	return Stamp{Sequence: max(s.Sequence, other.Sequence), Rules: max(s.Rules, other.Rules)}
}
