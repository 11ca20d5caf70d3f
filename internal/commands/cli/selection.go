package cli

import (
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/torvik/tombline/client"
)

// filterSyntax is the part of the help of a command that takes filters.
const filterSyntax = `Filters are ANDed. Quote those with characters that the shell interprets.

  KEY=VALUE   KEY!=VALUE    equal, not equal; also == and <>
  KEY<VALUE   KEY>=VALUE    also <= and >; numbers are compared as numbers
  KEY~TEXT    KEY!~TEXT     contains, does not contain
  KEY=~REGEX  KEY!=~REGEX   matches, does not match (RE2, not anchored)
  KEY         !KEY          exists, does not exist

Spaces around an operator are ignored, except after the ~ of KEY~ and KEY=~. Use
'KEY = VALUE' for a value that starts with one of = ~ < >.

KEY is a field (trace_id, span_id, name, kind, status, duration_ms, severity,
body), an attribute or a path such as events.name. Equality on a subject
key, such as user.id, selects the records that name that subject anywhere.`

// filterOperators lists each operator before any that is a prefix of it.
var filterOperators = [...]struct{ symbol, op string }{
	{"==", "eq"}, {"!==", "ne"}, {"<>", "ne"},
	{"!=~", "not_regex"}, {"=~", "regex"}, {"!=", "ne"}, {"!~", "not_contains"}, {"<=", "le"}, {">=", "ge"},
	{"=", "eq"}, {"<", "lt"}, {">", "gt"}, {"~", "contains"},
}

// ambiguousOperator matches what is more likely a mistyped operator than the start of a value.
var ambiguousOperator = regexp.MustCompile(`^(===|=[<>] *[-+.]?\d)`)

// parseFilter parses one filter of filterSyntax. The value stays a string, so
// leading zeros and long numbers stay as typed.
func parseFilter(text string) (client.Filter, bool) {
	const operatorCharacters = "=!<>~"
	index := strings.IndexAny(text, operatorCharacters)
	if index < 0 {
		return client.Filter{Key: text, Op: "exists"}, text != ""
	}
	if key, isNegated := strings.CutPrefix(text, "!"); isNegated {
		key = strings.TrimSpace(key)
		return client.Filter{Key: key, Op: "not_exists"}, key != "" && !strings.ContainsAny(key, operatorCharacters)
	}
	for _, operator := range filterOperators {
		if value, found := strings.CutPrefix(text[index:], operator.symbol); found {
			if strings.HasSuffix(text[:index], " ") || !strings.Contains(operator.symbol, "~") {
				value = strings.TrimLeft(value, " ")
			}
			key := strings.TrimSpace(text[:index])
			return client.Filter{Key: key, Op: operator.op, Value: value}, key != "" && !ambiguousOperator.MatchString(text[index:])
		}
	}
	return client.Filter{}, false
}

// A period that has only a start ends clockSkewTolerance after now, so that the records of a wrong clock do not fill its first page.
const clockSkewTolerance = time.Minute

// selectionOptions holds the flags that select records.
type selectionOptions struct{ signal, since, until string }

var signalNames = []string{"traces", "logs", "metrics"}

func addSelectionFlags(command *cobra.Command) *selectionOptions {
	options := &selectionOptions{}
	flags := command.Flags()
	flags.StringVarP(&options.signal, "signal", "s", "traces", "traces, logs or metrics")
	flags.StringVar(&options.since, "since", "", "earliest event time: an age such as 15m or 7d, a UTC date and time, or RFC 3339 (default unbounded)")
	flags.StringVar(&options.until, "until", "", "end of the event times, exclusive, in the forms of --since (default: a minute from now with --since, else unbounded)")
	completeFlag(command, "signal", signalNames...)
	command.ValidArgsFunction = cobra.NoFileCompletions
	return options
}

// parse returns the selection of the flags and of arguments, which are filters.
func (o *selectionOptions) parse(arguments []string) (selection client.Selection, err error) {
	now := time.Now()
	selection.Signal = o.signal
	if selection.Start, err = parseTime(o.since, now); err != nil {
		return selection, err
	}
	if selection.End, err = parseTime(o.until, now); err != nil {
		return selection, err
	}
	if !selection.Start.IsZero() && selection.End.IsZero() && !selection.Start.After(now) {
		selection.End = now.Add(clockSkewTolerance).Truncate(time.Second)
	}
	for index, argument := range arguments {
		for _, signal := range signalNames {
			if argument == signal {
				return selection, newUsageError("%q is a signal, not a filter: use --signal %s", signal, signal)
			}
		}
		filter, ok := parseFilter(argument)
		if !ok {
			return selection, newUsageError("filter %d is invalid: expected KEY=VALUE or another form that --help lists", index+1)
		}
		selection.Filters = append(selection.Filters, filter)
	}
	return selection, nil
}
