//go:build !amd64

package encoding

// HasVectors is false, so nothing calls the functions of this file.
var HasVectors = false

func findVectorBounds([]uint64) (base, limit, union uint64) { panic("no vector instructions") }

func findVectorExceptions(*uint32, []uint64, uint64, int) int { panic("no vector instructions") }

func packVectors([]byte, []uint64, uint64, uint) { panic("no vector instructions") }

func unpackVectors([]uint64, []byte, uint64, uint) { panic("no vector instructions") }

func addVectorStrings(*StringEncoder, [][]byte) int { panic("no vector instructions") }

func copyVectorStrings(_, _ *byte, _ []Span) (count, size int) { panic("no vector instructions") }

func findVectorProbes([]byte, int, int, uint32) int { panic("no vector instructions") }
