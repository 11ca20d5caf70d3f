package expression

import (
	"errors"
	"regexp"
	"regexp/syntax"
	"runtime"
	"strconv"
	"sync"
	"weak"

	"github.com/torvik/tombline/internal/base/regexsize"
	"github.com/torvik/tombline/internal/base/status"
)

// maxEstimatedInstructionCount allows for the instructions that regexsize.Size counts but the compiler omits.
const maxEstimatedInstructionCount = 4 * MaxRegexInstructions

var (
	errTooManyInstructions = errors.New("the regular expression compiles to more than " + strconv.Itoa(MaxRegexInstructions) + " instructions")
	errRegexTooLarge       = errors.New("the regular expression needs more than " + strconv.Itoa(MaxRegexBytes) + " bytes of memory")
	errRegexesTooLarge     = status.Errorf(status.InvalidArgument, "the regular expressions of the query need more than %d bytes of memory", MaxRegexBytes)
)

// compiledRegex is immutable. Its program is built at the first match, so a request can be validated and charged before that.
type compiledRegex struct {
	getProgram                  func() *regexp.Regexp
	instructionCount, sizeBytes int
	// captureNames has an element for each group, which is empty for an unnamed one.
	captureNames []string
	prefilter    prefilter
	// isLiteral is true if prefilter decides the match.
	isLiteral bool
}

// liveRegexes maps each expression that is in use to a weak.Pointer of its
// compiledRegex, so that the workers of a scan and the keys of a query share one.
var liveRegexes sync.Map

// compileRegex returns errors that do not hold expression. Its result depends on nothing else.
func compileRegex(expression string) (*compiledRegex, error) {
	if pointer, isKnown := liveRegexes.Load(expression); isKnown {
		if regex := pointer.(weak.Pointer[compiledRegex]).Value(); regex != nil {
			return regex, nil
		}
	}
	regex, err := newCompiledRegex(expression)
	if err == nil {
		pointer := weak.Make(regex)
		liveRegexes.Store(expression, pointer)
		runtime.AddCleanup(regex, func(key string) { liveRegexes.CompareAndDelete(key, pointer) }, expression)
	}
	return regex, err
}

// ParseRegex is regexsize.Parse with errors that do not hold expression.
func ParseRegex(expression string) (*syntax.Regexp, regexsize.Size, error) {
	parsed, size, err := regexsize.Parse(expression)
	if syntaxError, isInvalid := errors.AsType[*syntax.Error](err); isInvalid {
		err = errors.New("invalid regular expression: " + syntaxError.Code.String())
	}
	return parsed, size, err
}

func newCompiledRegex(expression string) (*compiledRegex, error) {
	parsed, size, err := ParseRegex(expression)
	if err != nil {
		return nil, err
	} else if size.InstructionCount > maxEstimatedInstructionCount {
		return nil, errTooManyInstructions
	}
	simplified := parsed.Simplify()
	program, err := syntax.Compile(simplified)
	if err != nil || len(program.Inst) > MaxRegexInstructions {
		return nil, errTooManyInstructions
	} else if size.GetCompiledBytes() > MaxRegexBytes {
		return nil, errRegexTooLarge
	}
	regex := &compiledRegex{instructionCount: len(program.Inst), sizeBytes: size.GetCompiledBytes(), captureNames: parsed.CapNames()[1:]}
	regex.prefilter, regex.isLiteral = findPrefilter(simplified)
	regex.getProgram = sync.OnceValue(func() *regexp.Regexp {
		compiled, _ := regexsize.Compile(expression, size) // It fails only where the steps above do.
		return compiled
	})
	return regex, nil
}

// RegexSet measures the distinct regular expressions of a query. It skips invalid ones. The zero value is empty.
type RegexSet struct {
	members   map[string]*compiledRegex
	sizeBytes int
}

// AddFilters adds the expressions of filters and of their keys.
func (s *RegexSet) AddFilters(filters []Filter) {
	for _, filter := range filters {
		if operator, _ := splitNegation(filter.Operator); operator == Regex {
			s.addExpression(filter.Value)
		}
		s.AddKeys(filter.Key)
		for _, alternative := range filter.Alternatives {
			s.AddFilters(alternative)
		}
	}
}

// AddKeys adds the expressions that compute keys.
func (s *RegexSet) AddKeys(keys ...Key) {
	for _, key := range keys {
		if c := key.Computation; c != nil {
			if c.Function == FunctionRegexp {
				s.addExpression(c.Text)
			}
			s.AddKeys(c.Operands...)
			s.AddFilters(c.Filters)
		}
	}
}

func (s *RegexSet) addExpression(expression string) {
	if _, isMember := s.members[expression]; isMember || len(expression) > MaxValueBytes || s.sizeBytes > MaxRegexBytes {
		return
	}
	if s.members == nil {
		s.members = map[string]*compiledRegex{}
	}
	regex, err := compileRegex(expression)
	if s.members[expression] = regex; err == nil {
		s.sizeBytes += regex.sizeBytes
	}
}

// Measure returns the memory that matches with all members take, or status.InvalidArgument above MaxRegexBytes.
func (s *RegexSet) Measure() (sizeBytes int, _ error) {
	if s.sizeBytes > MaxRegexBytes {
		return 0, errRegexesTooLarge
	}
	return s.sizeBytes, nil
}
