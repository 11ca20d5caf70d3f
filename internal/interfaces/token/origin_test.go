package token

import (
	"encoding/binary"
	"reflect"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/codec"
)

func TestTokensOfAnEarlierLedgerAreRecognized(t *testing.T) {
	formedAt := time.Unix(1<<31, 0)
	formed, upgraded, declared := Origin{ID: 7, FormedAt: formedAt.Unix()}, Origin{ID: defaultOriginID}, Origin{ID: 7, FormedAt: formedAt.Unix(), IsFreshStart: true}
	oldOffline := Claims{IssuedAt: formedAt.Add(-maxInstallationTime - time.Second)}
	for name, test := range map[string]struct {
		origin   Origin
		claims   Claims
		scope    api.Scope
		expected bool
	}{
		"created by this cluster":          {formed, Claims{OriginID: 7}, api.ScopeIngest, false},
		"created by another cluster":       {formed, Claims{OriginID: defaultOriginID, IssuedAt: formedAt}, api.ScopeQuery, true},
		"offline, of this installation":    {formed, Claims{IssuedAt: formedAt.Add(-maxInstallationTime)}, api.ScopeIngest, false},
		"offline and old":                  {formed, oldOffline, api.ScopeIngest, true},
		"offline and old, as admin":        {formed, oldOffline, api.ScopeAdmin, false},
		"version 1 in a new cluster":       {formed, goldenClaims, api.ScopeIngest, true},
		"version 1 in an upgraded cluster": {upgraded, goldenClaims, api.ScopeIngest, false},
		"version 1 after a fresh start":    {declared, goldenClaims, api.ScopeIngest, false},
	} {
		if actual := test.origin.isEarlierToken(test.claims, test.scope); actual != test.expected {
			t.Errorf("%s: isEarlierToken() = %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestRevocationCacheOfVersion1Decodes(t *testing.T) {
	data := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte("TLRV\x01"), 5), 9)
	expected := &revocationList{Version: 5, IDs: []ID{9}, Origin: Origin{ID: defaultOriginID}}
	if list, err := decodeCache(binary.BigEndian.AppendUint32(data, codec.ComputeChecksum(data))); err != nil || !reflect.DeepEqual(list, expected) {
		t.Fatalf("decodeCache() = %+v, %v, expected %+v", list, err, expected)
	}
}
