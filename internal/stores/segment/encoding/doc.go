// Package encoding encodes and decodes columns of integers and strings, and holds the arenas, sorts and
// vector loops that they use. It knows no row and no file. A decoder reports invalid input through
// codec.Decoder.Failed, and bounds what it allocates.
package encoding
