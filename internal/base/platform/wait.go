package platform

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"sync"
	"time"
)

// Sleep waits for duration. It returns the error of ctx if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// RandomUint64 returns a number from crypto/rand, which testing/cryptotest can seed.
func RandomUint64() uint64 {
	var buffer [8]byte
	_, _ = rand.Read(buffer[:]) // rand.Read never returns an error.
	return binary.LittleEndian.Uint64(buffer[:])
}

// AddJitter returns a random duration between 0.5 and 1.5 times duration.
func AddJitter(duration time.Duration) time.Duration {
	return duration/2 + time.Duration(RandomUint64()%uint64(duration+1))
}

// Notifier wakes any number of waiters. The zero value is ready for use.
type Notifier struct {
	mutex   sync.Mutex
	channel chan struct{}
}

// Changed returns a channel that the next call of Notify closes. Call it
// before reading the state that it guards, so that no change is missed.
func (n *Notifier) Changed() <-chan struct{} {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.channel == nil {
		n.channel = make(chan struct{})
	}
	return n.channel
}

// Notify wakes every waiter.
func (n *Notifier) Notify() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.channel != nil {
		close(n.channel)
		n.channel = nil
	}
}

// WaitUntil evaluates condition now and after each Notify until it is true. It
// returns the error of ctx if ctx ends first.
func (n *Notifier) WaitUntil(ctx context.Context, condition func() bool) error {
	for {
		changed := n.Changed()
		if condition() {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
