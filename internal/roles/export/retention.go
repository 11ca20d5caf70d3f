package export

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/catalog"
)

// A segment that no round has taken expires together with its link rows, which no pin can keep.
// So its storage replica first ends the exports that need them (I13).

const expiringLinksReason = "retention is removing records that were never regrouped, so erasures could no longer find the linked records in this export"

// linkUsersRequest describes the segments of Partition through the offset Through, none of which arrived after Arrival.
type linkUsersRequest struct {
	Partition cluster.PartitionID `json:"partition"`
	Through   logpos.Offset       `json:"through"`
	Arrival   time.Duration       `json:"arrival"`
}

type linkUsersResponse struct {
	// Entries lists the exports that need those link rows and are not destroyed.
	Entries []entry `json:"entries"`
	// HasDownloads is set if the traces of a download need them.
	HasDownloads bool `json:"has_downloads"`
}

var listLinkUsersMethod = transport.NewMethod[linkUsersRequest, linkUsersResponse]("export.catalog.list_link_users")

func registerLinkUsers(group *control.Group) {
	control.HandleOnLeader(group, listLinkUsersMethod, func(ctx context.Context, _ cluster.NodeID, request *linkUsersRequest) (*linkUsersResponse, error) {
		if err := group.ReadIndex(ctx); err != nil {
			return nil, err
		}
		return listLinkUsers(group, request)
	})
}

func listLinkUsers(reader control.Reader, request *linkUsersRequest) (*linkUsersResponse, error) {
	response := new(linkUsersResponse)
	if header, err := catalog.ReadLayoutHeader(reader); err != nil || header.GetFrontier(request.Partition) >= request.Through {
		return response, err
	}
	mayNeedLinks := func(stored *entry) bool {
		return stored == nil || stored.Signal != record.Metrics.String() && stored.OldestLinkArrival <= request.Arrival
	}
	err := scanUndestroyedEntries(reader, func(stored *entry) {
		if mayNeedLinks(stored) {
			response.Entries = append(response.Entries, *stored)
		}
	})
	// This read follows the scan, because a download is recorded before its export ends.
	unresolved, listError := listUnresolvedEntries(reader)
	response.HasDownloads = slices.ContainsFunc(unresolved, mayNeedLinks)
	return response, errors.Join(err, listError)
}

// ReleaseLinks returns nil once no export or download needs the link rows of partition through the offset through, none
// of which arrived after the uptime arrival. It ends such exports, and calls lookUpTraces for such downloads.
func (c *Client) ReleaseLinks(ctx context.Context, partition cluster.PartitionID, through logpos.Offset, arrival time.Duration, lookUpTraces func(context.Context) error) error {
	users, err := callCatalog(ctx, c.controllers, listLinkUsersMethod, &linkUsersRequest{Partition: partition, Through: through, Arrival: arrival})
	if err != nil {
		return err
	}
	var holderErr error
	for _, user := range users.Entries {
		if user.hasFiles() {
			if _, err := callCatalog(ctx, c.controllers, transitionMethod, &transitionCommand{ID: user.ID, State: client.ExportFailed, Reason: expiringLinksReason}); err != nil {
				return err
			}
		}
		if holder := c.cluster.Map().FindNode(user.Holder); holder == nil || !holder.Decommissioned {
			// A holder without the export has no files of it.
			if _, err := callHolder(ctx, c, user.Holder, destroyMethod, &exportRequest{ID: user.ID}); !status.Is(err, status.NotFound) {
				holderErr = errors.Join(holderErr, err)
			}
		}
	}
	// A download can have begun until its export was destroyed.
	if holderErr != nil || !users.HasDownloads && len(users.Entries) == 0 {
		return holderErr
	}
	return lookUpTraces(ctx)
}
