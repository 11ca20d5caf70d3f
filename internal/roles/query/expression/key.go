// Package expression evaluates keys, filters and groups on rows, and derives what the store must read for them.
// No error message holds a filter value (I10).
package expression

// The limits on the cost of one query. Exceeding one is status.InvalidArgument
// if the request shows it, and status.LimitExceeded if only the data does.
const (
	// MaxFilterCount is the largest number of filters, those in Filter.Alternatives included.
	MaxFilterCount = 64
	// MaxValueBytes is the largest size of a filter key or value.
	MaxValueBytes = 4096
	// MaxRegexInstructions is the largest size of a compiled regular expression.
	MaxRegexInstructions = 10_000
	// MaxRegexBytes is the most memory of the distinct regular expressions of a query.
	MaxRegexBytes = 32 << 20
	// MaxGroupKeyCount is the largest length of CountRequest.GroupBy.
	MaxGroupKeyCount = 16
	// MaxGroupCount is the largest number of groups, time buckets included, or
	// of distinct keys.
	MaxGroupCount = 100_000
	// MaxResultBytes bounds the rows or group keys of one result. A search
	// that reaches it returns a shorter page.
	MaxResultBytes = 32 << 20
)

// Operator is the comparison of a Filter.
type Operator string

// The operators. Each negated operator matches exactly the records that its
// positive form does not match, those without the key included.
const (
	Equal          Operator = "eq"
	NotEqual       Operator = "ne"
	Less           Operator = "lt"
	LessOrEqual    Operator = "le"
	Greater        Operator = "gt"
	GreaterOrEqual Operator = "ge"
	Contains       Operator = "contains"
	NotContains    Operator = "not_contains"
	// Regex is an RE2 expression. It is not anchored.
	Regex     Operator = "regex"
	NotRegex  Operator = "not_regex"
	Exists    Operator = "exists"
	NotExists Operator = "not_exists"
)

// Scope is where a Key looks for its Name.
type Scope string

const (
	// ScopeDisplayed is a field, else a record attribute, else a resource attribute, else any
	// other value that the record displays. docs/reference/query.md has the order.
	ScopeDisplayed Scope = ""
	// ScopeAttributes is the attributes of the record and its resource, so that it reaches one such as "status".
	ScopeAttributes Scope = "attributes"
	// ScopeResource is the attributes of the resource. Such a key is never a subject key.
	ScopeResource Scope = "resource"
	// ScopeLogLabel is ScopeAttributes with the entries of maps, where a resource attribute wins over a record attribute.
	ScopeLogLabel Scope = "log_label"
	// ScopeTag is ScopeAttributes with the entries of maps, and the attributes of events, links and the
	// instrumentation scope. A filter passes if any of those values does, not only the first.
	ScopeTag Scope = "tag"
	// ScopeDerived makes Name one of the Derived constants.
	ScopeDerived Scope = "derived"
)

// Key names a value of a record.
type Key struct {
	Name  string `json:"name"`
	Scope Scope  `json:"scope,omitempty"`
	// IsLabel makes Name match each attribute key whose label form is Name; see
	// record.AppendLabelName. A label is never a subject key. The field trace_id is then AppendSentTraceID.
	IsLabel bool `json:"is_label,omitempty"`
	// FallbackPath, unless empty, is the path in the flat record to read if there is no such attribute.
	FallbackPath string `json:"fallback_path,omitempty"`
	// Computation, unless nil, replaces the other fields; see NewComputedKey.
	Computation *Computation `json:"computation,omitempty"`
}

// Filter is one condition on a record.
type Filter struct {
	Key      Key      `json:"key"`
	Operator Operator `json:"operator"`
	// Value is the operand as text: a string, a decimal number, true or false.
	Value string `json:"value,omitempty"`
	// IsNumber is set if Value was given as a number. Equal then also matches a
	// string that spells the same number.
	IsNumber bool `json:"is_number,omitempty"`
	// CompareText selects the semantics of label matchers: the value of the
	// record is converted to text, an absent key is the empty string, and a
	// subject key is an ordinary key.
	CompareText bool `json:"compare_text,omitempty"`
	// Conversion, unless empty, is FunctionNumber, FunctionSeconds or FunctionBytes, and converts the text of the key
	// for a comparison with a number. With every operator, an absent key fails and a text that does not convert passes.
	Conversion Function `json:"conversion,omitzero" gate:"this LogQL query"`
	// Alternatives, unless empty, replaces the other fields. A record must match all
	// filters of one alternative. A subject key in them is an ordinary key.
	Alternatives [][]Filter `json:"alternatives,omitempty"`
}
