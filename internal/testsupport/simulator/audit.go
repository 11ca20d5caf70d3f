package simulator

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/commands/inspect"
	"github.com/torvik/tombline/internal/roles/membership"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
)

// subjectPattern matches every subject value that a client sends.
var subjectPattern = regexp.MustCompile(`rider-[a-z]+-\d+-x`)

// AuditedDisk is a disk with what the audits must know about it.
type AuditedDisk struct {
	Name string
	Disk *simdisk.Disk
	// restoredAt is when a backup was put in. It may hold subjects whose erasure was requested before.
	restoredAt time.Time
	// isDestroyed disks are not searched for erased subjects. They still count as
	// a copy of what they held, since the cluster did make that copy.
	isDestroyed bool
}

// auditState is what the checks of the disks know.
type auditState struct {
	// AuditMutex guards the fields below, and is taken before the mutex of a machine.
	AuditMutex sync.Mutex
	// removedDisks lists the disks that are in no machine.
	removedDisks []*AuditedDisk
	restoredAt   map[*Machine]time.Time
	// requestedAt holds the start of the first erasure request of each subject
	// value, and completedAt the time at which it was seen completed.
	requestedAt, completedAt map[string]time.Time
	erasedSubjects           []inspect.Subject
	occurrences              map[occurrenceKey]occurrence
	durabilityState
}

func newAuditState() *auditState {
	return &auditState{
		restoredAt: map[*Machine]time.Time{}, requestedAt: map[string]time.Time{}, completedAt: map[string]time.Time{},
		durabilityState: durabilityState{
			acknowledged: map[int64]string{}, missingCopies: map[acknowledgedRecord]missingCopy{},
			missingRunCopies: map[acknowledgedRecord]missingCopy{}, recordIDs: map[uint64][]int64{},
		},
		occurrences: map[occurrenceKey]occurrence{},
	}
}

// SwapDisk puts disk into target, which must be held down, and returns the previous one.
func (s *simulation) SwapDisk(target *Machine, disk *simdisk.Disk, isBackup bool) *AuditedDisk {
	s.AuditMutex.Lock()
	defer s.AuditMutex.Unlock()
	removed := &AuditedDisk{Name: "the old disk of " + target.Name, restoredAt: s.restoredAt[target]}
	target.Update(func() { removed.Disk, target.Disk = target.Disk, disk })
	s.removedDisks = append(s.removedDisks, removed)
	if isBackup {
		s.restoredAt[target] = time.Now()
	}
	return removed
}

// ReturnDisk reverses the SwapDisk that has returned removed. The present disk of the stopped target must be empty.
func (s *simulation) ReturnDisk(target *Machine, removed *AuditedDisk) {
	s.AuditMutex.Lock()
	defer s.AuditMutex.Unlock()
	target.Update(func() { removed.Disk, target.Disk = target.Disk, removed.Disk })
}

func (s *simulation) MarkDestroyed(removed *AuditedDisk) {
	s.AuditMutex.Lock()
	defer s.AuditMutex.Unlock()
	removed.isDestroyed = true
}

// withDisks calls use with every disk, while no machine can restart. The caller holds AuditMutex.
func (s *simulation) withDisks(use func(disks []AuditedDisk)) {
	var disks []AuditedDisk
	for _, m := range s.listAllMachines() {
		m.StateMutex.Lock()
		defer m.StateMutex.Unlock()
		disks = append(disks, AuditedDisk{Name: m.Name, Disk: m.Disk, restoredAt: s.restoredAt[m]})
	}
	for _, removed := range s.removedDisks {
		disks = append(disks, *removed)
	}
	use(disks)
}

// CloneIntactDisks returns a copy of each disk that is not destroyed. The caller holds AuditMutex.
func (s *simulation) CloneIntactDisks() (clones []AuditedDisk) {
	s.withDisks(func(disks []AuditedDisk) {
		for _, audited := range disks {
			if !audited.isDestroyed {
				audited.Disk = audited.Disk.Clone()
				// inspect refuses to judge a part whose two files are damaged, and the audit must still know which rows it holds.
				s.undoExportFlips(audited.Disk, ExportSourceSuffix)
				clones = append(clones, audited)
			}
		}
	})
	return clones
}

func (s *simulation) RecordErasureRequest(subjectValue string) {
	s.AuditMutex.Lock()
	defer s.AuditMutex.Unlock()
	if _, found := s.requestedAt[subjectValue]; !found {
		s.requestedAt[subjectValue] = time.Now()
	}
}

// AuditCompletion is called as soon as the erasure of subjects is known to be completed.
func (s *simulation) AuditCompletion(subjects ...inspect.Subject) {
	s.AuditMutex.Lock()
	defer s.AuditMutex.Unlock()
	previousCount := len(s.erasedSubjects)
	for _, subject := range subjects {
		if _, found := s.completedAt[subject.Value]; !found {
			s.completedAt[subject.Value] = time.Now()
			s.erasedSubjects = append(s.erasedSubjects, subject)
		}
	}
	if len(s.erasedSubjects) > previousCount {
		s.Logf("completed: %v", s.erasedSubjects[previousCount:])
		s.auditErasedSubjects()
	}
}

// auditErasedSubjects decodes every disk, as it is and as a power loss would leave
// it, and fails if it finds a subject whose erasure is completed. The caller holds AuditMutex.
func (s *simulation) auditErasedSubjects() {
	for _, audited := range s.CloneIntactDisks() {
		subjects := slices.DeleteFunc(slices.Clone(s.erasedSubjects), func(subject inspect.Subject) bool {
			return !s.requestedAt[subject.Value].After(audited.restoredAt)
		})
		auditClone := func(state string, disk *simdisk.Disk) {
			s.observeDiskRecords("the "+state+" state of "+audited.Name, disk, audited.restoredAt)
			if report := s.InspectDisk(audited.Name, disk, subjects); report.MatchCount > 0 {
				s.Failf("erased on disk: the %s state of %s holds subjects whose erasure is completed: %+v", state, audited.Name, report.Files)
			}
		}
		live, durable := audited.Disk.CrashClone(100, 0), audited.Disk.CrashClone(0, 0)
		// A damaged JSON file can decode to a record ID or a subject value that was never written to it.
		s.undoExportFlips(live, ExportJSONSuffix)
		s.undoExportFlips(durable, ExportJSONSuffix)
		auditClone("live", live)
		s.removeAuditedFiles(durable, live)
		auditClone("durable", durable)
	}
}

// removeAuditedFiles removes from disk the logs, segments and exports that are equal on audited, unless
// the two differ in their tombstone directory, whose rules decide what matches. The source file of a part stays,
// because inspect needs it beside an unfinished part.
func (s *simulation) removeAuditedFiles(disk, audited *simdisk.Disk) {
	files := s.Disks.ListDurableFiles(disk, audited)
	auditedData := make(map[string][]byte, len(files[1]))
	for _, file := range files[1] {
		auditedData[file.Path] = file.Data
	}
	var equalPaths []string
	for _, file := range files[0] {
		data, found := auditedData[file.Path]
		if isEqual := found && bytes.Equal(data, file.Data); isEqual && mayHoldRecords(file.Path) && !strings.HasSuffix(file.Path, ExportSourceSuffix) {
			equalPaths = append(equalPaths, file.Path)
		} else if !isEqual && strings.HasPrefix(file.Path, GetDirectoryPath(datadir.Tombstones)) {
			return
		}
	}
	for _, path := range equalPaths {
		if err := disk.Remove(path); err != nil {
			s.Failf("remove %s from a clone: %v", path, err)
		}
	}
}

func mayHoldRecords(path string) bool {
	return IsRecordPath(path) || strings.HasPrefix(path, GetDirectoryPath(datadir.Exports))
}

func (s *simulation) InspectDisk(name string, disk *simdisk.Disk, subjects []inspect.Subject) *inspect.Report {
	if _, err := disk.Stat(DataDirectory); err != nil || len(subjects) == 0 {
		return &inspect.Report{}
	}
	options := inspect.Options{FS: disk, DataDirectory: DataDirectory, Subjects: subjects, Secret: &s.secret}
	if _, err := membership.ReadClusterKey(disk, DataDirectory, s.secret); errors.Is(err, fs.ErrNotExist) {
		options.Secret = nil
	}
	report, err := inspect.Run(options)
	if err != nil {
		s.Failf("inspect %s: %v", name, err)
		return &inspect.Report{}
	}
	s.AddToTotal("disk audits", 1)
	return report
}

// auditFinalState runs on the repaired cluster, in which no backup is left.
// retained lists subjects that queries return, and that the audit must therefore find.
func (s *simulation) auditFinalState(retained []inspect.Subject) {
	s.AuditMutex.Lock()
	defer s.AuditMutex.Unlock()
	clear(s.restoredAt)
	s.auditErasedSubjects()
	var recordCount, indexCount int
	for _, audited := range s.CloneIntactDisks() {
		for _, matches := range s.InspectDisk(audited.Name, audited.Disk, retained).Files {
			recordCount, indexCount = recordCount+matches.RecordCount, indexCount+matches.IndexCount
		}
		for _, file := range s.Disks.ListDurableFiles(audited.Disk.CrashClone(100, 0))[0] {
			if mayHoldRecords(file.Path) {
				continue
			}
			s.checkNoSubjectValue(audited.Name+":"+file.Path, file.Data)
			if bytes.Contains(file.Data, []byte("verify-"+recorderName)) {
				s.Failf("%s:%s holds an ingest ID or a filter in clear text", audited.Name, file.Path)
			}
		}
	}
	if len(retained) > 0 && (recordCount < len(retained) || indexCount == 0) {
		s.Failf("the audit finds %d records and %d index entries of %d retained subjects", recordCount, indexCount, len(retained))
	}
}

// checkNoSubjectValue checks I10 for text, which was read from source.
func (s *simulation) checkNoSubjectValue(source string, text []byte) {
	if value := subjectPattern.Find(text); value != nil {
		s.Failf("%s holds the subject value %s", source, value)
	}
}

// checkNoErasedValue fails if data, which has just arrived at a client, names a
// subject whose erasure was completed before.
func (s *simulation) checkNoErasedValue(source fmt.Stringer, data []byte) {
	s.AuditMutex.Lock()
	defer s.AuditMutex.Unlock()
	s.observeDeliveredRecords(source, data)
	for _, value := range subjectPattern.FindAll(data, -1) {
		if completedAt, found := s.completedAt[string(value)]; found && completedAt.Before(time.Now()) {
			s.Failf("erased in flight: %s delivers %s, %s after its erasure was completed", source, value, time.Since(completedAt))
		}
	}
}

// listOpenSubjects returns the subject values whose erasure is requested and not known to be completed.
func (s *simulation) listOpenSubjects() []string {
	s.AuditMutex.Lock()
	defer s.AuditMutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.requestedAt)), func(value string) bool { return !s.completedAt[value].IsZero() })
}
