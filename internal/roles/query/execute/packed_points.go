package execute

import (
	"context"
	"slices"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/fanout"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/stores/store"
)

// pointPacker turns the data points of a page into one row for each series. One goroutine uses it.
type pointPacker struct {
	evaluator  *expression.Evaluator
	classifier store.Classifier
	// packs has an element for each class of the page.
	packs []pointPack
}

type pointPack struct {
	isMatch  bool
	lastTime uint64
	points   []byte
}

// streamPackedPoints is stream for StreamOptions.PacksPoints.
func (s *scan) streamPackedPoints(ctx context.Context, plans []plannedPart) error {
	pages := listPages(plans)
	return s.runWorkers(ctx, len(pages), func() worker {
		packer := &pointPacker{evaluator: s.program.NewEvaluator()}
		return s.newStreamWorker(func(index int, buffer *store.PageBuffer) ([]record.Row, error) {
			plan := pages[index].plan
			packer.classifier.Reset()
			rows, err := s.readPage(pages, index, buffer, func(ref store.PageRef, buffer *store.PageBuffer) ([]record.Row, error) {
				rows, err := plan.CountPage(ref, buffer, nil, &packer.classifier)
				// Deltas add up, so each needs its position to be delivered once.
				if len(packer.classifier.Classes) > 0 && slices.ContainsFunc(rows, func(row record.Row) bool { return row.IsDelta() }) {
					packer.classifier.Classes = packer.classifier.Classes[:0]
					return plan.ReadPage(ref, buffer)
				}
				return rows, err
			})
			if err != nil {
				return nil, err
			}
			return packer.packMatches(rows), nil
		})
	})
}

// packMatches takes the result of CountPage. Its result is valid until the next call.
func (p *pointPacker) packMatches(rows []record.Row) []record.Row {
	p.evaluator.BeginPage()
	classifier, matches := &p.classifier, rows[:0]
	if len(classifier.Classes) == 0 {
		return slices.DeleteFunc(rows, func(row record.Row) bool { return !p.evaluator.MatchRow(&row) })
	}
	if p.packs = slices.Grow(p.packs[:0], len(rows))[:len(rows)]; slices.ContainsFunc(p.packs, func(pack pointPack) bool { return cap(pack.points) > streamWriteBytes/16 }) {
		clear(p.packs)
	}
	for class := range rows {
		p.packs[class] = pointPack{isMatch: p.evaluator.MatchRow(&rows[class]), points: p.packs[class].points[:0]}
	}
	for index, class := range classifier.Classes {
		if pack, point := &p.packs[class], &classifier.Points[index]; pack.isMatch {
			pack.points, pack.lastTime = query.AppendPackedPoint(pack.points, point.Time, pack.lastTime, point.Rest), point.Time
		}
	}
	for class, pack := range p.packs {
		if pack.isMatch {
			rows[class].Position, rows[class].Rest = fanout.RepeatablePosition, pack.points
			matches = append(matches, rows[class])
		}
	}
	return matches
}
