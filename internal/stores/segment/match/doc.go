// Package match finds the rows of subjects, owners and traces in a segment. The indexes and the stored
// fingerprints give candidates, and Predicate.Confirm decides. Scans, counts, scrubs and writers all use it,
// so a row that a read masks is one that a scrub removes.
package match
