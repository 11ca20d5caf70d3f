// Package segment implements the segment file: the rows of one range of log offsets in small columnar
// pages, with a subject index, a trace index, a count index and three dictionaries. This package is the open
// file: its header, lock and caches, the reads of its pages and blocks, and its patches and transfers.
// docs/internals/architecture.md lists the packages in its directory, and docs/internals/format/segment.md has the byte layout.
//
// A function that "requires the read lock" runs within File.WithSharedLock or File.LockShared. Only the
// packages in this directory call those.
//
// Invariants:
//   - Rows are clustered by signal and subject, so that a subject with few rows
//     occupies few pages.
//   - Every byte that a reader uses is covered by a checksum. A mismatch is an
//     error that wraps ErrCorrupt.
//   - Every byte of a file is live or zero, once its last Patch is applied.
//   - A subject index entry exists if and only if a row of its page has a subject or an owner
//     with its fingerprint, or an entry of its dictionary block has an inherited token
//     that the rows do not list. A hit is confirmed on the bytes of the row.
//   - A dictionary entry is blank or used by its page of first use, and by no page
//     before that one.
//   - The count index counts exactly the rows of the pages, and names only their services.
//   - Page numbers and dictionary IDs never change.
package segment
