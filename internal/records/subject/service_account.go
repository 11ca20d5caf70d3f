package subject

import (
	"bytes"
	"slices"
)

// This file recognizes the accounts and addresses of software and teams.

var (
	// principalPrefixes and principalSuffixes are the first and the last word of such a value.
	principalPrefixes = wordSet{"service", "serviceaccount", "svc", "system", "spiffe", "arn:aws", "noreply", "no-reply", "no_reply", "donotreply", "do-not-reply"}
	principalSuffixes = wordSet{"service", "svc", "clients", "gserviceaccount.com"}
	// operatorWords directly precede the subject key of such a value, as in team.email.
	operatorWords = wordSet{"team", "oncall", "maintainer", "service", "db", "database", "datasource", "smtp"}
)

// isServicePrincipal reports whether value is the name of a service in Keycloak, Kubernetes, SPIFFE, Auth0 or a cloud, or a sender of automatic mail.
func isServicePrincipal(value []byte) bool {
	// A word of three letters also occurs in random IDs, by chance or as the prefix of a tenant.
	const shortWord = "svc"
	if restBytes := len(value) - len(shortWord) - 1; restBytes > 0 &&
		(hasFoldedPrefixAt(value, 0, shortWord) && isGeneratedID(value[len(shortWord)+1:]) || hasFoldedPrefixAt(value, restBytes+1, shortWord) && isGeneratedID(value[:restBytes])) {
		return false
	}
	if isLetter(getByte(value, 1)) {
		for _, prefix := range principalPrefixes {
			// Before a dot the word may be a person's initials.
			if next := getByte(value, len(prefix)); hasFoldedPrefixAt(value, 0, prefix) && !isAlphanumeric(next) && next != '.' {
				return true
			}
		}
	}
	return isLetter(value[len(value)-1]) && principalSuffixes.containsLastWord(value)
}

// mayBeOperatorAccount reports whether a value of source with valueRank is an address or a name that may belong to
// those who run the service. In a resource or a scope, any does whose attribute does not say that it is a person's.
func (s *scanner) mayBeOperatorAccount(source *pattern, valueRank rank) bool {
	isInherited := s.tokenRank == rankInheritedToken
	if source.digesters[0].isClusteringKey || len(s.keyPrefix) == 0 && !isInherited {
		return false
	}
	switch prefix := bytes.TrimRight(s.keyPrefix, "._-"); {
	case personNouns.containsLastWord(prefix):
		return false
	case operatorWords.containsLastWord(prefix), isInherited && (valueRank == rankInText || len(prefix) > 0 && string(prefix) != "app"):
		return s.matcher.keyGroups.GetGroup(s.matcher.keyIDs[source.digesters[0].keyIndex].identity).AccountKeys != 0
	}
	return false
}

// These are the spellings of the connection strings of ADO.NET, ODBC and JDBC.
var (
	databaseFields = wordSet{"database", "databasename", "initial catalog", "data source", "dsn"}
	serverFields   = wordSet{"server", "host"}
	passwordFields = wordSet{"password", "pwd"}
	loginFields    = wordSet{"user id", "user name", "username", "userid"}
)

// isDatabaseLogin reports whether the key in [start, end) is a field of a connection string, as in "Database=trips;User ID=trips01".
func isDatabaseLogin(text []byte, start, end int) bool {
	const maxDistanceBytes = 256
	window := text[max(start-maxDistanceBytes, 0):min(end+maxDistanceBytes, len(text))]
	if text[end] != '=' || !loginFields.contains(text[start:end]) || bytes.IndexByte(window, ';') < 0 {
		return false
	}
	// Applications also log riders under userId, so a distinctive value of that spelling is no login.
	if value := bytes.TrimLeft(text[end+1:min(end+maxDistanceBytes, len(text))], `"'`); !isLetter(getByte(value, 0)) ||
		end-start == len("userid") && isDistinctive(value[:skipName(value, 0)], new([]span)) {
		return false
	}
	if before := bytes.TrimSuffix(text[:start], []byte(" ")); getByte(before, len(before)-1) != ';' && getByte(text, skipName(text, end+1)) != ';' {
		return false
	}
	names := bytes.Split(window, []byte("="))
	hasField := func(fields wordSet) bool { return slices.ContainsFunc(names[:len(names)-1], fields.containsLastWord) }
	return hasField(databaseFields) || hasField(serverFields) && hasField(passwordFields)
}

// isActorPath reports whether the path element at offset follows the root of the actors of Akka or Pekko, as in akka://torvik/user/.
func isActorPath(text []byte, offset int) bool {
	before, isRoot := bytes.CutSuffix(text[max(offset-MaxPatternBytes, 0):offset], []byte("/user/"))
	scheme, hasAuthority := bytes.CutSuffix(before[:bytes.LastIndexByte(before, '/')+1], []byte("://"))
	scheme, _, _ = bytes.Cut(scheme[findKeyStart(scheme, len(scheme)):], []byte("."))
	return isRoot && hasAuthority && wordSet{"akka", "pekko"}.contains(scheme)
}
