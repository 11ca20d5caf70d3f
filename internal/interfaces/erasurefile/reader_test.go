package erasurefile

import (
	"fmt"
	"strings"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func newDefaultMatcher(t testing.TB) *subject.Matcher {
	matcher, err := subject.NewMatcher([32]byte{}, subject.DefaultRules())
	require.NoError(t, err)
	return matcher
}

// describeRows returns each row as "LINE KEY=VALUE... [REFERENCE]", or "LINE refused".
func describeRows(rows []fileRow) string {
	var lines []string
	for _, row := range rows {
		line := fmt.Sprint(row.line)
		for _, item := range row.request.Subjects {
			line += " " + item.Key + "=" + item.Value
		}
		if row.request.Reference != "" {
			line += " [" + row.request.Reference + "]"
		}
		if row.samePersonLine != 0 {
			line += fmt.Sprint(" as ", row.samePersonLine)
		}
		if row.duplicateOfLine != 0 {
			line = fmt.Sprint(row.line, " repeats ", row.duplicateOfLine)
		}
		if row.err != nil {
			line = fmt.Sprint(row.line, " refused")
		}
		lines = append(lines, line)
	}
	return strings.Join(lines, "; ")
}

func TestReadFile(t *testing.T) {
	matcher, pasted := newDefaultMatcher(t), client.ErasureFileRequest{DefaultKey: "user.id"}
	for _, test := range []struct {
		name, content, expected string
		options                 client.ErasureFileRequest
	}{
		{name: "key columns", content: "reference,user.id,user.email\nA,007,a@x.org\n0042,12345678901234567890,\n",
			expected: "2 user.email=a@x.org user.id=007 [A]; 3 user.id=12345678901234567890 [0042]"},
		{name: "key and value", content: "Key,Value\nUser ID, r-1 \ndriver.id,\"a,b\"\nuser.id,\n", expected: "2 user.id=r-1; 3 driver.id=a,b; 4 refused"},
		{name: "spreadsheet export", content: "\ufeffsep=;\r\nRequests, May;;\r\n;;\r\nUser ID;Reference;\r\n\"=\"\"007\"\"\";A;\r\n;;\r\n'008;B;\r\n",
			expected: "5 user.id=007 [A]; 7 user.id=008 [B]"},
		{name: "one column with trailing semicolons", content: "user.id;\nr-1;\n", expected: "2 user.id=r-1"},
		{name: "UTF-16 with tabs", content: "\xff\xfe" + strings.Join(strings.Split("user.id\tdevice.id\r\td-1\r", ""), "\x00") + "\x00", expected: "2 device.id=d-1"},
		{name: "repeated header and column", content: "user.id,user.id\na,b\nuser.id,user.id\nc,\n", expected: "2 user.id=a user.id=b; 4 user.id=c"},
		{name: "field count", content: "user.id,reference\nr-1\n1,234,A\n", expected: "2 refused; 3 refused"},
		{name: "changed by a spreadsheet", content: "user.id;\n1.23E+15;\n1,23E+15;\n1e+06;\n1234.0;\n1,234,567;\n1.234.567;\nN/A;\n#REF!;\nr\u200b1;\n12e45;\n10.100.100.100;\n",
			expected: "2 refused; 3 refused; 4 refused; 5 refused; 6 refused; 7 refused; 8 refused; 9 refused; 10 refused; 11 user.id=12e45; 12 refused"},
		{name: "changed by a word processor", content: "key,value\nuser.id,r–1\nuser.id,４２\nuser.name,A\u00a0B\nTotal,3\nuser.name,Zoë O'Neil\n",
			expected: "2 refused; 3 refused; 4 refused; 5 refused; 6 user.name=Zoë O'Neil"},
		{name: "JSON array", content: `[{"user.id": "r-1"}]`, expected: "error: the file is a JSON array"},
		{name: "rounded", content: "user.id\n1234567890123450000\n42\n", expected: "2 refused; 3 user.id=42"},
		{name: "not rounded", content: "user.id\n12345678901234500\n12345678901234567\n", expected: "2 user.id=12345678901234500; 3 user.id=12345678901234567"},
		{name: "literal", content: "user.id\n1.23E+15\n'007\n", options: client.ErasureFileRequest{Literal: true}, expected: "2 user.id=1.23E+15; 3 user.id='007"},
		{name: "mapped columns", content: "Case,Rider,Notes,Date\nA,r-1,x,y\n", expected: "2 user.id=r-1 [A]",
			options: client.ErasureFileRequest{Columns: map[string]string{"case": "reference", "Rider": "user.id"}, IgnoreOtherColumns: true}},
		{name: "JSON Lines", content: `{"key": "user.id", "value": 12345678901234567891, "reference": 42}

{"subjects": [{"key": "userId", "value": "007"}, {"key": "device.id", "value": "d"}], "reference": "A"}
{"user.id": "a", "user.id": "b", "device.id": ["c", 4], "user.email": null}
{"user.id": 1.23e15}
{"user.id": "a", "reference": {}}
{"user.id": "a"`,
			expected: "1 user.id=12345678901234567891 [42]; 3 device.id=d userId=007 [A]; 4 device.id=4 device.id=c user.id=a user.id=b; 5 refused; 6 refused; 7 refused"},
		{name: "unknown column", content: "user.id,Contact\nr-1,a@x.org\n", expected: `error: line 1: the columns ["Contact"]`},
		{name: "value in the header", content: "user.id,r-1\n", expected: `error: line 1: the columns ["..."]`},
		{name: "several identifiers in a cell", content: "user.id\t\nr-2; r-3\nr-2,r-3\nr-2 r-3\nr-2/r-3\nr-2|r-3\nr-2 (old)\n\"r-2\nr-3\"\nauth0|77\n",
			expected: "2 refused; 3 refused; 4 refused; 5 refused; 6 refused; 7 refused; 8 refused; 10 user.id=auth0|77"},
		{name: "text around an address", content: "user.email\t\nAda <a@x.org>\nmailto:a@x.org\n<a@x.org>\na@x.org.\n'a@x.org'\na at x.org\nr-1\na+b@x.org\n",
			expected: "2 refused; 3 refused; 4 refused; 5 refused; 6 refused; 7 refused; 8 refused; 9 user.email=a+b@x.org"},
		{name: "names", content: "user.name\t\nBerg, Ada\nAda Berg; Bo Lind\nBo Lind Jr.\n**Cy** Dahl\n", expected: "2 user.name=Berg, Ada; 3 refused; 4 user.name=Bo Lind Jr.; 5 refused"},
		{name: "key in a value", content: "user.id\nuser_id=r-1\nUser ID\n", expected: "2 refused"},
		{name: "identifier above the header", content: "r-1\nuser.id\nr-2\n", expected: "1 refused; 3 user.id=r-2"},
		{name: "pasted with a header and a duplicate", content: "User ID\tCase\nr-1\tCASE-1\nr-1\tCASE-1\n", options: pasted, expected: "2 user.id=r-1 [CASE-1]; 3 repeats 2"},
		{name: "pasted with a title", content: "\nRider ID\r\n48213007\r\nRider ID\r\n48213008\r\n", options: pasted, expected: "3 user.id=48213007; 5 user.id=48213008"},
		{name: "pasted with titles", content: "Case no.;Passenger's IDs\nC-1;r-1\n", options: pasted, expected: "2 user.id=r-1 [C-1]"},
		{name: "pasted with a one-word title", content: "Riders\tCase\nr-1\tC-1\n", options: pasted, expected: "2 user.id=r-1 [C-1]"},
		{name: "pasted with a title beside a key", content: "Rider ID,Email\nr-1,a@x.org\n", options: pasted, expected: "2 email=a@x.org user.id=r-1"},
		{name: "pasted addresses with a title", content: "Rider e-mail address\na@x.org\n", options: client.ErasureFileRequest{DefaultKey: "user.email"}, expected: "2 user.email=a@x.org"},
		{name: "pasted with rows above the title", content: "sep=;\nRequests of May;\nRider ID;Case\nr-1;C-1\n", options: pasted, expected: "4 user.id=r-1 [C-1]"},
		{name: "title below that of another party", content: "Drivers\nID\n48213007\n", options: pasted, expected: "1 refused; 2 refused; 3 user.id=48213007"},
		{name: "title of another party", content: "Driver ID\n48213007\n", options: pasted, expected: "1 refused; 2 user.id=48213007"},
		{name: "title of another key", content: "Rider ID\nd-1\n", options: client.ErasureFileRequest{DefaultKey: "device.id"}, expected: "1 refused; 2 device.id=d-1"},
		{name: "row numbers beside a key", content: "ID,Email\n1,a@x.org\n", options: pasted, expected: `error: line 1: the columns ["ID"]`},
		{name: "title beside its key", content: "Customer ID,User ID\n1,r-1\n", options: pasted, expected: `error: line 1: the columns ["Customer ID"]`},
		{name: "title without a key", content: "Rider ID\nr-1\n", expected: `error: found no header row with a subject key: if the column "Rider ID" holds values of user.id, pass --key user.id`},
		{name: "one person under two references", content: "r-1\tCASE-1\nr-2\tCASE-1\nr-1\tCASE-2\n", options: pasted,
			expected: "1 user.id=r-1 [CASE-1]; 2 user.id=r-2 [CASE-1]; 3 user.id=r-1 [CASE-2] as 1"},
		{name: "people who share a device", content: "user.id,device.id,user.email\nr-1,d-1,a@x.org\nr-2,d-1,\nr-1,d-2,\n,,A@x.org\n",
			expected: "2 device.id=d-1 user.email=a@x.org user.id=r-1; 3 device.id=d-1 user.id=r-2; 4 device.id=d-2 user.id=r-1 as 2; 5 user.email=A@x.org as 2"},
		{name: "pasted with an unknown header", content: "Kunde\nr-1\n", options: pasted, expected: "1 refused; 2 user.id=r-1"},
		{name: "pasted with a late header", content: "r-1\nuser.id\nr-2\t7\n", options: pasted, expected: "1 user.id=r-1; 3 user.id=r-2 [7]"},
		{name: "pasted mistakes", content: "r-1,CASE-1\nCASE-2\t77\nZD-3\t78\nN/A\nx-4\tx-5\nr-6\tGrace Hopper\n\tCASE-7\n", options: pasted,
			expected: "1 refused; 2 refused; 3 refused; 4 refused; 5 refused; 6 refused; 7 refused"},
		{name: "no header", content: "r-1\nr-2\n", expected: "error: found no header row"},
		{name: "no rows", content: "user.id\n", expected: "error: the file has no rows"},
		{name: "open quote", content: "user.id\nr-1\n\"r-2\nr-3\n", expected: "error: record on line 3"},
		{name: "Windows-1252", content: "user.name\nAda\nZo\xeb\n", expected: "error: line 3 is not UTF-8"},
	} {
		test.options.Content = []byte(test.content)
		file, err := readFile(&test.options, matcher)
		if err != nil {
			if !strings.HasPrefix("error: "+err.Error(), test.expected) {
				t.Errorf("%s: error %q, expected %q", test.name, err, test.expected)
			}
		} else if actual := describeRows(file.rows); actual != test.expected {
			t.Errorf("%s: rows %q, expected %q", test.name, actual, test.expected)
		}
	}
}

func FuzzReadFile(f *testing.F) {
	f.Add([]byte("title\nuser.id;reference\n007;A\n"))
	f.Add([]byte(`{"subjects": [{"key": "user.id", "value": 1}], "device.id": ["d"]}`))
	matcher := newDefaultMatcher(f)
	f.Fuzz(func(t *testing.T, content []byte) {
		for _, defaultKey := range []string{"", "user.id"} {
			file, err := readFile(&client.ErasureFileRequest{Content: content, DefaultKey: defaultKey}, matcher)
			if err != nil {
				continue
			}
			for _, row := range file.rows {
				if row.err == nil && len(row.request.Subjects) == 0 {
					t.Errorf("line %d is accepted without a subject", row.line)
				}
			}
		}
	})
}

func TestOffsetAndLimitSelectRows(t *testing.T) {
	file, err := readFile(&client.ErasureFileRequest{Content: []byte("user.id\nr-1\nr-2\nr-1\nr-3\n"), Offset: 1, Limit: 2}, newDefaultMatcher(t))
	require.NoError(t, err)
	if actual, expected := describeRows(file.rows), "3 user.id=r-2; 4 repeats 2"; actual != expected || file.rowCount != 4 {
		t.Errorf("rows %q of %d, expected %q of 4", actual, file.rowCount, expected)
	}
}
