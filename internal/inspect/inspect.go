// Package inspect audits the data directory of one node for a subject, offline.
//
// It trusts no manifest, index or file name: it looks for log frames and segment
// pages in the raw bytes of every file, so it also finds dead extents, torn log
// tails and orphans. It writes nothing.
package inspect

import (
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/internal/datadir"
	"github.com/torvik/tombline/internal/export"
	"github.com/torvik/tombline/internal/membership"
	"github.com/torvik/tombline/internal/partition"
	"github.com/torvik/tombline/internal/record"
	"github.com/torvik/tombline/internal/security"
	"github.com/torvik/tombline/internal/segment"
	"github.com/torvik/tombline/internal/subject"
	"github.com/torvik/tombline/internal/tombstone"
	"github.com/torvik/tombline/internal/wal"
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
	// Secret, if set, adds the keyed indexes to the audit.
	Secret *security.Secret
}

// FileMatches counts the matches in one file.
type FileMatches struct {
	// Path is relative to the data directory.
	Path            string `json:"path"`
	RecordCount     int    `json:"record_count"`
	DictionaryCount int    `json:"dictionary_count"`
	IndexCount      int    `json:"index_count"`
	// TextCount counts the clear-text values in a file that should hold no record.
	TextCount int `json:"text_count"`
}

func (m *FileMatches) sum() int {
	return m.RecordCount + m.DictionaryCount + m.IndexCount + m.TextCount
}

// Report is the result of an audit.
type Report struct {
	MatchCount         int  `json:"match_count"`
	FileCount          int  `json:"file_count"`
	DecodedRecordCount int  `json:"decoded_record_count"`
	IndexesAudited     bool `json:"indexes_audited"`
	// Files lists the files with a match.
	Files []FileMatches `json:"files"`
}

type auditor struct {
	Options
	matcher      *subject.Matcher
	digests      map[record.SubjectDigest]bool
	fingerprints map[uint64]bool
	files        errgroup.Group
	// mutex guards report.
	mutex  sync.Mutex
	report Report
}

// Run audits every file in options.DataDirectory.
func Run(options Options) (*Report, error) {
	if _, err := options.FS.Stat(options.DataDirectory); err != nil {
		return nil, fmt.Errorf("data directory: %w", err)
	}
	a := &auditor{
		Options: options, digests: map[record.SubjectDigest]bool{}, fingerprints: map[uint64]bool{},
		report: Report{IndexesAudited: options.Secret != nil, Files: []FileMatches{}},
	}
	if err := a.prepareMatcher(); err != nil {
		return nil, err
	}
	a.files.SetLimit(min(runtime.GOMAXPROCS(0), maxConcurrentFileCount))
	err := errors.Join(a.auditTree(nil), a.files.Wait())
	slices.SortFunc(a.report.Files, func(a, b FileMatches) int { return strings.Compare(a.Path, b.Path) })
	return &a.report, err
}

func (a *auditor) prepareMatcher() error {
	var digestKey [32]byte
	if a.Secret != nil {
		clusterKey, err := membership.ReadClusterKey(a.FS, a.DataDirectory, *a.Secret)
		if err != nil {
			return fmt.Errorf("read the cluster key: %w", err)
		}
		digestKey = datadir.DeriveDigestKey(clusterKey)
	}
	rules, err := tombstone.ReadRules(a.FS, a.FS.PathJoin(a.DataDirectory, datadir.Tombstones))
	if errors.Is(err, fs.ErrNotExist) {
		rules, err = subject.DefaultRules(), nil
	}
	if err != nil {
		return fmt.Errorf("read the matching rules: %w", err)
	}
	if a.matcher, err = subject.NewMatcher(digestKey, rules); err != nil {
		return err
	}
	for _, target := range a.Subjects {
		if _, isKnown := a.matcher.ResolveKey(target.Key); isKnown {
			continue
		}
		if rules, _, err = rules.Extend(subject.Rules{Keys: []subject.KeyRule{{Key: target.Key}}}); err != nil {
			return err
		}
		if a.matcher, err = subject.NewMatcher(digestKey, rules); err != nil {
			return err
		}
	}
	for _, target := range a.Subjects {
		digest, err := a.matcher.DigestSubject(target.Key, target.Value)
		if err != nil {
			return err
		}
		a.digests[digest], a.fingerprints[segment.FingerprintSubject(digest)] = true, true
	}
	return nil
}

// auditTree audits the file or directory at elements, a path within the data directory.
func (a *auditor) auditTree(elements []string) error {
	path := a.FS.PathJoin(append([]string{a.DataDirectory}, elements...)...)
	info, err := a.FS.Stat(path)
	var names []string
	switch {
	case err != nil:
	case info.IsDir():
		names, err = a.FS.List(path)
	default:
		a.files.Go(func() error { return wrapAuditError(path, a.auditFile(path, elements)) })
	}
	if err != nil {
		return wrapAuditError(path, err)
	}
	for _, name := range names {
		if err := a.auditTree(append(slices.Clip(elements), name)); err != nil {
			return err
		}
	}
	return nil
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
	var subjects []record.SubjectDigest
	var batch record.Batch
	decodedCount := 0
	countMatch := func(row *record.Row) int {
		subjects = a.matcher.AppendSubjects(subjects[:0], row)
		if slices.ContainsFunc(subjects, func(digest record.SubjectDigest) bool { return a.digests[digest] }) {
			return 1
		}
		return 0
	}
	visitRow := func(row *record.Row) {
		decodedCount++
		matches.RecordCount += countMatch(row)
	}
	visitIndexEntry := func(fingerprint uint64) {
		if a.Secret != nil && a.fingerprints[fingerprint] {
			matches.IndexCount++
		}
	}
	err := errors.Join(
		wal.AuditFile(a.FS, path, func(entryData []byte) {
			// An entry that does not decode is torn or belongs to the control group.
			if partition.DecodeEntryRows(&batch, entryData) == nil {
				for index := range batch.Rows {
					visitRow(&batch.Rows[index])
				}
			}
		}),
		segment.AuditFile(a.FS, path, segment.AuditVisitor{
			Row:                visitRow,
			DictionaryEntry:    func(row *record.Row) { matches.DictionaryCount += countMatch(row) },
			Service:            func(row *record.Row) { matches.DictionaryCount += countMatch(row) },
			SubjectFingerprint: visitIndexEntry,
		}))
	if err != nil {
		return err
	}
	// The data directory may be below DataDirectory, as in the copy of a whole disk.
	switch topDirectory, _, _ := strings.Cut(matches.Path, "/"); {
	case slices.Contains(elements, datadir.Exports):
		err = export.AuditFile(a.FS, path, visitRow)
	case topDirectory == datadir.Log, topDirectory == datadir.Storage:
	default:
		matches.TextCount, err = countClearText(a.FS, path, a.Subjects)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.report.FileCount++
	a.report.DecodedRecordCount += decodedCount
	if matches.sum() > 0 {
		a.report.MatchCount += matches.sum()
		a.report.Files = append(a.report.Files, matches)
	}
	return err
}
