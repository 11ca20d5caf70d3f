package verify

import (
	"context"
	"net/http"

	"github.com/torvik/tombline/client"
)

// rejectedLinkMatcherVersion is the first matcher under which a rejected record links its trace.
const rejectedLinkMatcherVersion = 5

// observeUpgrade reads the rules once. If the scan of the upgrade to cluster version 3 has ended, it records that and returns true.
func (r *Recorder) observeUpgrade(ctx context.Context) bool {
	var rules struct {
		BackfilledVersion uint64 `json:"backfilled_version"`
		Upgrade           struct {
			Version        uint64 `json:"version"`
			MatcherVersion int    `json:"matcher_version"`
		} `json:"upgrade"`
	}
	operation := Operation{Kind: KindUpgrade}
	r.call(ctx, &operation, newGetRequest("/api/v1/rules"), &rules)
	if operation.isSuccess() && rules.Upgrade.MatcherVersion < rejectedLinkMatcherVersion {
		r.mutex.Lock()
		r.notUpgradedAt = operation.Start
		r.mutex.Unlock()
	}
	isScanned := rules.Upgrade.MatcherVersion >= rejectedLinkMatcherVersion && rules.BackfilledVersion >= rules.Upgrade.Version
	if operation.isUnknown() || operation.isSuccess() && !isScanned {
		return false
	}
	r.record(&operation)
	return true
}

// raiseLinkHorizon makes one attempt to set Config.RaisedLinkHorizon, and reports whether its response is final.
func (r *Recorder) raiseLinkHorizon(ctx context.Context) bool {
	operation := Operation{Kind: KindHorizonRaise}
	r.call(ctx, &operation, newPostRequest("/api/v1/cluster/settings", client.SettingsRequest{LinkHorizon: r.config.RaisedLinkHorizon.String()}), nil)
	// A raise needs cluster version 3.
	if operation.Status == http.StatusConflict && r.config.SpansUpgrade {
		return false
	}
	r.record(&operation)
	return !operation.isUnknown()
}
