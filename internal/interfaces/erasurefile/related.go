package erasurefile

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/roles/erasure"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/execute"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	// maxRelatedCount bounds the identifiers of one row, each of which takes up to six lookups.
	maxRelatedCount = 100
	// maxCandidateCount bounds the memory for the distinct identifiers in the records of one row.
	maxCandidateCount = 100_000
	// maxCheckedRecordCount bounds the records of one signal in which someone else is looked for.
	maxCheckedRecordCount = 50_000
	// maxUndeclaredServiceCount bounds the UndeclaredServices of an identifier.
	maxUndeclaredServiceCount = 5
	// personKey is the key of which one person has one value.
	personKey = "user.id"
)

var errScanStopped = errors.New("the remaining records cannot change the result")

// verdict is what a record shows about the identifiers in it. The greatest verdict of the records of an identifier decides.
type verdict uint8

const (
	verdictNeutral verdict = iota
	// verdictOwn: the record is about the person, and refers to nobody else.
	verdictOwn
	// verdictAmbiguous: the record may be about someone else.
	verdictAmbiguous
	// verdictOthers: the record is about someone else.
	verdictOthers
)

// candidate is an identifier in the attributes of the matching records.
type candidate struct {
	client.RelatedIdentifier
	digest      record.SubjectDigest
	recordCount uint64
	verdict     verdict
	// isDirectAccount is set if a record about the person has it as its own, under a key with isAccountKey.
	isDirectAccount bool
	tyingServices
}

// tyingServices describes the services whose records tie an identifier to the person.
type tyingServices struct {
	hasRiderService bool
	// undeclaredNames has the first maxUndeclaredServiceCount other names in sorted order.
	undeclaredNames []string
}

func (s *tyingServices) addUndeclaredName(name string) {
	if index, isPresent := slices.BinarySearch(s.undeclaredNames, name); !isPresent && name != "" && index < maxUndeclaredServiceCount {
		s.undeclaredNames = slices.Insert(s.undeclaredNames[:min(len(s.undeclaredNames), maxUndeclaredServiceCount-1)], index, name)
	}
}

// relatedFinder finds the identifiers that occur beside the subjects of one row. A tombstone is permanent,
// so one gets client.SharingNone only if a record of a rider service ties it to the person and no record contradicts that.
type relatedFinder struct {
	engine   *execute.Engine
	view     *tombstone.View
	reader   *attributeReader
	subjects []client.Subject
	// isRiderService holds the names of the services that are declared as used by riders alone.
	isRiderService map[string]bool
	// isOwn holds the digests of the identifiers of the person.
	isOwn map[record.SubjectDigest]bool
	// isTied holds those of the candidates that the person's own records give verdictOwn.
	isTied map[record.SubjectDigest]bool
	// personKey is the constant of that name under the merges of the rules.
	personKey string
	// keyIDs has that key and those of subjects. Another value of one of them is someone else.
	keyIDs []record.KeyID
	// hasPersonKey is set if one of subjects has personKey, and isOtherParty if instead one has a key such as driver.id.
	hasPersonKey, isOtherParty bool
	candidates                 map[record.SubjectDigest]*candidate
}

func newSubjectFilter(item client.Subject, operator expression.Operator) expression.Filter {
	return expression.Filter{Key: expression.Key{Name: item.Key}, Operator: operator, Value: item.Value}
}

func newRelatedFinder(engine *execute.Engine, view *tombstone.View, subjects []client.Subject) *relatedFinder {
	f := &relatedFinder{
		engine: engine, view: view, reader: newAttributeReader(view.Matcher()), keyIDs: []record.KeyID{link.PersonKey},
		isOwn: map[record.SubjectDigest]bool{}, isTied: map[record.SubjectDigest]bool{}, candidates: map[record.SubjectDigest]*candidate{},
	}
	f.personKey, _ = view.Matcher().ResolveKey(personKey)
	for _, item := range subjects {
		if key, isKnown := view.Matcher().ResolveKey(item.Key); isKnown {
			f.subjects = append(f.subjects, client.Subject{Key: key, Value: item.Value})
			if keyID := subject.ComputeKeyID(key); !slices.Contains(f.keyIDs, keyID) {
				f.keyIDs = append(f.keyIDs, keyID)
			}
			f.hasPersonKey = f.hasPersonKey || key == f.personKey
			f.isOtherParty = f.isOtherParty || f.reader.getMeaning(attributePath{path: key}).isOtherParty
			f.addOwnDigests(item)
		}
	}
	f.isOtherParty = f.isOtherParty && !f.hasPersonKey
	return f
}

// findRelated sets the Related and the OmittedRelatedCount of row.
func (h *handler) findRelated(ctx context.Context, view *tombstone.View, isRiderService map[string]bool, row acceptedRow) error {
	f := newRelatedFinder(h.engine, view, row.request.Subjects)
	f.isRiderService = isRiderService
	people, err := f.listPeople(ctx)
	if err != nil {
		return err
	}
	// Without a personKey in the row, the only value in the person's own records is theirs.
	var inferred *candidate
	if len(people) == 1 {
		for digest, item := range people {
			inferred = &candidate{RelatedIdentifier: client.RelatedIdentifier{Subject: item}, digest: digest}
			f.candidates[digest] = inferred
			f.addOwnDigests(item)
		}
	}
	for _, item := range f.subjects {
		if err := f.collectCandidates(ctx, item); err != nil {
			return err
		}
	}
	f.markSecondAccountsAmbiguous()
	candidates := f.listCandidates(inferred)
	listed := candidates[:min(len(candidates), maxRelatedCount)]
	for _, item := range candidates {
		if item.verdict == verdictOwn {
			digests, _ := view.Matcher().ListCoveringDigests(item.Key, item.Value) // The subject is valid.
			for _, digest := range digests {
				f.isTied[digest] = true
			}
		}
	}
	for _, item := range listed {
		if err := f.examineOtherRecords(ctx, item); err != nil {
			return err
		}
	}
	for _, item := range listed {
		item.Sharing = client.SharingUnknown
		switch {
		case item.verdict == verdictOthers && (f.hasPersonKey || f.isOtherParty || len(people) > 0):
			// Otherwise the person's own user.id is unknown, and the other one may be it.
			item.Sharing = client.SharingOthers
		case item.verdict != verdictOwn || inferred != nil && inferred.verdict != verdictOwn:
		case !item.hasRiderService:
			item.UndeclaredServices = item.undeclaredNames
		case inferred != nil && !inferred.hasRiderService:
			item.UndeclaredServices = inferred.undeclaredNames
		default:
			item.Sharing = client.SharingNone
		}
		row.result.Related = append(row.result.Related, item.RelatedIdentifier)
	}
	row.result.OmittedRelatedCount = len(candidates) - len(listed)
	return nil
}

func (f *relatedFinder) addOwnDigests(item client.Subject) {
	digests, _ := f.view.Matcher().ListCoveringDigests(item.Key, item.Value) // The subject is valid.
	for _, digest := range digests {
		f.isOwn[digest] = true
	}
}

// scanRecords visits the records of selection until visit returns false.
func (f *relatedFinder) scanRecords(ctx context.Context, selection query.Query, visit func(*recordIdentifiers) bool) error {
	isStopped := false
	_, err := f.engine.Scan(ctx, f.view, query.ScanRequest{Query: selection}, func(rows []record.Row) error {
		for index := range rows {
			if isStopped = !visit(f.reader.readIdentifiers(&rows[index])); isStopped {
				return errScanStopped
			}
		}
		return nil
	})
	if isStopped {
		return nil
	}
	return err
}

// scanSubjectRecords is scanRecords for the records of item in every signal.
func (f *relatedFinder) scanSubjectRecords(ctx context.Context, item client.Subject, visit func(*recordIdentifiers) bool) error {
	for _, signal := range record.Signals {
		if err := f.scanRecords(ctx, query.Query{Signal: signal, Filters: []expression.Filter{newSubjectFilter(item, expression.Equal)}}, visit); err != nil {
			return err
		}
	}
	return nil
}

// isAboutPerson reports whether an attribute of found has an identifier of the person as that of the record. A match
// in a text, without a key or under a key such as invitee.email can be in the record of anyone. key, if set, restricts the attribute.
func (f *relatedFinder) isAboutPerson(found *recordIdentifiers, key string) bool {
	return slices.ContainsFunc(found.attributes, func(item attributeIdentifier) bool {
		return item.isDirect && f.isOwn[item.digest] && (key == "" || item.key == key)
	})
}

// hasDetachedAccount reports whether found has an account of the person only in its resource and another only outside
// of it, or the reverse. The resource can describe whoever runs the program, and the record whom they look at.
func (f *relatedFinder) hasDetachedAccount(found *recordIdentifiers) bool {
	hasAccount := func(isInResource, isOwn bool) bool {
		return slices.ContainsFunc(found.attributes, func(item attributeIdentifier) bool {
			return item.isAccountKey && item.isDirect && item.isInResource == isInResource && f.isOwn[item.digest] == isOwn
		})
	}
	return hasAccount(true, true) != hasAccount(false, true) && hasAccount(!hasAccount(true, true), false)
}

// markSecondAccountsAmbiguous doubts the values of each key with isAccountKey of which the person would have several.
func (f *relatedFinder) markSecondAccountsAmbiguous() {
	valueCounts := map[string]int{}
	for _, item := range f.subjects {
		valueCounts[item.Key]++
	}
	for _, item := range f.candidates {
		if item.isDirectAccount {
			valueCounts[item.Key]++
		}
	}
	for _, item := range f.candidates {
		// The verdicts of the records have settled personKey.
		if item.isDirectAccount && item.Key != f.personKey && valueCounts[item.Key] > 1 {
			item.verdict = max(item.verdict, verdictAmbiguous)
		}
	}
}

// namesUnknownAccount reports whether found is not about the person, and has an address or a name that no record ties to them.
func (f *relatedFinder) namesUnknownAccount(found *recordIdentifiers) bool {
	return !f.isAboutPerson(found, "") && slices.ContainsFunc(found.named, func(owner record.Owner) bool {
		return !f.isOwn[owner.Digest] && !f.isTied[owner.Digest] && slices.Contains(f.reader.accountKeyIDs, f.view.Matcher().KeyGroups().GetGroup(owner.Key).ID)
	})
}

// listPeople returns up to two values of personKey in the records that are about the person, if the row leaves that value open.
func (f *relatedFinder) listPeople(ctx context.Context) (map[record.SubjectDigest]client.Subject, error) {
	people := map[record.SubjectDigest]client.Subject{}
	for _, item := range f.subjects {
		if f.hasPersonKey || f.isOtherParty || len(people) > 1 {
			break
		}
		if err := f.scanSubjectRecords(ctx, item, func(found *recordIdentifiers) bool {
			isAboutPerson := f.isAboutPerson(found, "") && !f.hasDetachedAccount(found)
			for _, other := range found.attributes {
				if isAboutPerson && other.key == f.personKey && other.isDirect && other.isCertain && len(people) < 2 {
					people[other.digest] = other.getSubject()
				}
			}
			return len(people) < 2
		}); err != nil {
			return nil, err
		}
	}
	return people, nil
}

// classifyRecord returns the verdict of found. ignored has the digests of the identifier in question, which is not someone else.
func (f *relatedFinder) classifyRecord(found *recordIdentifiers, ignored []record.SubjectDigest) verdict {
	matcher, keyIDs := f.view.Matcher(), f.keyIDs
	if f.hasPersonKey && f.isAboutPerson(found, f.personKey) {
		keyIDs = keyIDs[:1] // A person can have a second device or address.
	}
	isForeign := func(digest record.SubjectDigest) bool { return !f.isOwn[digest] && !slices.Contains(ignored, digest) }
	hasKey := func(key record.KeyID) bool {
		groups := matcher.KeyGroups()
		return slices.ContainsFunc(keyIDs, func(id record.KeyID) bool { return groups.GetGroup(id).ID == groups.GetGroup(key).ID })
	}
	foreign := slices.DeleteFunc(slices.Clone(found.named), func(owner record.Owner) bool { return !isForeign(owner.Digest) })
	namesOther := slices.ContainsFunc(keyIDs, func(key record.KeyID) bool { return matcher.PreventsLink(foreign, key) })
	mayNameOther := slices.ContainsFunc(foreign, func(owner record.Owner) bool { return hasKey(owner.Key) }) ||
		slices.ContainsFunc(found.otherPartyValues, func(value string) bool {
			return !slices.ContainsFunc(f.subjects, func(item client.Subject) bool { return strings.TrimSpace(item.Value) == value })
		})
	isAboutPerson := f.isAboutPerson(found, "")
	switch {
	case !isAboutPerson && namesOther, slices.ContainsFunc(found.attributes, func(item attributeIdentifier) bool {
		return item.isDirect && item.isCertain && isForeign(item.digest) && hasKey(subject.ComputeKeyID(item.key))
	}):
		return verdictOthers
	case !isAboutPerson && mayNameOther:
		return verdictAmbiguous
	case !isAboutPerson, namesOther, mayNameOther, f.hasDetachedAccount(found), (found.isOtherPartyService || found.hasRoleWord) && !f.isOtherParty:
		// The apps of both the rider and the driver write a record that names the two.
		return verdictNeutral
	}
	return verdictOwn
}

// collectCandidates adds the identifiers in the attributes of the records of item to f.candidates.
func (f *relatedFinder) collectCandidates(ctx context.Context, item client.Subject) error {
	tied, accountsByKey, isSubjectShared := map[*candidate]tyingServices{}, map[string]record.SubjectDigest{}, false
	err := f.scanSubjectRecords(ctx, item, func(found *recordIdentifiers) bool {
		recordVerdict := f.classifyRecord(found, nil)
		isAboutPerson := f.isAboutPerson(found, "")
		isSubjectShared = isSubjectShared || recordVerdict == verdictOthers && item.Key != f.personKey && isAboutPerson
		for _, identifier := range found.attributes {
			current := f.candidates[identifier.digest]
			if current == nil && f.isOwn[identifier.digest] {
				continue
			} else if current == nil {
				current = &candidate{RelatedIdentifier: client.RelatedIdentifier{Subject: identifier.getSubject()}, digest: identifier.digest}
				f.candidates[identifier.digest] = current
			}
			current.recordCount++
			if isAboutPerson && identifier.isAccountKey && identifier.isDirect && identifier.isCertain {
				first, isSeen := accountsByKey[identifier.key]
				isSubjectShared = isSubjectShared || isSeen && first != identifier.digest && item.Key != f.personKey
				accountsByKey[identifier.key], current.isDirectAccount = identifier.digest, true
			}
			if !identifier.isDirect && (current.Attribute == "" || identifier.path < current.Attribute) {
				current.Attribute = identifier.path
			}
			switch {
			case slices.Contains(f.reader.otherPartyKeys, identifier.key):
				current.verdict = verdictOthers
			case identifier.isOtherParty || !identifier.isCertain || f.isOtherParty && identifier.hasPersonWord:
				current.verdict = max(current.verdict, recordVerdict, verdictAmbiguous)
			case recordVerdict != verdictOwn:
				current.verdict = max(current.verdict, recordVerdict)
			case identifier.isDirect:
				services := tied[current]
				if f.isRiderService[found.serviceName] {
					services.hasRiderService = true
				} else {
					services.addUndeclaredName(found.serviceName)
				}
				tied[current] = services
			}
		}
		return len(f.candidates) <= maxCandidateCount
	})
	if err == nil && len(f.candidates) > maxCandidateCount {
		return status.Errorf(status.LimitExceeded, "the matching records have more than %d other identifiers: the subject is probably not one person", maxCandidateCount)
	}
	// The records of a device that several people use lead to the identifiers of all of them.
	if !isSubjectShared {
		for current, services := range tied {
			current.verdict, current.hasRiderService = max(current.verdict, verdictOwn), current.hasRiderService || services.hasRiderService
			for _, name := range services.undeclaredNames {
				current.addUndeclaredName(name)
			}
		}
	}
	return err
}

// listCandidates returns the candidates that a request can name: inferred, if it is not nil, and then the most frequent.
func (f *relatedFinder) listCandidates(inferred *candidate) []*candidate {
	candidates := slices.DeleteFunc(slices.Collect(maps.Values(f.candidates)), func(item *candidate) bool {
		_, refusal := erasure.PreviewRequest(f.view.Matcher(), false, &client.ErasureRequest{Subjects: []client.Subject{item.Subject}})
		return refusal != nil
	})
	slices.SortFunc(candidates, func(a, b *candidate) int {
		return cmp.Or(cmp.Compare(b.recordCount, a.recordCount), cmp.Compare(a.Key, b.Key), cmp.Compare(a.Value, b.Value))
	})
	if index := slices.Index(candidates, inferred); index > 0 {
		return slices.Insert(slices.Delete(candidates, index, index+1), 0, inferred)
	}
	return candidates
}

// examineOtherRecords counts the records of item that name no subject, and looks for someone else in them.
func (f *relatedFinder) examineOtherRecords(ctx context.Context, item *candidate) error {
	filters := []expression.Filter{newSubjectFilter(item.Subject, expression.Equal)}
	for _, own := range f.subjects[:min(len(f.subjects), expression.MaxFilterCount-1)] {
		filters = append(filters, newSubjectFilter(own, expression.NotEqual))
	}
	itemDigests, err := f.view.Matcher().ListCoveringDigests(item.Key, item.Value)
	if err != nil {
		return err
	}
	for _, signal := range record.Signals {
		selection := query.Query{Signal: signal, Filters: filters}
		result, err := f.engine.Count(ctx, f.view, query.CountRequest{Query: selection})
		if err != nil {
			return err
		}
		if item.OtherRecordCount += result.Count; result.Count == 0 || item.verdict == verdictOthers {
			continue
		}
		checkedCount := 0
		if err := f.scanRecords(ctx, selection, func(found *recordIdentifiers) bool {
			recordVerdict := f.classifyRecord(found, itemDigests)
			if checkedCount++; checkedCount > maxCheckedRecordCount || f.namesUnknownAccount(found) {
				recordVerdict = max(recordVerdict, verdictAmbiguous)
			}
			if recordVerdict != verdictOwn {
				item.verdict = max(item.verdict, recordVerdict)
			}
			return item.verdict != verdictOthers && checkedCount <= maxCheckedRecordCount
		}); err != nil {
			return err
		}
	}
	return nil
}
