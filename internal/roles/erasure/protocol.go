package erasure

import (
	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/erasure/completion"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
)

// The methods of the controller leader. Each is idempotent, because control.Call retries.
var (
	fileMethod      = transport.NewMethod[ledger.FileRequest, fileResponse]("erasure.file")
	addRulesMethod  = transport.NewMethod[ledger.RulesRequest, client.RuleSet]("erasure.add_rules")
	getRulesMethod  = transport.NewMethod[struct{}, client.RuleSet]("erasure.get_rules")
	getStatusMethod = transport.NewMethod[ledger.SequenceRequest, completion.StatusList]("erasure.get_status")
	listMethod      = transport.NewMethod[ledger.ListRequest, listResponse]("erasure.list")

	checkRestoredMethod = transport.NewMethod[struct{}, bool]("erasure.check_restored").WithGate(version.NewGate("erasure.check_restored", 3))
)

type fileResponse struct {
	ledger.FileResult
	// Statuses has one entry for each element of Sequences that is not 0.
	Statuses completion.StatusList `json:"statuses"`
	// RetryReason, unless empty, replaces the other fields and says why nothing is filed yet.
	RetryReason string `json:"retry_reason,omitempty"`
}
