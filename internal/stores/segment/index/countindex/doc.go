// Package countindex implements the count index of a segment: the number of rows by second, page, service
// and status. Builder creates it, Updater plans its part of a patch, Count counts rows without reading their
// pages, and PageFinder lists the pages of a Filter. version1.go reads the tables of format version 1.
package countindex
