package discovery

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func makeIdentity(rider int) record.Owner {
	return record.Owner{Key: link.PersonKey, Digest: makeDigest(rider)}
}

func makeMention(rider int) record.Owner {
	return record.Owner{Key: subject.ComputeKeyID("user.id\x00probable"), Digest: makeDigest(rider)}
}

// makeTraceLinkRow is makeLinkRow for the trace whose ID starts with the byte trace.
func (c *testCluster) makeTraceLinkRow(trace byte, owners ...record.Owner) record.Row {
	linkRow := makeLinkRow(0, owners...)
	linkRow.TraceID = c.tombstones.View().Digester().DigestTrace(&[16]byte{trace})
	return linkRow
}

func TestPassReadsTheUncutIdentityThatPrecedesAMention(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		// Partition 0 has logged the erasure, and then the identity. Partition 1 has logged the mentions before the erasure.
		c.unbuiltRows[0] = []record.Row{makeLinkRow(1, makeIdentity(2))}
		c.cutSegment(1, []record.Row{makeLinkRow(1, makeMention(1)), makeLinkRow(2, makeMention(1))}, 2, 3)
		for _, found := range c.expectTraces(c.eraseRider(1), 1, 2) {
			if isExpected := getTraceNumber(found.Trace) == 1; found.IsVetoed != isExpected || found.IsShared != isExpected {
				t.Errorf("tombstone = %+v, expected IsVetoed and IsShared %t", found, isExpected)
			}
		}
	})
}

func TestExportAndReceiptReadTheUncutIdentityThatPrecedesAMention(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		// The uncut mention in trace 2 may follow an identity that no read has.
		c.unbuiltRows[0] = []record.Row{c.makeTraceLinkRow(1, makeIdentity(2)), c.makeTraceLinkRow(2, makeMention(3))}
		c.cutSegment(1, []record.Row{c.makeTraceLinkRow(1, makeMention(1)), c.makeTraceLinkRow(2, makeMention(1))}, 2, 3)
		for trace, expected := range map[byte][]record.Owner{1: {makeIdentity(2)}, 2: {makeMention(1)}} {
			view, rows := c.tombstones.View(), []record.Row{{Signal: record.Logs, TraceID: [16]byte{trace}, Position: record.Position{Partition: 1, Offset: 1}}}
			require.NoError(t, c.finder.NewOwnerResolver(c.offsets[:]).ResolveOwners(t.Context(), view, []Chunk{{Rows: rows}}))
			hash := view.Digester().HashTrace(&rows[0].TraceID)
			subjects, err := c.finder.FindSubjects(t.Context(), SubjectRequest{Map: c.Map(), KeyGroups: view.Matcher().KeyGroups(), TraceHashes: []uint64{hash}})
			if require.NoError(t, err); !slices.Equal(rows[0].Owners, expected) || !slices.Equal(subjects[hash], expected) {
				t.Errorf("trace %d has the owners %v and the subjects %v, expected %v", trace, rows[0].Owners, subjects[hash], expected)
			}
		}
	})
}

func TestRowIsRestorableUnlessARoundHasStoredTheVetoedMentionOfItsTrace(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.clusterMap.ClusterVersion = version.Supported.Max
		c.commitWindow([]record.Row{c.makeTraceLinkRow(1, makeIdentity(2)), c.makeTraceLinkRow(2, makeMention(1))})
		c.commitWindow([]record.Row{c.makeTraceLinkRow(1, makeIdentity(2), makeMention(1)), c.makeTraceLinkRow(2, makeIdentity(2), makeMention(1))})
		_, err := c.runPass(c.eraseRider(1))
		require.NoError(t, err)
		for trace, expected := range map[byte]bool{1: false, 2: true} {
			if actual, err := c.tombstones.View().MayHaveRemoved(&record.Row{Signal: record.Logs, TraceID: [16]byte{trace}}); actual != expected || err != nil {
				t.Errorf("MayHaveRemoved() = %t, %v for trace %d, expected %t", actual, err, trace, expected)
			}
		}
	})
}

func TestRowIsRestorableBesideALastingVetoBelowClusterVersion3(t *testing.T) {
	var violation error
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.clusterMap.ClusterVersion = 2
		c.commitWindow([]record.Row{c.makeTraceLinkRow(1, makeIdentity(2), makeMention(1))})
		_, err := c.runPass(c.eraseRider(1))
		require.NoError(t, err)
		mayBeRemoved, err := c.tombstones.View().MayHaveRemoved(&record.Row{Signal: record.Logs, TraceID: [16]byte{1}})
		if require.NoError(t, err); mayBeRemoved {
			violation = errors.New("MayHaveRemoved() = true for a row without a subject, expected false")
		}
	})
	require.ExpectFailure(t, "a veto from before cluster version 3 keeps a retry from storing the unnamed records of its trace", violation)
}

func TestReadAfterAMentionCoversAPartitionAddedSinceTheStartOfThePass(t *testing.T) {
	for _, name := range []string{"stored mention", "dropped mention", "receipt"} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, c *testCluster) {
				sequence, mention := c.eraseRider(1), makeMention(1)
				if name == "dropped mention" {
					mention = link.NewPendingMarker(mention.Key, sequence)
				}
				// Partition 1 is added after the start, and acknowledges the identity. Partition 0 then logs the mention.
				initialMap, groups := c.Map(), c.tombstones.View().Matcher().KeyGroups()
				initialMap.Partitions = initialMap.Partitions[:1]
				c.unbuiltRows[1] = []record.Row{makeLinkRow(1, makeIdentity(2))}
				c.cutSegment(0, []record.Row{makeLinkRow(1, mention)}, 2, 3)
				if hash := record.TraceDigest(makeDigest(1)).Hash(); name == "receipt" {
					subjects, err := c.finder.FindSubjects(t.Context(), SubjectRequest{Map: initialMap, KeyGroups: groups, TraceHashes: []uint64{hash}})
					if require.NoError(t, err); !slices.Equal(subjects[hash], []record.Owner{makeIdentity(2)}) {
						t.Errorf("subjects = %v, expected only the identity", subjects[hash])
					}
					return
				}
				var links []tombstone.Link
				_, err := c.finder.FindLinks(t.Context(), Request{
					Map: initialMap, Through: sequence, Head: sequence, KeyGroups: groups,
					Commit: func(_ context.Context, found Findings) (logpos.Sequence, error) {
						links = append(links, found.Links...)
						return sequence, nil
					},
				})
				if require.NoError(t, err); len(links) != 1 || !links[0].IsVetoed {
					t.Errorf("tombstones = %+v, expected one with IsVetoed", links)
				}
			})
		})
	}
}

func TestExportConfirmsNoMentionWhileItsNodeLacksAPartition(t *testing.T) {
	for name, isRegrouped := range map[string]bool{"flushed mention": false, "regrouped mention": true} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, c *testCluster) {
				partitions, excerpt := c.clusterMap.Partitions, &HistoryExcerpt{}
				c.clusterMap.Partitions = partitions[:1]
				c.finder.ReadHistory = func(context.Context, []byte) (*HistoryExcerpt, error) { return excerpt, nil }
				c.finder.Retention = settings.Fixed(time.Minute) // No record precedes a rule change.
				c.unbuiltRows[1] = []record.Row{c.makeTraceLinkRow(1, makeIdentity(2))}
				mentions := []record.Row{c.makeTraceLinkRow(1, makeMention(1))}
				c.cutSegment(0, mentions, 2, 3)
				resolver := c.finder.NewOwnerResolver(c.offsets[:1])
				if isRegrouped {
					c.commitWindow(mentions)
				} else {
					excerpt.PartitionCount = len(partitions)
				}
				_, err := resolver.LoadHistory(t.Context())
				require.NoError(t, err)
				rows := []record.Row{{Signal: record.Logs, TraceID: [16]byte{1}, Position: record.Position{Offset: 1}}}
				if err := resolver.ResolveOwners(t.Context(), c.tombstones.View(), []Chunk{{Rows: rows}}); !status.Is(err, status.Unavailable) {
					t.Fatalf("ResolveOwners() = %v with the owners %v, expected status.Unavailable", err, rows[0].Owners)
				}
				c.clusterMap.Partitions = partitions
				require.NoError(t, resolver.ResolveOwners(t.Context(), c.tombstones.View(), []Chunk{{Rows: rows}}))
				if expected := []record.Owner{makeIdentity(2)}; !slices.Equal(rows[0].Owners, expected) {
					t.Errorf("owners = %v, expected %v", rows[0].Owners, expected)
				}
			})
		})
	}
}
