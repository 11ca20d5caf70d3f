// Package logpos has the types of positions in logs. They are distinct, so that the
// compiler refuses a position in one log where that of another is required.
package logpos

// Index is the position of an entry in the log of a Raft group.
type Index uint64

// Offset is the position of an entry in a partition. Unlike the Index of that entry, it
// is not reused after a log recovery. The offsets of a shard are the numbers of its rounds.
type Offset uint64

// Sequence is the position of an entry in the erasure ledger. The version of a set
// of rules is the Sequence of the entry that introduced it.
type Sequence uint64
