package erasurefile

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/roles/erasure"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	// maxRelatedCount bounds the identifiers of one row, each of which takes up to six lookups.
	maxRelatedCount = 100
	// maxCheckedRecordCount bounds the records of one signal in which someone else is looked for.
	maxCheckedRecordCount = 50_000
	// personKey is the key of which one person has one value.
	personKey = "user.id"
)

var errShared = errors.New("a record names someone else")

// relatedFinder finds the identifiers that occur beside the subjects of one row.
type relatedFinder struct {
	engine   *query.Engine
	view     *tombstone.View
	subjects []client.Subject
	// ownDigests holds the identifiers of the person. Another value of one of personKeys is someone else.
	ownDigests []record.SubjectDigest
	personKeys []record.KeyID
}

func newSubjectFilter(item client.Subject, operator query.Operator) query.Filter {
	return query.Filter{Key: query.Key{Name: item.Key}, Operator: operator, Value: item.Value}
}

// findRelated sets the Related and the OmittedRelatedCount of row.
func (h *handler) findRelated(ctx context.Context, view *tombstone.View, row acceptedRow) error {
	f := &relatedFinder{engine: h.engine, view: view, personKeys: []record.KeyID{subject.ComputeKeyID(personKey)}}
	for _, item := range row.request.Subjects {
		if key, isKnown := view.Matcher().ResolveKey(item.Key); isKnown {
			f.subjects, f.personKeys = append(f.subjects, client.Subject{Key: key, Value: item.Value}), append(f.personKeys, subject.ComputeKeyID(key))
			f.addOwnDigests(item)
		}
	}
	related, err := f.listCandidates(ctx)
	if err != nil {
		return err
	}
	// Without a personKey in the row, the only value beside its subjects is that of the person.
	isPerson := func(item client.Subject) bool { return item.Key == personKey }
	people := slices.DeleteFunc(slices.Clone(related), func(item client.RelatedIdentifier) bool { return !isPerson(item.Subject) })
	hasOnePerson := len(people) == 1 && !slices.ContainsFunc(f.subjects, isPerson)
	if hasOnePerson {
		f.addOwnDigests(people[0].Subject)
	}
	row.result.Related = related[:min(len(related), maxRelatedCount)]
	row.result.OmittedRelatedCount = len(related) - len(row.result.Related)
	otherPartyKeys := view.Matcher().Rules().OtherPartyKeys
	for index := range row.result.Related {
		item := &row.result.Related[index]
		// The records of a subject that several people use lead to the identifiers of all of them.
		if item.Sharing = client.SharingNone; slices.Contains(otherPartyKeys, item.Key) || len(people) > 0 && !hasOnePerson && (isPerson(item.Subject) || len(people) > 1) {
			item.Sharing = client.SharingOthers
		}
		if err := f.examineOtherRecords(ctx, item); err != nil {
			return err
		}
	}
	return nil
}

func (f *relatedFinder) addOwnDigests(item client.Subject) {
	digests, _ := f.view.Matcher().ListCoveringDigests(item.Key, item.Value) // The subject is valid.
	f.ownDigests = append(f.ownDigests, digests...)
}

// resolveKey returns the subject key that the attribute key name, or its end, spells.
func (f *relatedFinder) resolveKey(name string) (key string, isKnown bool) {
	for {
		key, isKnown = f.view.Matcher().ResolveKey(name)
		separator := strings.IndexAny(name, "._-")
		if isKnown || separator < 0 {
			return key, isKnown
		}
		name = name[separator+1:]
	}
}

// listCandidates returns the other values of subject keys in the attributes of the records of the subjects, most frequent first.
func (f *relatedFinder) listCandidates(ctx context.Context) (related []client.RelatedIdentifier, err error) {
	counts := map[client.Subject]uint64{}
	for _, signal := range record.Signals {
		for _, item := range f.subjects {
			if err := f.countAttributeValues(ctx, query.Query{Signal: signal, Filters: []query.Filter{newSubjectFilter(item, query.Equal)}}, counts); err != nil {
				return nil, err
			}
		}
	}
	for candidate := range counts {
		// A placeholder, such as "anonymous", identifies nobody.
		_, refusal := erasure.PreviewRequest(f.view.Matcher(), &client.ErasureRequest{Subjects: []client.Subject{candidate}})
		if digest, err := f.view.Matcher().DigestSubject(candidate.Key, candidate.Value); refusal == nil && err == nil && !slices.Contains(f.ownDigests, digest) {
			related = append(related, client.RelatedIdentifier{Subject: candidate})
		}
	}
	slices.SortFunc(related, func(a, b client.RelatedIdentifier) int {
		return cmp.Or(cmp.Compare(counts[b.Subject], counts[a.Subject]), cmp.Compare(a.Key, b.Key), cmp.Compare(a.Value, b.Value))
	})
	return related, nil
}

// countAttributeValues adds the values of subject keys in the records of selection to counts.
func (f *relatedFinder) countAttributeValues(ctx context.Context, selection query.Query, counts map[client.Subject]uint64) error {
	names, err := f.engine.ListKeys(ctx, f.view, selection)
	if err != nil {
		return err
	}
	for index, name := range slices.Concat(names.RecordKeys, names.ResourceKeys) {
		key, isKnown := f.resolveKey(name)
		if !isKnown {
			continue
		}
		group := query.Key{Name: name, AttributesOnly: index < len(names.RecordKeys), ResourceOnly: index >= len(names.RecordKeys)}
		result, err := f.engine.Count(ctx, f.view, query.CountRequest{Query: selection, GroupBy: []query.Key{group}})
		if err != nil {
			return err
		}
		for _, found := range result.Groups {
			if value := found.Values[0]; value.Type == query.TypeString || value.Type == query.TypeJSON && strings.Trim(value.Text, "-0123456789") == "" {
				counts[client.Subject{Key: key, Value: value.Text}] += found.Count
			}
		}
	}
	return nil
}

// examineOtherRecords counts the records of item that name no subject, and looks for someone else in them.
func (f *relatedFinder) examineOtherRecords(ctx context.Context, item *client.RelatedIdentifier) error {
	filters := []query.Filter{newSubjectFilter(item.Subject, query.Equal)}
	for _, own := range f.subjects[:min(len(f.subjects), query.MaxFilterCount-1)] {
		filters = append(filters, newSubjectFilter(own, query.NotEqual))
	}
	itemDigests, err := f.view.Matcher().ListCoveringDigests(item.Key, item.Value)
	if err != nil {
		return err
	}
	isSomeoneElse := func(named record.Owner) bool {
		return slices.Contains(f.personKeys, f.view.Matcher().KeyGroups().GetGroup(named.Key).ID) && !slices.Contains(f.ownDigests, named.Digest) && !slices.Contains(itemDigests, named.Digest)
	}
	for _, signal := range record.Signals {
		selection := query.Query{Signal: signal, Filters: filters}
		result, err := f.engine.Count(ctx, f.view, query.CountRequest{Query: selection})
		if err != nil {
			return err
		}
		if item.OtherRecordCount += result.Count; result.Count == 0 || item.Sharing == client.SharingOthers {
			continue
		}
		_, err = f.engine.Scan(ctx, f.view, query.ScanRequest{Query: selection, MaxRowCount: maxCheckedRecordCount}, func(rows []record.Row) error {
			for index := range rows {
				if slices.ContainsFunc(f.view.Matcher().AppendNamedSubjects(nil, &rows[index]), isSomeoneElse) {
					item.Sharing = client.SharingOthers
					return errShared
				}
			}
			return nil
		})
		switch {
		case item.Sharing == client.SharingOthers:
		case status.Is(err, status.LimitExceeded):
			item.Sharing = client.SharingUnknown
		case err != nil:
			return err
		}
	}
	return nil
}
