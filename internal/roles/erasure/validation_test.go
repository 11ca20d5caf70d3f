package erasure

import (
	"testing"

	"github.com/torvik/tombline/client"
)

func TestCheckValue(t *testing.T) {
	for isRefused, values := range map[bool][]string{
		true: {"null", "NULL", "(null)", "<nil>", "undefined", "None", "N/A", "#N/A", "#REF!", "anonymous", "anonymousUser", "guest", "[object Object]", "[REDACTED]",
			"-", "***", `""`, "0", "-1", "00000000-0000-0000-0000-000000000000", "${userId}", "%s", "Zo\ufffd", "\ufeffr-1",
			"Ada <ada@example.com>", "MAILTO:ada@example.com", "r-2; r-3", "r-2 and r-31", "17,18", "a@example.com b@example.com"},
		false: {"r-1", "007", "10", "-2", "nullah", "guest-17", "auth0|77", "Berg, Ada", "Åse Lind", "+47 912 34 567", "o'neil@example.com", "🙂"},
	} {
		for _, value := range values {
			if err := CheckValue(value); (err != nil) != isRefused {
				t.Errorf("CheckValue(%q) = %v, expected refused = %t", value, err, isRefused)
			}
		}
	}
}

func TestCheckReference(t *testing.T) {
	for isRefused, references := range map[bool][]string{
		true:  {"grace@example.com", "CASE-1 from <grace@example.com>", "r-2", "usr_9f3a71c2", "123e4567-e89b-12d3-a456-426614174000", "+47 912 34 567", "device.id=77"},
		false: {"", "CASE-1042", "1042", "R&D-1", "DSR-123e4567-e89b-12d3-a456-426614174000", "order-1", "user request 2027-01-07", "user.id=r-1", "mail from Ada@example.com"},
	} {
		for _, reference := range references {
			request := client.ErasureRequest{Reference: reference, Subjects: []client.Subject{{Key: "user.id", Value: "r-1"}, {Key: "user.email", Value: "ada@example.com"}}}
			if err := checkReference(&request); (err != nil) != isRefused {
				t.Errorf("checkReference(%q) = %v, expected refused = %t", reference, err, isRefused)
			}
		}
	}
}
