// Package split divides the rows of segments by shard for a round. A Splitter encodes one slice for each
// shard, and a SliceReader decodes the slices of a shard into a build.Builder. docs/internals/format/slice.md has the layout.
package split
