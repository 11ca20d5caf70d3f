package erasure_test

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/controller"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/roles/erasure/restore"
	"github.com/torvik/tombline/internal/roles/links/discovery"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const linkHorizon, retention = 2 * time.Minute, 4 * time.Minute

// fakeFinder reports each of links once, in the first pass that reaches its erasure.
type fakeFinder struct {
	// isBlocked makes a pass wait for its context, as it does for partitions that do not start.
	isBlocked                    atomic.Bool
	isCommitting                 atomic.Bool
	mutex                        sync.Mutex
	links                        []tombstone.Link
	oldestPending, unreadThrough time.Duration
	// failure is the result of each pass, after it has committed links.
	failure error
	// ownersByHash is what FindSubjects reads.
	ownersByHash map[uint64]record.Owner
	// lookupDuration is the duration of FindSubjects, and linkArrival the arrival of ownersByHash.
	lookupDuration, linkArrival time.Duration
	ownerSearch                 fakeOwnerSearch
	// onSearch, unless nil, runs in each ResolveMarkers before its commit, and can fail it.
	onSearch func() error
	// completePassCount counts the passes that leave no marker to the queue.
	completePassCount atomic.Int64
}

func (f *fakeFinder) update(change func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	change()
}

func makeTrace(number int) (trace record.TraceDigest) {
	binary.BigEndian.PutUint64(trace[:], uint64(number+1)*0x9E3779B97F4A7C15)
	return trace
}

// addLinks adds the traces first to first+count-1 for the erasure with sequence.
func (f *fakeFinder) addLinks(sequence logpos.Sequence, first, count int) {
	f.update(func() {
		for number := first; number < first+count; number++ {
			f.links = append(f.links, tombstone.Link{Erasure: sequence, Trace: makeTrace(number), SettledThrough: time.Minute})
		}
	})
}

func (f *fakeFinder) FindLinks(ctx context.Context, request discovery.Request) (_ discovery.Cursor, err error) {
	if f.isBlocked.Load() {
		<-ctx.Done()
		return discovery.Cursor{}, ctx.Err()
	}
	if request.ScanQueuedMarkers == nil {
		f.completePassCount.Add(1)
	} else if err := request.ScanQueuedMarkers(func([]link.Marker) {}); err != nil {
		return discovery.Cursor{}, err
	}
	return discovery.Cursor{}, f.commitReachedLinks(ctx, request)
}

func (f *fakeFinder) ResolveLoggedMarkers(ctx context.Context, request discovery.Request) error {
	return f.commitReachedLinks(ctx, request)
}

// commitReachedLinks commits each link once, as the mask of a real pass does.
func (f *fakeFinder) commitReachedLinks(ctx context.Context, request discovery.Request) (err error) {
	for !f.isCommitting.CompareAndSwap(false, true) {
		time.Sleep(time.Millisecond)
	}
	defer f.isCommitting.Store(false)
	var found discovery.Findings
	isReached := func(link tombstone.Link) bool { return link.Erasure <= request.Through }
	f.update(func() {
		found.Links = slices.DeleteFunc(slices.Clone(f.links), func(link tombstone.Link) bool { return !isReached(link) })
		found.OldestPending, err = f.oldestPending, f.failure
	})
	if len(found.Links) > 0 {
		if _, err := request.Commit(ctx, found); err != nil {
			return err
		}
		f.update(func() { f.links = slices.DeleteFunc(f.links, isReached) })
	}
	return err
}

func (f *fakeFinder) FindSubjects(_ context.Context, request discovery.SubjectRequest) (subjectsByHash map[uint64][]record.Owner, err error) {
	subjectsByHash = map[uint64][]record.Owner{}
	var duration time.Duration
	f.update(func() { duration = f.lookupDuration })
	time.Sleep(duration)
	f.update(func() {
		for _, hash := range request.TraceHashes {
			if owner, found := f.ownersByHash[hash]; found && (request.MaxArrival == 0 || f.linkArrival <= request.MaxArrival) {
				subjectsByHash[hash] = []record.Owner{owner}
			}
		}
		err = f.failure
	})
	return subjectsByHash, err
}

func (f *fakeFinder) GetUnreadThrough() (arrival time.Duration, mayHaveUnreadRows bool) {
	f.update(func() { arrival = f.unreadThrough })
	return arrival, arrival > 0
}

func (c *testCluster) describeLedger() (description client.Cluster) {
	must(0, c.nodes[c.findLeaderIndex()].service.DescribeLedger(&description))
	return description
}

func (c *testCluster) waitUntilLedgerIsCompleted() {
	waitUntil(c.t, "completed_sequence reaches erasure_sequence", func() bool {
		description := c.describeLedger()
		return description.CompletedSequence == description.ErasureSequence
	})
}

func (n *testNode) countLinks() int { return n.tombstones.View().CountLinksAfter(0) }

func TestErasureWaitsForItsLinkEntries(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		const linkCount = 20_000
		c.finder.addLinks(1, 0, linkCount)
		c.nodes[3].holdBack(cluster.ConsumerExport, watermark.Stamp{Sequence: 1 + linkCount/tombstone.MaxEntryLinkCount})
		filed := c.nodes[0].erase("user.id", "r-1")
		time.Sleep(10 * time.Second)
		if open := c.nodes[0].getStatus(filed); open.State != client.ErasureBlocked || len(open.Blockers) != 1 || open.Blockers[0].Node != "n4" {
			t.Fatalf("status = %+v, expected the export store of n4, which lacks the last link entry, as the only blocker", open)
		}
		if floor, completed := c.nodes[0].agent.Completed().Sequence, c.describeLedger().CompletedSequence; floor <= logpos.Sequence(filed.Sequence) || completed != 0 {
			t.Fatalf("the floor is %d and completed_sequence %d, expected a floor above %d and 0", floor, completed, filed.Sequence)
		}
		download := client.DownloadedExport{ExportID: "ex-1", Caller: "analyst"}
		must(0, c.nodes[3].ledger.Receipts.RecordDownload(t.Context(), ledger.DownloadReport{Export: download, Sequences: []logpos.Sequence{logpos.Sequence(filed.Sequence)}}))
		c.nodes[3].setAdjustment(nil)
		c.nodes[0].waitForCompletion(filed)
		c.waitUntilLedgerIsCompleted()
		for _, node := range c.nodes {
			if actual := node.countLinks(); actual != linkCount {
				t.Errorf("%s has %d link tombstones, expected %d", node.name, actual, linkCount)
			}
		}
		if receipt := c.nodes[1].verifyReceipt(filed); len(receipt.DownloadedExports) != 1 {
			t.Errorf("the receipt lists the downloads %v, expected the one that a link entry matched", receipt.DownloadedExports)
		}
	})
}

func TestDerivedLinksOfALaterErasureHoldOnlyThatErasure(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		holder := c.nodes[3]
		holder.setAdjustment(func(acknowledgement *cluster.Acknowledgement) {
			if acknowledgement.Kind == cluster.ConsumerExport {
				acknowledgement.ScrubbedSequence, acknowledgement.Watermark.Sequence = acknowledgement.Watermark.Sequence, min(acknowledgement.Watermark.Sequence, 1)
			}
		})
		c.finder.addLinks(1, 0, 10)
		earlier, later := c.nodes[0].erase("user.id", "r-1"), c.nodes[0].erase("user.id", "r-2")
		c.nodes[0].waitForCompletion(earlier)
		time.Sleep(10 * time.Second)
		expectBlocker(t, c.nodes[0].getStatus(later), holder.name, "in_progress", false)
		// Further ledger entries are no progress of the derived links.
		for index := range 6 {
			c.nodes[0].erase("device.id", string(rune('a'+index)))
			time.Sleep(10 * time.Second)
		}
		expectBlocker(t, c.nodes[0].getStatus(later), holder.name, "in_progress", true)
		holder.setAdjustment(nil)
		c.nodes[0].waitForCompletion(later)
	})
}

// The nodes of a restored cluster start their partitions only once the queue is empty.
func TestQueuedLinksAreAppendedWhileAPassIsBlocked(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.nodes[c.findLeaderIndex()]
		leader.waitForCompletion(leader.erase("user.id", "r-1"))
		c.finder.isBlocked.Store(true)
		head := leader.erase("user.id", "r-2").Sequence
		time.Sleep(5 * time.Second)
		queued := tombstone.Link{Sequence: logpos.Sequence(head + 1), Erasure: logpos.Sequence(head), Trace: makeTrace(1), SettledThrough: time.Hour}
		if err := leader.service.Recoverer.AdoptDelta(t.Context(), &tombstone.Delta{After: logpos.Sequence(head), Through: logpos.Sequence(head + 1), Links: []tombstone.Link{queued}}); err != nil {
			t.Fatal(err)
		}
		waitUntil(t, "the queued link has a sequence", func() bool { return leader.countLinks() == 1 })
	})
}

func TestErasureSettlesExpiredLinkRowsThatDiscoveryHasNotRead(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		c.finder.update(func() { c.finder.unreadThrough = time.Second })
		c.nodes[0].waitForCompletion(c.nodes[0].erase("user.id", "r-1"))
		view := c.nodes[3].tombstones.View()
		other, erased := record.Owner{Digest: record.SubjectDigest{1}, Key: 7}, record.Owner{Digest: must(view.Matcher().ListTombstones("user.id", "r-1"))[0], Key: 7}
		for arrival, expected := range map[time.Duration][]record.Owner{time.Second: {other}, time.Second + 1: {other, link.NewPendingMarker(7, 1)}} {
			row := record.Row{Signal: record.Links, TraceID: makeTrace(0), Time: uint64(arrival), Owners: []record.Owner{erased, other}}
			if _, err := view.CheckRow(&row); err != nil || !slices.Equal(row.Owners, expected) {
				t.Errorf("a link row of arrival %v has the owners %v with error %v, expected %v", arrival, row.Owners, err, expected)
			}
		}
	})
}

func TestFailingDiscoveryBlocksAcrossFailover(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		consumer := cluster.Consumer{Kind: cluster.ConsumerStorage, Node: c.nodes[3].agent.LocalID(), Partition: new(cluster.PartitionID(1))}
		c.finder.update(func() {
			c.finder.failure = &discovery.SourceError{Consumer: consumer, Cause: errors.New("checksum mismatch")}
		})
		c.finder.addLinks(1, 0, 10)
		filed := c.nodes[3].erase("user.id", "r-1")
		time.Sleep(70 * time.Second)
		leaderIndex := c.findLeaderIndex()
		disk := c.crashNode(leaderIndex)
		c.findLeaderIndex()
		c.startNode(leaderIndex, disk, "/data")
		time.Sleep(70 * time.Second)

		open := c.nodes[3].getStatus(filed)
		if len(open.Blockers) != 1 || !open.NeedsOperator {
			t.Fatalf("status = %+v, expected one blocker that needs an operator", open)
		}
		if blocker := open.Blockers[0]; blocker.Node != "n4" || *blocker.Partition != 1 || blocker.Cause != "links_unreadable" {
			t.Errorf("blocker = %+v, expected unreadable links of partition 1 on n4", blocker)
		}
		if age := c.describeLedger().LateLinkAgeSeconds; age < 130 {
			t.Errorf("late_link_age_seconds = %d, expected the time since the last pass of the first leader", age)
		}
		c.finder.addLinks(1, 10, 10)
		c.finder.update(func() { c.finder.failure = nil })
		c.nodes[3].waitForCompletion(filed)
		if actual, age := c.nodes[3].countLinks(), c.describeLedger().LateLinkAgeSeconds; actual != 20 || age != 0 {
			t.Errorf("n4 has %d link tombstones and late_link_age_seconds is %d, expected 20 and 0", actual, age)
		}
	})
}

func TestLateLinkIsOverdueUntilAcknowledgedAndThenExpires(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		filed := c.nodes[0].waitForCompletion(c.nodes[0].erase("user.id", "r-1"))
		c.nodes[3].holdBack(cluster.ConsumerReader, watermark.Stamp{Sequence: logpos.Sequence(filed.Sequence)})
		c.finder.update(func() { c.finder.oldestPending = time.Second })
		c.finder.addLinks(logpos.Sequence(filed.Sequence), 0, 1)
		time.Sleep(time.Minute)
		if actual, description := c.nodes[0].countLinks(), c.describeLedger(); actual != 1 || description.LateLinksOverdue {
			t.Fatalf("after a minute n1 has %d link tombstones and the status is %+v, expected 1 that is not overdue", actual, description)
		}
		leader := c.nodes[c.findLeaderIndex()]
		leader.clock.ConfirmUptime(2*time.Hour+time.Second, time.Now(), time.Now())
		time.Sleep(30 * time.Second)
		if !c.describeLedger().LateLinksOverdue || leader.readGauge("tombline_erasure_late_link_age_seconds") < 7200 || c.nodes[0].countLinks() != 1 {
			t.Fatalf("status = %+v, expected an overdue link whose tombstone has not expired", c.describeLedger())
		}
		if state := c.nodes[0].getStatus(filed).State; state != client.ErasureCompleted {
			t.Fatalf("the erasure is %s, expected it to stay completed", state)
		}
		c.nodes[3].setAdjustment(nil)
		waitUntil(t, "the link tombstone has expired", func() bool { return c.nodes[3].countLinks() == 0 })
		c.waitUntilLedgerIsCompleted()
		if description := c.describeLedger(); description.LateLinksOverdue || c.nodes[3].findTombstone("user.id", "r-1") != logpos.Sequence(filed.Sequence) {
			t.Errorf("status = %+v, expected no overdue link and the tombstone of the subject", description)
		}
	})
}

func TestDiscoveryIsRepeatedForAnAddedPartition(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		node := c.nodes[0]
		node.holdBack(cluster.ConsumerReader, watermark.Stamp{})
		filed := node.erase("user.id", "r-1")
		time.Sleep(2 * time.Second)
		c.finder.update(func() { c.finder.failure = errors.New("the added partition is unreadable") })
		must(control.Call(t.Context(), node.controlClient, controller.SetPartitionCountMethod, &client.PartitionCount{Count: partitionCount + 1}))
		waitUntil(t, "the partition is added", func() bool { return len(node.agent.Map().Partitions) > partitionCount })
		node.setAdjustment(nil)
		time.Sleep(5 * time.Second)
		if open := node.getStatus(filed); len(open.Blockers) != 1 || open.Blockers[0].Cause != "discovery" {
			t.Fatalf("status = %+v, expected the discovery as the only blocker", open)
		}
		c.finder.update(func() { c.finder.failure = nil })
		node.waitForCompletion(filed)
	})
}

func TestOpenErasureWaitsForLinksOfLostControllers(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.nodes[c.findLeaderIndex()]
		leader.holdBack(cluster.ConsumerReader, watermark.Stamp{})
		open := leader.erase("user.id", "r-1")
		ahead := must(tombstone.Open(leader.env, "/ahead", leader.agent.ClusterKey()))
		defer ahead.Close()
		must(0, ahead.Apply(tombstone.Delta{Through: 2, Links: []tombstone.Link{{Sequence: 2, Erasure: logpos.Sequence(open.Sequence), Trace: makeTrace(0), CommittedRound: 9}}}))
		must(0, leader.service.Recoverer.SkipLostSequences(t.Context(), 0))
		time.Sleep(2 * time.Second)
		// The link entry of a later erasure precedes the adopted one.
		c.finder.addLinks(leader.service.Ledger.Head()+1, 1, 1)
		later := leader.erase("user.id", "r-2")
		time.Sleep(2 * time.Second)
		must(0, restore.OfferTombstones(t.Context(), leader.controlClient, ahead))
		leader.holdBack(cluster.ConsumerReader, watermark.Stamp{Sequence: logpos.Sequence(later.Sequence), Rules: logpos.Sequence(later.Sequence)})
		time.Sleep(5 * time.Second)
		if state := leader.getStatus(open).State; state != client.ErasureBlocked {
			t.Fatalf("the erasure is %s before its adopted link entry is acknowledged", state)
		}
		leader.setAdjustment(nil)
		leader.waitForCompletion(open)
		for _, node := range c.nodes {
			if links := must(node.tombstones.View().FindLinks(makeTrace(0))); len(links) != 1 || !links[0].MayMatchRounds(0, 1) {
				t.Errorf("%s has the link tombstones %+v, expected the adopted one for every round", node.name, links)
			}
		}
	})
}

func TestBacklogCompletesInSeveralPasses(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		const erasureCount = 3000
		c.finder.addLinks(erasureCount, 0, 1)
		c.nodes[0].holdBack(cluster.ConsumerReader, watermark.Stamp{Sequence: erasureCount})
		must(c.nodes[0].api.FileErasures(t.Context(), makeRequests(0, erasureCount)))
		time.Sleep(5 * time.Second)
		if completed := c.describeLedger().CompletedSequence; completed == 0 || completed >= erasureCount {
			t.Fatalf("completed_sequence = %d, expected the end of the first pass", completed)
		}
	})
}

func TestLinkedSinceFollowsTheRulesOfTheErasedKey(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		node, formedAt := c.nodes[0], time.Now()
		earlier := node.waitForCompletion(node.erase("user.id", "r-1"))
		c.finder.update(func() { c.finder.failure = errors.New("a partition has not logged the rule change") })
		must(node.ledger.AddRules(t.Context(), subject.Rules{Keys: []subject.KeyRule{{Key: "user.id", Aliases: []string{"passenger.number"}}}}))
		time.Sleep(20 * time.Second)
		changedAt := time.Now()
		c.finder.update(func() { c.finder.failure = nil })
		later, otherKey := node.waitForCompletion(node.erase("user.id", "r-2")), node.waitForCompletion(node.erase("device.id", "d-1"))
		for _, unaffected := range []*client.Erasure{earlier, otherKey} {
			if receipt := node.verifyReceipt(unaffected); receipt.LinkedSince.After(formedAt) || receipt.LateLinks == "" {
				t.Errorf("receipt = %+v, expected linked_since at or before %v and the statement about late links", receipt, formedAt)
			}
		}
		if since := node.verifyReceipt(later).LinkedSince; since.Before(changedAt.Add(linkHorizon)) {
			t.Errorf("linked_since = %v, expected at least the link horizon after %v, when every partition had the rule change", since, changedAt)
		}

		// An outage of the controllers does not count towards the horizon, and later erasures leave the time alone.
		const outage = 10 * time.Minute
		var disks []vfs.FS
		for index := range 3 {
			disks = append(disks, c.crashNode(index))
		}
		time.Sleep(outage)
		var starts sync.WaitGroup
		for index, disk := range disks {
			starts.Go(func() { c.startNode(index, disk, "/data") })
		}
		starts.Wait()
		node = c.nodes[c.findLeaderIndex()]
		expected := changedAt.Add(outage + linkHorizon)
		for _, rider := range []string{"r-3", "r-4", "r-5"} {
			if since := node.verifyReceipt(node.waitForCompletion(node.erase("user.id", rider))).LinkedSince; since.Before(expected) || since.After(expected.Add(time.Minute)) {
				t.Errorf("linked_since = %v for %s, expected within a minute after %v", since, rider, expected)
			}
			time.Sleep(linkHorizon)
		}
	})
}

func (n *testNode) verifyReceipt(completed *client.Erasure) *client.Receipt {
	return must(must(n.api.GetReceipt(context.Background(), completed.ID)).Verify(n.ledger.Receipts.GetReceiptKey().PublicKey))
}
