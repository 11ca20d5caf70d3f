package token

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/control"
)

const (
	// A node reads the revocation list when a heartbeat announces a change. In case its
	// heartbeats stall, it also does so every refreshInterval, or less often if all nodes
	// together would make more than maxRefreshRate reads a second.
	refreshInterval = 5 * time.Second
	maxRefreshRate  = 10
	// firstRefreshRetryDelay applies while the node has no list and answers 503.
	firstRefreshRetryDelay = 200 * time.Millisecond
	callTimeout            = 5 * time.Second

	cacheMagic   = "TLRV"
	cacheVersion = 2
)

var errNotLoaded = status.Errorf(status.Unavailable, "the node has not loaded the token revocations from the controllers yet")

// Authorizer checks tokens on one node. It implements api.Authorizer.
type Authorizer struct {
	env    platform.Env
	signer Signer
	// verifiers starts with signer. During a rotation it also has the next secret or, with hasPreviousSecret, the previous one.
	verifiers         []Signer
	hasPreviousSecret bool
	control           *control.Client
	cachePath         string
	// ctx ends with Close.
	ctx       context.Context
	cancel    context.CancelFunc
	refresher sync.WaitGroup
	monitor   *monitor

	// revoked has sorted IDs. It is nil until a list has been loaded.
	revoked atomic.Pointer[revocationList]
	// updateLock guards changes of revoked, isSaved and the cache file.
	updateLock platform.Semaphore
	isSaved    bool

	// peers is nil before JoinCluster. hasRefreshed is set once the controllers have answered.
	peers        atomic.Pointer[peerGroup]
	hasRefreshed atomic.Bool

	ledgerRefusalCount atomic.Uint64
	// hasMissingLedgerProof is set, and missingLedgerProven receives a value, at the first token of an earlier ledger.
	hasMissingLedgerProof atomic.Bool
	missingLedgerProven   chan struct{}
}

// NewAuthorizer loads the revocations that are cached in the file at cachePath,
// whose directory must exist, and keeps them current until Close. watchRevocations
// returns a channel that is closed when they next change.
func NewAuthorizer(env platform.Env, secret security.Secret, client *control.Client, watchRevocations func() <-chan struct{}, cachePath string) *Authorizer {
	a := &Authorizer{env: env, signer: NewSigner(secret), control: client, cachePath: cachePath, updateLock: platform.NewSemaphore(1), missingLedgerProven: make(chan struct{}, 1)}
	for _, accepted := range secret.ListAccepted() {
		a.verifiers = append(a.verifiers, NewSigner(accepted))
	}
	_, a.hasPreviousSecret = secret.GetPrevious()
	registerSecretMetric(env, secret)
	a.monitor = newMonitor(env, a.isRevoked)
	if cached, err := readCache(env, cachePath); err == nil {
		a.revoked.Store(cached)
		a.isSaved = true
	} else if !errors.Is(err, fs.ErrNotExist) {
		env.Logger.Warn("ignoring the cached token revocations", "error", err)
	}
	a.ctx, a.cancel = context.WithCancel(context.Background())
	a.refresher.Go(func() { a.refreshUntilCanceled(a.ctx, watchRevocations) })
	return a
}

// Close stops refreshing the revocations.
func (a *Authorizer) Close() error {
	a.cancel()
	a.refresher.Wait()
	return nil
}

// IsReady reports whether a has a revocation list. Until then a valid token gets status.Unavailable.
func (a *Authorizer) IsReady() bool { return a.getCurrentList() != nil }

// Authorize returns the name of token if it is valid and grants scope.
func (a *Authorizer) Authorize(token string, scope api.Scope) (string, error) {
	claims, state, err := a.verify(token)
	if err != nil {
		return "", refusalError{err, reasonInvalid}
	}
	revoked := a.getCurrentList()
	switch {
	case claims.isExpired(a.env.Now()):
		return "", refusalError{status.Errorf(status.Unauthenticated, "token %s expired at %s", claims.ID, claims.ExpiresAt.Format(time.RFC3339)), reasonExpired}
	case scope != api.ScopeAny && !slices.Contains(claims.Scopes, scope):
		return "", refusalError{status.Errorf(status.PermissionDenied, "token %s lacks the scope %s", claims.ID, scope), reasonScope}
	case revoked == nil:
		return "", errNotLoaded
	}
	if a.isRevoked(claims.ID) {
		return "", refusalError{status.Errorf(status.Unauthenticated, "token %s is revoked", claims.ID), reasonRevoked}
	}
	if revoked.Origin.isEarlierToken(claims, scope) {
		if revoked.Origin.isMissingLedgerProof(claims) {
			a.recordMissingLedger()
		}
		return "", a.countLedgerRefusal(errEarlierLedger)
	}
	a.monitor.recordToken(claims)
	if state == StatePreviousSecret {
		a.monitor.recordPreviousSecret(claims)
	}
	return claims.Name, nil
}

// verify returns the claims of a token that an accepted secret has signed, and the State that this secret gives it.
func (a *Authorizer) verify(token string) (claims Claims, state State, err error) {
	for index, verifier := range a.verifiers {
		if claims, err = verifier.Verify(token); err == nil {
			return claims, a.getSignerState(index), nil
		}
	}
	return Claims{}, StateSecretChanged, err
}

func (a *Authorizer) isRevoked(id ID) (isFound bool) {
	if revoked := a.revoked.Load(); revoked != nil {
		_, isFound = slices.BinarySearch(revoked.IDs, id)
	}
	return isFound
}

func (a *Authorizer) refreshUntilCanceled(ctx context.Context, watchRevocations func() <-chan struct{}) {
	for {
		changed, delay := watchRevocations(), max(refreshInterval, a.control.GetSharedInterval(maxRefreshRate))
		if err := a.refresh(ctx); err != nil {
			a.env.Logger.Debug("reading the token revocations failed", "error", err)
			a.refreshFromPeers(ctx)
			delay = refreshInterval
		}
		if !a.IsReady() {
			delay = firstRefreshRetryDelay
		}
		select {
		case <-changed:
		case <-a.missingLedgerProven:
		case <-time.After(platform.AddJitter(delay)):
		case <-ctx.Done():
			return
		}
	}
}

func (a *Authorizer) refresh(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if err := a.reportMissingLedger(ctx); err != nil {
		return err
	}
	request := new(revocationList)
	if known := a.revoked.Load(); known != nil {
		request.Version = known.Version
	}
	response, err := control.CallPaced(ctx, a.control, revocationsMethod, request)
	if err == nil {
		a.merge(response)
		a.hasRefreshed.Store(true)
	}
	return err
}

// merge adds the IDs of update and takes its version. A cache file that cannot
// be written is tried again at the next call.
func (a *Authorizer) merge(update *revocationList) {
	a.updateLock.AcquireUninterruptibly()
	defer a.updateLock.Release()
	if known := a.revoked.Load(); known == nil || known.Version != update.Version || len(update.IDs) > 0 || known.Origin != update.Origin {
		ids, origin := slices.Clone(update.IDs), update.Origin
		if known != nil {
			ids, origin = append(ids, known.IDs...), cmp.Or(origin, known.Origin)
		}
		slices.Sort(ids)
		a.revoked.Store(&revocationList{Version: update.Version, IDs: slices.Compact(ids), Origin: origin})
		a.isSaved = false
	}
	if !a.isSaved {
		err := platform.WriteFileAtomically(a.env.FS, a.cachePath, encodeCache(a.revoked.Load()))
		if a.isSaved = err == nil; !a.isSaved {
			a.env.Logger.Warn("caching the token revocations failed", "error", err)
		}
	}
}

func encodeCache(list *revocationList) []byte {
	data, _ := binary.Append(append([]byte(cacheMagic), cacheVersion), binary.BigEndian, list.Origin) // Origin has a fixed size.
	data = binary.BigEndian.AppendUint64(data, list.Version)
	for _, id := range list.IDs {
		data = binary.BigEndian.AppendUint64(data, uint64(id))
	}
	return binary.BigEndian.AppendUint32(data, codec.ComputeChecksum(data))
}

func readCache(env platform.Env, path string) (*revocationList, error) {
	data, err := platform.ReadFile(env.FS, path)
	if err != nil {
		return nil, err
	}
	return decodeCache(data)
}

func decodeCache(data []byte) (*revocationList, error) {
	errDamaged := fmt.Errorf("revocation cache of %d bytes is damaged or has an unknown version", len(data))
	end := len(data) - codec.ChecksumBytes
	if end <= len(cacheMagic) || string(data[:len(cacheMagic)]) != cacheMagic || binary.BigEndian.Uint32(data[end:]) != codec.ComputeChecksum(data[:end]) {
		return nil, errDamaged
	}
	list, body := &revocationList{Origin: Origin{ID: defaultOriginID}}, data[len(cacheMagic)+1:end]
	if version := data[len(cacheMagic)]; version != 1 {
		size, err := binary.Decode(body, binary.BigEndian, &list.Origin)
		if err != nil || version != cacheVersion {
			return nil, errDamaged
		}
		body = body[size:]
	}
	if len(body) == 0 || len(body)%8 != 0 {
		return nil, errDamaged
	}
	list.Version = binary.BigEndian.Uint64(body)
	for encoded := range slices.Chunk(body[8:], 8) {
		list.IDs = append(list.IDs, ID(binary.BigEndian.Uint64(encoded)))
	}
	return list, nil
}
