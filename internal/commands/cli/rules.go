package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/records/subject"
)

const rulesExample = `  tombline rules list
  tombline rules add --key trip.rider --alias user.id=rider_id --after user.id=/riders/`

func newRulesCommand() *cobra.Command {
	command := newGroupCommand("rules", "Show and extend the rules that find a person in a record", rulesExample)
	options := addClientFlags(command)
	command.AddCommand(&cobra.Command{
		Use: "list", Short: "Show the subject keys with their aliases and markers", Example: rulesExample, Args: cobra.NoArgs,
		RunE: options.withClient(func(command *cobra.Command, apiClient *client.Client, _ []string) error {
			rules, err := apiClient.GetRules(command.Context())
			if err != nil {
				return err
			}
			return printRules(command, options, rules)
		}),
	}, newRulesAddCommand(options))
	return command
}

// ruleFlags holds the flags of "rules add". Those in pairs are KEY=TEXT.
type ruleFlags struct {
	keys, exemptKeys, otherPartyKeys                  []string
	aliasPairs, patternPairs, afterPairs, prefixPairs []string
}

func (f *ruleFlags) parse() (client.Rules, error) {
	rules := client.Rules{ExemptKeys: f.exemptKeys, OtherPartyKeys: f.otherPartyKeys}
	for _, key := range f.keys {
		rules.Keys = append(rules.Keys, client.KeyRule{Key: key})
	}
	for _, flag := range []struct {
		name  string
		pairs []string
	}{{"alias", f.aliasPairs}, {"value-pattern", f.patternPairs}, {string(subject.MarkerAfter), f.afterPairs}, {string(subject.MarkerPrefix), f.prefixPairs}} {
		for _, pair := range flag.pairs {
			key, text, _ := strings.Cut(pair, "=")
			switch {
			case key == "" || text == "":
				return rules, newUsageError("--%s %q is not KEY=TEXT", flag.name, pair)
			case flag.name == "alias":
				rules.Keys = append(rules.Keys, client.KeyRule{Key: key, Aliases: []string{text}})
			case flag.name == "value-pattern":
				rules.Keys = append(rules.Keys, client.KeyRule{Key: key, ValuePattern: text})
			default:
				rules.Markers = append(rules.Markers, client.Marker{Key: key, Kind: subject.MarkerKind(flag.name), Text: text})
			}
		}
	}
	return rules, nil
}

func newRulesAddCommand(options *clientOptions) *cobra.Command {
	var flags ruleFlags
	command := &cobra.Command{
		Use:   "add",
		Short: "Add subject keys, aliases and markers, permanently; needs the scope admin",
		Long: `Add subject keys, aliases and markers. Nothing can be removed again. Every flag is repeatable.

All stored data is then scanned against all erasures under the new rules.`,
		Example: rulesExample,
		Args:    cobra.NoArgs,
		RunE: options.withClient(func(command *cobra.Command, apiClient *client.Client, _ []string) error {
			addition, err := flags.parse()
			if err != nil {
				return err
			}
			rules, err := apiClient.AddRules(command.Context(), addition)
			if err != nil {
				return err
			}
			return printRules(command, options, rules)
		}),
	}
	flagSet := command.Flags()
	flagSet.StringArrayVar(&flags.keys, "key", nil, "a new subject key")
	flagSet.StringArrayVar(&flags.aliasPairs, "alias", nil, "KEY=ALIAS: another name of a subject key")
	flagSet.StringArrayVar(&flags.patternPairs, "value-pattern", nil, "KEY=REGEXP: the form of every ID of KEY; other values are nobody, and cannot be erased")
	flagSet.StringArrayVar(&flags.afterPairs, "after", nil, "KEY=TEXT: a value of KEY follows TEXT, as in /riders/r-1")
	flagSet.StringArrayVar(&flags.prefixPairs, "prefix", nil, "KEY=TEXT: a token that starts with TEXT is a value of KEY")
	flagSet.StringArrayVar(&flags.exemptKeys, "exempt-key", nil, "an attribute key in whose values later erasures match no value without its key")
	flagSet.StringArrayVar(&flags.otherPartyKeys, "other-party-key", nil, "a subject key, such as driver.id, whose records are not erased through their trace")
	command.MarkFlagsOneRequired("key", "alias", "value-pattern", "after", "prefix", "exempt-key", "other-party-key")
	return command
}

func printRules(command *cobra.Command, options *clientOptions, rules *client.RuleSet) error {
	output := command.OutOrStdout()
	if options.json {
		return printJSON(output, rules)
	}
	rows := newTable(output, "KEY", "ALIASES", "MARKERS", "OTHER PARTY")
	for _, rule := range rules.Keys {
		var markers []string
		for _, marker := range rules.Markers {
			if marker.Key == rule.Key || slices.Contains(rule.Aliases, marker.Key) {
				markers = append(markers, fmt.Sprintf("%s %q", marker.Kind, marker.Text))
			}
		}
		rows.addRow(rule.Key, strings.Join(rule.Aliases, ", "), strings.Join(markers, ", "), slices.Contains(rules.OtherPartyKeys, rule.Key))
	}
	err := rows.flush()
	for _, rule := range rules.Keys {
		if rule.ValuePattern != "" {
			fmt.Fprintf(output, "\nValue pattern of %s: %s\n", rule.Key, rule.ValuePattern)
		}
	}
	if len(rules.ExemptKeys) > 0 {
		fmt.Fprintf(output, "\nExempt keys: %s\n", strings.Join(rules.ExemptKeys, ", "))
	}
	fmt.Fprintf(output, "\nVersion %d. Stored data is scrubbed under version %d.\n", rules.Version, rules.BackfilledVersion)
	return err
}
