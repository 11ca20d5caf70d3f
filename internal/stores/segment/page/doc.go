// Package page encodes and decodes one page: up to MaxRowCount rows of one signal, by column, in a summary
// frame and a detail frame. It also defines the Entry of a page in the page table, and the dictionary blocks
// that its rows refer to. It does no I/O. version1.go has what only the pages of format version 1 have.
package page
