package store

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/record/recordtest"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

var (
	modelSeedCount = flag.Int("store.seeds", 6, "seeds that the model test runs")
	modelFirstSeed = flag.Int("store.first-seed", 1, "first seed of the model test")
)

const (
	modelRiderCount = 150
	// unlimitedGrowthPercent makes a backfill patch every segment that has a subject index.
	unlimitedGrowthPercent = 1 << 20
)

// encodeAttributes returns a KeyValueList of alternating keys and string values.
func encodeAttributes(pairs ...string) (list []byte) {
	for pair := range slices.Chunk(pairs, 2) {
		list = wire.AppendBytes(list, 1, wire.AppendBytes(wire.AppendBytes(nil, 1, pair[0]), 2, wire.AppendBytes(nil, 1, pair[1])))
	}
	return list
}

func encodeResource(pairs ...string) []byte {
	return wire.AppendBytes(nil, 1, encodeAttributes(pairs...))
}

// generateRow returns a row that can name riders in each place that is stored in
// its own way. Names and resources are shared by a few riders, so that dictionary
// entries lose their rows.
func generateRow(random *rand.Rand, position record.Position) record.Row {
	rider := random.IntN(modelRiderCount)
	riderID := fmt.Sprint("r-", rider)
	row := record.Row{
		Position: position, Signal: record.Signals[random.IntN(5)%3], Time: 1e18 + random.Uint64N(1e9), Duration: random.Uint64N(1e6),
		Status: random.Int32N(3), Resource: encodeResource("service.name", fmt.Sprint("service-", random.IntN(5))), Name: []byte("common"),
	}
	if row.Signal == record.Metrics {
		row.Kind = record.MetricGauge
	} else {
		row.TraceID, row.SpanID, row.ParentSpanID = [16]byte{1, byte(random.IntN(200))}, [8]byte{1, byte(random.IntN(256))}, [8]byte{1, byte(random.IntN(256))}
	}
	switch random.IntN(8) {
	case 0:
		row.Attributes = encodeAttributes("trip.id", fmt.Sprint("t-", rider), "rider", riderID)
	case 1:
		row.Resource = encodeResource("service.name", "phone", "user.id", riderID, "device.id", fmt.Sprint("d-", rider))
	case 2:
		row.Resource = encodeResource("service.name", "kiosk", "device.id", fmt.Sprint("d-", rider/4))
		row.Attributes = encodeAttributes("user.id", riderID)
	case 3:
		row.Name = fmt.Append(nil, "group-", rider/3)
		row.Attributes = encodeAttributes("user.id", riderID, "session.id", fmt.Sprint("s-", random.IntN(1000)))
	case 4:
		row.Name = fmt.Appendf(nil, "GET /rides?user_id=r-%d", rider/2)
		row.Attributes = encodeAttributes("user.id", riderID)
	default:
		row.Attributes = encodeAttributes("attempt", fmt.Sprint(random.IntN(9)))
	}
	return row
}

// crashImage is the disk after a power loss, with what the store had promised.
type crashImage struct {
	fs           *vfs.MemFS
	status       Status
	acknowledged watermark.Stamp
}

// model drives a replica with random operations and faults. A spill without faults
// holds the same rows and is the source of its transfers and its merge peer.
type model struct {
	t              *testing.T
	random         *rand.Rand
	config         Config
	ledger         *ledger
	views          []*tombstone.View
	rows           []record.Row
	spill, replica *Store
	snapshot       *Snapshot

	// mutex guards replica and the fields below against the goroutines of the store.
	mutex       sync.Mutex
	faultRandom *rand.Rand
	fs          *vfs.MemFS
	isDiskFull  bool
	isCapturing bool
	images      []crashImage
}

// injectFault runs before each filesystem operation of the replica on fs.
func (m *model) injectFault(fs *vfs.MemFS, operation errorfs.Op) error {
	if operation.Kind.ReadOrWrite() != errorfs.OpIsWrite {
		return nil
	}
	m.mutex.Lock()
	if m.isCapturing && fs == m.fs && m.faultRandom.IntN(60) == 0 {
		m.captureImageLocked()
	}
	isSpaceNeeded := operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpFileWriteAt || operation.Kind == errorfs.OpRename
	hasFailed := m.isDiskFull && isSpaceNeeded && m.faultRandom.IntN(3) == 0
	delay := time.Duration(m.faultRandom.IntN(20)) * time.Millisecond
	m.mutex.Unlock()
	time.Sleep(delay)
	if hasFailed {
		return syscall.ENOSPC
	}
	return nil
}

func (m *model) captureImageLocked() {
	image := crashImage{status: m.replica.Status(), acknowledged: m.replica.Acknowledge(watermark.Unbounded)}
	image.fs = m.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * m.faultRandom.IntN(3), RNG: m.faultRandom})
	m.images = append(m.images, image)
}

func (m *model) withLock(change func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change()
}

func (m *model) startReplica(fs *vfs.MemFS) {
	m.withLock(func() { m.isCapturing, m.isDiskFull = false, false })
	if m.replica != nil {
		m.snapshot.Release()
		require.NoError(m.t, m.replica.Close())
	}
	faulty := errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error { return m.injectFault(fs, operation) }))
	replica := openStore(m.t, faulty, m.ledger, m.config, Options{ChooseMergePeer: func(Range) MergePeer { return localPeer{Store: m.spill} }})
	m.snapshot = replica.Snapshot()
	m.withLock(func() { m.replica, m.fs, m.isCapturing = replica, fs, true })
}

func (m *model) getView() *tombstone.View { return m.views[len(m.views)-1] }

// findView returns the newest view that stamp covers.
func (m *model) findView(stamp watermark.Stamp) *tombstone.View {
	index := stamp.Sequence
	for !stamp.Covers(m.views[index].Stamp()) {
		index--
	}
	return m.views[index]
}

func (m *model) listRows(offsets Range, view *tombstone.View) []record.Row {
	return listSurvivors(m.t, view, filterRows(m.rows, func(row *record.Row) bool { return offsets.Contains(row.Position.Offset) }))
}

// build appends to s from a log that was filtered at an older view.
func (m *model) build(s *Store, through logpos.Offset) error {
	view := m.views[max(0, len(m.views)-1-m.random.IntN(4))]
	rows := m.listRows(Range{After: s.Status().Through, Through: through}, view)
	for index := range rows {
		rows[index].Subjects = view.Matcher().AppendSubjects(nil, &rows[index])
	}
	return buildRows(s, rows, through, view.Stamp())
}

func (m *model) advanceReplica() {
	after, through := m.replica.Status().Through, m.spill.Status().Through
	for range 3 - (through-after)/3%4 {
		offset := through + 1 + logpos.Offset(m.random.Uint64N(2))
		for ordinal := range uint32(m.random.IntN(3) * m.random.IntN(40)) {
			m.rows = append(m.rows, generateRow(m.random, record.Position{Offset: offset, Ordinal: ordinal}))
		}
		through = offset
		require.NoError(m.t, m.build(m.spill, through))
	}
	through = after + 1 + logpos.Offset(m.random.Uint64N(uint64(through-after)))
	var err error
	if m.random.IntN(3) == 0 {
		err = m.build(m.replica, through)
	} else {
		var stream bytes.Buffer
		minWatermark := m.replica.MinWatermark()
		require.NoError(m.t, m.spill.Send(context.Background(), &stream, Range{After: after, Through: through}, minWatermark))
		if m.random.IntN(4) == 0 {
			m.erase()
			time.Sleep(time.Duration(m.random.IntN(1000)) * time.Millisecond)
		}
		if err = m.replica.Receive(context.Background(), &stream); m.replica.MinWatermark() != minWatermark {
			return // The minimum watermark may have passed the stream.
		}
	}
	if !m.isDiskFull {
		require.NoError(m.t, err)
	}
}

func (m *model) erase() {
	rider := m.random.IntN(modelRiderCount)
	key, value := "user.id", fmt.Sprint("r-", rider)
	if _, isKey := m.getView().Matcher().ResolveKey("trip.id"); isKey && m.random.IntN(2) == 0 {
		key, value = "trip.id", fmt.Sprint("t-", rider)
	} else if m.random.IntN(4) == 0 {
		key, value = "device.id", fmt.Sprint("d-", rider/4)
	}
	m.ledger.erase(m.ledger.digestSubject(key, value))
	m.views = append(m.views, m.ledger.set.View())
}

// checkSnapshot compares a random selection of snapshot with the model.
func (m *model) checkSnapshot(snapshot *Snapshot) error {
	view := m.getView()
	expected := m.listRows(Range{After: snapshot.Start(), Through: snapshot.Through()}, view)
	var selection Selection
	isSelected := func(*record.Row) bool { return true }
	switch m.random.IntN(6) {
	case 0:
		digest := m.ledger.digestSubject("user.id", fmt.Sprint("r-", m.random.IntN(modelRiderCount)))
		selection.Subject = &digest
		isSelected = func(row *record.Row) bool { return slices.Contains(view.Matcher().AppendSubjects(nil, row), digest) }
	case 1:
		selection.TraceID = &[16]byte{1, byte(m.random.IntN(200))}
		isSelected = func(row *record.Row) bool { return row.TraceID == *selection.TraceID }
	case 2:
		selection.StartTime, selection.EndTime = 1e18+m.random.Uint64N(5e8), 1e18+m.random.Uint64N(1e9)
		selection.Offsets = Range{After: logpos.Offset(m.random.Uint64N(uint64(snapshot.Through() + 1))), Through: logpos.Offset(m.random.Uint64N(uint64(2*snapshot.Through() + 1)))}
		isSelected = func(row *record.Row) bool {
			return row.Time >= selection.StartTime && row.Time < selection.EndTime && selection.GetOffsets().Contains(row.Position.Offset)
		}
	}
	actual, err := scanAllSignals(snapshot, selection, view)
	if err == nil {
		recordtest.RequireSameRows(m.t, actual, filterRows(expected, isSelected))
	}
	return err
}

// checkImage verifies that a crash loses no acknowledged row and revives no erased one.
func (m *model) checkImage(image crashImage) {
	m.ledger.auditDirectory(image.fs, m.findView(image.acknowledged), m.rows)
	fs := image.fs.CrashClone(vfs.CrashCloneCfg{})
	recovered := openStore(m.t, fs, m.ledger, m.config, Options{})
	if current := recovered.Status(); current.Start < image.status.Start || current.Through < image.status.Through {
		m.t.Fatalf("Status() after the crash = %+v, expected at least the offsets of %+v", current, image.status)
	}
	m.checkIdleStore(recovered, fs)
	require.NoError(m.t, recovered.Close())
}

func (m *model) checkIdleStore(s *Store, fs *vfs.MemFS) {
	waitForBackgroundWork()
	current, view := s.Status(), m.getView()
	if !current.Scrubbed.Covers(view.Stamp()) || len(current.Corrupt) > 0 || current.Err != nil || current.PendingCompactionBytes != 0 {
		m.t.Fatalf("Status() = %+v, expected an idle store at %v", current, view.Stamp())
	}
	recordtest.RequireSameRows(m.t, scanStore(m.t, s, Selection{}), m.listRows(Range{After: current.Start, Through: current.Through}, view))
	m.ledger.auditDirectory(fs.CrashClone(vfs.CrashCloneCfg{}), view, m.rows)
}

func (m *model) runStep(rules *[]subject.KeyRule) {
	switch choice := m.random.IntN(100); {
	case choice < 40:
		m.advanceReplica()
	case choice < 60:
		m.erase()
	case choice < 63 && len(*rules) > 0:
		m.ledger.extendRules((*rules)[0])
		m.views, *rules = append(m.views, m.ledger.set.View()), (*rules)[1:]
	case choice < 66:
		if err := m.replica.DropThrough(logpos.Offset(m.random.Uint64N(uint64(m.replica.Status().Through/2 + 1)))); !m.isDiskFull {
			require.NoError(m.t, err)
		}
	case choice < 74:
		// An old snapshot may fail, after a rule change, but it never gives a wrong answer.
		if err := m.checkSnapshot(m.snapshot); m.getView().Stamp().Rules == 0 && m.replica.Status().Err == nil && !m.isDiskFull {
			require.NoError(m.t, err)
		}
		m.snapshot.Release()
		m.snapshot = m.replica.Snapshot()
	case choice < 85:
		snapshot := m.replica.Snapshot()
		if err := m.checkSnapshot(snapshot); m.replica.Status().Err == nil && !m.isDiskFull {
			require.NoError(m.t, err)
		}
		snapshot.Release()
	case choice < 89:
		m.withLock(func() { m.isDiskFull = m.random.IntN(3) == 0 })
	case choice < 92:
		var image crashImage
		m.withLock(func() {
			m.captureImageLocked()
			image = m.images[len(m.images)-1]
		})
		m.startReplica(image.fs.CrashClone(vfs.CrashCloneCfg{}))
	case choice < 94:
		m.startReplica(m.fs)
	}
	time.Sleep(time.Duration(m.random.IntN(4)*m.random.IntN(100)) * time.Millisecond)
}

func TestModel(t *testing.T) {
	for seed := uint64(*modelFirstSeed); seed < uint64(*modelFirstSeed+*modelSeedCount); seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				m := &model{t: t, random: rand.New(rand.NewPCG(seed, 1)), faultRandom: rand.New(rand.NewPCG(seed, 2)), ledger: newLedger(t)}
				m.config = Config{
					PageBytes: 256 << m.random.IntN(6), FanIn: 2 + m.random.IntN(4), MaxSegmentRowCount: 1000 << m.random.IntN(4),
					IdleMergeDelay: time.Second, MaxMergeDelay: time.Duration(1+m.random.IntN(100)) * time.Millisecond, CacheBytes: 1 << (8 + m.random.IntN(16)),
				}
				m.config.PeerMergeTimeout, m.config.MinLocatorSegmentCount = 200*time.Millisecond, 1
				// With small redo batches, a scrub plans one while it writes another.
				m.config.MaxRedoFileCount = [...]int{0, 1, 2, 1}[seed%4]
				if seed%3 != 0 {
					m.config.MaxBackfillGrowthPercent = unlimitedGrowthPercent
				}
				if seed%2 == 0 {
					// Most segments are final.
					m.config.MaxSegmentRowCount = 100
				}
				m.views = append(m.views, m.ledger.set.View())
				m.spill = openStore(t, vfs.NewMem(), m.ledger, m.config, Options{Spill: true})
				m.startReplica(vfs.NewCrashableMem())
				rules := []subject.KeyRule{{Key: "trip.id"}, {Key: "unused.id"}, {Key: "user.id", Aliases: []string{"rider"}}}
				for range 100 {
					m.runStep(&rules)
				}
				var images []crashImage
				m.withLock(func() { images, m.isCapturing, m.isDiskFull = m.images, false, false })
				m.checkIdleStore(m.replica, m.fs)
				for _, image := range images {
					m.checkImage(image)
				}
			})
		})
	}
}
