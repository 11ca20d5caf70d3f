package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func loadText(t *testing.T, text string) (Config, error) {
	path := filepath.Join(t.TempDir(), "config.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(path)
}

func TestLoadOverridesOnlyGivenFields(t *testing.T) {
	for _, text := range []string{"retention: 1h\nspill_quota: 2 MiB\n", "---\nretention: 1h\nspill_quota: 2 MiB\n---\n# end\n", `{"retention": "1h", "spill_quota": 2097152}`} {
		config, err := loadText(t, text)
		if err != nil || config.Retention != time.Hour || config.SpillQuota != 2<<20 || config.CutInterval != Default().CutInterval {
			t.Errorf("Load(%q) = %+v, %v", text, config, err)
		}
	}
	if config, err := loadText(t, "# no field\n"); err != nil || config.Retention != Default().Retention {
		t.Errorf("Load() of an empty file = %+v, %v, expected the defaults", config, err)
	}
}

func TestLoadNamesCauseOfError(t *testing.T) {
	for text, expectedCause := range map[string]string{
		"matching: {keys: [{key: traceId}]}":                           "keys[0].key is the name of a record field",
		"matching: {keys: [{key: user.id, aliases: [host.name]}]}":     "keys[0].aliases[0] identifies no single person",
		"---\nretention: 1h\n---\npartitions: 3":                       "several YAML documents",
		"---\n---\n---\nretention: 1h":                                 "several YAML documents",
		`{"retention": "1h"} {"partitions": 3}`:                        "document start",
		"machine_check: {command: check.sh --all}":                     "cannot unmarshal",
		"machine_check: {command: [check.sh]}":                         "machine_check: command[0]",
		"machine_check: {command: [/check], url: 'https://a.example'}": "both set",
		"machine_check: {url: 'http://a.example/check'}":               "url is invalid",
		"machine_check: {url: 'a.example/check'}":                      "url is invalid",
		"machine_check: {token_file: /token}":                          "without url",
		"machine_check: {url: 'https://a.example', timeout: 0s}":       "timeout is 0s",
		"retension: 1h":                 "retension",
		"retention: 30":                 "time.Duration",
		"retention: 0s":                 "retention is 0s",
		"cut_interval: 1m":              "cut_interval is 1m0s",
		"spill_quota: large":            `size "large"`,
		"matching: {keys: [{key: ''}]}": "matching",
	} {
		if _, err := loadText(t, text); err == nil || !strings.Contains(err.Error(), expectedCause) {
			t.Errorf("Load(%q) = %v, expected an error with %q", text, err, expectedCause)
		}
	}
}

func TestLoadAcceptsEveryJSONEscape(t *testing.T) {
	for encoded, expected := range map[string]string{`\/riders\/`: "/riders/", `rider \ud83d\ude95`: "rider \U0001f695", `\\/ \u003c`: `\/ <`} {
		for _, prefix := range []string{"", "\ufeff"} {
			config, err := loadText(t, prefix+"{\n\t\"spill_quota\"\n: 9007199254740992,"+`"matching":{"markers":[{"key":"user.id","kind":"after","text":"`+encoded+`"}]}}`)
			if err != nil || config.Matching.Markers[0].Text != expected || config.SpillQuota != 1<<53 {
				t.Errorf("Load() with the text %s = %+v, %v, expected %q", encoded, config, err, expected)
			}
		}
	}
}

func TestLoadRefusesInvisibleCharactersInRules(t *testing.T) {
	for rules, expectedCause := range map[string]string{
		"markers: [{key: user.id, kind: after, text: paid\u00a0by}]": "U+00A0",
		"keys: [{key: \u200brider.id}]":                              "U+200B",
		"keys: [{key: user.id, aliases: [rider\u00adid]}]":           "U+00AD",
	} {
		if _, err := loadText(t, "matching: {"+rules+"}"); err == nil || !strings.Contains(err.Error(), expectedCause) {
			t.Errorf("Load(%q) = %v, expected an error with %s", rules, err, expectedCause)
		}
	}
}

func TestLoadLeavesADefaultAliasOfAnotherKeyToTheLedger(t *testing.T) {
	config, err := loadText(t, "matching: {keys: [{key: rider.email, aliases: [email]}]}")
	if err != nil || config.CheckMatchingOfNewCluster() == nil {
		t.Errorf("Load() = %+v, %v, expected rules that only a new cluster refuses", config, err)
	}
}
