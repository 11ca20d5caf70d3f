package link

import (
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
)

func makeOwner(key record.KeyID, value int) record.Owner {
	return record.Owner{Key: key, Digest: record.SubjectDigest{byte(value), byte(value >> 8), byte(key)}}
}

func TestTraceDigestIsAStoredFormat(t *testing.T) {
	digester, traceID := NewDigester([32]byte{1, 16: 2, 24: 3}), [16]byte{4, 15: 5}
	digest := digester.DigestTrace(&traceID)
	if actual, expected := hex.EncodeToString(digest[:]), "1419363cd25763011219041251bf94ff"; actual != expected || digest.Hash() != record.HashTrace(&traceID, 1) {
		t.Fatalf("DigestTrace() = %s, expected %s, which starts with the index hash", actual, expected)
	}
}

func TestMarkersAreNoValues(t *testing.T) {
	owners := MergeOwners(nil, []record.Owner{makeOwner(9, 0), NewPendingMarker(1, 7), NewLateMarker(1, 4), NewPendingMarker(1, 5), NewLateMarker(1, 6)})
	if expected := []record.Owner{NewPendingMarker(1, 7), NewLateMarker(1, 4), NewPendingMarker(1, 5), makeOwner(9, 0)}; !slices.Equal(owners, expected) || !IsRetained(owners) || IsRetained(owners[3:]) {
		t.Fatalf("owners = %v, expected %v, retained only for its markers", owners, expected)
	}
	for value := range MaxValueCount {
		owners = AddOwner(owners, makeOwner(1, value))
	}
	if subjects := KeyGroups(nil).AppendSubjects(nil, owners); IsShared(owners, 1) || len(subjects) != MaxValueCount+1 {
		t.Fatalf("8 values and three markers give the subjects %v, expected 8 and that of the other key", subjects)
	}
	owners = MergeOwners(owners, []record.Owner{makeOwner(1, MaxValueCount), NewPendingMarker(1, 1)})
	if expected := []record.Owner{NewSharedMarker(1), makeOwner(9, 0)}; !slices.Equal(owners, expected) || !IsShared(owners, 1) || IsShared(owners, 9) {
		t.Fatalf("9 values give %v, expected %v", owners, expected)
	}
}

func TestOwnerListKeepsThePendingMarkersOfTheEarliestErasures(t *testing.T) {
	var owners []record.Owner
	for _, sequence := range rand.New(rand.NewPCG(1, 0)).Perm(3 * MaxValueCount) {
		owners = AddOwner(owners, NewPendingMarker(1, logpos.Sequence(sequence)))
	}
	if len(owners) != MaxValueCount || slices.ContainsFunc(owners, func(marker record.Owner) bool { return GetMarkerNumber(marker) >= MaxValueCount }) {
		t.Errorf("owners = %v, expected the markers of the sequences below %d", owners, MaxValueCount)
	}
}

func TestDeriverMatchesModel(t *testing.T) {
	const traceCount, keyCount = 12, 3
	var deriver Deriver
	digester := NewDigester([32]byte{1})
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		rows := make([]record.Row, random.IntN(150))
		var namings []record.Naming
		var values [traceCount][keyCount][]record.Owner
		for index := range rows {
			trace, namedCount, valueCount := random.IntN(traceCount), random.IntN(6), 11
			if random.IntN(500) == 0 {
				namedCount, valueCount = 3000, 3000
			}
			rows[index].TraceID[7] = byte(trace + 1)
			for range namedCount {
				owner := makeOwner(record.KeyID(random.IntN(keyCount)), random.IntN(valueCount))
				if namings = append(namings, record.Naming{Owner: owner, RowIndex: uint32(index)}); !slices.Contains(values[trace][owner.Key], owner) {
					values[trace][owner.Key] = append(values[trace][owner.Key], owner)
				}
			}
		}
		deriver.Group(digester, rows, namings)
		linkRows := deriver.AppendRows(nil, time.Second)
		for trace := range values {
			var expected, actual []record.Owner
			for key, named := range values[trace] {
				if len(named) > MaxValueCount {
					named = []record.Owner{NewSharedMarker(record.KeyID(key))}
				}
				expected = append(expected, named...)
			}
			traceID := [16]byte{7: byte(trace + 1)}
			for _, row := range linkRows {
				if row.TraceID == digester.DigestTrace(&traceID) && row.Signal == record.Links && row.Time == uint64(time.Second) {
					actual = append(actual, row.Owners...)
				}
			}
			if !slices.Equal(actual, expected) || !slices.Equal(deriver.FindOwners(&traceID), expected) {
				t.Fatalf("seed %d: trace %d has the owners %v, expected %v", seed, trace, actual, expected)
			}
		}
	}
}
