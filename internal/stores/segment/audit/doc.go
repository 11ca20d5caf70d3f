// Package audit lists what the raw bytes of a file reveal, whether or not a table refers to them. The
// command inspect and the tests use it to prove that an erasure has left nothing.
package audit
