package verify

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"github.com/torvik/tombline/client"
)

const erasuresPath = "/api/v1/erasures"

// erasure is the erasure of one subject. Recorder.mutex guards all fields but subjectIndex.
type erasure struct {
	subjectIndex int
	// id is empty until a 202 has arrived.
	id          string
	isCompleted bool
	// keySuffix extends the idempotency key. It changes if a KindEraseConflict has taken a key that the cluster had lost.
	keySuffix string
}

// eraseNextSubject files an erasure and at once looks for the subject.
func (r *Recorder) eraseNextSubject(ctx context.Context) {
	r.mutex.Lock()
	if r.nextSubject%controlInterval == 0 {
		r.nextSubject++
	}
	e := &erasure{subjectIndex: r.nextSubject}
	r.erasures = append(r.erasures, e)
	r.nextSubject++
	r.mutex.Unlock()
	if retryUntil(ctx, func() bool { return r.fileErasure(ctx, e, KindErase) }) {
		r.search(ctx, r.newSubjectSelector(e.subjectIndex))
	}
}

// fileErasure makes one attempt and reports whether its answer is definite.
func (r *Recorder) fileErasure(ctx context.Context, e *erasure, kind Kind) bool {
	aliasSubjectIndex := e.subjectIndex
	if r.config.HasLateAliases {
		aliasSubjectIndex -= r.config.SubjectsPerAlias
	}
	if aliasSubjectIndex >= 0 && !r.addAlias(ctx, aliasSubjectIndex) {
		return false
	}
	input := client.ErasureRequest{
		Subjects:  []client.Subject{newSubject(r.config.Name, e.subjectIndex)},
		Reference: r.formatReference(e.subjectIndex),
	}
	if kind == KindEraseConflict {
		input.Reference = "conflict"
	}
	post := newPostRequest(erasuresPath, input)
	r.mutex.Lock()
	keySuffix := e.keySuffix
	r.mutex.Unlock()
	post.idempotencyKey = r.formatReference(e.subjectIndex) + keySuffix
	operation := r.callErasure(ctx, e, kind, post)
	if kind == KindErase && operation.Status == http.StatusConflict {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		e.keySuffix = max(e.keySuffix, keySuffix+"+")
		return false
	}
	return !operation.isUnknown()
}

// addAlias makes at most one attempt, and reports whether the alias of a subject is a matching rule.
func (r *Recorder) addAlias(ctx context.Context, subjectIndex int) bool {
	alias := r.getAlias(subjectIndex)
	r.mutex.Lock()
	isAdded := alias == SubjectKey || r.addedAliases[alias]
	r.mutex.Unlock()
	if isAdded {
		return true
	}
	operation := Operation{Kind: KindRuleChange, Subject: subjectIndex}
	r.call(ctx, &operation, newPostRequest("/api/v1/rules", r.newAliasRules(subjectIndex)), nil)
	if r.record(&operation); !operation.isSuccess() {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.addedAliases[alias] = true
	return true
}

// callErasure records a request whose answer is the status of e.
func (r *Recorder) callErasure(ctx context.Context, e *erasure, kind Kind, input request) *Operation {
	operation := &Operation{Kind: kind, Subject: e.subjectIndex}
	var status client.Erasure
	if r.call(ctx, operation, input, &status); operation.isSuccess() {
		addErasureState(operation, &status)
	}
	r.record(operation)
	if operation.Status == http.StatusNotFound && kind == KindStatus {
		// The cluster has lost the request, which only a LedgerLoss excuses.
		r.fileErasure(ctx, e, KindErase)
	}
	if !operation.isSuccess() || kind == KindEraseConflict {
		return operation
	}
	r.mutex.Lock()
	e.isCompleted = e.isCompleted && e.id == status.ID
	isNewlyCompleted := !e.isCompleted && status.State == client.ErasureCompleted
	e.id, e.isCompleted = status.ID, e.isCompleted || isNewlyCompleted
	r.mutex.Unlock()
	if isNewlyCompleted && r.config.OnCompleted != nil {
		r.config.OnCompleted(newSubject(r.config.Name, e.subjectIndex))
	}
	return operation
}

func addErasureState(operation *Operation, status *client.Erasure) {
	isCompleted := status.State == client.ErasureCompleted
	operation.Erasures = append(operation.Erasures, ErasureState{ID: status.ID, Sequence: status.Sequence, IsCompleted: isCompleted})
	if !isCompleted && (status.State != client.ErasureBlocked || status.Reason == "") {
		operation.Defect = fmt.Sprintf("erasure %s has state %q and reason %q, expected blocked with a reason", status.ID, status.State, status.Reason)
	}
}

// drawErasure returns a filed erasure and its ID, or nil. With isOpen it is the
// oldest or the newest that is not known to be completed.
func (r *Recorder) drawErasure(isOpen bool) (*erasure, string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	candidates := slices.DeleteFunc(slices.Clone(r.erasures), func(e *erasure) bool { return e.id == "" || isOpen && e.isCompleted })
	if len(candidates) == 0 {
		return nil, ""
	}
	index := r.random.IntN(len(candidates))
	switch isOld := r.random.IntN(3) != 0; {
	case isOpen && isOld:
		index = 0
	case isOpen:
		index = len(candidates) - 1
	case !isOld:
		index = max(index, len(candidates)-1-r.random.IntN(8))
	}
	return candidates[index], candidates[index].id
}

func (r *Recorder) pollOpenErasure(ctx context.Context) {
	if e, id := r.drawErasure(true); e != nil {
		r.callErasure(ctx, e, KindStatus, newGetRequest(erasuresPath+"/"+id))
	}
}

// revisitErasure makes one request about any filed erasure.
func (r *Recorder) revisitErasure(ctx context.Context) {
	e, id := r.drawErasure(false)
	if e == nil {
		return
	}
	switch r.drawInt(8) {
	case 0:
		r.fileErasure(ctx, e, KindErase)
	case 1:
		r.fileErasure(ctx, e, KindEraseConflict)
	case 2:
		r.callErasure(ctx, e, KindStatus, newGetRequest(erasuresPath+"/"+id))
	case 3:
		r.listErasures(ctx, url.Values{"limit": {"10"}})
	case 4, 5:
		r.readReceipt(ctx, e, id)
	default:
		r.readDropCount(ctx, e, id)
	}
}

// listErasures returns one page, which also has the erasures of other clients, or nil.
func (r *Recorder) listErasures(ctx context.Context, parameters url.Values) *client.ErasurePage {
	// maxStateCount keeps the history small. The newest erasures are those whose state changes.
	const maxStateCount = 10
	operation := Operation{Kind: KindList, IsListHead: parameters.Get("state") == "" && !parameters.Has("cursor")}
	defer r.record(&operation)
	var page client.ErasurePage
	if r.call(ctx, &operation, newGetRequest(erasuresPath+"?"+parameters.Encode()), &page); !operation.isSuccess() {
		return nil
	}
	for index := range min(len(page.Erasures), maxStateCount) {
		addErasureState(&operation, &page.Erasures[index])
	}
	return &page
}

// countNewestErasedSubject looks for the subject of the newest erasure, which another machine may have filed.
func (r *Recorder) countNewestErasedSubject(ctx context.Context) {
	page := r.listErasures(ctx, url.Values{"limit": {"1"}})
	if page == nil || len(page.Erasures) == 0 {
		return
	}
	erased, ok := parseReference(page.Erasures[0].Reference)
	if !ok {
		return
	}
	operation := Operation{Kind: KindErasedCount, Subject: erased.subjectIndex}
	defer r.record(&operation)
	var output client.CountResponse
	r.call(ctx, &operation, newPostRequest("/api/v1/count", client.Selection{
		Signal: signals[r.drawInt(len(signals))], Filters: []client.Filter{{Key: getSubjectKey(erased.subjectIndex), Op: "eq", Value: formatSubject(erased.name, erased.subjectIndex)}},
	}), &output)
	operation.Count = int(output.Count)
}

func (r *Recorder) readDropCount(ctx context.Context, e *erasure, id string) bool {
	operation := Operation{Kind: KindDrops, Subject: e.subjectIndex}
	defer r.record(&operation)
	var drops client.ErasureDrops
	r.call(ctx, &operation, newGetRequest(erasuresPath+"/"+id+"/drops"), &drops)
	operation.Count = int(drops.DroppedRecordCount)
	return !operation.isUnknown()
}

func (r *Recorder) readReceipt(ctx context.Context, e *erasure, id string) bool {
	key := r.getReceiptKey(ctx)
	if key == nil {
		return false
	}
	operation := Operation{Kind: KindReceipt, Subject: e.subjectIndex}
	defer r.record(&operation)
	var signed client.SignedReceipt
	_, body := r.call(ctx, &operation, newGetRequest(erasuresPath+"/"+id+"/receipt"), &signed)
	if !operation.isSuccess() {
		return !operation.isUnknown()
	}
	operation.Digest = computeDigest(body)
	if receipt, err := signed.Verify(key); err != nil {
		operation.Defect = err.Error()
	} else if receipt.LinkedSince == nil || receipt.LateLinks == "" {
		operation.Defect = "the receipt lacks linked_since or late_links"
	} else {
		operation.Erasures = []ErasureState{{ID: receipt.ErasureID, Sequence: receipt.Sequence, IsCompleted: true}}
		operation.Removed = receipt.RemovedRecords
		for _, downloaded := range receipt.DownloadedExports {
			operation.DownloadedExports = append(operation.DownloadedExports, downloaded.ExportID)
		}
		for _, unchecked := range receipt.UncheckedExports {
			operation.UncheckedExports = append(operation.UncheckedExports, unchecked.ExportID)
		}
	}
	return true
}

// getReceiptKey returns the first key that the cluster has published, or nil.
func (r *Recorder) getReceiptKey(ctx context.Context) ed25519.PublicKey {
	r.mutex.Lock()
	key := client.ReceiptKey{PublicKey: r.receiptKey}
	r.mutex.Unlock()
	if key.PublicKey == nil {
		r.call(ctx, new(Operation), newGetRequest("/api/v1/receipt-key"), &key)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.receiptKey == nil {
		r.receiptKey = key.PublicKey
	}
	return r.receiptKey
}

// completeErasures waits for every erasure, and reads its receipt and its drop count.
func (r *Recorder) completeErasures(ctx context.Context) {
	r.mutex.Lock()
	erasures := slices.Clone(r.erasures)
	r.mutex.Unlock()
	runParallel(len(erasures), func(index int) {
		retryUntil(ctx, func() bool { return r.fileErasure(ctx, erasures[index], KindErase) })
	})
	runParallel(len(erasures), func(index int) {
		e := erasures[index]
		retryUntil(ctx, func() bool {
			if !e.isCompleted {
				r.callErasure(ctx, e, KindStatus, newGetRequest(erasuresPath+"/"+e.id))
			}
			return e.isCompleted && r.readReceipt(ctx, e, e.id) && r.readDropCount(ctx, e, e.id)
		})
	})
}
