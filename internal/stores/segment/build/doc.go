// Package build writes new segments. A Builder collects rows in memory. A Writer sorts those, or merges
// other segments (merge.go), into pages, and adds the dictionaries and the indexes in Writer.Finish.
package build
