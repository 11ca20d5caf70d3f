// Package clusterapi serves the cluster requests of the HTTP API by forwarding
// them to the leader of the control group.
package clusterapi

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/controller"
	"github.com/torvik/tombline/internal/roles/regroup"
)

const (
	maxBodyBytes = 4 << 10
	// maxStopRequestBytes holds the names of 1,000 nodes.
	maxStopRequestBytes = 256 << 10
	readTimeout         = 5 * time.Second
	// writeTimeout includes the wait until a node that has just failed counts as down.
	writeTimeout = 15 * time.Second
)

type handlers struct{ client *control.Client }

// Register adds the routes to mux.
func Register(mux *api.Mux, controlClient *control.Client) {
	h := handlers{client: controlClient}
	mux.Handle("GET /api/v1/cluster", api.ScopeAny, h.getCluster)
	mux.Handle("POST /api/v1/cluster/settings", api.ScopeAdmin, h.changeSettings)
	mux.Handle("POST /api/v1/cluster/safe-to-stop", api.ScopeAdmin, h.checkStop)
	mux.Handle("POST /api/v1/cluster/finalize-upgrade", api.ScopeAdmin, h.finalizeUpgrade)
	mux.Handle("POST /api/v1/nodes/{id}/decommission", api.ScopeAdmin, h.decommissionNode)
	mux.Handle("POST /api/v1/partitions/{id}/recover", api.ScopeAdmin, h.recoverPartition)
	mux.Handle("POST /api/v1/partitions", api.ScopeAdmin, h.setPartitionCount)
	mux.Handle("POST /api/v1/compact", api.ScopeAdmin, h.requestCompaction)
}

// forward answers r with the response of the controller.
func forward[Request, Response any](h handlers, w http.ResponseWriter, r *http.Request, method transport.Method[Request, Response], request *Request) error {
	timeout := writeTimeout
	if r.Method != http.MethodPost {
		timeout = readTimeout
	}
	ctx, cancel := context.WithTimeout(r.Context(), timeout)
	defer cancel()
	response, err := control.Call(ctx, h.client, method, request)
	if err != nil {
		return err
	}
	return api.WriteJSON(w, http.StatusOK, response)
}

func (h handlers) getCluster(w http.ResponseWriter, r *http.Request) error {
	return forward(h, w, r, controller.DescribeMethod, &struct{}{})
}

func (h handlers) changeSettings(w http.ResponseWriter, r *http.Request) error {
	request := controller.SettingsRequest{Caller: api.GetCaller(r.Context())}
	if err := api.DecodeJSON(w, r, maxBodyBytes, &request.SettingsRequest); err != nil {
		return err
	}
	return forward(h, w, r, controller.ChangeSettingsMethod, &request)
}

func (h handlers) checkStop(w http.ResponseWriter, r *http.Request) error {
	var request client.StopRequest
	if err := api.DecodeJSON(w, r, maxStopRequestBytes, &request); err != nil {
		return err
	}
	return forward(h, w, r, controller.CheckStopMethod, &request)
}

func (h handlers) finalizeUpgrade(w http.ResponseWriter, r *http.Request) error {
	return forward(h, w, r, controller.FinalizeUpgradeMethod, &controller.FinalizeUpgradeRequest{Caller: api.GetCaller(r.Context())})
}

func (h handlers) decommissionNode(w http.ResponseWriter, r *http.Request) error {
	request := controller.DecommissionRequest{Caller: api.GetCaller(r.Context())}
	if request.Node.UnmarshalText([]byte(r.PathValue("id"))) != nil {
		return status.Errorf(status.NotFound, "no such node: expected an id from GET /api/v1/cluster")
	}
	if r.ContentLength != 0 {
		if err := api.DecodeJSON(w, r, maxBodyBytes, &request.DecommissionRequest); err != nil {
			return err
		}
	}
	return forward(h, w, r, controller.DecommissionMethod, &request)
}

func (h handlers) recoverPartition(w http.ResponseWriter, r *http.Request) error {
	id, err := strconv.ParseUint(r.PathValue("id"), 10, 32)
	if err != nil {
		return status.Errorf(status.NotFound, "no such partition: expected a number")
	}
	request := controller.RecoverRequest{Partition: cluster.PartitionID(id), RequestID: platform.RandomUint64(), Caller: api.GetCaller(r.Context())}
	return forward(h, w, r, controller.RecoverMethod, &request)
}

func (h handlers) setPartitionCount(w http.ResponseWriter, r *http.Request) error {
	var request client.PartitionCount
	if err := api.DecodeJSON(w, r, maxBodyBytes, &request); err != nil {
		return err
	}
	return forward(h, w, r, controller.SetPartitionCountMethod, &request)
}

func (h handlers) requestCompaction(w http.ResponseWriter, r *http.Request) error {
	ctx, cancel := context.WithTimeout(r.Context(), writeTimeout)
	defer cancel()
	response, err := control.Call(ctx, h.client, regroup.CompactMethod, &struct{}{})
	if err != nil {
		return err
	}
	return api.WriteJSON(w, http.StatusAccepted, response)
}
