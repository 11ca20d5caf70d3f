package verify

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/torvik/tombline/client"
)

// BeginAbsence states that node has stopped, or is cut off from all other nodes,
// and stays so until endAbsence has returned. No erasure that is filed in between
// may complete in between. Call endAbsence before an attestation too.
func (r *Recorder) BeginAbsence(node string) (endAbsence func()) {
	operation := Operation{Kind: KindAbsence, Node: node, Start: r.readClock(), Status: http.StatusOK}
	return func() {
		operation.End = r.readClock()
		r.record(&operation)
	}
}

// WatchAbsence checks the erasures of all clients while node is absent, which it
// must be throughout the call. It reads the newest sequence, waits for duration
// and reads the newest completed one, so it needs no clock but its own.
func (r *Recorder) WatchAbsence(ctx context.Context, node string, duration time.Duration) {
	operation := Operation{Kind: KindAbsence, Node: node, Start: r.readClock()}
	defer r.record(&operation)
	readNewest := func(state string) (newest *client.Erasure) {
		retryUntil(ctx, func() bool {
			page := r.listErasures(ctx, url.Values{"state": {state}, "limit": {"1"}})
			if page != nil && len(page.Erasures) > 0 {
				newest = &page.Erasures[0]
			}
			return page != nil
		})
		return newest
	}
	if head := readNewest(""); head != nil && sleep(ctx, duration) {
		if completed := readNewest(client.ErasureCompleted); completed != nil {
			operation.Status, operation.HeadSequence = http.StatusOK, head.Sequence
			addErasureState(&operation, completed)
		}
	}
	operation.End = r.readClock()
}

// InspectFunc returns the match count of "tombline inspect" on one data directory
// for subjects.
type InspectFunc func(subjects []client.Subject) (matchCount int, err error)

// Audit searches the disk of node for the subjects of all recorders whose erasure
// the cluster reports as completed. With withControls it also searches for
// subjects that are never erased, which shows that inspect can find a subject.
func (r *Recorder) Audit(ctx context.Context, node string, inspect InspectFunc, withControls bool) error {
	const controlCount = 16
	var completed []reference
	controls := map[client.Subject]bool{}
	parameters := url.Values{"state": {client.ErasureCompleted}, "limit": {"1000"}}
	for hasMore := true; hasMore; {
		var page *client.ErasurePage
		if !retryUntil(ctx, func() bool { page = r.listErasures(ctx, parameters); return page != nil }) {
			return fmt.Errorf("list the completed erasures: %w", ctx.Err())
		}
		for _, status := range page.Erasures {
			if parsed, ok := parseReference(status.Reference); ok && status.State == client.ErasureCompleted {
				completed = append(completed, parsed)
				controls[newSubject(parsed.name, parsed.subjectIndex%controlCount*controlInterval)] = true
			}
		}
		if hasMore = page.NextCursor != nil; hasMore {
			parameters.Set("cursor", *page.NextCursor)
		}
	}
	erased := listErasedSubjects(completed)
	if len(erased) == 0 {
		return nil
	}
	err := r.inspectDisk(KindAudit, node, inspect, erased)
	if withControls {
		err = errors.Join(err, r.inspectDisk(KindControlAudit, node, inspect, slices.Collect(maps.Keys(controls))))
	}
	return err
}

// listErasedSubjects returns the subjects that no disk may hold, given the completed erasures. A late
// alias is known to be backfilled only once a later erasure of a rider is completed.
func listErasedSubjects(completed []reference) (subjects []client.Subject) {
	type lateAlias struct {
		name  string
		index int
	}
	isBackfilled := map[lateAlias]bool{}
	for _, erased := range completed {
		if getSubjectKey(erased.subjectIndex) == SubjectKey {
			isBackfilled[lateAlias{erased.name, erased.lateAliasIndex - 1}] = true
		}
	}
	for _, erased := range completed {
		if erased.lateAliasIndex == noLateAlias || isBackfilled[lateAlias{erased.name, erased.lateAliasIndex}] {
			subjects = append(subjects, newSubject(erased.name, erased.subjectIndex))
		}
	}
	return subjects
}

func (r *Recorder) inspectDisk(kind Kind, node string, inspect InspectFunc, subjects []client.Subject) (err error) {
	operation := Operation{Kind: kind, Node: node, Start: r.readClock(), Status: http.StatusOK}
	defer r.record(&operation)
	operation.Count, err = inspect(subjects)
	operation.End = r.readClock()
	if err != nil {
		operation.Status, operation.Error = 0, err.Error()
		return fmt.Errorf("inspect %s: %w", node, err)
	}
	return nil
}
