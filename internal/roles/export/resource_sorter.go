package export

import (
	"context"
	"slices"

	"github.com/minio/minlz"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/record"
)

// resourceSorter delays the rows with large resources, which alternate in a scan, and passes them on by resource.
// The matcher and a block then handle a resource once for many rows. The rows hold no erasure
// back, because writer.appendBlock filters them. It is safe for concurrent use.
type resourceSorter struct {
	addRows     func(context.Context, []record.Row) error
	getMaxBytes func() int

	// lock guards the fields below.
	lock         platform.Semaphore
	groups       []*resourceGroup
	groupsByHash map[record.ValueHash]*resourceGroup
	sizeBytes    int
}

// resourceGroup holds a compressed resource, and its rows without it.
type resourceGroup struct {
	compressed []byte
	rows       []record.Row
}

func isSortedByResource(row record.Row) bool {
	return len(row.Resource) > largeValueBytes && len(row.Resource) <= minlz.MaxBlockSize &&
		len(row.Scope)+len(row.Name)+len(row.Attributes)+len(row.Body)+len(row.Rest) < len(row.Resource)
}

// takeRows returns rows without those that s has taken.
func (s *resourceSorter) takeRows(ctx context.Context, rows []record.Row) (remaining []record.Row, _ error) {
	if !slices.ContainsFunc(rows, isSortedByResource) {
		return rows, nil
	}
	maxBytes := s.getMaxBytes()
	if err := s.lock.Acquire(ctx); err != nil {
		return nil, err
	}
	defer s.lock.Release()
	var group *resourceGroup
	var resource []byte
	for _, row := range rows {
		if !isSortedByResource(row) {
			remaining = append(remaining, row)
			continue
		}
		if !record.EqualBytes(row.Resource, resource) {
			var err error
			if group, err = s.getGroupLocked(row.Resource); err != nil {
				return nil, err
			}
		}
		resource, row.Resource = row.Resource, nil
		group.rows = append(group.rows, row.Clone())
		s.sizeBytes += record.RowBytes + measureChunk([]record.Row{row})
		if s.sizeBytes >= maxBytes {
			if err := s.flushLocked(ctx); err != nil {
				return nil, err
			}
			group, resource = nil, nil
		}
	}
	return remaining, nil
}

func (s *resourceSorter) getGroupLocked(resource []byte) (*resourceGroup, error) {
	hash := record.HashValue(resource)
	if group := s.groupsByHash[hash]; group != nil {
		return group, nil
	}
	compressed, err := minlz.Encode(nil, resource, minlz.LevelFastest)
	if err != nil {
		return nil, err
	}
	if s.groupsByHash == nil {
		s.groupsByHash = map[record.ValueHash]*resourceGroup{}
	}
	group := &resourceGroup{compressed: slices.Clone(compressed)}
	s.groups, s.groupsByHash[hash], s.sizeBytes = append(s.groups, group), group, s.sizeBytes+len(compressed)
	return group, nil
}

// flushLocked passes on all rows. The caller holds s.lock, or is the last user of s.
func (s *resourceSorter) flushLocked(ctx context.Context) error {
	groups := s.groups
	s.groups, s.groupsByHash, s.sizeBytes = nil, nil, 0
	for _, group := range groups {
		resource, err := minlz.Decode(nil, group.compressed)
		if err != nil {
			return err
		}
		for index := range group.rows {
			group.rows[index].Resource = resource
		}
		if err := s.addRows(ctx, group.rows); err != nil {
			return err
		}
		*group = resourceGroup{}
	}
	return nil
}
