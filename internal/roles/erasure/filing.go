package erasure

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"slices"
	"strconv"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// The limits of a filing keep one ledger command within a few megabytes.
const (
	MaxSubjectCount      = 1000
	MaxBatchSubjectCount = 100_000
	MaxReferenceBytes    = 256
	tokenBytes           = 16
)

// Result is the answer to one request: Erasure or Err is set.
type Result struct {
	Erasure *client.Erasure
	// Replayed is set if an earlier call had filed the erasure.
	Replayed bool
	Err      error
}

// File commits the valid ones of requests to the ledger, in order, and returns one
// result for each request. batchKey, if not empty, is an idempotency key for the
// whole call. After an error the requests may or may not be filed.
func (c *Client) File(ctx context.Context, requests []client.ErasureRequest, batchKey string) ([]Result, error) {
	for {
		results, requiredRuleVersion, err := c.fileUnderLocalRules(ctx, requests, batchKey)
		if requiredRuleVersion == 0 {
			return results, err
		}
		waitCtx, cancel := context.WithTimeout(ctx, ledger.ReadTimeout)
		_, err = c.tombstones.WaitFor(waitCtx, requiredRuleVersion)
		if cancel(); err != nil {
			return nil, status.Errorf(status.Unavailable, "nothing is filed, because this node lacks rule version %d: %v", requiredRuleVersion, err)
		}
	}
}

// fileUnderLocalRules is File, unless the ledger has newer rules than this node. It then returns only their version.
func (c *Client) fileUnderLocalRules(ctx context.Context, requests []client.ErasureRequest, batchKey string) (_ []Result, requiredRuleVersion logpos.Sequence, _ error) {
	isRestored, err := c.CheckPatternOverride(ctx, slices.ContainsFunc(requests, func(request client.ErasureRequest) bool { return request.Literal }))
	if err != nil {
		return nil, 0, err
	}
	results := make([]Result, len(requests))
	subjectCount := 0
	for index := range requests {
		results[index].Err = validateRequest(c.tombstones.View().Matcher(), isRestored, &requests[index])
		subjectCount += len(requests[index].Subjects)
	}
	if len(requests) > client.MaxErasureBatchSize || subjectCount > MaxBatchSubjectCount {
		return nil, 0, status.Errorf(status.InvalidArgument, "the batch has %d requests with %d subjects, and the limits are %d and %d",
			len(requests), subjectCount, client.MaxErasureBatchSize, MaxBatchSubjectCount)
	}
	view, err := c.prepareView(ctx, requests, results)
	if err != nil {
		return nil, 0, err
	}
	matcher := view.Matcher()
	tokens := tokenHasher{mac: hmac.New(sha256.New, c.tokenKey[:])}
	command := &ledger.FileRequest{Token: ledger.IdempotencyToken{Key: make([]byte, tokenBytes)}, AttemptID: platform.RandomUint64(), Caller: api.GetCaller(ctx), RuleVersion: new(view.Stamp().Rules)}
	_, _ = rand.Read(command.Token.Key) // rand.Read never returns an error.
	if batchKey != "" {
		command.Token = *tokens.makeToken("batch", batchKey, requests, func(key string) string { return key })
	}
	var pending []*Result
	for index := range requests {
		if results[index].Err != nil {
			continue
		}
		item, err := digestRequest(matcher, &requests[index])
		if results[index].Err = err; err != nil {
			continue
		}
		if key := requests[index].IdempotencyKey; key != "" {
			item.Token = tokens.makeToken("request", key, requests[index:index+1], matcher.FindDeclaredKey)
		}
		command.Filings, pending = append(command.Filings, item), append(pending, &results[index])
	}
	if batchKey != "" {
		if command.Refusals, err = tokens.collectRefusals(batchKey, requests, results); err != nil {
			return nil, 0, err
		}
	} else if len(pending) == 0 {
		return results, 0, nil
	}
	response, err := ledger.CallLeader(ctx, c.control, ledger.WriteTimeout, fileMethod, command)
	if err != nil {
		if !status.Is(err, status.Conflict) {
			err = fmt.Errorf("the request may have been filed; with an idempotency key, sending it again files nothing twice: %w", err)
		}
		return nil, 0, err
	}
	if response.RetryReason != "" {
		return nil, 0, status.Errorf(status.Unavailable, "nothing is filed yet; send the same request again: %s", response.RetryReason)
	}
	if response.RequiredRuleVersion != 0 {
		return nil, response.RequiredRuleVersion, nil
	}
	if response.Refusals != nil {
		pending = restoreResults(response.Refusals, results)
	}
	erasures, newestSequence := c.expandStatuses(&response.Statuses), response.ReplayedThrough
	for index, sequence := range response.Sequences {
		c.Syncer.ObserveHead(sequence)
		if sequence == 0 {
			pending[index].Err = ledger.NewConflictError()
			continue
		}
		*pending[index] = Result{Erasure: &erasures[0], Replayed: sequence <= newestSequence}
		erasures, newestSequence = erasures[1:], max(newestSequence, sequence)
	}
	return results, 0, nil
}

// prepareView returns a view whose matcher knows each key of requests that is a subject key, after
// adding those that AllowNewKey permits. A request whose new key is invalid gets an error in results.
func (c *Client) prepareView(ctx context.Context, requests []client.ErasureRequest, results []Result) (*tombstone.View, error) {
	view := c.tombstones.View()
	isCurrent := false
	for index := range requests {
		if results[index].Err != nil || len(listUnknownKeys(view.Matcher(), &requests[index])) == 0 {
			continue
		}
		if !isCurrent {
			// Adding nothing brings this node up to the current rules.
			if _, err := c.AddRules(ctx, subject.Rules{}); err != nil {
				return nil, err
			}
			view, isCurrent = c.tombstones.View(), true
		}
		if keys := listUnknownKeys(view.Matcher(), &requests[index]); len(keys) > 0 && requests[index].AllowNewKey {
			if _, err := c.AddRules(ctx, subject.Rules{Keys: keys}); status.Is(err, status.InvalidArgument) {
				results[index].Err = err
			} else if err != nil {
				return nil, err
			}
			view = c.tombstones.View()
		}
	}
	return view, nil
}

func listUnknownKeys(matcher *subject.Matcher, request *client.ErasureRequest) (keys []subject.KeyRule) {
	for _, item := range request.Subjects {
		if _, isKnown := matcher.ResolveKey(item.Key); !isKnown {
			keys = append(keys, subject.KeyRule{Key: item.Key})
		}
	}
	return keys
}

func digestRequest(matcher *subject.Matcher, request *client.ErasureRequest) (ledger.Filing, error) {
	result := ledger.Filing{Reference: RedactReference(request)}
	var digests, keylessDigests []record.SubjectDigest
	for index, item := range request.Subjects {
		key, isKnown := matcher.ResolveKey(item.Key)
		if !isKnown {
			return ledger.Filing{}, newUnknownKeyError(matcher, index)
		}
		// The owners of records from before a merge of keys have the digest under their former key.
		added, err := matcher.ListCoveringDigests(key, item.Value)
		if err != nil {
			return ledger.Filing{}, err
		}
		if !slices.Contains(digests, added[0]) {
			digests, keylessDigests, result.Keys = append(digests, added[0]), append(keylessDigests, added[1:]...), append(result.Keys, key)
		}
	}
	for _, digest := range keylessDigests {
		if !slices.Contains(digests, digest) {
			digests, result.KeylessCount = append(digests, digest), result.KeylessCount+1
		}
	}
	for _, digest := range digests {
		result.Digests = append(result.Digests, digest[:]...)
	}
	slices.Sort(result.Keys)
	result.Keys = slices.Compact(result.Keys)
	return result, nil
}

// tokenHasher computes keyed digests over length-prefixed fields. They are a stored format.
type tokenHasher struct {
	mac    hash.Hash
	buffer []byte
}

// makeToken returns a token whose Payload depends neither on the order of the subjects of a request, nor on
// the spellings for which resolveKey has one result. That result must be the same under all later rules.
func (h *tokenHasher) makeToken(namespace, key string, requests []client.ErasureRequest, resolveKey func(string) string) *ledger.IdempotencyToken {
	h.addFields(namespace, key)
	token := &ledger.IdempotencyToken{Key: h.finish(), OrderedPayload: h.digestPayload(key, requests)}
	sorted := slices.Clone(requests)
	for index := range sorted {
		subjects := slices.Clone(sorted[index].Subjects)
		for subjectIndex := range subjects {
			subjects[subjectIndex].Key = resolveKey(subjects[subjectIndex].Key)
		}
		slices.SortFunc(subjects, func(a, b client.Subject) int { return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Value, b.Value)) })
		sorted[index].Subjects = slices.Compact(subjects)
	}
	if token.Payload = h.digestPayload(key, sorted); slices.Equal(token.Payload, token.OrderedPayload) {
		token.OrderedPayload = nil
	}
	return token
}

// digestPayload covers key too, so that equal requests are not linkable through the result.
func (h *tokenHasher) digestPayload(key string, requests []client.ErasureRequest) []byte {
	h.addFields("payload", key)
	for _, request := range requests {
		h.addFields(request.Reference, request.IdempotencyKey, strconv.Itoa(len(request.Subjects)))
		for _, item := range request.Subjects {
			h.addFields(item.Key, item.Value)
		}
	}
	return h.finish()
}

func (h *tokenHasher) addFields(fields ...string) {
	h.buffer = h.buffer[:0]
	for _, field := range fields {
		h.buffer = append(binary.AppendUvarint(h.buffer, uint64(len(field))), field...)
	}
	h.mac.Write(h.buffer)
}

func (h *tokenHasher) finish() []byte {
	defer h.mac.Reset()
	return h.mac.Sum(nil)[:tokenBytes]
}
