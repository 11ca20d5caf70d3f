package controller

import (
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/settings"
)

func TestSettingsOfLostControllersAreAdoptedAfterAnUptimeJump(t *testing.T) {
	recovered, lost, _ := newRecoveredState(t)
	recovered.Settings = settings.Committed{Values: settings.Values{Retention: time.Hour}, Version: 1, IsFinal: true}
	lost = commitDraft(t, lost, func(d *mapBuilder) {
		d.Header.Settings = settings.Committed{Values: settings.Values{Retention: 2 * time.Hour}, IsFinal: true}
	})
	jumped := commitDraft(t, recovered, func(d *mapBuilder) {
		d.Header.Settings.UptimeJumps = d.base.Settings.AddUptimeJump(time.Hour, 4*time.Hour, true, d.base.MapVersion+1)
	})
	jumps := jumped.Settings.UptimeJumps
	if jumped.MapVersion != jumps.MapVersion {
		t.Errorf("the map has version %d, expected %d", jumped.MapVersion, jumps.MapVersion)
	}
	adopted := commitDraft(t, jumped, func(d *mapBuilder) { d.mergeMap(lost.clusterMap) }).Settings
	if adopted.Retention != 2*time.Hour || adopted.UptimeJumps != jumps {
		t.Errorf("the settings are %+v, expected a retention of 2h and %+v", adopted, jumps)
	}
}

func TestNewLeaderKnowsOfIngestSinceTheRecovery(t *testing.T) {
	current, _, heard := newRecoveredState(t)
	current.ClusterVersion = 3
	check := func(prepare func(*mapBuilder), expected bool) {
		t.Helper()
		current = commitDraft(t, current, prepare)
		if actual := newTestLeadership(current, newLiveness()).mayHaveIngested(current); actual != expected {
			t.Errorf("mayHaveIngested() = %t, expected %t", actual, expected)
		}
	}
	l := newTestLeadership(current, heard)
	check(l.recordIngest, false)
	heard.leaders[0] = leaderHint{node: 1}
	check(l.recordIngest, true)
	check(func(d *mapBuilder) { (&Service{env: platform.NewSystemEnv()}).prepareRecovery(d, 0, "test") }, true)
}
