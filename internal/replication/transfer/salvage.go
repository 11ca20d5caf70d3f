package transfer

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/stores/store"
)

const (
	// A salvage reads every copy, so the next one of its range waits salvagePauseFactor times as long as it took.
	salvagePauseFactor = 10
	// maxDamageHistory bounds the outcomes of one range for which consent is still honored.
	maxDamageHistory = 16
)

// ErrSalvagePaused is the error of a Salvage that follows the last one too soon, and has not run.
var ErrSalvagePaused = errors.New("the last salvage has failed, and the next is not due")

// Copy is another copy of a corrupt range.
type Copy struct {
	// Epoch is the registration that holds the copy.
	Epoch       cluster.Epoch
	IsReachable bool
	// IsUnspilled is set if a part of the range is only in the Raft log of the replica.
	IsUnspilled bool
	// OpenReadable is nil unless the copy is reachable and holds a part of the range.
	OpenReadable store.OpenStream
}

// Salvager runs the salvages of one corrupt range. The zero value is ready for use.
type Salvager struct {
	// history holds their distinct outcomes, the newest last.
	history []cluster.Damage
	// The next salvage waits until nextTime, unless the accepted damage differs from accepted.
	nextTime time.Time
	accepted []uint64
}

// GetDamage returns the loss that the last salvage has found.
func (s *Salvager) GetDamage() (damage cluster.Damage, found bool) {
	if len(s.history) == 0 {
		return damage, false
	}
	return s.history[len(s.history)-1], true
}

// Salvage replaces the corrupt offsets of chain with the readable rows of chain and copies.
// It gives rows up only if accepted lists the ID of a reported loss that is at least as large.
func (s *Salvager) Salvage(ctx context.Context, logger *slog.Logger, chain *store.Chain, offsets store.Range, copies []Copy, accepted []uint64) error {
	start := time.Now()
	if start.Before(s.nextTime) && slices.Equal(s.accepted, accepted) {
		return ErrSalvagePaused
	}
	defer func() { s.accepted, s.nextTime = accepted, time.Now().Add(salvagePauseFactor*time.Since(start)) }()
	var sources []store.OpenStream
	var sourceEpochs, consulted, unspilled []cluster.Epoch
	for _, other := range copies {
		if other.IsUnspilled {
			unspilled = append(unspilled, other.Epoch)
		}
		if other.OpenReadable != nil {
			sources, sourceEpochs = append(sources, other.OpenReadable), append(sourceEpochs, other.Epoch)
		} else if other.IsReachable {
			consulted = append(consulted, other.Epoch)
		}
	}
	return chain.Salvage(ctx, offsets, sources, func(result store.SalvageResult) bool {
		damage := cluster.Damage{After: offsets.After, Through: offsets.Through, LostRowCount: result.LostRowCount, Consulted: consulted, Unspilled: unspilled}
		for index, err := range result.SourceErrors {
			if err == nil {
				damage.Consulted = append(damage.Consulted, sourceEpochs[index])
			}
		}
		slices.Sort(damage.Consulted)
		if !s.recordDamage(damage, copies, accepted) {
			return false
		}
		logger.Warn("destroying the unreadable rows of a segment, as a recovery has accepted", "after", offsets.After, "through", offsets.Through)
		return true
	})
}

// recordDamage adds damage to the history, and reports whether an operator has accepted an
// outcome that is at least as bad: no fewer rows lost, no other of copies consulted, and no fewer unspilled.
func (s *Salvager) recordDamage(damage cluster.Damage, copies []Copy, accepted []uint64) (isAccepted bool) {
	last := len(s.history) - 1
	if last < 0 || s.history[last].LostRowCount != damage.LostRowCount || !slices.Equal(s.history[last].Consulted, damage.Consulted) ||
		!slices.Equal(s.history[last].Unspilled, damage.Unspilled) {
		damage.ID = platform.RandomUint64()
		s.history = append(s.history[max(len(s.history)+1-maxDamageHistory, 0):], damage)
	}
	return slices.ContainsFunc(s.history, func(reported cluster.Damage) bool {
		return slices.Contains(accepted, reported.ID) && damage.LostRowCount <= reported.LostRowCount &&
			!slices.ContainsFunc(copies, func(other Copy) bool {
				return slices.Contains(reported.Consulted, other.Epoch) && !slices.Contains(damage.Consulted, other.Epoch) ||
					slices.Contains(damage.Unspilled, other.Epoch) && !slices.Contains(reported.Unspilled, other.Epoch)
			})
	})
}
