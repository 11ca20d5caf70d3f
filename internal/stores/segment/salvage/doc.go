// Package salvage reads the intact rows of a damaged segment, and combines those of several copies.
package salvage
