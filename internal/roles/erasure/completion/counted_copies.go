package completion

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
)

// If a completion leaves an erasure open, the leader copies the rows that it has counted into the memory of each controller.
// The ledger names the last copy, so the next leader can compare the open erasures with exactly the committed completions.

// copyWaitDuration bounds the delay of a completion by a slow controller. Its copy continues in the background.
const copyWaitDuration = 100 * time.Millisecond

var (
	storeCountedMethod = transport.NewMethod[countedCopy, struct{}]("erasure.store_counted_rows").WithGate(ledger.CountedCopyGate)
	loadCountedMethod  = transport.NewMethod[loadCountedRequest, []countedCopy]("erasure.load_counted_rows").WithGate(ledger.CountedCopyGate)
)

// countedCopy is the countedRows of the completion with ID, and the rest of the removalCounter after it.
type countedCopy struct {
	ID                uint64          `json:"id"`
	RowIDs            []byte          `json:"row_ids"`
	Through           logpos.Sequence `json:"through"`
	Head              logpos.Sequence `json:"head"`
	EarlierIDs        []uint64        `json:"earlier_ids,omitempty"`
	UncomparedThrough logpos.Sequence `json:"uncompared_through,omitempty"`
}

type loadCountedRequest struct {
	ID uint64 `json:"id"`
}

// countedCopies holds the copies of one controller, oldest first.
type countedCopies struct {
	mutex  sync.Mutex
	copies []countedCopy
}

// addCopy drops the copies whose erasures were all completed by completedThrough, and the oldest above maxCountedIDCount.
func (c *countedCopies) addCopy(added *countedCopy, completedThrough logpos.Sequence) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.copies = append(slices.DeleteFunc(c.copies, func(stored countedCopy) bool {
		return stored.Head <= completedThrough && !slices.Contains(added.EarlierIDs, stored.ID)
	}), *added)
	for index, idCount := len(c.copies)-1, 0; index >= 0; index-- {
		if idCount += len(c.copies[index].RowIDs)/rowIDBytes + len(c.copies[index].EarlierIDs) + 1; idCount > maxCountedIDCount {
			c.copies = slices.Delete(c.copies, 0, index+1)
			break
		}
	}
}

// listCopies returns the earlier copies that the one with id names, and then that one. It fails if any is missing.
func (c *countedCopies) listCopies(id uint64) (listed []countedCopy, _ error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	copyByID := map[uint64]countedCopy{}
	for _, stored := range c.copies {
		copyByID[stored.ID] = stored
	}
	for _, listedID := range append(slices.Clone(copyByID[id].EarlierIDs), id) {
		stored, found := copyByID[listedID]
		if !found {
			return nil, status.Errorf(status.NotFound, "the counted rows of completion %d are not on this controller", listedID)
		}
		listed = append(listed, stored)
	}
	return listed, nil
}

func (m *Monitor) serveCountedCopies() {
	copies := new(countedCopies)
	storeCountedMethod.Handle(m.transport, func(_ context.Context, _ cluster.NodeID, request *countedCopy) (*struct{}, error) {
		copies.addCopy(request, m.Ledger.State().Completed.Sequence)
		return &struct{}{}, nil
	})
	loadCountedMethod.Handle(m.transport, func(_ context.Context, _ cluster.NodeID, request *loadCountedRequest) (*[]countedCopy, error) {
		listed, err := copies.listCopies(request.ID)
		return &listed, err
	})
}

func (c *removalCounter) listControllers() (controllers []cluster.NodeID) {
	for _, node := range c.Controller.Map().Nodes {
		if node.HasRole(cluster.RoleController) && !node.Decommissioned {
			controllers = append(controllers, node.ID)
		}
	}
	return controllers
}

// copyCounted sends the last element of c.counted to the controllers, as that of the completion with id. A failure only makes counts unknown after an election.
func (c *removalCounter) copyCounted(ctx context.Context, id uint64) {
	last := &c.counted[len(c.counted)-1]
	request := &countedCopy{ID: id, RowIDs: ledger.MakeKey("", last.ids...), Through: last.through, Head: last.head, UncomparedThrough: c.uncomparedThrough}
	for _, earlier := range c.counted[:len(c.counted)-1] {
		if earlier.copyID != 0 {
			request.EarlierIDs = append(request.EarlierIDs, earlier.copyID)
		} else if len(earlier.ids) > 0 {
			// For example, that completion preceded ledger.CountedCopyGate.
			request.UncomparedThrough = max(request.UncomparedThrough, earlier.head)
		}
	}
	last.copyID = id
	controllers := c.listControllers()
	done := make(chan struct{}, len(controllers))
	for _, node := range controllers {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, removalTimeout)
			defer cancel()
			_, _ = storeCountedMethod.Call(ctx, c.transport, transport.To(node), request)
			done <- struct{}{}
		}()
	}
	waitContext, cancel := context.WithTimeout(ctx, copyWaitDuration)
	defer cancel()
	for range controllers {
		select {
		case <-done:
		case <-waitContext.Done():
		}
	}
}

// loadCounted continues from the copies that the previous leader has left under id, if a controller has all of them.
func (c *removalCounter) loadCounted(ctx context.Context, id uint64) {
	ctx, cancel := context.WithTimeout(ctx, removalTimeout)
	defer cancel()
	controllers := c.listControllers()
	responses := make(chan *[]countedCopy, len(controllers))
	for _, node := range controllers {
		go func() {
			response, err := loadCountedMethod.Call(ctx, c.transport, transport.To(node), &loadCountedRequest{ID: id})
			if err != nil {
				response = nil
			}
			responses <- response
		}()
	}
	for range controllers {
		if copies := <-responses; copies != nil {
			for _, loaded := range *copies {
				c.counted = append(c.counted, countedRows{ids: appendRowIDs(nil, loaded.RowIDs), through: loaded.Through, head: loaded.Head, copyID: loaded.ID})
				c.uncomparedThrough = loaded.UncomparedThrough
			}
			return
		}
	}
}
