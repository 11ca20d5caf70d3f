// Package scrub plans the segment.Patch that removes erased rows from a segment, together with everything
// that derives only from them: dictionary entries, index entries, counts and time bounds. It writes nothing.
// Each index adds its writes in patchPlanner.updateDerivedData.
package scrub
