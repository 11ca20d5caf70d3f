package erasurefile

import (
	"testing"

	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestMarkersAndValuePatternsDoNotChangeWhichKeysAreDeclared(t *testing.T) {
	for _, added := range []subject.Rules{
		{},
		{Markers: []subject.Marker{{Key: "user.id", Kind: "prefix", Text: "rider_"}}},
		{Keys: []subject.KeyRule{{Key: "user.id", ValuePattern: "[0-9]{8}"}, {Key: "device.id", ValuePattern: "d-[0-9]+"}}},
	} {
		rules, _, err := subject.DefaultRules().Extend(added)
		require.NoError(t, err)
		matcher, err := subject.NewMatcher([32]byte{1}, rules)
		require.NoError(t, err)
		finder := newUndeclaredKeyFinder(matcher, nil)
		for key, expected := range map[string]bool{"user.id": true, "userId": true, "app.user.id": true, "device.id": true, "rider_ref": false, "order": false} {
			if actual := finder.isDeclared(key, "48213007"); actual != expected {
				t.Errorf("isDeclared(%q) = %t under %+v, expected %t", key, actual, added, expected)
			}
		}
		if finder.isDeclared("order", "rider_48213007") {
			t.Errorf("a marked value declares its key under %+v", added)
		}
	}
}
