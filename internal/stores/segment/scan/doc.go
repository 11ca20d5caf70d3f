// Package scan reads the rows of a Selection from one segment. Scan.ForEachPage chooses an index and lists
// the pages (plan.go). Scan.ReadPage narrows the rows of a page one column at a time (filter.go), and only
// then builds them (scan.go). A count builds no row where it can avoid that (count.go).
package scan
