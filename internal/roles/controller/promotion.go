package controller

import (
	"context"

	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/roles/catalog"
)

// PromoteRound makes the registered successor the attempt. After an error, register another round.
func (s *Service) PromoteRound(ctx context.Context, promotion catalog.Promotion) (*layout.Layout, error) {
	const step = "layout.promote_round"
	s.env.BeginStep(step)
	defer s.env.EndStep(step)
	return s.updateLayout(ctx, func(input catalog.Input) (*catalog.Delta, error) {
		return catalog.PromoteRound(input, promotion, s.Completed())
	})
}
