// Package regexsize bounds the memory of a regular expression from a client before package regexp allocates it.
// That package itself allows 128 MiB each for the classes and the instructions of one expression.
package regexsize

import (
	"errors"
	"regexp"
	"regexp/syntax"
	"strconv"
	"strings"
	"sync"
)

const (
	// MaxUnicodeClassCount bounds the memory of Parse, in which each such class takes up to about 30 KB.
	MaxUnicodeClassCount = 256
	// The parse of an expression within both limits takes under 300 KB.
	maxSmallExpressionBytes, maxSmallUnicodeClassCount = 1024, 8

	// nodeBytes is a syntax.Regexp, and instructionBytes a syntax.Inst in a grown slice with its entries in the queues of a match.
	nodeBytes, instructionBytes = 128, 128
	runeBytes                   = 4
	// onePassRuneBytes is a bound of a range with its share of the jump table, in slices that have grown.
	onePassRuneBytes = 10
	// Package regexp builds a one-pass program for under 1,000 instructions. The margin is for a caller that rewrites the expression.
	maxOnePassInstructionCount = 2000
	// maxOnePassBytes is the largest one-pass program that Compile builds.
	maxOnePassBytes = 256 << 10
	// captureBytes is the bounds of one group in the two threads that a match can have for an instruction.
	captureBytes = 40
)

// ErrTooManyClasses is the error of Parse above MaxUnicodeClassCount.
var ErrTooManyClasses = errors.New("the regular expression has more than " + strconv.Itoa(MaxUnicodeClassCount) + " Unicode classes")

var (
	// largeParseMutex serializes the parses that take more memory than a request may without a charge.
	largeParseMutex sync.Mutex
	caseFoldingFlag = regexp.MustCompile(`\(\?[a-zA-Z]*i`)
	// unicodeRangeEnd matches the end of a range above U+07FF, to which case folding can add thousands of ranges.
	unicodeRangeEnd = regexp.MustCompile(`-(?:\\x\{|[^\x00-\x{7ff}])`)
)

// Size holds upper bounds for an expression.
type Size struct {
	InstructionCount int
	// ClassBytes is the memory of its character classes, and ProgramBytes the rest of it and of one match, without OnePassBytes.
	ClassBytes, ProgramBytes int
	// OnePassBytes is the one-pass program of package regexp, which copies a class for each instruction that leads to it.
	OnePassBytes int
	// PathLength is the most characters of a match that repeats nothing.
	PathLength int
}

// GetCompiledBytes returns the memory of a result of Compile and of one match.
func (s Size) GetCompiledBytes() int {
	if s.OnePassBytes > maxOnePassBytes {
		return s.ClassBytes + s.ProgramBytes
	}
	return s.ClassBytes + s.ProgramBytes + s.OnePassBytes
}

// Parse is syntax.Parse with the flags of regexp.Compile. It returns ErrTooManyClasses or a *syntax.Error, whose text quotes expression.
func Parse(expression string) (*syntax.Regexp, Size, error) {
	classCount := strings.Count(expression, `\p`) + strings.Count(expression, `\P`)
	// A hyphen before the first bracket is literal, as in a list of names.
	if _, classes, hasClass := strings.Cut(expression, "["); hasClass && caseFoldingFlag.MatchString(expression) {
		classCount += len(unicodeRangeEnd.FindAllStringIndex(classes, MaxUnicodeClassCount+1))
	}
	if classCount > MaxUnicodeClassCount {
		return nil, Size{}, ErrTooManyClasses
	}
	if len(expression) > maxSmallExpressionBytes || classCount > maxSmallUnicodeClassCount {
		largeParseMutex.Lock()
		defer largeParseMutex.Unlock()
	}
	parsed, err := syntax.Parse(expression, syntax.Perl)
	if err != nil {
		return nil, Size{}, err
	}
	var tree treeSize
	pathLength := tree.addNode(parsed, 1)
	// Each program has instructions for failure and for a match, and a caller may add a group and anchors.
	tree.branchCount += 6
	size := Size{InstructionCount: tree.characterCount + tree.branchCount, ClassBytes: tree.classBytes, PathLength: pathLength}
	size.ProgramBytes = tree.nodeCount*nodeBytes + size.InstructionCount*instructionBytes + tree.characterCount*(parsed.MaxCap()+1)*captureBytes
	if tree.characterCount < maxOnePassInstructionCount {
		size.OnePassBytes = (tree.copiedRuneCount + min(tree.branchCount, maxOnePassInstructionCount)*tree.firstRuneCount) * onePassRuneBytes
	}
	return parsed, size, nil
}

// treeSize sums the nodes of an expression.
type treeSize struct {
	nodeCount, classBytes int
	// characterCount is the instructions that consume a character, and branchCount the others.
	characterCount, branchCount int
	// copiedRuneCount is the bounds of the ranges of all instructions, and firstRuneCount of those that can follow a branch, without copies.
	copiedRuneCount, firstRuneCount int
}

// addNode adds node, of which the program has copyCount copies, and returns its Size.PathLength.
// The parser has limited the product of nested repetitions to 1,000, and the depth too.
func (t *treeSize) addNode(node *syntax.Regexp, copyCount int) (pathLength int) {
	t.nodeCount++
	operandCopyCount := copyCount
	switch node.Op {
	case syntax.OpLiteral:
		boundCount := 2
		if node.Flags&syntax.FoldCase != 0 {
			boundCount = 8
		}
		pathLength, t.firstRuneCount = len(node.Rune), t.firstRuneCount+boundCount
		t.copiedRuneCount += copyCount * pathLength * boundCount
	case syntax.OpCharClass, syntax.OpAnyChar, syntax.OpAnyCharNotNL:
		boundCount := max(len(node.Rune), 4)
		pathLength, t.firstRuneCount, t.classBytes = 1, t.firstRuneCount+boundCount, t.classBytes+cap(node.Rune)*runeBytes
		t.copiedRuneCount += copyCount * boundCount
	case syntax.OpConcat:
	case syntax.OpAlternate:
		t.branchCount += copyCount * (len(node.Sub) - 1)
	case syntax.OpCapture, syntax.OpStar:
		t.branchCount += copyCount * 2
	case syntax.OpRepeat:
		if operandCopyCount *= max(node.Min, node.Max, 1); node.Max == 0 {
			operandCopyCount = 0
		}
		t.branchCount += copyCount * (max(node.Max-node.Min, 0) + 2)
	default:
		t.branchCount += copyCount
	}
	t.characterCount += copyCount * pathLength
	for _, operand := range node.Sub {
		if length := t.addNode(operand, operandCopyCount); node.Op == syntax.OpConcat {
			pathLength += length
		} else {
			pathLength = max(pathLength, length)
		}
	}
	return pathLength
}

// Compile is regexp.Compile for an expression for which Parse has returned size. It omits a large one-pass program.
func Compile(expression string, size Size) (*regexp.Regexp, error) {
	if size.OnePassBytes > maxOnePassBytes {
		// Only a program whose first instruction is an anchor gets one. The prefix
		// fails only for an expression that is nested exactly as deep as the parser allows.
		if compiled, err := regexp.Compile("(?:)" + expression); err == nil {
			return compiled, nil
		}
	}
	return regexp.Compile(expression)
}
