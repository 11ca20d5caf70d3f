package api

import (
	"io"
	"sync/atomic"

	"github.com/torvik/tombline/internal/base/status"
)

const (
	// bodyBudgetBytes bounds the JSON and form bodies that the process is receiving.
	bodyBudgetBytes = 64 << 20
	// The usual request fits in unchargedBodyBytes, so stalled uploads refuse none.
	unchargedBodyBytes = 4 << 10
	// maxBodyChargeBytes lets the four largest erasure files leave half of the budget.
	maxBodyChargeBytes = 8 << 20
)

var chargedBodyBytes atomic.Int64

// budgetedBody charges what it reads to chargedBodyBytes.
type budgetedBody struct {
	io.ReadCloser
	readBytes, chargeBytes int64
}

func (b *budgetedBody) Read(buffer []byte) (int, error) {
	if b.readBytes >= unchargedBodyBytes && chargedBodyBytes.Load() > bodyBudgetBytes {
		return 0, status.Errorf(status.Unavailable, "the node is receiving more than %d bytes of request bodies: retry", bodyBudgetBytes)
	}
	count, err := b.ReadCloser.Read(buffer)
	b.readBytes += int64(count)
	b.setCharge(min(max(b.readBytes-unchargedBodyBytes, 0), maxBodyChargeBytes))
	return count, err
}

func (b *budgetedBody) setCharge(chargeBytes int64) {
	chargedBodyBytes.Add(chargeBytes - b.chargeBytes)
	b.chargeBytes = chargeBytes
}
