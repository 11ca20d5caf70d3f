package client

import (
	"context"
	"net/http"
)

// StopRequest selects the nodes with the given names or IDs, and all nodes of the given zones.
type StopRequest struct {
	Nodes []string `json:"nodes,omitempty"`
	Zones []string `json:"zones,omitempty"`
}

// StopCheck says whether reads, writes and the filing of erasures would continue without the selected nodes.
type StopCheck struct {
	IsSafe bool `json:"is_safe"`
	// NodeCount is the number of selected nodes.
	NodeCount int `json:"node_count"`
	// Reasons has a sentence for each thing that would fail.
	Reasons []string `json:"reasons"`
}

// CheckStop changes nothing. It waits for a heartbeat of each other node, so one that has just stopped counts as absent.
func (c *Client) CheckStop(ctx context.Context, request StopRequest) (*StopCheck, error) {
	return requestJSON[StopCheck](ctx, c, http.MethodPost, "/api/v1/cluster/safe-to-stop", request)
}
