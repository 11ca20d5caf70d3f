package links

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/roles/links/discovery"
)

// An owner that a round has stored before a rule change erases its record as soon as the ledger has the tombstone, even if
// the trace is shared under the current rules. A filing therefore waits until a search has invalidated such owners.

const (
	// invalidationWaitTimeout is how long one attempt of a filing waits for its search.
	invalidationWaitTimeout = 5 * time.Second
	// A search is canceled, and its result discarded, ownerSearchIdleTimeout after the last attempt of its filing.
	ownerSearchIdleTimeout = 10 * time.Minute
	// ownerChunkBytes of subject digests share one read of the shards, and are searched again after a failure.
	ownerChunkBytes = 1024 * ledger.DigestBytes
	// maxConcurrentChunkCount chunks are searched at once. Each holds a target for every shard.
	maxConcurrentChunkCount = 16
	// maxPendingSubjectBytes bounds the sum of ownerSearch.getWeight.
	maxPendingSubjectBytes = 64 << 20
)

// OwnerInvalidator runs the searches that precede filings after a rule change.
type OwnerInvalidator struct {
	*Searcher
	chunkPermits platform.Semaphore
	goroutines   sync.WaitGroup

	mutex sync.Mutex
	// termContext ends with the leadership. It is nil on a follower.
	termContext         context.Context
	searches            map[ownerSearchKey]*ownerSearch
	pendingSubjectBytes int
}

// ownerSearchKey is equal for the attempts of one filing under one rule version.
type ownerSearchKey struct {
	ruleVersion  logpos.Sequence
	subjectsHash [sha256.Size]byte
}

// ownerSearch outlives the attempt that has started it, so that a filing of any size succeeds at some retry.
type ownerSearch struct {
	// subjects is a concatenation of digests.
	subjects      []byte
	searchedBytes atomic.Int64
	lastError     atomic.Pointer[error]
	idleTimer     *time.Timer
	cancel        context.CancelFunc

	// done is closed once all subjects are searched. firstCommitAt is then the uptime before the first invalidation, or nil.
	done          chan struct{}
	firstCommitAt *time.Duration
}

func (s *ownerSearch) getWeight() int { return max(len(s.subjects), ownerChunkBytes) }

// IncompleteSearchError states that a filing has to wait for its search, which continues.
type IncompleteSearchError struct {
	SearchedPercent int
	// Cause is the last failure of the search, or nil.
	Cause error
}

func (e *IncompleteSearchError) Error() string {
	message := fmt.Sprintf("the search for the subjects' shared traces from before a rule change is %d%% complete, and continues for %s",
		e.SearchedPercent, ownerSearchIdleTimeout)
	if e.Cause != nil {
		message += fmt.Sprintf(" (last failure: %v)", e.Cause)
	}
	return message
}

// NewOwnerInvalidator returns an invalidator that searches with searcher. Call it before the control group starts.
func NewOwnerInvalidator(searcher *Searcher) *OwnerInvalidator {
	i := &OwnerInvalidator{Searcher: searcher, chunkPermits: platform.NewSemaphore(maxConcurrentChunkCount), searches: map[ownerSearchKey]*ownerSearch{}}
	i.Group.RunWhileLeader(i.runTerm)
	return i
}

// runTerm owns the goroutines of the searches.
func (i *OwnerInvalidator) runTerm(ctx context.Context) {
	i.mutex.Lock()
	i.termContext = ctx
	i.mutex.Unlock()
	<-ctx.Done()
	i.mutex.Lock()
	i.termContext = nil
	i.mutex.Unlock()
	i.goroutines.Wait()
}

// InvalidateOwners returns nil once the erasures of request cannot remove, by their stored owners, a trace that is shared or vetoes
// them under the current rules. After invalidationWaitTimeout the error is an *IncompleteSearchError.
func (i *OwnerInvalidator) InvalidateOwners(ctx context.Context, request *ledger.FileRequest) error {
	state := i.Ledger.State()
	if isNeeded, err := i.mayHaveOutdatedOwners(state); err != nil || !isNeeded {
		return err
	}
	subjects, err := ledger.ListUnfiledDigests(i.Group, request)
	if err != nil || len(subjects) == 0 {
		return err
	}
	key, timeout := ownerSearchKey{state.Head.Rules, sha256.Sum256(subjects)}, time.After(invalidationWaitTimeout)
	for {
		search, err := i.joinSearch(key, subjects)
		if err != nil {
			return err
		}
		select {
		case <-search.done:
		case <-timeout:
			return &IncompleteSearchError{int(search.searchedBytes.Load()) * 100 / len(subjects), *cmp.Or(search.lastError.Load(), new(error))}
		case <-ctx.Done():
			return status.Errorf(status.Unavailable, "wait for the search for shared traces: %v", ctx.Err())
		}
		i.removeSearch(key, search)
		// The erasure must precede the time at which its invalidations are due to expire.
		if search.firstCommitAt == nil || i.config.Clock.GetUptime()-*search.firstCommitAt < i.config.Horizon.Get() {
			return nil
		}
	}
}

// mayHaveOutdatedOwners reports whether an earlier release may still store owners, or a key has changed after the arrival of a record.
// The rule change of a recovery changes none.
func (i *OwnerInvalidator) mayHaveOutdatedOwners(state *ledger.State) (bool, error) {
	if state.IsRestoring {
		return false, nil // The ledger refuses the filing.
	}
	if discovery.MayStoreVetoedOwners(i.Controller.Map()) {
		return true, nil
	}
	if state.Links.OutdatedThrough != 0 || state.Head.Rules <= state.Links.Discovered {
		return state.Links.OutdatedThrough != 0, nil
	}
	rules, err := ledger.ReadRuleState(i.Group)
	return rules.HasKeyChangeAfter(state.Links.Discovered), err
}

// joinSearch returns the search with key, which it starts if there is none.
func (i *OwnerInvalidator) joinSearch(key ownerSearchKey, subjects []byte) (*ownerSearch, error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if search := i.searches[key]; search != nil {
		search.idleTimer.Reset(ownerSearchIdleTimeout)
		return search, nil
	}
	search := &ownerSearch{subjects: subjects, done: make(chan struct{})}
	if i.termContext == nil {
		return nil, status.Errorf(status.Unavailable, "the leadership of the controllers is changing")
	}
	if i.pendingSubjectBytes+search.getWeight() > maxPendingSubjectBytes {
		return nil, status.Errorf(status.Overloaded, "%d filings are waiting for their search for shared traces", len(i.searches))
	}
	ctx, cancel := context.WithCancel(i.termContext)
	search.cancel, search.idleTimer = cancel, time.AfterFunc(ownerSearchIdleTimeout, cancel)
	i.searches[key], i.pendingSubjectBytes = search, i.pendingSubjectBytes+search.getWeight()
	i.goroutines.Go(func() {
		if i.searchSubjects(ctx, search) == nil {
			close(search.done)
		}
		<-ctx.Done()
		i.removeSearch(key, search)
	})
	return search, nil
}

func (i *OwnerInvalidator) removeSearch(key ownerSearchKey, search *ownerSearch) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.searches[key] == search {
		delete(i.searches, key)
		i.pendingSubjectBytes -= search.getWeight()
		search.idleTimer.Stop()
		search.cancel()
	}
}

// searchSubjects retries each chunk of search until it succeeds. It fails only if ctx ends.
func (i *OwnerInvalidator) searchSubjects(ctx context.Context, search *ownerSearch) error {
	for chunk := range slices.Chunk(search.subjects, ownerChunkBytes) {
		for backoff := (platform.Backoff{Min: ledger.MinRetryDelay, Max: ledger.MaxRetryDelay}); ; {
			err := i.searchChunk(ctx, search, chunk)
			if search.lastError.Store(&err); err == nil {
				break
			}
			if backoff.IsLastBelowMax() && ctx.Err() == nil {
				i.Env.Logger.Warn("a filing is refused, because its search for shared traces keeps failing", "error", err)
			}
			if err := backoff.Wait(ctx); err != nil {
				return err
			}
		}
		search.searchedBytes.Add(int64(len(chunk)))
	}
	return nil
}

func (i *OwnerInvalidator) searchChunk(ctx context.Context, search *ownerSearch, subjects []byte) error {
	if err := i.chunkPermits.Acquire(ctx); err != nil {
		return err
	}
	defer i.chunkPermits.Release()
	head := i.Ledger.State().Head
	request := discovery.Request{
		Map: i.Controller.Map(), Through: head.Rules, Head: head.Sequence, History: i.GetHistory(),
		Commit: func(ctx context.Context, found discovery.Findings) (logpos.Sequence, error) {
			if len(found.Links) > 0 && search.firstCommitAt == nil {
				search.firstCommitAt = new(i.config.Clock.GetUptime())
			}
			if err := i.retainReleasedOwners(ctx, found.Deferred, head.Sequence); err != nil {
				return 0, err
			}
			return i.commitLateLinks(ctx, found, nil)
		},
	}
	rules, err := ledger.ReadRuleState(i.Group)
	if err != nil {
		return err
	}
	request.KeyGroups, request.History.HasMovedRecords = rules.Rules.ComputeKeyGroups(), rules.Rules.GetTraceUpgradeVersion() != 0
	return i.config.Finder.InvalidateOwners(ctx, request, subjects)
}
