package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
)

const (
	// maxCandidateCount is the number of query nodes that are offered a new export.
	maxCandidateCount = 3
	// holderTimeout bounds a call to a holder other than a download.
	holderTimeout   = 15 * time.Second
	listConcurrency = 16
)

// Client reaches the exports of a cluster from any of its nodes.
type Client struct {
	transport   *transport.Transport
	cluster     cluster.View
	controllers *control.Client
}

// NewClient returns a Client.
func NewClient(t *transport.Transport, view cluster.View, controllers *control.Client) *Client {
	return &Client{transport: t, cluster: view, controllers: controllers}
}

func callHolder[Request, Response any](ctx context.Context, c *Client, holder cluster.NodeID, method transport.Method[Request, Response], request *Request) (*Response, error) {
	ctx, cancel := context.WithTimeout(transport.WithFailover(ctx), holderTimeout)
	defer cancel()
	response, err := method.Call(ctx, c.transport, transport.To(holder), request)
	if transport.IsUnreachable(err) {
		err = fmt.Errorf("the holder of the export, node %s, does not answer: %w", c.cluster.Map().GetNodeName(holder), err)
	}
	return response, err
}

// listCandidates returns query nodes that are up: the local one, then random ones.
// It returns provisional nodes only if there is no other.
func (c *Client) listCandidates() []cluster.NodeID {
	var candidates []cluster.NodeID
	clusterMap := c.cluster.Map()
	nodes := clusterMap.Nodes
	first := int(platform.RandomUint64() % uint64(max(len(nodes), 1)))
	for index := range nodes {
		switch node := &nodes[(first+index)%len(nodes)]; {
		case !node.HasRole(cluster.RoleQuery) || node.Decommissioned:
		case node.ID == c.cluster.LocalID():
			candidates = slices.Insert(candidates, 0, node.ID)
		case !c.cluster.IsDown(node.ID):
			candidates = append(candidates, node.ID)
		}
	}
	if confirmed := slices.DeleteFunc(slices.Clone(candidates), func(id cluster.NodeID) bool { return clusterMap.FindNode(id).IsProvisional }); len(confirmed) > 0 {
		candidates = confirmed
	}
	return candidates[:min(len(candidates), maxCandidateCount)]
}

// Create starts an export on a query node.
func (c *Client) Create(ctx context.Context, request *Request) (*client.Export, error) {
	if err := request.validate(); err != nil {
		return nil, err
	}
	request.PartitionCount = len(c.cluster.Map().Partitions)
	err := status.Errorf(status.Unavailable, "no node with the query role is up")
	for _, candidate := range c.listCandidates() {
		var created *entry
		if created, err = callHolder(ctx, c, candidate, startMethod, request); err == nil {
			return c.buildStatus(created, &progress{}), nil
		}
		if status.FromError(err).Code != status.Unavailable || ctx.Err() != nil {
			break
		}
	}
	return nil, err
}

// Get returns the state of export id as of the ledger sequence.
func (c *Client) Get(ctx context.Context, id string, sequence logpos.Sequence) (*client.Export, error) {
	stored, err := callCatalog(ctx, c.controllers, getEntryMethod, &exportRequest{ID: id})
	if err != nil {
		return nil, err
	}
	described, err := c.describe(ctx, stored, sequence)
	if err != nil {
		return nil, err
	}
	return described, c.fillWithdrawnDownloads(ctx, described)
}

func (c *Client) describe(ctx context.Context, stored *entry, sequence logpos.Sequence) (*client.Export, error) {
	if !stored.hasFiles() {
		return c.buildStatus(stored, &progress{}), nil
	}
	held, holderErr := callHolder(ctx, c, stored.Holder, describeMethod, &exportRequest{ID: stored.ID, Sequence: sequence})
	if holderErr == nil && held.Failure == "" {
		return c.buildStatus(stored, held), nil
	}
	stored, err := c.failIfLost(ctx, stored, held, holderErr)
	if err != nil {
		return nil, err
	}
	return c.buildStatus(stored, &progress{}), nil
}

// failIfLost commits the failure of held, or the one that holderErr proves. It returns any other holderErr.
func (c *Client) failIfLost(ctx context.Context, stored *entry, held *progress, holderErr error) (*entry, error) {
	failure := &transitionCommand{ID: stored.ID, State: client.ExportFailed}
	switch holder := c.cluster.Map().FindNode(stored.Holder); {
	case holderErr == nil:
		failure.Reason, failure.WithdrawnRevisionCount = held.Failure, held.WithdrawnRevisionCount
	case status.Is(holderErr, status.NotFound):
		failure.Reason = lostFilesReason
	case holder != nil && holder.Decommissioned:
		failure.Reason = "its holder was decommissioned"
	default:
		// A silent holder may only be paused or cut off.
		return nil, holderErr
	}
	return callCatalog(ctx, c.controllers, transitionMethod, failure)
}

// convertTimeBound returns the zero time for 0, which is unbounded.
func convertTimeBound(unixNanoseconds uint64) time.Time {
	if unixNanoseconds == 0 {
		return time.Time{}
	}
	return time.Unix(int64(unixNanoseconds/1e9), int64(unixNanoseconds%1e9)).UTC()
}

func (c *Client) buildStatus(stored *entry, held *progress) *client.Export {
	withdrawnCount := max(stored.WithdrawnRevisionCount, held.WithdrawnRevisionCount)
	result := &client.Export{
		ID: stored.ID, State: stored.State, Reason: cmp.Or(stored.Reason, held.Outage), Signal: stored.Signal, Format: stored.Format,
		Node: c.cluster.Map().GetNodeName(stored.Holder), CreatedAt: stored.CreatedAt, ExpiresAt: stored.ExpiresAt,
		Start: convertTimeBound(stored.StartTime), End: convertTimeBound(stored.EndTime), CreatedBy: stored.CreatedBy, IsDeleted: stored.Reason == deletedReason,
		Revision: withdrawnCount + 1, WithdrawnRevisionCount: withdrawnCount,
		RowCount: held.RowCount, EstimatedRowCount: held.EstimatedRowCount, Parts: []client.ExportPart{},
	}
	if stored.State != client.ExportReady {
		return result
	}
	if !held.IsReady {
		result.State = client.ExportRunning
	}
	for _, info := range held.Parts {
		result.SizeBytes += info.SizeBytes
		result.Parts = append(result.Parts, client.ExportPart{
			URL: "/api/v1/exports/" + stored.ID + "/parts/" + info.ID, RowCount: info.RowCount, SizeBytes: info.SizeBytes, SHA256: info.SHA256,
		})
	}
	return result
}

// List returns up to limit exports with an ID below cursor, newest first and
// without their parts. An export whose holder does not answer is running.
func (c *Client) List(ctx context.Context, cursor string, limit int, sequence logpos.Sequence) (*client.ExportList, error) {
	page, err := callCatalog(ctx, c.controllers, listEntriesMethod, &listRequest{Before: cursor, Limit: limit})
	if err != nil {
		return nil, err
	}
	list := &client.ExportList{Exports: make([]client.Export, len(page.Entries))}
	exports := make([]*client.Export, len(page.Entries))
	var group errgroup.Group
	group.SetLimit(listConcurrency)
	for index := range page.Entries {
		exports[index] = &list.Exports[index]
		group.Go(func() error {
			described, err := c.describe(ctx, &page.Entries[index], sequence)
			if err != nil {
				described = c.buildStatus(&page.Entries[index], &progress{})
				described.Reason = err.Error()
			}
			described.Parts = []client.ExportPart{}
			list.Exports[index] = *described
			return nil
		})
	}
	if page.HasMore {
		list.NextCursor = &page.Entries[len(page.Entries)-1].ID
	}
	return list, cmp.Or(group.Wait(), c.fillWithdrawnDownloads(ctx, exports...))
}

// Delete expires export id. Its files are gone on return if the holder answers;
// otherwise the holder removes them when it next reaches the catalog.
func (c *Client) Delete(ctx context.Context, id, caller string) (*client.Export, error) {
	stored, err := callCatalog(ctx, c.controllers, transitionMethod, &transitionCommand{ID: id, State: client.ExportExpired, Reason: deletedReason, DeletedBy: &caller})
	if err != nil {
		return nil, err
	}
	_, _ = callHolder(ctx, c, stored.Holder, destroyMethod, &exportRequest{ID: id})
	deleted := c.buildStatus(stored, &progress{})
	return deleted, c.fillWithdrawnDownloads(ctx, deleted)
}

func (e *entry) newEndedError() error {
	return status.Errorf(status.Gone, "the export is %s: %s", e.State, e.Reason)
}

// Download reads one part from its holder. It is an io.ReadSeekCloser.
type Download struct {
	PartInfo
	// Format is that of the export.
	Format string

	ctx     context.Context
	client  *Client
	holder  cluster.NodeID
	request partRequest
	offset  int64
	stream  io.ReadCloser
}

// OpenPart returns the part if it holds no record of an erasure up to sequence,
// and status.Gone if it was withdrawn or its export has ended. The holder
// records the download before the first byte is read. ctx bounds all reading.
func (c *Client) OpenPart(ctx context.Context, exportID, partID, caller string, sequence logpos.Sequence) (*Download, error) {
	stored, err := callCatalog(ctx, c.controllers, getEntryMethod, &exportRequest{ID: exportID})
	switch {
	case err != nil:
		return nil, err
	case !isPartID(exportID, partID):
		return nil, errUnknownPart
	case !stored.hasFiles():
		return nil, stored.newEndedError()
	}
	download := &Download{
		Format: stored.Format, ctx: ctx, client: c, holder: stored.Holder,
		request: partRequest{exportRequest: exportRequest{ID: exportID, Sequence: sequence}, PartID: partID, Caller: caller},
	}
	info, err := download.check(ctx, download.request)
	if err != nil && !status.Is(err, status.Gone) {
		if stored, err = c.failIfLost(ctx, stored, nil, err); err == nil {
			err = stored.newEndedError()
		}
	}
	if err != nil {
		return nil, err
	}
	download.PartInfo = *info
	return download, nil
}

func (d *Download) check(ctx context.Context, request partRequest) (*PartInfo, error) {
	info, err := callHolder(ctx, d.client, d.holder, checkMethod, &request)
	if status.Is(err, status.NotFound) {
		return nil, status.Errorf(status.Gone, "the files of the export were destroyed")
	}
	return info, err
}

// IsUntouched asks the holder whether the part is still free of the erasures up
// to sequence. It may be called concurrently with Read, and after Close.
func (d *Download) IsUntouched(ctx context.Context, sequence logpos.Sequence) (bool, error) {
	request := d.request
	request.Sequence, request.IsRecheck = sequence, true
	_, err := d.check(ctx, request)
	if status.Is(err, status.Gone) {
		return false, nil
	}
	return err == nil, err
}

func (d *Download) Read(buffer []byte) (int, error) {
	if d.stream == nil {
		if err := d.markDownloaded(); err != nil {
			return 0, err
		}
		request := d.request
		request.IsDownload, request.Offset = true, d.offset
		stream, err := readMethod.Open(d.ctx, d.client.transport, transport.To(d.holder), &request)
		if err != nil {
			return 0, err
		}
		d.stream = stream
	}
	byteCount, err := d.stream.Read(buffer)
	d.offset += int64(byteCount)
	return byteCount, err
}

// Seek sets the offset of the next Read.
func (d *Download) Seek(offset int64, whence int) (int64, error) {
	switch whence {
	case io.SeekCurrent:
		offset += d.offset
	case io.SeekEnd:
		offset += d.SizeBytes
	}
	if offset < 0 {
		return 0, errors.New("seek to a negative offset")
	}
	d.offset = offset
	return offset, d.Close()
}

// Close ends the transfer from the holder.
func (d *Download) Close() error {
	stream := d.stream
	if d.stream = nil; stream == nil {
		return nil
	}
	return stream.Close()
}
