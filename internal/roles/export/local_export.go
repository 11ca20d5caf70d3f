package export

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	manifestName  = "manifest"
	manifestMagic = "TXM1"
)

// localExport is an export on its holder.
type localExport struct {
	manager   *Manager
	id        string
	directory string
	signal    record.Signal
	format    string
	// matcherVersion is that of the matcher that chose the owners of the rows.
	matcherVersion int
	// readSequence is the sequence through which the scan masks every row. It is set before the first part exists.
	readSequence logpos.Sequence
	// The rows have their owners under the rule version ownerRules. oldestArrival, unless nil, is the result
	// of discovery.OwnerResolver.LoadHistory. Both are set before the first part exists.
	ownerRules    logpos.Sequence
	oldestArrival *time.Duration
	// minRetention, unless 0, is the lowest retention under which release 0.3.0 has held the export.
	minRetention time.Duration

	// ctx ends when the export is stopped; every use of its files then ends too.
	ctx  context.Context
	stop context.CancelCauseFunc
	// written is closed when no goroutine adds rows or parts any more.
	written chan struct{}
	// revised is notified when withdrawnRevisionCount rises.
	revised platform.Notifier
	// manifestLock orders the writes of the manifest, and destroyLock the
	// attempts to destroy the files. The lock order is destroyLock, part.lock, manifestLock,
	// mutex. A function whose name ends in Locked requires the lock of its part.
	manifestLock, destroyLock platform.Semaphore
	// isDestroyed is guarded by destroyLock.
	isDestroyed bool

	mutex sync.Mutex
	parts []*part
	// isPublished is set once all parts are finished and the manifest lists them.
	isPublished bool
	// replacingCount counts the withdrawn parts whose replacement is not durable.
	replacingCount         int
	withdrawnRevisionCount int
	estimatedRowCount      int64
	// outages holds the cause for each partition or shard that the export waits for.
	outages map[string]error
	// incompleteArrival, unless nil, is the result of discovery.OwnerResolver.GetIncompleteArrival.
	incompleteArrival *time.Duration
}

// manifest lists the parts of a published export.
type manifest struct {
	Signal                 record.Signal `json:"signal"`
	Format                 string        `json:"format"`
	WithdrawnRevisionCount int           `json:"withdrawn_revision_count"`
	Parts                  []version     `json:"parts"`
	// MatcherVersion is absent before version 3.
	MatcherVersion int `json:"matcher_version,omitempty"`
	// ReadSequence is absent in the manifest of an earlier release.
	ReadSequence logpos.Sequence `json:"read_sequence,omitempty"`
	// OwnerRules, OldestArrival and MinRetention are absent there too.
	OwnerRules    logpos.Sequence `json:"owner_rules,omitempty"`
	OldestArrival *time.Duration  `json:"oldest_arrival,omitempty"`
	MinRetention  time.Duration   `json:"min_retention,omitempty"`
	// IncompleteArrival needs the scan of the upgrade to cluster version 3.
	IncompleteArrival *time.Duration `json:"incomplete_arrival,omitempty"`
}

func encodeManifest(content *manifest) ([]byte, error) {
	payload, err := json.Marshal(content)
	return codec.EncodeEnvelope(manifestMagic, payload), err
}

func decodeManifest(data []byte) (*manifest, error) {
	payload, err := codec.DecodeEnvelope(manifestMagic, data)
	if err != nil {
		return nil, err
	}
	content := new(manifest)
	return content, json.Unmarshal(payload, content)
}

func (m *Manager) newHeldExport(id string, signal record.Signal, format string) *localExport {
	e := &localExport{
		manager: m, id: id, directory: m.env.FS.PathJoin(m.config.Directory, id), signal: signal, format: format, matcherVersion: subject.MatcherVersion,
		written: make(chan struct{}), manifestLock: platform.NewSemaphore(1), destroyLock: platform.NewSemaphore(1),
	}
	e.ctx, e.stop = context.WithCancelCause(m.ctx)
	return e
}

// loadExport reads the manifest of id and removes the files that it does not list.
func (m *Manager) loadExport(id string) (*localExport, error) {
	fs := m.env.FS
	data, err := platform.ReadFile(fs, fs.PathJoin(m.config.Directory, id, manifestName))
	if err != nil {
		return nil, err
	}
	content, err := decodeManifest(data)
	if err != nil {
		return nil, err
	}
	e := m.newHeldExport(id, content.Signal, content.Format)
	close(e.written)
	e.isPublished, e.withdrawnRevisionCount, e.matcherVersion = true, content.WithdrawnRevisionCount, content.MatcherVersion
	e.readSequence, e.ownerRules, e.oldestArrival = content.ReadSequence, content.OwnerRules, content.OldestArrival
	isListed := map[string]bool{manifestName: true}
	for _, v := range content.Parts {
		e.parts = append(e.parts, newPart(v))
		isListed[v.ID+sourceSuffix], isListed[v.ID+client.GetFileSuffix(e.format)] = true, true
	}
	e.minRetention, e.incompleteArrival = content.MinRetention, content.IncompleteArrival
	return e, m.removeUnlistedFiles(e.directory, isListed)
}

// removeUnlistedFiles durably removes the files of directory that are not in
// isListed. The source files go last: an audit reads the rows of a torn file from them.
func (m *Manager) removeUnlistedFiles(directory string, isListed map[string]bool) error {
	names, err := m.env.FS.List(directory)
	for _, isSource := range []bool{false, true} {
		if err != nil {
			return err
		}
		for _, name := range names {
			if !isListed[name] && strings.HasSuffix(name, sourceSuffix) == isSource {
				err = errors.Join(err, m.env.FS.RemoveAll(m.env.FS.PathJoin(directory, name)))
			}
		}
		err = errors.Join(err, platform.SyncDirectory(m.env.FS, directory))
	}
	return err
}

// removeExportDirectory durably removes directory, which need not exist.
func (m *Manager) removeExportDirectory(directory string) error {
	if info, err := m.env.FS.Stat(directory); err == nil && info.IsDir() {
		if err := m.removeUnlistedFiles(directory, nil); err != nil {
			return err
		}
	}
	return platform.RemoveDirectory(m.env.FS, directory)
}

// writeManifest makes the current parts durable. Before the export is published
// it does nothing, unless publish is set.
func (e *localExport) writeManifest(ctx context.Context, publish bool) error {
	if err := e.manifestLock.Acquire(ctx); err != nil {
		return err
	}
	defer e.manifestLock.Release()
	e.mutex.Lock()
	isNeeded := e.isPublished || publish
	content := &manifest{Signal: e.signal, Format: e.format, WithdrawnRevisionCount: e.withdrawnRevisionCount, MatcherVersion: e.matcherVersion, ReadSequence: e.readSequence}
	content.OwnerRules, content.OldestArrival, content.MinRetention, content.IncompleteArrival = e.ownerRules, e.oldestArrival, e.minRetention, e.incompleteArrival
	for _, p := range e.parts {
		if p.RowCount > 0 {
			content.Parts = append(content.Parts, p.version)
		}
	}
	e.mutex.Unlock()
	if !isNeeded {
		return nil
	}
	fs := e.manager.env.FS
	data, err := encodeManifest(content)
	if err == nil {
		err = platform.SyncDirectory(fs, e.directory)
	}
	if err == nil {
		err = platform.WriteFileAtomically(fs, fs.PathJoin(e.directory, manifestName), data)
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isPublished = e.isPublished || err == nil
	return err
}

func (e *localExport) hasManifest() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.isPublished
}

func (e *localExport) countWithdrawnRevisions() int {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.withdrawnRevisionCount
}

func (e *localExport) listParts() []*part {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.Clone(e.parts)
}

func (e *localExport) countRows() (rowCount int64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, p := range e.parts {
		rowCount += p.RowCount
	}
	return rowCount
}

// recordOutage is a query.OutageFunc.
func (e *localExport) recordOutage(source string, cause error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if cause == nil {
		delete(e.outages, source)
		return
	}
	if e.outages == nil {
		e.outages = map[string]error{}
	}
	e.outages[source] = cause
}

// fail stops e with cause as its reason, unless it is stopped already.
func (e *localExport) fail(cause error) {
	if e.ctx.Err() == nil {
		e.manager.env.Logger.Warn("export failed", "export", e.id, "error", cause)
		e.stop(cause)
	}
}

// checkPart examines p for a reader with view, and then calls use, unless that
// is nil, with the lock of p held.
func (e *localExport) checkPart(ctx context.Context, p *part, view *tombstone.View, use func() error) error {
	if err := p.lock.Acquire(ctx); err != nil {
		return err
	}
	defer p.lock.Release()
	if e.ctx.Err() != nil {
		return errUnknownExport
	}
	err := e.examineLocked(ctx, p, view)
	if err == nil {
		err = e.checkOwnerRulesLocked(p)
	}
	if err != nil {
		if ctx.Err() == nil {
			e.fail(err)
		}
		return err
	}
	if use == nil {
		return nil
	}
	return use()
}

// describeTimeout bounds the wait for parts that are being examined or replaced.
const describeTimeout = 2 * time.Second

// describe reports e as ready only if every part is checked to view.
func (e *localExport) describe(ctx context.Context, view *tombstone.View) *progress {
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	isSettled := func() bool {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		return e.isPublished && e.replacingCount == 0
	}
	isChecked := isSettled()
	for _, p := range e.listParts() {
		isChecked = isChecked && e.checkPart(ctx, p, view, nil) == nil && isSettled()
	}
	result := &progress{RowCount: e.countRows()}
	if e.ctx.Err() != nil && e.manager.ctx.Err() == nil {
		result.Failure = context.Cause(e.ctx).Error()
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	result.WithdrawnRevisionCount, result.EstimatedRowCount = e.withdrawnRevisionCount, e.estimatedRowCount
	if sources := slices.Sorted(maps.Keys(e.outages)); len(sources) > 0 {
		result.Outage = fmt.Sprintf("it waits for %s, which cannot be read: %v", sources[0], e.outages[sources[0]])
	}
	if result.IsReady = isChecked && e.replacingCount == 0; result.IsReady {
		result.RowCount = 0
		for _, p := range e.parts {
			if p.RowCount > 0 {
				result.Parts = append(result.Parts, p.PartInfo)
				result.RowCount += p.RowCount
			}
		}
	}
	return result
}

// findPart returns the part that has the ID partID and is not withdrawn.
func (e *localExport) findPart(partID string) (*part, version, error) {
	if e.ctx.Err() != nil {
		return nil, version{}, errUnknownExport
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, p := range e.parts {
		if p.ID == partID && e.isPublished && !p.isWithdrawn {
			return p, p.version, nil
		}
	}
	return nil, version{}, errWithdrawn
}

// admitPart returns the part of request if it holds no record that view erases.
func (e *localExport) admitPart(ctx context.Context, request *partRequest, view *tombstone.View) (*PartInfo, error) {
	p, found, err := e.findPart(request.PartID)
	if err != nil {
		return nil, err
	}
	checkVersion := func(use func() error) error {
		return e.checkPart(ctx, p, view, func() error {
			if p.isWithdrawn || p.ID != request.PartID {
				return errWithdrawn
			}
			return use()
		})
	}
	if !request.IsDownload {
		return &found.PartInfo, checkVersion(func() error { return nil })
	}
	if err := p.downloadLock.Acquire(ctx); err != nil {
		return nil, err
	}
	defer p.downloadLock.Release()
	// The ledger can take a minute for a report, so that is committed without the lock of p, which each
	// sweep needs. The download counts only once p is still current afterwards, under the same rules.
	for report := (*ledger.DownloadReport)(nil); ; {
		err := checkVersion(func() (err error) {
			switch {
			case slices.ContainsFunc(p.Downloads, func(download client.DownloadedExport) bool { return download.Caller == request.Caller }):
				report = nil
			case report != nil && report.Rules >= p.stamp.Rules:
				err, report = e.addDownloadLocked(p, report), nil
			default:
				download := client.DownloadedExport{ExportID: e.id, DownloadedAt: e.manager.env.Now().UTC(), Caller: request.Caller}
				report, err = e.buildReportLocked(ctx, p, view, download)
			}
			return err
		})
		if err == nil && report != nil {
			if err = e.manager.config.RecordDownload(ctx, *report); err == nil {
				err = e.manager.downloads.addDownload(ctx, report.Export)
			}
		}
		if err != nil || report == nil {
			return &found.PartInfo, err
		}
		view = e.manager.config.Tombstones.View()
	}
}

// addDownloadLocked durably adds the download of report, which the ledger has, to p. The caller holds the lock of p.
func (e *localExport) addDownloadLocked(p *part, report *ledger.DownloadReport) error {
	e.mutex.Lock()
	if p.Downloads = append(p.Downloads, report.Export); len(p.Downloads) == 1 {
		p.RecordedRules = report.Rules
	}
	e.mutex.Unlock()
	err := e.writeManifest(e.ctx, false)
	if err != nil {
		e.fail(err)
	}
	return err
}

// destroy durably removes the files of e, which is stopped. It first reports
// the downloaded parts that pending erasures touch.
func (e *localExport) destroy(ctx context.Context) error {
	if err := e.destroyLock.Acquire(ctx); err != nil {
		return err
	}
	defer e.destroyLock.Release()
	if e.isDestroyed {
		return nil
	}
	select {
	case <-e.written:
	case <-ctx.Done():
		return ctx.Err()
	}
	// Whoever takes the lock of a part after this sees that e is stopped.
	view := e.manager.config.Tombstones.View()
	for _, p := range e.listParts() {
		if err := p.lock.Acquire(ctx); err != nil {
			return err
		}
		// A part that cannot be read must still be destroyed.
		_ = e.recordNewSubjectsLocked(ctx, p, view)
		if len(p.Downloads) > 0 && e.examineLocked(ctx, p, view) == nil && p.isWithdrawn {
			_ = e.filterSourceLocked(ctx, p, view, nil, nil)
		}
		p.filter.release()
		p.lock.Release()
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := e.manager.removeExportDirectory(e.directory); err != nil {
		return fmt.Errorf("destroy export %s: %w", e.id, err)
	}
	e.isDestroyed = true
	e.manager.heldRowCount.Add(-e.countRows())
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.parts = nil
	return nil
}
