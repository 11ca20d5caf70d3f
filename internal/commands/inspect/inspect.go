// Package inspect audits the data directory of one node for a subject, offline.
//
// It trusts no manifest, index or file name: it looks for log frames and segment
// pages in the raw bytes of every file, so it also finds dead extents, torn log
// tails and orphans. It writes nothing.
package inspect

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/export"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/stores/locator"
	"github.com/torvik/tombline/internal/stores/segment/audit"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/stores/wal"
)

// maxConcurrentFileCount bounds the memory of an audit.
const maxConcurrentFileCount = 8

// Subject is a subject key, or an alias, and a value.
type Subject struct{ Key, Value string }

// Options describes an audit.
type Options struct {
	FS            vfs.FS
	DataDirectory string
	// Subjects lists what to look for. A key that is no subject key is treated as one.
	Subjects []Subject
	// Secret, if set, adds the keyed indexes, the owners and the link rows to the audit.
	Secret *security.Secret
	// RereadDelay, if positive, precedes each further read of a damaged file, which a running node may be writing.
	RereadDelay time.Duration
}

// FileMatches counts the matches in one file.
type FileMatches struct {
	// Path is relative to the data directory.
	Path            string `json:"path"`
	RecordCount     int    `json:"record_count"`
	DictionaryCount int    `json:"dictionary_count"`
	IndexCount      int    `json:"index_count"`
	// LinkCount counts the link rows and the records that have a subject as an owner. It needs Options.Secret.
	LinkCount int `json:"link_count"`
	// TextCount counts the clear-text values in a file that should hold no record, and in the unreadable bytes of a log.
	TextCount int `json:"text_count"`
}

func (m *FileMatches) sum() int {
	return m.RecordCount + m.DictionaryCount + m.IndexCount + m.LinkCount + m.TextCount
}

// Report is the result of an audit.
type Report struct {
	MatchCount         int  `json:"match_count"`
	FileCount          int  `json:"file_count"`
	DecodedRecordCount int  `json:"decoded_record_count"`
	IndexesAudited     bool `json:"indexes_audited"`
	// DataDirectories lists those whose matching rules were applied. Without one, the
	// default rules were.
	DataDirectories []string `json:"data_directories"`
	// Files lists the files with a match.
	Files []FileMatches `json:"files"`
	// DamagedFiles lists the paths of the files with bytes that may hold records or index entries, and that do not decode.
	DamagedFiles []string `json:"damaged_files"`
	// Occurrences lists where the values are in decoded records and dictionaries, whether
	// or not they match. They are no part of MatchCount: a number may also name a trip.
	OccurrenceCount int          `json:"occurrence_count"`
	Occurrences     []Occurrence `json:"occurrences"`
}

type auditor struct {
	Options
	matchers []*subjectMatcher
	values   *valueSet
	// mutex guards occurrences, exemptFingerprints, and the counts and the files of report.
	mutex              sync.Mutex
	report             Report
	occurrences        occurrenceTable
	exemptFingerprints map[uint64]bool
}

// Run audits every file in options.DataDirectory, which may also be above or within
// a data directory. A row matches if it does under the rules of any of them.
func Run(options Options) (*Report, error) {
	if _, err := options.FS.Stat(options.DataDirectory); err != nil {
		return nil, fmt.Errorf("data directory: %w", err)
	}
	a := &auditor{Options: options, report: Report{IndexesAudited: options.Secret != nil, Files: []FileMatches{}, DamagedFiles: []string{}}}
	a.values, a.occurrences = newValueSet(options.Subjects), occurrenceTable{}
	var err error
	if a.report.DataDirectories, err = a.findDataDirectories(); err != nil {
		return nil, err
	}
	if a.matchers, err = loadMatchers(options, a.report.DataDirectories); err != nil {
		return nil, err
	}
	// A locator run has no rows, so it needs the exempt values of all other files.
	var locatorAudits []func() error
	a.exemptFingerprints = map[uint64]bool{}
	var files errgroup.Group
	files.SetLimit(min(runtime.GOMAXPROCS(0), maxConcurrentFileCount))
	err = a.walkTree(nil, func(path string, elements []string, isDirectory bool) {
		audit := func() error { return wrapAuditError(path, a.auditFile(path, elements)) }
		if a.isLocatorRun(path) {
			locatorAudits = append(locatorAudits, audit)
		} else if !isDirectory {
			files.Go(audit)
		}
	})
	err = errors.Join(err, files.Wait())
	for _, audit := range locatorAudits {
		err = errors.Join(err, audit())
	}
	slices.SortFunc(a.report.Files, func(a, b FileMatches) int { return strings.Compare(a.Path, b.Path) })
	slices.Sort(a.report.DamagedFiles)
	a.report.Occurrences = a.occurrences.listSorted()
	return &a.report, err
}

// walkTree calls visit for the file or directory at elements, a path within
// a.DataDirectory, and for everything below it.
func (a *auditor) walkTree(elements []string, visit func(path string, elements []string, isDirectory bool)) error {
	path := a.FS.PathJoin(append([]string{a.DataDirectory}, elements...)...)
	info, err := a.FS.Stat(path)
	if err != nil {
		return wrapAuditError(path, err)
	}
	if visit(path, elements, info.IsDir()); !info.IsDir() {
		return nil
	}
	names, err := a.FS.List(path)
	for _, name := range names {
		if err := a.walkTree(append(slices.Clip(elements), name), visit); err != nil {
			return err
		}
	}
	return wrapAuditError(path, err)
}

// findDataDirectories returns those at or below a.DataDirectory, or else the nearest above it.
func (a *auditor) findDataDirectories() ([]string, error) {
	directories := []string{}
	addIfDataDirectory := func(path string) {
		if info, err := a.FS.Stat(a.FS.PathJoin(path, datadir.Tombstones)); err == nil && info.IsDir() {
			directories = append(directories, path)
		}
	}
	err := a.walkTree(nil, func(path string, _ []string, isDirectory bool) {
		if isDirectory {
			addIfDataDirectory(path)
		}
	})
	for path := a.DataDirectory; len(directories) == 0 && path != a.FS.PathDir(path); {
		path = a.FS.PathDir(path)
		addIfDataDirectory(path)
	}
	slices.Sort(directories)
	return directories, err
}

// isBelow reports whether path is within the entry name of a data directory.
func (a *auditor) isBelow(path, name string) bool {
	containsPath := func(directory string) bool { return strings.HasPrefix(path, a.FS.PathJoin(directory, name)+"/") }
	return containsPath(a.DataDirectory) || slices.ContainsFunc(a.report.DataDirectories, containsPath)
}

// wrapAuditError ignores a missing file, because a running node may delete one at any time.
func wrapAuditError(path string, err error) error {
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return fmt.Errorf("audit %s: %w", path, err)
}

func (a *auditor) auditFile(path string, elements []string) error {
	matches := FileMatches{Path: strings.Join(elements, "/")}
	// This comes first, so that the audit follows the end of a write.
	isDamaged, unreadableParts, err := a.findLastingDamage(path, elements)
	if err != nil {
		return err
	}
	var batch record.Batch
	decodedCount := 0
	rows := a.newRowAuditor()
	// The index entries of a value that stays under an exempt key stay too.
	indexCounts, isExempt := map[uint64]int{}, rows.isExempt
	countMatch := func(row *record.Row) int {
		if rows.auditRow(*row) {
			return 1
		}
		return 0
	}
	visitRow := func(row *record.Row) {
		if row.Signal != record.Links {
			decodedCount++
			if countMatch(row) > 0 {
				matches.RecordCount++
				return
			}
		}
		if slices.ContainsFunc(a.matchers, func(matcher *subjectMatcher) bool { return matcher.hasAuditedOwner(row) }) {
			matches.LinkCount++
		}
	}
	visitIndexEntry := func(fingerprint uint64) {
		if a.Secret != nil && slices.ContainsFunc(a.matchers, func(matcher *subjectMatcher) bool { return matcher.fingerprints[fingerprint] }) {
			indexCounts[fingerprint]++
		}
	}
	auditRecords := func() error {
		err := errors.Join(
			wal.AuditFile(a.FS, path, func(entryData []byte) {
				// An entry that does not decode is damaged or belongs to the control group.
				if logentry.DecodeRows(&batch, entryData) == nil {
					for index := range batch.Rows {
						visitRow(&batch.Rows[index])
					}
				}
			}),
			a.visitSegment(path, &matches, audit.Visitor{
				Row:                visitRow,
				DictionaryEntry:    func(row *record.Row) { matches.DictionaryCount += countMatch(row) },
				Service:            func(row *record.Row) { matches.DictionaryCount += countMatch(row) },
				SubjectFingerprint: visitIndexEntry,
			}))
		if err != nil {
			return err
		}
		switch {
		case slices.Contains(elements, datadir.Exports), a.isBelow(path, datadir.Exports):
			err = export.AuditFile(a.FS, path, visitRow)
		case a.isBelow(path, datadir.Log), a.isBelow(path, datadir.Storage), a.isBelow(path, datadir.Shards):
			for _, part := range unreadableParts {
				matches.TextCount += countClearText(part, a.Subjects)
			}
		default:
			var data []byte
			data, err = platform.ReadFile(a.FS, path)
			matches.TextCount = countClearText(data, a.Subjects)
		}
		return err
	}
	// A locator run can be larger than the memory, and the other audits read a whole file.
	if a.isLocatorRun(path) {
		isExempt = maps.Clone(a.exemptFingerprints)
		err = locator.AuditFile(a.FS, path, visitIndexEntry)
	} else {
		err = auditRecords()
	}
	for fingerprint, count := range indexCounts {
		if !isExempt[fingerprint] {
			matches.IndexCount += count
		}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, occurrence := range rows.counter.table {
		a.occurrences.add(occurrence)
		a.report.OccurrenceCount += occurrence.Count
	}
	maps.Copy(a.exemptFingerprints, isExempt)
	if a.report.FileCount++; isDamaged {
		a.report.DamagedFiles = append(a.report.DamagedFiles, matches.Path)
	}
	a.report.DecodedRecordCount += decodedCount
	if matches.sum() > 0 {
		a.report.MatchCount += matches.sum()
		a.report.Files = append(a.report.Files, matches)
	}
	return err
}

// visitSegment is audit.VisitFile, and adds the value filters to matches. One that differs from the rows of its page may have
// the bits of any value of an erased record. Only during a patch, which is for a later erasure, must it have those of a subject.
func (a *auditor) visitSegment(path string, matches *FileMatches, visitor audit.Visitor) error {
	data, err := platform.ReadFile(a.FS, path)
	if err != nil {
		return err
	}
	isSettled := sync.OnceValue(func() bool {
		if !store.IsSettled(a.FS, path) {
			return false
		}
		// A patch may have ended since the first read.
		current, err := platform.ReadFile(a.FS, path)
		return err == nil && bytes.Equal(current, data)
	})
	visitor.InexactFilter = func() { matches.IndexCount++ }
	visitor.OutdatedFilter = func(hasRemovedText func([]byte) bool) {
		if isSettled() || slices.ContainsFunc(a.Subjects, func(subject Subject) bool { return hasRemovedText([]byte(strings.TrimSpace(subject.Value))) }) {
			matches.IndexCount++
		}
	}
	audit.VisitBytes(data, visitor)
	return nil
}

func (a *auditor) isLocatorRun(path string) bool {
	return strings.HasSuffix(strings.TrimSuffix(path, platform.TemporarySuffix), locator.FileSuffix) && (a.isBelow(path, datadir.Storage) || a.isBelow(path, datadir.Shards))
}
