package erasurefile

import (
	"errors"
	"strings"
	"testing"

	"github.com/torvik/tombline/client"
)

func TestFileWithTooManyFieldsIsRefused(t *testing.T) {
	const excessCount, columnCount = 2 * maxRowSeparatorCount, 1000
	matcher := newDefaultMatcher(t)
	for name, test := range map[string]struct {
		content  string
		expected error
	}{
		"widest row":    {"user.id\nusr_1" + strings.Repeat(",", maxRowSeparatorCount-1) + "\nusr_2" + strings.Repeat(",", maxRowSeparatorCount-1), nil},
		"empty lines":   {"user.id\nusr_1" + strings.Repeat("\n", excessCount) + "usr_2", nil},
		"row":           {"user.id\nusr_1" + strings.Repeat(",", excessCount), errTooManySeparators},
		"header":        {"user.id" + strings.Repeat(";", excessCount) + "\nusr_1", errTooManySeparators},
		"quoted lines":  {"user.id\nusr_1" + strings.Repeat(",\"\n\"", excessCount), errTooManySeparators},
		"JSON array":    {`{"user.id":[` + strings.Repeat("1,", excessCount) + "1]}", errTooManySeparators},
		"many subjects": {strings.Repeat("user.id,", columnCount) + strings.Repeat("\n"+strings.Repeat("1,", columnCount), maxFileSubjectCount/columnCount+1), errTooManySubjects},
	} {
		if _, err := newFileReader(&client.ErasureFileRequest{Content: []byte(test.content)}, matcher).readRows(); !errors.Is(err, test.expected) {
			t.Errorf("%s: error %v, expected %v", name, err, test.expected)
		}
	}
}
