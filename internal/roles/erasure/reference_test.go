package erasure

import (
	"testing"

	"github.com/torvik/tombline/client"
)

func TestReferenceLosesSubjectValues(t *testing.T) {
	var subjects []client.Subject
	for _, value := range []string{" r-1 ", "ada", "ada@example.com", "42", "1234567"} {
		subjects = append(subjects, client.Subject{Key: "user.id", Value: value})
	}
	for reference, expected := range map[string]string{
		"CASE-42 r-10 Canada":       "CASE-42 r-10 Canada",
		"r-1 r-1 r-1":               "[subject] [subject] [subject]",
		"mail from Ada@Example.com": "mail from [subject]",
		"CASE-7_1234567":            "CASE-7_[subject]",
	} {
		if actual := RedactReference(&client.ErasureRequest{Subjects: subjects, Reference: reference}); actual != expected {
			t.Errorf("RedactReference(%q) = %q, expected %q", reference, actual, expected)
		}
	}
}
