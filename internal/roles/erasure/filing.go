package erasure

import (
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
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
)

// The limits of a filing keep one ledger command within a few megabytes.
const (
	maxSubjectCount      = 1000
	maxBatchSubjectCount = 100_000
	maxReferenceBytes    = 256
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
	results := make([]Result, len(requests))
	subjectCount := 0
	for index := range requests {
		results[index].Err = validateRequest(c.tombstones.View().Matcher(), &requests[index])
		subjectCount += len(requests[index].Subjects)
	}
	if len(requests) > client.MaxErasureBatchSize || subjectCount > maxBatchSubjectCount {
		return nil, status.Errorf(status.InvalidArgument, "the batch has %d requests with %d subjects, and the limits are %d and %d",
			len(requests), subjectCount, client.MaxErasureBatchSize, maxBatchSubjectCount)
	}
	matcher, err := c.prepareMatcher(ctx, requests, results)
	if err != nil {
		return nil, err
	}
	tokens := tokenHasher{mac: hmac.New(sha256.New, c.tokenKey[:])}
	command := &fileRequest{Token: idempotencyToken{Key: make([]byte, tokenBytes)}, AttemptID: platform.RandomUint64(), Caller: api.GetCaller(ctx)}
	_, _ = rand.Read(command.Token.Key) // rand.Read never returns an error.
	if batchKey != "" {
		command.Token = *tokens.makeToken("batch", batchKey, requests)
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
			item.Token = tokens.makeToken("request", key, requests[index:index+1])
		}
		command.Filings, pending = append(command.Filings, item), append(pending, &results[index])
	}
	if batchKey != "" {
		if command.Refusals, err = tokens.collectRefusals(batchKey, requests, results); err != nil {
			return nil, err
		}
	} else if len(pending) == 0 {
		return results, nil
	}
	response, err := callLeader(ctx, c, writeTimeout, fileMethod, command)
	if err != nil {
		if !status.Is(err, status.Conflict) {
			err = fmt.Errorf("the request may have been filed; with an idempotency key, sending it again files nothing twice: %w", err)
		}
		return nil, err
	}
	if response.Refusals != nil {
		pending = response.Refusals.restoreResults(results)
	}
	erasures, newestSequence := c.expandStatuses(&response.Statuses), response.ReplayedThrough
	for index, sequence := range response.Sequences {
		c.noteHead(sequence)
		if sequence == 0 {
			pending[index].Err = newConflictError()
			continue
		}
		*pending[index] = Result{Erasure: &erasures[0], Replayed: sequence <= newestSequence}
		erasures, newestSequence = erasures[1:], max(newestSequence, sequence)
	}
	return results, nil
}

// prepareMatcher returns a matcher that knows each key of requests that is a
// subject key, after adding those that AllowNewKey permits. A request whose new
// key is invalid gets an error in results.
//
// A matcher of older rules is good enough for the keys that it knows: a rule
// change only adds probes, so its digests still match.
func (c *Client) prepareMatcher(ctx context.Context, requests []client.ErasureRequest, results []Result) (*subject.Matcher, error) {
	matcher := c.tombstones.View().Matcher()
	isCurrent := false
	for index := range requests {
		if results[index].Err != nil || len(listUnknownKeys(matcher, &requests[index])) == 0 {
			continue
		}
		if !isCurrent {
			// Adding nothing brings this node up to the current rules.
			if _, err := c.AddRules(ctx, subject.Rules{}); err != nil {
				return nil, err
			}
			matcher, isCurrent = c.tombstones.View().Matcher(), true
		}
		if keys := listUnknownKeys(matcher, &requests[index]); len(keys) > 0 && requests[index].AllowNewKey {
			if _, err := c.AddRules(ctx, subject.Rules{Keys: keys}); status.Is(err, status.InvalidArgument) {
				results[index].Err = err
			} else if err != nil {
				return nil, err
			}
			matcher = c.tombstones.View().Matcher()
		}
	}
	return matcher, nil
}

func listUnknownKeys(matcher *subject.Matcher, request *client.ErasureRequest) (keys []subject.KeyRule) {
	for _, item := range request.Subjects {
		if _, isKnown := matcher.ResolveKey(item.Key); !isKnown {
			keys = append(keys, subject.KeyRule{Key: item.Key})
		}
	}
	return keys
}

func digestRequest(matcher *subject.Matcher, request *client.ErasureRequest) (filing, error) {
	result := filing{Reference: redactReference(request)}
	var digests, keylessDigests []record.SubjectDigest
	for index, item := range request.Subjects {
		key, isKnown := matcher.ResolveKey(item.Key)
		if !isKnown {
			return filing{}, newUnknownKeyError(matcher, index)
		}
		// The owners of records from before a merge of keys have the digest under their former key.
		added, err := matcher.ListCoveringDigests(key, item.Value)
		if err != nil {
			return filing{}, err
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

func (h *tokenHasher) makeToken(namespace, key string, requests []client.ErasureRequest) *idempotencyToken {
	h.addFields(namespace, key)
	token := &idempotencyToken{Key: h.finish()}
	// The key is part of the payload digest, so that equal requests are not linkable through it.
	h.addFields("payload", key)
	for _, request := range requests {
		h.addFields(request.Reference, request.IdempotencyKey, strconv.Itoa(len(request.Subjects)))
		for _, item := range request.Subjects {
			h.addFields(item.Key, item.Value)
		}
	}
	token.Payload = h.finish()
	return token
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
