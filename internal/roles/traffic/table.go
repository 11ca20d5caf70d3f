// Package traffic counts ingest by service and by token, and enforces the rate limits of tokens.
//
// Invariants:
//   - Memory and metric series are bounded, however many names the senders invent.
//   - A name is only in memory, and is not returned 10 s after its last record. A metric label has only its digest (I10).
//   - A batch takes one lock, and one lookup for each of its resources.
package traffic

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/torvik/tombline/internal/base/settings"
)

// Counter is an index of Counts.
type Counter int

// The counters. A service has only those before MalformedRecords.
const (
	StoredRecords Counter = iota
	// DuplicateRecords are those of retries that got their first response again.
	DuplicateRecords
	ErasedRecords
	// DroppedRecords are those of a settings.ServiceDrop.
	DroppedRecords
	MalformedRecords
	AcceptedRequests
	// LimitedRequests were refused by a settings.TokenLimit, UnavailableRequests for any other
	// transient cause, and InvalidRequests for a defect of their own.
	LimitedRequests
	UnavailableRequests
	InvalidRequests
	// AcceptedBytes is the decompressed size of the AcceptedRequests.
	AcceptedBytes
	counterCount
)

// Counts has a number for each Counter.
type Counts [counterCount]uint64

func (c *Counts) add(other *Counts) {
	for counter, count := range other {
		c[counter] += count
	}
}

// Rates has a number a second for each Counter.
type Rates [counterCount]float64

// computeWeight returns the number by which names are ranked: their records and requests.
func computeWeight[Number uint64 | float64](values *[counterCount]Number) (weight Number) {
	for _, value := range values[:AcceptedBytes] {
		weight += value
	}
	return weight
}

const (
	// Rates cover the current and the previous rotationInterval.
	rotationInterval = 5 * time.Second
	// maxEntryCount is twice the services of a large installation. A full table evicts its lighter half.
	maxEntryCount = 8192
	// MaxNameBytes is the longest name that is kept. A longer one is known only by its digest.
	MaxNameBytes = 256
	// maxLabelCount bounds the names with metric series of their own. A heavier name takes the label of
	// a lighter one at most once in each relabelInterval, after a burst, which bounds the series over time too.
	maxLabelCount   = 20
	relabelInterval = time.Minute
	// Samples are counted maxPendingCount at a time, because between two batches the entries leave the CPU cache.
	maxPendingCount = 16 << 10
)

// entry is the recent counts of one name.
type entry struct {
	digest            settings.NameDigest
	name              string
	current, previous Counts
	// exported is the totals of the metric series of the name, or nil if it has none.
	exported *Counts
}

func (e *entry) getWeight() uint64 {
	return computeWeight((*[counterCount]uint64)(&e.current)) + computeWeight((*[counterCount]uint64)(&e.previous))
}

// pendingSample has the counters of a service.
type pendingSample struct {
	digest    settings.NameDigest
	counts    [MalformedRecords]uint32
	nameBytes int
}

// table counts the traffic of one kind of name on one node.
type table struct {
	mutex   sync.Mutex
	entries map[settings.NameDigest]*entry
	// labeled holds the entries with metric series. They are never evicted.
	labeled []*entry
	// other has the recent counts of evicted entries, and exports those of all entries without a label.
	other                       entry
	previousStart, currentStart time.Time
	relabelLimiter              *rate.Limiter
	// pending is the samples of the current interval that no entry has yet. pendingNames has their names, in that order.
	pending      []pendingSample
	pendingNames []byte
}

func newTable() *table {
	now := time.Now()
	return &table{
		entries: map[settings.NameDigest]*entry{}, other: entry{exported: new(Counts)}, previousStart: now, currentStart: now,
		relabelLimiter: rate.NewLimiter(rate.Every(relabelInterval), maxLabelCount),
	}
}

// lock locks t.mutex, and starts the current interval if it is due.
func (t *table) lock() (now time.Time) {
	now = time.Now()
	t.mutex.Lock()
	t.rotateIfDue(now)
	return now
}

// lockForReading is lock, after which no sample is pending.
func (t *table) lockForReading() time.Time {
	now := t.lock()
	t.flushPending()
	return now
}

// addPending is addCounts with a delay. The caller holds the lock.
func (t *table) addPending(digest settings.NameDigest, name []byte, counts [MalformedRecords]uint32) {
	if len(name) > MaxNameBytes {
		name = nil
	}
	t.pending, t.pendingNames = append(t.pending, pendingSample{digest, counts, len(name)}), append(t.pendingNames, name...)
	if len(t.pending) == maxPendingCount {
		t.flushPending()
	}
}

func (t *table) flushPending() {
	names := t.pendingNames
	for _, sample := range t.pending {
		var counts Counts
		for counter, count := range sample.counts {
			counts[counter] = uint64(count)
		}
		t.addCounts(sample.digest, names[:sample.nameBytes], &counts)
		names = names[sample.nameBytes:]
	}
	clear(t.pendingNames)
	t.pending, t.pendingNames = t.pending[:0], t.pendingNames[:0]
}

// addCounts counts one name, which it does not alias. The caller holds the lock.
func (t *table) addCounts(digest settings.NameDigest, name []byte, counts *Counts) {
	found := t.entries[digest]
	if found == nil {
		found = t.insertEntry(digest)
	}
	if found.name == "" && len(name) <= MaxNameBytes {
		found.name = string(name)
	}
	found.current.add(counts)
	cmp.Or(found.exported, t.other.exported).add(counts)
}

func (t *table) insertEntry(digest settings.NameDigest) *entry {
	if len(t.entries) >= maxEntryCount {
		for _, evicted := range t.rankEntries()[maxEntryCount/2:] {
			if evicted.exported == nil {
				t.other.current.add(&evicted.current)
				t.other.previous.add(&evicted.previous)
				delete(t.entries, evicted.digest)
			}
		}
	}
	inserted := &entry{digest: digest}
	if t.entries[digest] = inserted; len(t.labeled) < maxLabelCount {
		inserted.exported, t.labeled = new(Counts), append(t.labeled, inserted)
	}
	return inserted
}

// rankEntries returns the entries, the heaviest first.
func (t *table) rankEntries() []*entry {
	type weightedEntry struct {
		*entry
		weight uint64
	}
	weighted := make([]weightedEntry, 0, len(t.entries))
	for _, e := range t.entries {
		weighted = append(weighted, weightedEntry{e, e.getWeight()})
	}
	slices.SortFunc(weighted, func(a, b weightedEntry) int { return cmp.Compare(b.weight, a.weight) })
	ranked := make([]*entry, len(weighted))
	for index := range weighted {
		ranked[index] = weighted[index].entry
	}
	return ranked
}

func (t *table) rotateIfDue(now time.Time) {
	elapsedCount := now.Sub(t.currentStart) / rotationInterval
	if elapsedCount == 0 {
		return
	}
	t.flushPending()
	t.relabelEntries(now)
	t.currentStart = t.currentStart.Add(elapsedCount * rotationInterval)
	t.previousStart = t.currentStart.Add(-rotationInterval)
	rotate := func(e *entry) (isIdle bool) {
		if e.previous, e.current = e.current, (Counts{}); elapsedCount > 1 {
			e.previous = Counts{}
		}
		return e.previous == Counts{}
	}
	rotate(&t.other)
	maps.DeleteFunc(t.entries, func(_ settings.NameDigest, e *entry) bool {
		isIdle := rotate(e)
		if isIdle {
			e.name = ""
		}
		return isIdle && e.exported == nil
	})
}

// relabelEntries gives the heaviest entries without a label those of entries with less than half of their weight.
func (t *table) relabelEntries(now time.Time) {
	slices.SortFunc(t.labeled, func(a, b *entry) int { return cmp.Compare(a.getWeight(), b.getWeight()) })
	for index, lightest := range t.labeled {
		if t.relabelLimiter.TokensAt(now) < 1 {
			return
		}
		var heaviest *entry
		minWeight := 2 * lightest.getWeight()
		for _, e := range t.entries {
			if weight := e.getWeight(); e.exported == nil && weight > minWeight {
				heaviest, minWeight = e, weight
			}
		}
		if heaviest == nil {
			return
		}
		t.relabelLimiter.AllowN(now, 1)
		t.labeled[index], lightest.exported, heaviest.exported = heaviest, nil, new(Counts)
	}
}

// readRanking returns the limit heaviest names with recent traffic.
func (t *table) readRanking(limit int) (ranking Ranking) {
	now := t.lockForReading()
	defer t.mutex.Unlock()
	seconds := max(now.Sub(t.previousStart).Seconds(), 1)
	computeRates := func(e *entry) (rates Rates) {
		for counter := range rates {
			rates[counter] = float64(e.previous[counter]+e.current[counter]) / seconds
		}
		return rates
	}
	ranking.Other = computeRates(&t.other)
	for _, e := range t.rankEntries() {
		if rates := computeRates(e); len(ranking.Items) < limit && e.getWeight() > 0 {
			ranking.Items = append(ranking.Items, Item{Digest: e.digest, Name: e.name, Rates: rates})
		} else {
			ranking.Other.add(&rates)
		}
	}
	return ranking
}

// findName returns the name with digest if it has recent traffic, or "".
func (t *table) findName(digest settings.NameDigest) string {
	t.lockForReading()
	defer t.mutex.Unlock()
	if found := t.entries[digest]; found != nil {
		return found.name
	}
	return ""
}

// readTotals returns the totals of the metric series by their label.
func (t *table) readTotals() map[string]Counts {
	t.lockForReading()
	defer t.mutex.Unlock()
	totals := map[string]Counts{otherLabel: *t.other.exported}
	for _, e := range t.labeled {
		totals[e.digest.String()] = *e.exported
	}
	return totals
}
