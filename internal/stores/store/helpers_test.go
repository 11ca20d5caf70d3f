package store

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/stores/locator"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/audit"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

const storeDirectory = "/store"

var testEpoch = time.Unix(1_800_000_000, 0)

// ledger is a tombstone set on its own filesystem, which no crash affects.
type ledger struct {
	t   testing.TB
	set *tombstone.Set
}

func newLedger(t testing.TB) *ledger {
	env := platform.NewSystemEnv()
	env.FS = vfs.NewMem()
	set, err := tombstone.Open(env, "/tombstones", [32]byte{1})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, set.Close()) })
	return &ledger{t: t, set: set}
}

func (l *ledger) digestSubject(key, value string) record.SubjectDigest {
	digest, err := l.set.View().Matcher().DigestSubject(key, value)
	require.NoError(l.t, err)
	return digest
}

func (l *ledger) erase(digests ...record.SubjectDigest) {
	sequence := l.set.View().Stamp().Sequence + 1
	delta := tombstone.Delta{After: sequence - 1, Through: sequence}
	for _, digest := range digests {
		delta.Tombstones = append(delta.Tombstones, tombstone.Tombstone{Sequence: sequence, Digest: digest})
	}
	require.NoError(l.t, l.set.Apply(delta))
}

func (l *ledger) extendRules(rule subject.KeyRule) {
	l.addRules(subject.Rules{Keys: []subject.KeyRule{rule}})
}

func (l *ledger) addRules(addition subject.Rules) {
	view := l.set.View()
	rules, _, err := view.Matcher().Rules().Extend(addition)
	require.NoError(l.t, err)
	sequence := view.Stamp().Sequence + 1
	require.NoError(l.t, l.set.Apply(tombstone.Delta{After: sequence - 1, Through: sequence, RuleChanges: []tombstone.RuleChange{{Sequence: sequence, Rules: rules}}}))
}

// listSurvivors returns the rows that view does not erase, without their erased exemplars.
func listSurvivors(t testing.TB, view *tombstone.View, rows []record.Row) (survivors []record.Row) {
	for _, row := range rows {
		checked := row
		checked.Subjects = nil
		isErased, err := checkErased(view, &checked)
		require.NoError(t, err)
		if len(checked.Rest) < len(row.Rest) {
			row = checked
		}
		if !isErased {
			survivors = append(survivors, row)
		}
	}
	return survivors
}

// source produces rows of the standard workload at rising offsets.
type source struct {
	t         testing.TB
	workload  *workload.Workload
	generator *workload.Generator
	request   workload.Batch
	batch     record.Batch
	offset    logpos.Offset
}

func newSource(t testing.TB, config workload.Config) *source {
	w := workload.New(config)
	return &source{t: t, workload: w, generator: w.NewGenerator(0)}
}

func (s *source) generateRequest() {
	s.offset++
	s.generator.Next(&s.request, testEpoch.Add(time.Duration(s.offset)*10*time.Millisecond))
}

// nextBatch returns rows that are valid until the next call.
func (s *source) nextBatch(view *tombstone.View) []record.Row {
	s.generateRequest()
	s.batch.Reset()
	_, err := otlp.Parse(&s.batch, s.request.Signal, s.request.Body)
	require.NoError(s.t, err)
	view.Matcher().FillSubjects(&s.batch)
	for index := range s.batch.Rows {
		s.batch.Rows[index].Position = record.Position{Offset: s.offset, Ordinal: uint32(index)}
	}
	return s.batch.Rows
}

func (s *source) nextRows(view *tombstone.View, batchCount int) []record.Row {
	var rows []record.Row
	for range batchCount {
		for _, row := range s.nextBatch(view) {
			rows = append(rows, row.Clone())
		}
	}
	return listSurvivors(s.t, view, rows)
}

func openStore(t testing.TB, fs vfs.FS, l *ledger, config Config, options Options) *Store {
	t.Helper()
	env := platform.NewSystemEnv()
	env.FS = fs
	manager := NewManager(env, l.set, config)
	t.Cleanup(func() { require.NoError(t, manager.Close()) })
	s, err := manager.Open(storeDirectory, options)
	require.NoError(t, err)
	return s
}

func buildRows(s *Store, rows []record.Row, through logpos.Offset, stamp watermark.Stamp) error {
	builder := build.NewBuilder()
	builder.Add(rows)
	return s.Build(context.Background(), builder, Range{After: s.Status().Through, Through: through}, stamp, time.Now(), 0)
}

// appendSegments builds segmentCount segments and returns their rows.
func appendSegments(t testing.TB, s *Store, rows *source, segmentCount, batchCount int) (built []record.Row) {
	t.Helper()
	for range segmentCount {
		view := s.manager.tombstones.View()
		next := rows.nextRows(view, batchCount)
		require.NoError(t, buildRows(s, next, rows.offset, view.Stamp()))
		built = append(built, next...)
	}
	return built
}

func openStream(from *Store, offsets Range, minimum watermark.Stamp) (io.ReadCloser, error) {
	var stream bytes.Buffer
	err := from.Send(context.Background(), &stream, offsets, minimum)
	return io.NopCloser(&stream), err
}

func copySegments(t testing.TB, from, to *Store) {
	t.Helper()
	for to.Status().Through < from.Status().Through {
		stream, err := openStream(from, Range{After: to.Status().Through, Through: math.MaxUint64}, to.MinWatermark())
		require.NoError(t, err)
		require.NoError(t, to.Receive(context.Background(), stream))
	}
}

func scanSnapshot(snapshot *Snapshot, selection Selection, view *tombstone.View) ([]record.Row, error) {
	plan, err := snapshot.Plan(selection, view)
	if err != nil {
		return nil, err
	}
	var rows []record.Row
	var buffer PageBuffer
	for _, page := range plan.Pages {
		pageRows, err := plan.ReadPage(page, &buffer)
		if err != nil {
			return nil, err
		}
		for _, row := range pageRows {
			if row.Time < page.MinTime || row.Time > page.MaxTime {
				return nil, fmt.Errorf("row %v is outside the bounds of its page", row.Position)
			}
			rows = append(rows, row.Clone())
		}
	}
	return rows, nil
}

func scanAllSignals(snapshot *Snapshot, selection Selection, view *tombstone.View) (rows []record.Row, err error) {
	selection.Columns = segment.AllColumns
	for _, selection.Signal = range record.Signals {
		signalRows, err := scanSnapshot(snapshot, selection, view)
		if err != nil {
			return nil, err
		}
		rows = append(rows, signalRows...)
	}
	return rows, nil
}

func scanStore(t testing.TB, s *Store, selection Selection) []record.Row {
	t.Helper()
	snapshot := s.Snapshot()
	defer snapshot.Release()
	rows, err := scanAllSignals(snapshot, selection, s.manager.tombstones.View())
	require.NoError(t, err)
	return rows
}

// waitForBackgroundWork lets the background work of a synctest bubble finish.
func waitForBackgroundWork() {
	time.Sleep(time.Minute)
	synctest.Wait()
}

// auditDirectory reads the raw bytes of every file. It fails t if they hold a row
// that view erases, or a subject fingerprint or dictionary entry that only such
// rows have. allRows holds every row that the store can have received.
func (l *ledger) auditDirectory(fs vfs.FS, view *tombstone.View, allRows []record.Row) {
	t := l.t
	t.Helper()
	positions, values, fingerprints := map[record.Position]bool{}, map[string]bool{}, map[uint64]bool{}
	services := map[string]bool{}
	for _, row := range listSurvivors(t, view, allRows) {
		positions[row.Position], services[string(record.ServiceName(row.Resource))] = true, true
		values[string(row.Resource)], values[string(row.Scope)], values[string(row.Name)] = true, true, true
		// A file can be indexed under newer rules than those of view.
		for _, digest := range l.set.View().Matcher().AppendSubjects(nil, &row) {
			fingerprints[segment.FingerprintSubject(digest)] = true
		}
	}
	erasedFingerprints := map[uint64]bool{}
	for _, row := range allRows {
		for _, digest := range view.Matcher().AppendSubjects(nil, &row) {
			erasedFingerprints[segment.FingerprintSubject(digest)] = !fingerprints[segment.FingerprintSubject(digest)]
		}
	}
	names, err := fs.List(storeDirectory)
	require.NoError(t, err)
	for _, name := range names {
		checkFingerprint := func(fingerprint uint64) {
			if erasedFingerprints[fingerprint] {
				t.Fatalf("%s holds the fingerprint %x of erased rows", name, fingerprint)
			}
		}
		require.NoError(t, locator.AuditFile(fs, fs.PathJoin(storeDirectory, name), checkFingerprint))
		require.NoError(t, audit.VisitFile(fs, fs.PathJoin(storeDirectory, name), audit.Visitor{
			Row: func(row *record.Row) {
				// The detail frame of a torn page has no positions.
				isErased, _ := hasErasedSubject(view, view.Matcher().AppendSubjects(nil, row))
				position := row.Position
				if row.Signal == record.Links && position.Ordinal >= firstDerivedOrdinal {
					position.Ordinal -= firstDerivedOrdinal // That of the record from which a salvage has derived it.
				}
				if isErased || position.Offset != 0 && !positions[position] {
					t.Fatalf("%s holds the erased row %v at stamp %v", name, row.Position, view.Stamp())
				}
			},
			DictionaryEntry: func(row *record.Row) {
				if value := slices.Concat(row.Resource, row.Scope, row.Name); !values[string(value)] {
					t.Fatalf("%s holds the unused dictionary entry %q", name, value)
				}
			},
			Service: func(row *record.Row) {
				if service := record.ServiceName(row.Resource); !services[string(service)] {
					t.Fatalf("%s counts the unused service %q", name, service)
				}
			},
			SubjectFingerprint: checkFingerprint,
		}))
	}
}
