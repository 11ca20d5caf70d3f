package export

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
)

const (
	// downloadedPartPrefix is followed by EXPORT/PART. The records outlive their export,
	// as the downloaded files do.
	downloadedPartPrefix  = "xd/"
	downloadedPartVersion = 1
)

// downloadedPart is the record of a part that has left the cluster. WithdrawnAt is zero until it is withdrawn.
type downloadedPart struct {
	Version int `json:"version"`
	client.WithdrawnDownload
}

type partCommand struct {
	ExportID string `json:"export_id"`
	PartID   string `json:"part_id"`
	// FileName and Caller are set for a download.
	FileName string `json:"file_name,omitempty"`
	Caller   string `json:"caller,omitempty"`
}

type withdrawnDownloadsRequest struct {
	ExportIDs []string `json:"export_ids"`
}

type withdrawnDownloadsResponse struct {
	// ByExportID also has the downloaded parts that are not withdrawn.
	ByExportID map[string][]client.WithdrawnDownload `json:"by_export_id"`
}

var (
	markDownloadedMethod = transport.NewMethod[partCommand, struct{}]("export.catalog.mark_downloaded")
	markWithdrawnMethod  = transport.NewMethod[partCommand, struct{}]("export.catalog.mark_withdrawn")
	listWithdrawnMethod  = transport.NewMethod[withdrawnDownloadsRequest, withdrawnDownloadsResponse]("export.catalog.list_withdrawn")
)

func registerDownloadedParts(group *control.Group) {
	control.HandleCommand(group, markDownloadedMethod, func(tx *control.Tx, command *partCommand) (*struct{}, error) {
		return &struct{}{}, updateDownloadedPart(tx, command, func(stored *downloadedPart) {
			if !slices.Contains(stored.Callers, command.Caller) {
				stored.FileName, stored.Callers = command.FileName, append(stored.Callers, command.Caller)
			}
		})
	})
	control.HandleCommand(group, markWithdrawnMethod, func(tx *control.Tx, command *partCommand) (*struct{}, error) {
		return &struct{}{}, updateDownloadedPart(tx, command, func(stored *downloadedPart) {
			if stored.WithdrawnAt.IsZero() {
				stored.WithdrawnAt = tx.Time().UTC()
			}
		})
	})
	control.HandleOnLeader(group, listWithdrawnMethod, func(ctx context.Context, _ cluster.NodeID, request *withdrawnDownloadsRequest) (*withdrawnDownloadsResponse, error) {
		if err := group.ReadIndex(ctx); err != nil {
			return nil, err
		}
		return listWithdrawnDownloads(group, request.ExportIDs)
	})
}

func decodeDownloadedPart(value []byte) (stored downloadedPart, err error) {
	if err = json.Unmarshal(value, &stored); err == nil && stored.Version != downloadedPartVersion {
		err = fmt.Errorf("the record of a downloaded part has version %d, expected %d", stored.Version, downloadedPartVersion)
	}
	return stored, err
}

// updateDownloadedPart applies update to the record of the part of command. A part without callers has no record.
func updateDownloadedPart(tx *control.Tx, command *partCommand, update func(*downloadedPart)) error {
	key, stored := []byte(downloadedPartPrefix+command.ExportID+"/"+command.PartID), downloadedPart{Version: downloadedPartVersion}
	value, found, err := tx.Get(key)
	if err == nil && found {
		stored, err = decodeDownloadedPart(value)
	}
	if err != nil {
		return err
	}
	update(&stored)
	if len(stored.Callers) == 0 {
		return nil
	}
	return tx.SetJSON(key, stored)
}

func listWithdrawnDownloads(reader control.Reader, exportIDs []string) (*withdrawnDownloadsResponse, error) {
	response := &withdrawnDownloadsResponse{ByExportID: map[string][]client.WithdrawnDownload{}}
	for _, id := range exportIDs {
		prefix := []byte(downloadedPartPrefix + id + "/")
		var decodeErr error
		err := reader.Scan(prefix, control.PrefixEnd(prefix), false, func(_, value []byte) bool {
			var stored downloadedPart
			if stored, decodeErr = decodeDownloadedPart(value); decodeErr == nil {
				response.ByExportID[id] = append(response.ByExportID[id], stored.WithdrawnDownload)
			}
			return decodeErr == nil
		})
		if err := cmp.Or(err, decodeErr); err != nil {
			return nil, fmt.Errorf("list the downloaded parts of export %s: %w", id, err)
		}
	}
	return response, nil
}

// fillWithdrawnDownloads sets WithdrawnDownloads and UncheckedDownloads of each of exports. A holder marks a part
// before it replaces it, so after describe the list covers the described revision.
func (c *Client) fillWithdrawnDownloads(ctx context.Context, exports ...*client.Export) error {
	request := new(withdrawnDownloadsRequest)
	for _, described := range exports {
		request.ExportIDs = append(request.ExportIDs, described.ID)
	}
	response, err := callCatalog(ctx, c.controllers, listWithdrawnMethod, request)
	if err != nil {
		return err
	}
	for _, described := range exports {
		for _, download := range response.ByExportID[described.ID] {
			if !download.WithdrawnAt.IsZero() {
				described.WithdrawnDownloads = append(described.WithdrawnDownloads, download)
			} else if described.State == client.ExportExpired || described.State == client.ExportFailed {
				described.UncheckedDownloads = append(described.UncheckedDownloads, download)
			}
		}
	}
	return nil
}

// markDownloaded must succeed before the first byte of d is read.
func (d *Download) markDownloaded() error {
	command := &partCommand{ExportID: d.request.ID, PartID: d.ID, FileName: d.ID + client.GetFileSuffix(d.Format), Caller: d.request.Caller}
	_, err := callCatalog(d.ctx, d.client.controllers, markDownloadedMethod, command)
	return err
}

// markWithdrawnLocked tells the catalog that p is withdrawn, if it may have been downloaded. The caller holds the lock of p.
func (e *localExport) markWithdrawnLocked(ctx context.Context, p *part) error {
	if len(p.Downloads) == 0 {
		return nil
	}
	return e.manager.retryUntilDone(ctx, "report a withdrawn part", func(ctx context.Context) error {
		_, err := callCatalog(ctx, e.manager.config.Control, markWithdrawnMethod, &partCommand{ExportID: e.id, PartID: p.ID})
		return err
	})
}
