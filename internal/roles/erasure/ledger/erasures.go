package ledger

import (
	"bytes"
	"cmp"
	"strconv"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/control"
)

// maxChunkEntryCount trades the number of keys against the cost of reading one entry.
const maxChunkEntryCount = 128

// NewNotFoundError returns the error for an ID or a sequence without an erasure.
func NewNotFoundError() error { return status.Errorf(status.NotFound, "no erasure has this ID") }

// ScanOpenErasures visits the erasures that state.Completed does not cover, in order, until visit returns false.
func ScanOpenErasures(reader control.Reader, state State, visit func(Erasure) bool) error {
	after, err := FindOpenStart(reader, state)
	if err != nil {
		return err
	}
	return ScanErasures(reader, after, func(erasure Erasure) bool {
		return state.Completed.Covers(erasure.GetRequiredStamp()) || visit(erasure)
	})
}

// MarksDuplicate returns IsDuplicate. r may be nil.
func (r *Relocation) MarksDuplicate() bool { return r != nil && r.IsDuplicate }

// GetOriginalThrough returns the last sequence under which c was filed.
func (c *Chunk) GetOriginalThrough() logpos.Sequence {
	if c.Relocation == nil {
		return c.GetThrough()
	}
	return cmp.Or(c.Relocation.OriginalThrough, c.GetThrough())
}

// Relocation is set on a chunk that came from a fork.
type Relocation struct {
	// Shift is the sequence of the tombstones of an erasure minus its own.
	Shift logpos.Sequence `json:"shift"`
	// Rules is a rule version that includes all rules of the fork.
	Rules logpos.Sequence `json:"rules"`
	// ForkID selects the completions of the fork. It is 0 if the erasures were renumbered.
	ForkID uint64 `json:"fork_id,omitempty"`
	// ForkRules is the Rules that the chunk had in that fork, if the fork had renumbered it.
	ForkRules logpos.Sequence `json:"fork_rules,omitempty"`
	// ListsLaterDownloads is false if an earlier release has added the chunk. Its receipts keep their bytes.
	ListsLaterDownloads bool `json:"lists_later_downloads,omitempty"`
	// OriginalThrough is the last sequence under which a renumbered chunk was filed, or 0.
	OriginalThrough logpos.Sequence `json:"original_through,omitempty"`
	// IsDuplicate is set if the ledger lists the same erasures under other IDs. Those of this chunk only resolve.
	IsDuplicate bool `json:"is_duplicate,omitempty"`
}

// GetShift returns Shift. r may be nil.
func (r *Relocation) GetShift() logpos.Sequence {
	if r == nil {
		return 0
	}
	return r.Shift
}

// Chunk holds consecutive erasures of one command. Its key ends in its last sequence.
type Chunk struct {
	After       logpos.Sequence `json:"after"`
	RequestedAt int64           `json:"requested_at"`
	Entries     []Entry         `json:"entries"`
	Relocation  *Relocation     `json:"relocation,omitempty"`
}

// Entry is one erasure within a Chunk.
type Entry struct {
	Reference    string   `json:"reference,omitempty"`
	Keys         []string `json:"keys"`
	SubjectCount int      `json:"count"`
	// Rules is the rule version that the erasure needs backfilled.
	Rules logpos.Sequence `json:"rules,omitempty"`
}

// Erasure is an entry with the fields that its chunk holds for it.
type Erasure struct {
	Entry
	Sequence    logpos.Sequence
	RequestedAt int64
	Relocation  *Relocation
}

// GetRequiredStamp returns what the completed stamp must cover.
func (e Erasure) GetRequiredStamp() watermark.Stamp {
	if e.Relocation != nil {
		return watermark.Stamp{Sequence: e.Sequence + e.Relocation.Shift, Rules: e.Relocation.Rules}
	}
	return watermark.Stamp{Sequence: e.Sequence, Rules: e.Rules}
}

// GetThrough returns the last sequence of c.
func (c *Chunk) GetThrough() logpos.Sequence { return c.After + logpos.Sequence(len(c.Entries)) }

func (c *Chunk) contains(sequence logpos.Sequence) bool {
	return c.After < sequence && sequence <= c.GetThrough()
}

// GetErasure returns the erasure with sequence, which c must contain.
func (c *Chunk) GetErasure(sequence logpos.Sequence) Erasure {
	return Erasure{Entry: c.Entries[sequence-c.After-1], Sequence: sequence, RequestedAt: c.RequestedAt, Relocation: c.Relocation}
}

// ParseChunkTime returns chunk.RequestedAt from the first bytes of the ledger value encoded.
// If isParsed is false, the caller must decode the whole value.
func ParseChunkTime(encoded []byte) (requestedAt int64, isParsed bool) {
	if !hasKnownVersion(encoded) {
		return 0, false
	}
	rest, hasAfter := bytes.CutPrefix(encoded[1:], []byte(`{"after":`))
	rest, hasTime := bytes.CutPrefix(bytes.TrimLeft(rest, "0123456789"), []byte(`,"requested_at":`))
	if !hasAfter || !hasTime {
		return 0, false
	}
	digits, _, isComplete := bytes.Cut(rest, []byte(","))
	requestedAt, err := strconv.ParseInt(string(digits), 10, 64)
	return requestedAt, isComplete && err == nil
}

// ScanErasures visits the erasures with a sequence above after, in order, until visit returns false.
func ScanErasures(reader control.Reader, after logpos.Sequence, visit func(Erasure) bool) error {
	return ScanValues(reader, []byte(EntryPrefix), MakeKey(EntryPrefix, uint64(after+1)), func(current *Chunk) bool {
		for sequence := max(after, current.After) + 1; sequence <= current.GetThrough(); sequence++ {
			if !visit(current.GetErasure(sequence)) {
				return false
			}
		}
		return true
	})
}

// ErasureFinder looks up erasures by sequence. It keeps the last chunk, so consecutive lookups decode it once.
type ErasureFinder struct {
	Reader  control.Reader
	current Chunk
}

// Find returns the erasure with sequence, or status.NotFound.
func (f *ErasureFinder) Find(sequence logpos.Sequence) (Erasure, error) {
	if !f.current.contains(sequence) {
		err := ScanValues(f.Reader, []byte(EntryPrefix), MakeKey(EntryPrefix, uint64(sequence)), func(first *Chunk) bool {
			f.current = *first
			return false
		})
		if err != nil {
			return Erasure{}, err
		}
		if !f.current.contains(sequence) {
			return Erasure{}, NewNotFoundError()
		}
	}
	return f.current.GetErasure(sequence), nil
}

// FindOpenStart returns a sequence at or below which every erasure is completed.
func FindOpenStart(reader control.Reader, state State) (logpos.Sequence, error) {
	after := state.Completed.Sequence
	if state.HasOpenRelocation() {
		after = min(after, state.Relocated.After)
	}
	if state.Completed.Rules >= state.Head.Rules {
		return after, nil
	}
	rules, err := ReadRuleState(reader)
	for _, version := range rules.Versions {
		if version > state.Completed.Rules {
			return min(version, after), nil
		}
	}
	return 0, err
}
