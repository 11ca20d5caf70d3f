// Package segmenttest generates, writes and checks segments for the tests of the packages beside it.
package segmenttest
