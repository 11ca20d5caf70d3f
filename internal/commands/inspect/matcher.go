package inspect

import (
	"fmt"
	"reflect"
	"slices"

	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/roles/membership"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// matcherConfig is what a data directory contributes to matching.
type matcherConfig struct {
	digestKey [32]byte
	rules     subject.Rules
}

// subjectMatcher holds the audited subjects under one matcherConfig.
type subjectMatcher struct {
	*subject.Matcher
	// withoutExemptions is nil unless the rules have exempt keys.
	withoutExemptions *subject.Matcher
	config            matcherConfig
	digests           map[record.SubjectDigest]bool
	fingerprints      map[uint64]bool
}

// loadMatchers returns a matcher for each distinct matcherConfig of dataDirectories.
func loadMatchers(options Options, dataDirectories []string) (matchers []*subjectMatcher, err error) {
	if len(dataDirectories) == 0 {
		dataDirectories = []string{options.DataDirectory}
	}
	for _, directory := range dataDirectories {
		var config matcherConfig
		if options.Secret != nil {
			clusterKey, err := membership.ReadClusterKey(options.FS, directory, *options.Secret)
			if err != nil {
				return nil, fmt.Errorf("read the cluster key: %w", err)
			}
			config.digestKey = datadir.DeriveDigestKey(clusterKey)
		}
		if config.rules, err = tombstone.ReadRules(options.FS, options.FS.PathJoin(directory, datadir.Tombstones)); err != nil {
			return nil, fmt.Errorf("read the matching rules: %w", err)
		}
		if slices.ContainsFunc(matchers, func(other *subjectMatcher) bool { return reflect.DeepEqual(other.config, config) }) {
			continue
		}
		matcher, err := newSubjectMatcher(config, options.Subjects)
		if err != nil {
			return nil, err
		}
		matchers = append(matchers, matcher)
	}
	return matchers, nil
}

func newSubjectMatcher(config matcherConfig, subjects []Subject) (m *subjectMatcher, err error) {
	m = &subjectMatcher{config: config, digests: map[record.SubjectDigest]bool{}, fingerprints: map[uint64]bool{}}
	rules := config.rules
	if m.Matcher, err = subject.NewMatcher(config.digestKey, rules); err != nil {
		return nil, err
	}
	for _, target := range subjects {
		if _, isKnown := m.ResolveKey(target.Key); isKnown {
			continue
		}
		if rules, _, err = rules.Extend(subject.Rules{Keys: []subject.KeyRule{{Key: target.Key}}}); err != nil {
			return nil, err
		}
		if m.Matcher, err = subject.NewMatcher(config.digestKey, rules); err != nil {
			return nil, err
		}
	}
	for _, target := range subjects {
		digests, err := m.ListCoveringDigests(target.Key, target.Value)
		if err != nil {
			return nil, err
		}
		for _, digest := range digests {
			m.digests[digest], m.fingerprints[segment.FingerprintSubject(digest)] = true, true
		}
	}
	if len(rules.ExemptKeys) > 0 {
		rules.ExemptKeys = nil
		m.withoutExemptions, err = subject.NewMatcher(config.digestKey, rules)
	}
	return m, err
}

// selectAudited removes from digests those of other subjects.
func (m *subjectMatcher) selectAudited(digests []record.SubjectDigest) []record.SubjectDigest {
	return slices.DeleteFunc(digests, func(digest record.SubjectDigest) bool { return !m.digests[digest] })
}

func (m *subjectMatcher) hasAuditedOwner(row *record.Row) bool {
	return slices.ContainsFunc(row.Owners, func(owner record.Owner) bool { return m.digests[owner.Digest] })
}
