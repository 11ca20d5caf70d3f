package api

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"

	"github.com/torvik/tombline/internal/base/status"
)

const (
	// bodyBudgetBytes bounds the JSON and form bodies of the requests in progress.
	bodyBudgetBytes = 64 << 20
	// The usual request fits in unchargedBodyBytes, so stalled uploads refuse none.
	unchargedBodyBytes = 4 << 10
	// unchargedDecodedBytes covers the values of such a request.
	unchargedDecodedBytes = 32 << 10
	// The handler of a body above maxRetainedBodyBytes limits how many it processes at once.
	maxRetainedBodyBytes = 1 << 20
	// maxBodyChargeBytes lets the four largest erasure files leave half of the budget.
	maxBodyChargeBytes = 8 << 20
)

// Erasure requests have a budget of their own, so that no other scope can delay them.
var erasureBodyBytes, otherBodyBytes atomic.Int64

// budgetedBody charges what it reads to totalBytes.
type budgetedBody struct {
	io.ReadCloser
	totalBytes             *atomic.Int64
	readBytes, chargeBytes int64
	// values is nil unless the body is JSON.
	values *jsonCounter
}

func newBudgetedBody(w http.ResponseWriter, r *http.Request, maxBytes int64) *budgetedBody {
	body := &budgetedBody{ReadCloser: http.MaxBytesReader(w, r.Body, maxBytes), totalBytes: &otherBodyBytes}
	if strings.HasPrefix(r.URL.Path, "/api/v1/erasures") {
		body.totalBytes = &erasureBodyBytes
	}
	return body
}

func (b *budgetedBody) Read(buffer []byte) (int, error) {
	if b.readBytes >= unchargedBodyBytes && b.totalBytes.Load() > bodyBudgetBytes {
		return 0, status.Errorf(status.Unavailable, "the node is holding more than %d bytes of request bodies: retry", bodyBudgetBytes)
	}
	count, err := b.ReadCloser.Read(buffer)
	b.readBytes += int64(count)
	usedBytes := b.readBytes
	if b.values != nil {
		if err := b.values.addText(buffer[:count]); err != nil {
			// A client that is still sending would get a reset instead of the error.
			b.setCharge(0)
			_, _ = io.Copy(io.Discard, b.ReadCloser)
			return 0, err
		}
		usedBytes = max(usedBytes, b.values.estimateDecodedBytes()-unchargedDecodedBytes)
	}
	b.setCharge(min(max(usedBytes-unchargedBodyBytes, 0), maxBodyChargeBytes))
	return count, err
}

func (b *budgetedBody) setCharge(chargeBytes int64) {
	b.totalBytes.Add(chargeBytes - b.chargeBytes)
	b.chargeBytes = chargeBytes
}

// releaseAfter returns the charge when ctx, that of the request, ends: its decoded body stays in memory while it waits or runs.
func (b *budgetedBody) releaseAfter(ctx context.Context) {
	if b.chargeBytes == 0 || b.readBytes > maxRetainedBodyBytes || ctx.Done() == nil {
		b.setCharge(0)
		return
	}
	context.AfterFunc(ctx, func() { b.setCharge(0) })
}
