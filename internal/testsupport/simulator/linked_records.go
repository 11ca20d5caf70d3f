package simulator

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/commands/inspect"
	"github.com/torvik/tombline/internal/loadtools/verify"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
)

// recordIDPattern matches the ID of a record in a query response.
var recordIDPattern = regexp.MustCompile(`"verify\.record":(\d+)[,}]`)

type occurrenceKey struct {
	recordID int64
	// restoredAt is that of the disk.
	restoredAt time.Time
}

// occurrence is the last time that a record was found.
type occurrence struct {
	source, path string
	foundAt      time.Time
	// completedCount is the number of auditState.erasedSubjects that were completed by then.
	completedCount int
}

// observeDiskRecords notes the records in the durable state of disk. The caller holds AuditMutex.
func (s *simulation) observeDiskRecords(source string, disk *simdisk.Disk, restoredAt time.Time) {
	for _, file := range s.Disks.ListDurableFiles(disk)[0] {
		if mayHoldRecords(file.Path) {
			for _, id := range s.ListRecordIDs(file) {
				s.occurrences[occurrenceKey{id, restoredAt}] = occurrence{source, file.Path, time.Now(), len(s.erasedSubjects)}
			}
		}
	}
}

// observeDeliveredRecords notes the records in data, which has just arrived at a client. The caller holds AuditMutex.
func (s *simulation) observeDeliveredRecords(source fmt.Stringer, data []byte) {
	delivered := occurrence{source: "a response", path: source.String(), foundAt: time.Now(), completedCount: len(s.erasedSubjects)}
	for delivered.completedCount > 0 && s.completedAt[s.erasedSubjects[delivered.completedCount-1].Value].Equal(delivered.foundAt) {
		delivered.completedCount--
	}
	for _, match := range recordIDPattern.FindAllSubmatch(data, -1) {
		id, _ := strconv.ParseInt(string(match[1]), 10, 64) // The pattern matches only digits.
		s.occurrences[occurrenceKey{recordID: id}] = delivered
	}
}

// waitForLinkEntries returns once every consumer has applied the ledger, which includes the late links.
func (i Injector) waitForLinkEntries() {
	head := i.WaitUntilRepaired().ErasureSequence
	i.WaitForCluster("the link entries", func(description *client.Cluster) bool { return description.CompletedSequence >= head })
}

// checkOutcomes follows the final audit. It fails if a record lacked a second copy
// before it could be erased, or was found after it had to be gone.
func (s *simulation) checkOutcomes(history *verify.History, losses lossList, finalAuditAt time.Time) {
	outcomes := verify.ListOutcomes(history)
	s.AuditMutex.Lock()
	defer s.AuditMutex.Unlock()
	losses.exemptRunCopies(s.missingRunCopies)
	for _, missingCopies := range []map[acknowledgedRecord]missingCopy{s.missingCopies, s.missingRunCopies} {
		for key, missing := range missingCopies {
			if outcome := outcomes[verify.RecordID(key.id)]; missing.noticedAt.Sub(history.Epoch) < min(outcome.RemovableAt, outcome.SentAt+s.Config.Retention) {
				s.Failf("two copies: record %v at position %s was, at %s, %s", verify.RecordID(key.id), key.position, missing.noticedAt.Sub(s.Start), missing.description)
			}
		}
	}
	for key, found := range s.occurrences {
		id := verify.RecordID(key.recordID)
		if outcomes[id].IsErased && !found.foundAt.Before(finalAuditAt) {
			s.Failf("erased record: record %v is in %s, %s, at the end", id, found.source, found.path)
		}
		for _, subject := range outcomes[id].Subjects {
			if slices.Contains(s.erasedSubjects[:found.completedCount], inspect.Subject(subject)) && s.requestedAt[subject.Value].After(key.restoredAt) {
				s.Failf("erased record: record %v is in %s, %s, at %s, after the completion for %v", id, found.source, found.path, found.foundAt.Sub(s.Start), subject)
			}
		}
	}
}
