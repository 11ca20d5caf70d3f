// Package logpos has the types of positions in logs. They are distinct, so that the
// compiler refuses a position in one log where that of another is required.
package logpos

// Index is the position of an entry in the log of a Raft group.
type Index uint64
