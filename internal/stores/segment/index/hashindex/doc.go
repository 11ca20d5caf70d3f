// Package hashindex implements the subject, trace and link indexes of a segment, which map a fingerprint to
// the pages that have it. Builder and Writer create one, FindPages searches it, and UpdateSubjectIndex plans
// its part of a patch. shifted_tokens.go detects a wrong index that release 0.2.0 could write.
package hashindex
