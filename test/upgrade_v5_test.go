package test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"path/filepath"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/roles/partition/state"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/testsupport/require"
)

const (
	// payerTrace replaces longerKeyTrace, whose 16 characters are a placeholder for matcher version 5.
	payerTrace = "payer"
	// Each of these traces has one record, whose trace ID is only in its body.
	regroupedTextTrace = "text-in-a-shard"
	loggedTextTrace    = "text-in-a-log"

	// splitService has sent one request above the limit of 250,000 records.
	splitService     = "split-service"
	splitRecordCount = 250_001
)

// version5Manifest is the part of a fixtureManifest that version4Fixture lacks.
type version5Manifest struct {
	// SplitPosition is that of the response to the request of splitService.
	SplitPosition string
}

func TestVersion5FixtureOpensWithItsData(t *testing.T) {
	if *writesFixture {
		writeFixture(t)
	}
	t.Parallel()
	directory, manifest := version5Fixture.extractFiles(t)
	expectVersion3Files(t, directory, `"matcher_version":`, "erasure.add_provisional")
	expectVersion4Files(t, directory, `"cluster_version":3`)
	expectVersion5Files(t, directory)
	opened := openVersion4Data(t, directory, manifest, payerTrace)
	entry := opened.Nodes[0]

	header := sendSplitRequest(t, entry)
	if expected := manifest.Version5.SplitPosition; expected == "" || header.Get("Tombline-Position") != expected || header.Get("Idempotent-Replayed") != "true" {
		t.Errorf("the retry of the split request has the headers %v, expected a replay of the position %q", header, expected)
	}
	waitForCount(t, entry, client.SignalLogs, "service.name", splitService, splitRecordCount)

	const rider = "48214555"
	for _, trace := range []string{regroupedTextTrace, loggedTextTrace} {
		sendTraceLogs(t, entry, trace, "user.id="+rider)
		waitForCount(t, entry, client.SignalLogs, "label", trace, 2)
	}
	waitUntilErased(t, entry, fileErasure(t, entry, rider))
	for _, trace := range []string{regroupedTextTrace, loggedTextTrace} {
		waitForCount(t, entry, client.SignalLogs, "label", trace, 0)
	}
	expectRemainingVersion3Data(t, opened, manifest)
}

// expectVersion5Files fails unless directory has each field that version4Fixture lacks.
func expectVersion5Files(t *testing.T, directory string) {
	t.Helper()
	for pattern, texts := range map[string][]string{
		fixtureBackupName: {`"has_own_settings"`}, "n*/log/*/wal/*": {`"confirmed_term"`}, "n*/control/wal/*": {`"link_renewal"`},
	} {
		expectTexts(t, pattern, bytes.Join(readFiles(t, directory, pattern), nil), texts...)
	}
	expectTexts(t, "the control database", readControlDatabase(t, filepath.Join(directory, "n1")), `"matcher_version":5`, `"departures"`, `"horizon_raise"`, `"unlinked_through"`)
}

// Only overload, a recovery or an expiry writes these fields, so no archive has them.
func TestVersion5FixtureOfRareFieldsDecodes(t *testing.T) {
	expectDecodedJSON(t,
		`{"rebind_count":1,"total_loss_through":2,"conflicting_batches":[{"after":3,"through":4}],"kept_tails":[{"seed_through":5,"may_be_deposed":true,"is_truncated":true}]}`,
		cluster.Partition{
			RebindCount: 1, TotalLossThrough: 2, ConflictingBatches: []cluster.OffsetRange{{After: 3, Through: 4}},
			RecoveredLogSuffixes: []cluster.RecoveredLogSuffix{{SeedThrough: 5, MayBeDeposed: true, IsTruncated: true}},
		})
	expectDecodedJSON(t, `{"fence":{"owner":1,"recovery_count":2},"rebound_count":3}`, logentry.Update{Fence: &logentry.Fence{Owner: 1, RecoveryCount: 2}, ReboundCount: 3})
	expectDecodedJSON(t, `{"fences":{"1":2},"rebound_count":3,"confirmed_term":4}`, state.State{Fences: state.Fences{1: 2}, ReboundCount: 3, ConfirmedTerm: 4})
	expectDecodedJSON(t, `{"uptime_jumps":{"map_version":1,"last":{"uptime":2,"length":3},"last_after_ingest":{"uptime":4,"length":5}}}`,
		settings.Committed{UptimeJumps: settings.UptimeJumps{
			MapVersion: 1, Last: settings.UptimeJump{Uptime: 2, Length: 3}, LastAfterIngest: settings.UptimeJump{Uptime: 4, Length: 5},
		}})
	expectedState := ledger.State{CountedCopyID: 1}
	expectedState.Links.CompactedThrough, expectedState.Links.SearchedBarrier = 2, 3
	expectDecodedJSON(t, `{"counted_copy_id":1,"links":{"compacted_through":2,"searched_barrier":3}}`, expectedState)

	const digests = "01000000000000000000000000000000" + "02000000000000000000000000000000"
	for packedErasedCount, expected := range map[string]idempotency.Record{
		"80808080d003":     {Diversion: idempotency.Diversion{Kind: idempotency.Binding, OtherSlot: 7}},
		"86808080e003":     {Diversion: idempotency.Diversion{Kind: idempotency.Diverted, OtherSlot: 7}, ErasedCount: 6},
		"8680808080808002": {ErasedCount: 6, HasOmissions: true},
	} {
		encoded, err := hex.DecodeString(digests + "030405" + packedErasedCount + "0000")
		require.NoError(t, err)
		actual, _, err := idempotency.DecodeRecord(encoded)
		require.NoError(t, err)
		expected.ID, expected.PayloadDigest, expected.ArrivalSeconds, expected.Partition, expected.Offset = [16]byte{1}, [16]byte{2}, 3, 4, 5
		expectEqualJSON(t, actual, expected)
	}
}

func expectDecodedJSON[T any](t *testing.T, encoded string, expected T) {
	t.Helper()
	var actual T
	require.NoError(t, json.Unmarshal([]byte(encoded), &actual))
	expectEqualJSON(t, actual, expected)
}
