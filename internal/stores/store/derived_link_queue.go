package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
)

const (
	derivedLinksNameFormat = "derived-links-%d"
	derivedLinksMagic      = "TLSL"
)

// derivedLinkGroup is the derived links of one file.
type derivedLinkGroup struct {
	number uint64
	// limit is the highest stamp that the set may acknowledge. It is zero after a restart.
	limit watermark.Stamp
	// links is nil once the file is durable. It changes only under Set.mutex.
	links []derivedLink
	// isDeposited is set once the ledger has a copy, and isDelegated if only the controller leader settles them. Set.mutex guards both.
	isDeposited, isDelegated bool
}

// derivedLinkQueue holds the derived links that may lack their link tombstone.
type derivedLinkQueue struct {
	// fileMutex guards the files, and the links of each group but openGroup. No slot is acquired while it is held.
	fileMutex platform.Semaphore
	// hasDepositFailed leaves further deposits to runLinkSettlement.
	hasDepositFailed atomic.Bool

	// Set.mutex guards the fields below.
	groups []*derivedLinkGroup
	// openGroup, unless nil, is the last of groups and takes further links.
	openGroup  *derivedLinkGroup
	lastNumber uint64
	// scrubbed is the last result of Acknowledge before the limits of groups.
	scrubbed watermark.Stamp
}

func computeLimit(groups []*derivedLinkGroup) watermark.Stamp {
	limit := watermark.Unbounded
	for _, group := range groups {
		limit = limit.Min(group.limit)
	}
	return limit
}

// addGroupLocked appends an empty group, or that of the existing file with number.
func (q *derivedLinkQueue) addGroupLocked(number uint64) *derivedLinkGroup {
	group := &derivedLinkGroup{number: number, limit: q.scrubbed}
	q.groups, q.lastNumber = append(q.groups, group), max(q.lastNumber, number)
	return group
}

func (s *Set) getGroupPath(group *derivedLinkGroup) string {
	return s.joinPath(fmt.Sprintf(derivedLinksNameFormat, group.number))
}

func (s *Set) enqueueDerivedLink(derived derivedLink) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	q := &s.derivedLinks
	if q.openGroup == nil {
		q.openGroup = q.addGroupLocked(q.lastNumber + 1)
		s.wakeup.Notify()
	}
	// The records of a trace are adjacent in each of the files that are scrubbed at once.
	if links := q.openGroup.links; !slices.ContainsFunc(links[max(len(links)-sweepConcurrency, 0):], derived.equals) {
		q.openGroup.links = append(links, derived)
	}
}

// closeDerivedLinkGroups returns every group. Those take no further link.
func (s *Set) closeDerivedLinkGroups() []*derivedLinkGroup {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.derivedLinks.openGroup = nil
	return s.derivedLinks.groups
}

// storeDerivedLinks makes the queue durable. It must precede each write that makes the removal of a record durable.
func (s *Set) storeDerivedLinks() error {
	if !s.derivedLinks.hasDepositFailed.Load() {
		_ = s.depositDerivedLinks(s.ctx, s.closeDerivedLinkGroups()) // Ingest must continue without the controllers.
	}
	s.derivedLinks.fileMutex.AcquireUninterruptibly()
	defer s.derivedLinks.fileMutex.Release()
	for _, group := range s.closeDerivedLinkGroups() {
		if group.links == nil {
			continue
		}
		if err := s.writeFile(fmt.Sprintf(derivedLinksNameFormat, group.number), sealPayload(derivedLinksMagic, encodeDerivedLinks(group.links))); err != nil {
			return err
		}
		s.mutex.Lock()
		group.links = nil
		s.mutex.Unlock()
	}
	return nil
}

// readOldestDerivedLinks returns the first of the closed groups that reach maxSettledLinkCount, or all, and their links.
func (s *Set) readOldestDerivedLinks(groups []*derivedLinkGroup) (links []derivedLink, _ []*derivedLinkGroup, _ error) {
	s.derivedLinks.fileMutex.AcquireUninterruptibly()
	defer s.derivedLinks.fileMutex.Release()
	for index, group := range groups {
		if len(links) >= maxSettledLinkCount {
			return links, groups[:index], nil
		}
		s.mutex.Lock()
		isDelegated := group.isDelegated
		if s.mutex.Unlock(); isDelegated {
			continue
		}
		if links = append(links, group.links...); group.links != nil {
			continue
		}
		var err error
		if links, err = s.appendStoredLinks(links, group); errors.Is(err, errDamaged) || errors.Is(err, fs.ErrNotExist) {
			s.env.Logger.Error("a file of derived links is damaged; only the other copies of their records can supply them", "path", s.getGroupPath(group))
		} else if err != nil {
			return nil, nil, err
		}
	}
	return links, groups, nil
}

// appendStoredLinks appends the links in the file of group.
func (s *Set) appendStoredLinks(dst []derivedLink, group *derivedLinkGroup) ([]derivedLink, error) {
	data, err := platform.ReadFile(s.env.FS, s.getGroupPath(group))
	if err == nil {
		data, err = unsealPayload(derivedLinksMagic, data)
	}
	if err != nil {
		return dst, err
	}
	return appendDecodedLinks(dst, data)
}

// deleteDerivedLinks removes groups, which are the oldest. Their files have the digests of erased subjects, so the watermark rises last.
func (s *Set) deleteDerivedLinks(groups []*derivedLinkGroup) error {
	q := &s.derivedLinks
	q.fileMutex.AcquireUninterruptibly()
	defer q.fileMutex.Release()
	for _, group := range groups {
		path := s.getGroupPath(group)
		if err := cmp.Or(s.removeFile(path), s.removeFile(path+platform.TemporarySuffix)); err != nil {
			return err
		}
	}
	if err := s.syncDirectory(); err != nil {
		return err
	}
	s.update(func() { q.groups = q.groups[len(groups):] })
	s.manager.changed.Notify()
	return nil
}

func encodeDerivedLinks(links []derivedLink) (payload []byte) {
	var encoder record.OwnerCodec
	for _, derived := range links {
		payload = binary.AppendUvarint(binary.AppendUvarint(append(payload, derived.trace[:]...), uint64(derived.afterRound)), uint64(derived.throughRound))
		payload = append(payload, codec.EncodeBool(derived.isInLinkShard))
		payload = encoder.AppendOwners(encoder.AppendOwners(payload, []record.Owner{derived.marker}), derived.named)
	}
	return payload
}

func appendDecodedLinks(dst []derivedLink, payload []byte) ([]derivedLink, error) {
	var decoder record.OwnerCodec
	for input := (codec.Decoder{Data: payload}); len(input.Data) > 0; {
		var derived derivedLink
		copy(derived.trace[:], input.ReadBytes(uint64(len(derived.trace))))
		derived.afterRound, derived.throughRound = layout.Round(input.ReadUvarint()), layout.Round(input.ReadUvarint())
		derived.isInLinkShard = input.ReadUint8() != 0
		markers := decoder.ReadOwners(nil, &input)
		if derived.named = decoder.ReadOwners(nil, &input); input.Failed || len(markers) != 1 {
			return dst, errDamaged
		}
		derived.marker = markers[0]
		dst = append(dst, derived)
	}
	return dst, nil
}
