package subject

import "bytes"

// This file reads the operators of PostgREST, which a dot joins to their value, as in email=ilike.ada@example.com.

var (
	filterOperators = wordSet{"eq", "neq", "like", "ilike", "imatch", "isdistinct", "gte", "lte", "fts", "plfts", "phfts", "wfts"}
	// ambiguousFilterOperators can also start a person's address, so they count only in a query string or after "not.".
	ambiguousFilterOperators = wordSet{"gt", "lt", "match"}
	patternFilterOperators   = wordSet{"like", "ilike", "match", "imatch"}
)

// skipFilterOperator returns the offset of the value after the operator at offset, or -1, and the best rank of that value.
func skipFilterOperator(text []byte, offset int) (valueStart int, valueRank rank) {
	return skipOperatorAndDot(text, offset, false)
}

// skipOperatorAndDot is skipFilterOperator. With followsColumn, ambiguousFilterOperators count too.
func skipOperatorAndDot(text []byte, offset int, followsColumn bool) (valueStart int, valueRank rank) {
	isNegated := hasPrefixAt(text, offset, "not.")
	if isNegated {
		offset += len("not.")
	}
	end := offset
	for end < offset+len("isdistinct") && isLower(getByte(text, end)) {
		end++
	}
	switch name := text[offset:end]; {
	case getByte(text, end) != '.':
	case !filterOperators.contains(name) && (!ambiguousFilterOperators.contains(name) || !isNegated && !followsColumn && !startsQueryValue(text, offset)):
	case !isNegated && string(name) == "eq":
		return end + 1, rankInText
	case !isNegated && patternFilterOperators.contains(name):
		return end + 1, rankMention
	default:
		return end + 1, rankComparison
	}
	return -1, 0
}

// readDottedCondition reads the values in or=(user_id.eq.7,user_id.in.(8,9)) for the key that ends at end.
func (r reader) readDottedCondition(end int) {
	if r.text[end] != '.' || r.version < TraceMatcherVersion {
		return
	}
	valueStart, valueRank := skipOperatorAndDot(r.text, end+1, true)
	switch {
	case hasPrefixAt(r.text, end, ".in.("):
		valueStart = end + len(".in.")
	case hasPrefixAt(r.text, end, ".not.in.("):
		valueStart, valueRank = end+len(".not.in."), rankComparison
	// In the key user_id.eq.1 of an attribute, the number is an index.
	case valueStart < 0 || r.isInKey:
		return
	}
	r.rank = max(r.rank, valueRank)
	r.readValue(valueStart)
}

// startsQueryValue reports whether offset follows "?name=" or "&name=".
func startsQueryValue(text []byte, offset int) bool {
	before := getByte(text, findKeyStart(text, offset-1)-1)
	return getByte(text, offset-1) == '=' && (before == '?' || before == '&')
}

// probeFilteredToken records the distinctive value after the operator that starts token, or follows its column as in or=(email.eq.ada@example.com).
func (s *scanner) probeFilteredToken(text []byte, token span) {
	start, _ := skipFilterOperator(text, token.start)
	if previous := getByte(text, token.start-1); start < 0 && (previous == '(' || previous == ',') {
		start, _ = skipFilterOperator(text, token.start+bytes.IndexByte(text[token.start:token.end], '.')+1)
	}
	if start >= 0 && start < token.end && isDistinctive(text[start:token.end], &s.valueTokens) {
		s.probeToken(text[start:token.end])
	}
}
