package erasurefile

import (
	"context"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/execute"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	// A dry run samples at most maxSampledRowCount records of each signal, for at most sampleTimeout.
	maxSampledRowCount = 50_000
	sampleTimeout      = 3 * time.Second
	// maxUndeclaredKeyCount bounds client.ErasureFileRow.UndeclaredKeys.
	maxUndeclaredKeyCount = 32
)

// identifierInKeyPattern matches the parts of an attribute key that may be an address or an ID.
var identifierInKeyPattern = regexp.MustCompile(`\S*@\S*|[^.]*\d[^.]*\d[^.]*\d[^.]*`)

// undeclaredKeyFinder sets the UndeclaredKeys of the rows of one dry run. It is safe for concurrent use.
type undeclaredKeyFinder struct {
	matcher *subject.Matcher
	// resultsByValue has the values in lower case.
	resultsByValue map[string][]*client.ErasureFileRow
	// mutex guards the UndeclaredKeys of those results.
	mutex sync.Mutex
}

func newUndeclaredKeyFinder(matcher *subject.Matcher, rows []acceptedRow) *undeclaredKeyFinder {
	f := &undeclaredKeyFinder{matcher: matcher, resultsByValue: map[string][]*client.ErasureFileRow{}}
	for _, row := range rows {
		for _, item := range row.request.Subjects {
			value := strings.ToLower(strings.TrimSpace(item.Value))
			f.resultsByValue[value] = append(f.resultsByValue[value], row.result)
		}
	}
	return f
}

// sampleRecords searches arbitrary records of signal, and reports whether those were all.
func (f *undeclaredKeyFinder) sampleRecords(ctx context.Context, engine *execute.Engine, view *tombstone.View, signal record.Signal) (isComplete bool, _ error) {
	sampleContext, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	rowCount := 0
	_, err := engine.Scan(sampleContext, view, query.ScanRequest{Query: query.Query{Signal: signal}}, func(rows []record.Row) error {
		if rowCount >= maxSampledRowCount {
			cancel()
			return errScanStopped
		}
		rowCount += len(rows)
		f.searchRecords(rows)
		return nil
	})
	// The counts of the dry run do not depend on the sample, so its failure only makes it partial.
	return err == nil, ctx.Err()
}

// searchRecords reads the attributes of rows, of their resources, scopes and events, and of their structured bodies.
func (f *undeclaredKeyFinder) searchRecords(rows []record.Row) {
	searchKeyValue := func(keyValue []byte) {
		key, anyValue := record.SplitKeyValue(keyValue)
		forEachScalar(attributePath{path: string(key[max(len(key)-maxPathBytes, 0):])}, record.ParseValue(anyValue), f.searchScalar)
	}
	for index := range rows {
		row := &rows[index]
		forEachScalarOfMap("", row.Attributes, f.searchScalar)
		if body := record.ParseValue(row.Body); body.Kind == record.MapValue {
			forEachScalarOfMap("", body.Bytes(), f.searchScalar)
		}
		record.ForEachKeyValue(row.RestMessage(), row.Rest, searchKeyValue)
		if index == 0 || !record.EqualBytes(row.Resource, rows[index-1].Resource) {
			forEachScalarOfMap("", record.ResourceAttributes(row.Resource), f.searchScalar)
		}
		if index == 0 || !record.EqualBytes(row.Scope, rows[index-1].Scope) {
			record.ForEachKeyValue(row.Signal.Envelope().ScopeGroup, row.Scope, searchKeyValue)
		}
	}
}

func (f *undeclaredKeyFinder) searchScalar(attribute attributePath, value record.Value) {
	text := strings.ToLower(formatScalar(value))
	results := f.resultsByValue[text]
	if results == nil || f.isDeclared(attribute.path, formatScalar(value)) {
		return
	}
	// The response holds no identifier (I10).
	key := identifierInKeyPattern.ReplaceAllString(strings.ToValidUTF8(attribute.path, "\ufffd"), "*")
	if lowered := strings.ToLower(key); strings.Contains(lowered, text) {
		key = strings.ReplaceAll(lowered, text, "*")
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, result := range results {
		if index, isListed := slices.BinarySearch(result.UndeclaredKeys, key); !isListed && len(result.UndeclaredKeys) < maxUndeclaredKeyCount {
			result.UndeclaredKeys = slices.Insert(result.UndeclaredKeys, index, key)
		}
	}
}

// isDeclared reports whether key is a subject key, or makes the matcher take value or a number for a subject.
// A subject that a marker finds in key alone or in value alone does not count.
func (f *undeclaredKeyFinder) isDeclared(key, value string) bool {
	if _, isKnown := f.matcher.ResolveKey(key); isKnown {
		return true
	}
	const neutralKey, number = "x", "48213"
	return slices.ContainsFunc([]string{value, number}, func(candidate string) bool {
		independent := append(f.listNamedSubjects(key, ""), f.listNamedSubjects(neutralKey, candidate)...)
		return slices.ContainsFunc(f.listNamedSubjects(key, candidate), func(named record.Owner) bool { return !slices.Contains(independent, named) })
	})
}

// listNamedSubjects returns the subjects that the attribute key names with a list of one value.
func (f *undeclaredKeyFinder) listNamedSubjects(key, value string) []record.Owner {
	element := wire.AppendBytes(nil, 1, wire.AppendBytes(nil, int(record.StringValue), value))
	keyValue := wire.AppendBytes(wire.AppendBytes(nil, 1, key), 2, wire.AppendBytes(nil, int(record.ArrayValue), element))
	return f.matcher.AppendNamedSubjects(nil, &record.Row{Signal: record.Logs, Attributes: wire.AppendBytes(nil, 1, keyValue)})
}
