package node

import (
	"net/http"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestClusterWithoutItsLedgerReportsNoEmptyResult(t *testing.T) {
	runRestorableCluster(t, func(t *testing.T, c *restorableCluster) {
		gateway, earlier := c.createToken(api.ScopeIngest), c.eraseSubject("user.id", "r-1", "CASE-A")
		c.restart(newEmptyDisks(), nil)
		c.requireRefusal(gateway.Token, http.StatusServiceUnavailable)
		time.Sleep(5 * time.Second)
		preview := client.ErasureFileRequest{Content: []byte("user.id\nr-2\n"), DryRun: true}
		_, err := c.admin.EraseFile(t.Context(), preview)
		require.NoError(t, err)
		preview.CountMatches = true
		runReads := func() map[string]error {
			errorsByRead := map[string]error{}
			_, errorsByRead["count"] = c.countLogs()
			_, errorsByRead["export"] = c.admin.CreateExport(t.Context(), client.ExportRequest{Selection: client.Selection{Signal: "logs"}})
			_, errorsByRead["lookup"] = c.admin.LookUpSubjects(t.Context(), []client.Subject{{Key: "user.id", Value: "r-1"}})
			_, errorsByRead["dry run"] = c.admin.EraseFile(t.Context(), preview)
			_, errorsByRead["status"] = c.admin.GetErasure(t.Context(), earlier.ID)
			_, errorsByRead["drops"] = c.admin.GetDrops(t.Context(), earlier.ID)
			for _, read := range []string{"status", "drops"} {
				if client.HasStatus(errorsByRead[read], http.StatusNotFound) {
					errorsByRead[read] = nil
				}
			}
			return errorsByRead
		}
		for read, err := range runReads() {
			if !client.HasStatus(err, http.StatusServiceUnavailable) {
				t.Errorf("%s: error = %v without the ledger, expected 503", read, err)
			}
		}
		if data := c.getCluster().Health.Data; data.State != client.DataUnavailable {
			t.Errorf("data = %+v without the ledger, expected %s", data, client.DataUnavailable)
		}
		require.NoError(t, c.admin.DeclareFreshStart(t.Context(), client.FreshStart{DeclaredBy: "operator"}))
		for read, err := range runReads() {
			if err != nil {
				t.Errorf("%s: error = %v after a fresh start, expected none", read, err)
			}
		}
	})
}
