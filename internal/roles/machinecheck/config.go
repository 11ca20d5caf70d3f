// Package machinecheck asks a command or URL of the operator whether the machine of a
// node is terminated and its disk destroyed. Only an unambiguous confirmation counts (I8).
package machinecheck

import (
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"path/filepath"
	"time"
)

// Config is the section machine_check of the configuration file. The check is off without Command and URL, because only
// the operator knows the infrastructure. It saves the wait for a person after the loss of a machine (journal/decisions/machine-check.md).
type Config struct {
	// Command is a program and its arguments. No shell interprets it.
	Command []string `yaml:"command"`
	URL     string   `yaml:"url"`
	// TokenFile holds a bearer token for URL. It is read for each request.
	TokenFile string `yaml:"token_file"`
	// Interval is the silence of a node before its first check, and the time between checks.
	Interval time.Duration `yaml:"interval"`
	// Timeout bounds one check.
	Timeout time.Duration `yaml:"timeout"`
}

// GetDefaults returns a Config that is off.
func GetDefaults() Config { return Config{Interval: 15 * time.Second, Timeout: 30 * time.Second} }

// IsEnabled reports whether c has a command or a URL.
func (c *Config) IsEnabled() bool { return len(c.Command) > 0 || c.URL != "" }

// Validate returns an error that names an invalid field. It omits the URL, which may hold a credential.
func (c *Config) Validate() error {
	switch {
	case c.Interval <= 0 || c.Timeout <= 0:
		return fmt.Errorf("interval is %s and timeout is %s, expected positive durations", c.Interval, c.Timeout)
	case len(c.Command) > 0 && c.URL != "":
		return errors.New("command and url are both set, expected one of them")
	case c.TokenFile != "" && c.URL == "":
		return errors.New("token_file is set without url")
	case len(c.Command) > 0 && !filepath.IsAbs(c.Command[0]):
		return fmt.Errorf("command[0] is %q, expected the absolute path of a program, with each argument as a further element", c.Command[0])
	case c.URL != "" && !isAuthenticURL(c.URL):
		return errors.New("url is invalid: expected https://HOST/PATH, or http:// with a loopback address")
	}
	return nil
}

// isAuthenticURL reports whether no other machine can answer in place of the server of rawURL.
func isAuthenticURL(rawURL string) bool {
	parsed, err := url.Parse(rawURL)
	if err != nil || parsed.Hostname() == "" {
		return false
	}
	address, _ := netip.ParseAddr(parsed.Hostname()) // The zero Addr is no loopback address.
	return parsed.Scheme == "https" || parsed.Scheme == "http" && (address.IsLoopback() || parsed.Hostname() == "localhost")
}

// DescribeSource returns the program or the host of a valid c, without the arguments and the path, which may hold a credential.
func (c *Config) DescribeSource() string {
	if len(c.Command) > 0 {
		return c.Command[0]
	}
	parsed, _ := url.Parse(c.URL)
	return parsed.Scheme + "://" + parsed.Host
}
