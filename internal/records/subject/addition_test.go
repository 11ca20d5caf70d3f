package subject_test

import (
	"reflect"
	"slices"
	"testing"

	"golang.org/x/text/unicode/norm"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestResolveSpellings(t *testing.T) {
	rules := subject.DefaultRules()
	for _, test := range [][2]subject.Rules{
		{newKeyAddition("device_id", "idfv"), newKeyAddition("device.id", "idfv")},
		{newKeyAddition("user.id", "UserID"), newKeyAddition("user.id", "UserID")},
		{newKeyAddition("user.id", "device.id"), newKeyAddition("user.id", "device.id")},
		{newMarkerAddition("deviceId", subject.MarkerAfter, "/devices/"), newMarkerAddition("device.id", subject.MarkerAfter, "/devices/")},
		{
			{Keys: []subject.KeyRule{{Key: "driver.id"}, {Key: "driverId"}}, OtherPartyKeys: []string{"driver_id"}},
			{Keys: []subject.KeyRule{{Key: "driver.id"}, {Key: "driver.id"}}, OtherPartyKeys: []string{"driver.id"}},
		},
	} {
		if resolved, err := rules.ResolveSpellings(test[0]); err != nil || !reflect.DeepEqual(resolved, test[1]) {
			t.Errorf("ResolveSpellings(%v) = %v, %v, expected %v", test[0], resolved, err, test[1])
		}
	}
	for _, addition := range []subject.Rules{newKeyAddition("user.id", "device_id"), newKeyAddition(""), newKeyAddition("user.id", "")} {
		if _, err := rules.ResolveSpellings(addition); !status.Is(err, status.InvalidArgument) {
			t.Errorf("ResolveSpellings(%v) returned %v, expected invalid_argument", addition, err)
		}
	}
}

func TestNewKeyMustNotLookLikeAnIdentifier(t *testing.T) {
	for key, isValid := range map[string]bool{
		"usr_9f3a71c2": false, "rider-48213007": false, "auth0|5f7c8ec7": false, "urn:rider:4821": false,
		"user.email_sha256": true, "phone.e164": true, "ga4_client_id": true, "oauth2.x509.subject": true,
	} {
		if err := subject.CheckNewKey(key); (err == nil) != isValid {
			t.Errorf("CheckNewKey(%q) returned %v, expected it valid: %t", key, err, isValid)
		}
	}
}

func TestErasureUnderAMergedExemptKeyIsNotSufficientBeforeTheUpgrade(t *testing.T) {
	for _, exemptKeys := range [][]string{nil, {"driver.id"}} {
		driverKey := subject.Rules{Keys: []subject.KeyRule{{Key: "driver.id"}}, ExemptKeys: exemptKeys}
		before, merged := newMatcher(t, driverKey), newMatcher(t, driverKey, newKeyAddition("user.id", "driver.id"))
		for value, expected := range map[string]bool{"drv-48213007": exemptKeys == nil, "d-7": true} {
			digests, err := limitToBaseline(merged).ListSufficientDigests("user.id", value)
			if err != nil || slices.Contains(digests, digestSubject(t, before, "driver.id", value)) != expected {
				t.Errorf("with exempt keys %v, the digests of %s are %v, %v, expected that of driver.id: %t", exemptKeys, value, digests, err, expected)
			}
		}
	}
}

func TestDecomposedErasureOfTheFirstMatcherCoversBothForms(t *testing.T) {
	for key, value := range map[string]string{"user.name": "\u00c5sa", "user.email": "\u00e5sa@example.com"} {
		matcher, err := subject.NewMatcher([32]byte{}, subject.BaseRules().ApplyUpgrade(subject.Upgrade{Version: 2, ErasedKeys: []string{key}}))
		require.NoError(t, err)
		// A record in NFD has the digest of its own bytes, which that release filed, beside the digest of its NFC form.
		decomposed, composed := norm.NFD.String(value), findTextSubjects(matcher, key+`="`+value+`"`)
		candidates := slices.DeleteFunc(findTextSubjects(matcher, key+`="`+decomposed+`"`), func(digest record.SubjectDigest) bool { return slices.Contains(composed, digest) })
		sufficient, err := matcher.ListSufficientDigests(key, value)
		index := slices.IndexFunc(candidates, func(digest record.SubjectDigest) bool { return slices.Contains(sufficient, digest) })
		if err != nil || index < 0 {
			t.Fatalf("no digest of %s in NFD is sufficient: %v", key, err)
		}
		matcher = matcher.WithHistory(subject.History{HasTombstone: func(digest record.SubjectDigest, _ logpos.Sequence) bool { return digest == candidates[index] }})
		texts := []string{key + `="` + value + `"`}
		if key == "user.email" {
			texts = append(texts, "sent to "+value)
		}
		for _, text := range texts {
			if !slices.Contains(findTextSubjects(matcher, text), candidates[index]) {
				t.Errorf("%q does not match the erasure in NFD", text)
			}
		}
	}
}

func TestOldTombstoneOnAServiceNameKeepsMatching(t *testing.T) {
	// The first release accepted this key.
	matcher := newMatcher(t, newKeyAddition("service.name"))
	if !slices.Contains(findTextSubjects(matcher, "service.name=payments user.id=r-2"), digestSubject(t, matcher, "service.name", "payments")) {
		t.Error("a record with service.name=payments does not match its completed erasure")
	}
}
