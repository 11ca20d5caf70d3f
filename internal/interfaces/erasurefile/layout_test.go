package erasurefile

import (
	"reflect"
	"strings"
	"testing"

	"github.com/torvik/tombline/client"
)

func expectRows(t *testing.T, options client.ErasureFileRequest, content, expected string) {
	t.Helper()
	options.Content = []byte(content)
	file, err := readFile(&options, newDefaultMatcher(t))
	if err != nil {
		if !strings.HasPrefix("error: "+err.Error(), expected) {
			t.Errorf("%q: error %q, expected %q", content, err, expected)
		}
	} else if actual := describeRows(file.rows); actual != expected {
		t.Errorf("%q: rows %q, expected %q", content, actual, expected)
	}
}

func TestRowsOutsideTheTableAreRefused(t *testing.T) {
	for content, expected := range map[string]string{
		// A second table.
		"reference,user.id\nA,481\n\nreference,device.id\nA,771\nReference,User ID\nB,482\n": "2 user.id=481 [A]; 4 refused; 5 refused; 7 user.id=482 [B]",
		"reference,user.id\nA,481\nuser.id,reference\n482,77\n":                              "2 user.id=481 [A]; 3 refused; 4 refused",
		"Case,user.id\nA,481\nTicket,Handset\nB,771\n":                                       "2 user.id=481 [A]; 3 refused; 4 refused",
		"user.id\n481\n\nHandsets\n771\n":                                                    "2 user.id=481; 4 refused; 5 refused",
		"user.id\n481\ndevice.id,reference\n771\n":                                           "2 user.id=481; 3 refused; 4 refused",
		"key,value\nuser.id,481\nuser.name,Ada\n\ndevice.id,d-1\n":                           "2 user.id=481; 3 user.name=Ada; 5 device.id=d-1",
		"user.id\n481\n\nN/A\n482\n":                                                         "2 user.id=481; 4 refused; 5 user.id=482",
		"key,value\nuser.id,481\n\nuser.name,Ada\n":                                          "2 user.id=481; 4 user.name=Ada",
		"user.id,user.name\n481,\n\n,Ada\n":                                                  "2 user.id=481; 4 user.name=Ada",
		"ref,user.id\nC-1,481\n\nC-2,ada\nC-3,member\nC-4,482\n":                             "2 user.id=481 [C-1]; 4 user.id=ada [C-2]; 5 refused; 6 user.id=482 [C-4]",
		"user.id\n481\ntrip.id\n771\n":                                                       "2 user.id=481; 3 refused; 4 refused",
		"user.id\nada\nVehicle ID\n771\n":                                                    "2 user.id=ada; 3 refused; 4 refused",
		"user.id\n481\nVehicles\n771\n":                                                      "2 user.id=481; 3 refused; 4 refused",
		"user.name\nada92\nBo\ncy\n":                                                         "2 user.name=ada92; 3 user.name=Bo; 4 user.name=cy",
		"ref,user.id\nA,481\nDrivers\nB,771\n":                                               "2 user.id=481 [A]; 3 refused; 4 refused",
		"ref,user.id\nC-1,481\nVehicles,\nC-2,771\n":                                         "2 user.id=481 [C-1]; 3 refused; 4 refused",
		"ref,user.id\nC-1,481\nC-2,\nC-3,482\n":                                              "2 user.id=481 [C-1]; 3 refused; 4 user.id=482 [C-3]",
		// A footer.
		"User ID\n48213008\n48213009\n3\n":                               "2 user.id=48213008; 3 user.id=48213009; 4 refused",
		"Sheet1\nUser ID\n48213008\n\n5\n":                               "3 user.id=48213008; 5 refused",
		"user.id\n48218\nuser.id\n48220\n4\n":                            "2 user.id=48218; 4 user.id=48220; 5 refused",
		"ref,user.id\nC-1,48214\nC-2,48215\nCells,6\n":                   "2 user.id=48214 [C-1]; 3 user.id=48215 [C-2]; 4 refused",
		"ref,user.id\nC-1,48214\nC-2,48215\n,6\n":                        "2 user.id=48214 [C-1]; 3 user.id=48215 [C-2]; 4 refused",
		"ref,user.id\nC-1,48214\nC-2,48215\nC-3,6\n":                     "2 user.id=48214 [C-1]; 3 user.id=48215 [C-2]; 4 user.id=6 [C-3]",
		"user.id,user.email\n48211,\n,a@x.org\n48213,\n2,\n":             "2 user.id=48211; 3 user.email=a@x.org; 4 user.id=48213; 5 refused",
		"ref,user.id\nC-1,48214\nC-2,\nC-3,48216\n,3\n":                  "2 user.id=48214 [C-1]; 3 refused; 4 user.id=48216 [C-3]; 5 refused",
		"user.id\n48218\n48219\nuser.id\n48220\n1\n":                     "2 user.id=48218; 3 user.id=48219; 5 user.id=48220; 6 refused",
		"user.id\n4821\n4822\n9643\n4823\n4824\n9647\n19290\n":           "2 user.id=4821; 3 user.id=4822; 4 refused; 5 user.id=4823; 6 user.id=4824; 7 refused; 8 refused",
		"user.id\n100\nuser.id\n200\n\n400\n600\n":                       "2 user.id=100; 4 user.id=200; 6 user.id=400; 7 refused",
		"ref,user.id\nC-1,7\nC-2,9\n,2\n":                                "2 user.id=7 [C-1]; 3 user.id=9 [C-2]; 4 refused",
		"Case,User ID\nA,48213008\nB,48213009\nTotal,2\n":                "2 user.id=48213008 [A]; 3 user.id=48213009 [B]; 4 refused",
		"Case,User ID\nA,48213008\nGrand Total:,48213008\n":              "2 user.id=48213008 [A]; 3 refused",
		"Case,User ID\nA,48213008\nB,48213009\nRazem,2\n":                "2 user.id=48213008 [A]; 3 user.id=48213009 [B]; 4 refused",
		"User ID\nr-1\nr-2\n2\n":                                         "2 user.id=r-1; 3 user.id=r-2; 4 refused",
		"User ID\n48213008\n48213009\n96426017\n":                        "2 user.id=48213008; 3 user.id=48213009; 4 refused",
		"User ID\n1\n1\n2\n3\n":                                          "2 user.id=1; 3 repeats 2; 4 user.id=2; 5 user.id=3",
		"reference,user.id,device.id\nA,481,\nB,1043,482,\n":             "2 user.id=481 [A]; 3 refused",
		"user.id\treference\n481\tA\t\t\n":                               "2 user.id=481 [A]",
		"reference,user.id\nA,481\n\",482\n\",483\n":                     "2 user.id=481 [A]; 3 refused",
		"9213007\nuser.id\n48213008\n":                                   "1 refused; 3 user.id=48213008",
		"usr_9f3a71c2\nk7Qp2Zx91Lm4\nuser.id\nusr_b2d04e19\n":            "1 refused; 2 refused; 4 user.id=usr_b2d04e19",
		"A,9213007\nreference,user.id\nB,48213008\n":                     "1 refused; 3 user.id=48213008 [B]",
		"ada\nuser.name\nbo\n":                                           "1 refused; 3 user.name=bo",
		"Sheet1\nExported,2027-01-08\nRows,1\nref,user.id\nA,48213008\n": "5 user.id=48213008 [A]",
	} {
		expectRows(t, client.ErasureFileRequest{}, content, expected)
	}
	for content, expected := range map[string]string{
		"user.id\tnote\n48213017\t\"delete me\n48213018\tby phone\n48213019\tnow\"\n": "2 refused",
		"user.id,note\n48213017,\"Called twice,\nthen wrote, on 12 May\"\n":           "2 user.id=48213017",
		"user.id,kind\n48213017,Total erasure\n48213018,Total erasure\n,Sum\n7,Sum\n": "2 user.id=48213017; 3 user.id=48213018; 4 refused; 5 refused",
	} {
		expectRows(t, client.ErasureFileRequest{IgnoreOtherColumns: true}, content, expected)
	}
	expectRows(t, client.ErasureFileRequest{Literal: true}, "user.id\n481\nname\ndevice.id\n771\n", "2 user.id=481; 3 user.id=name; 4 refused; 5 refused")
	expectRows(t, client.ErasureFileRequest{}, "{\"user.id\": 1}\n{\"user.id\": 2, \"contact\": \"a@x.org\"}\n", `error: line 2: the columns ["contact"]`)
}

func TestTitlesOfPastedListsAreRefused(t *testing.T) {
	pasted := client.ErasureFileRequest{DefaultKey: "user.id"}
	for _, title := range []string{"Column1", "Column 1", "Sheet1", "driver_uid", "Login", "riders.external_id"} {
		expectRows(t, pasted, title+"\nada\nbo\n", "1 refused; 2 user.id=ada; 3 user.id=bo")
	}
	expectRows(t, pasted, "Sheet1\nKunder\nNummer\nr-1\n", "1 refused; 2 refused; 3 refused; 4 user.id=r-1")
	expectRows(t, pasted, "r-1\ndevice.id\n771\n", "1 user.id=r-1; 2 refused; 3 refused")
}

func TestEqualSubjectsAreDuplicates(t *testing.T) {
	expectRows(t, client.ErasureFileRequest{Reference: "A"},
		"key,value\nemail,ada@x.org\nuser.email,Ada@X.org\nuser.id,7c9e6679-7425-40de-944b-e07fc1f90ae7\nuser.id,7C9E6679-7425-40DE-944B-E07FC1F90AE7\nuser.id,r-1\nuser.id,R-1\n",
		"2 email=ada@x.org [A]; 3 repeats 2; 4 user.id=7c9e6679-7425-40de-944b-e07fc1f90ae7 [A]; 5 repeats 4; 6 user.id=r-1 [A]; 7 user.id=R-1 [A]")
}

func TestDecoratedValuesAreRefused(t *testing.T) {
	for _, value := range []string{
		"{7C9E6679-7425-40DE-944B-E07FC1F90AE7}", "1.234.567.890", "1.234.123.200", "#48213007", "48213008_x000D_", `48213008\r`, "ada%40example.com",
		"urn:uuid:7c9e6679-7425-40de-944b-e07fc1f90ae7", "Jan-45", "04-Mar", "3/4/2027", "2027-01-08", "ID:48213007", "$48213007", "48213007?", "https://torvik.example/users/7",
	} {
		expectRows(t, client.ErasureFileRequest{}, "user.id\tref\nr-1\tA\n"+value+"\tA\n", "2 user.id=r-1 [A]; 3 refused")
		expectRows(t, client.ErasureFileRequest{Literal: true}, "user.id\tref\n"+value+"\tA\n", "2 user.id="+value+" [A]")
	}
	for _, value := range []string{"urn:rider:4821", "auth0|5f7c8ec7", "usr_9f3a71c2", "janne-45", "dGVzdA==", "1234-56-78", "10.1.2.3"} {
		expectRows(t, client.ErasureFileRequest{}, "user.id\tref\n"+value+"\tA\n", "2 user.id="+value+" [A]")
	}
}

func TestReferencesHoldNoValueOfAnotherRow(t *testing.T) {
	const content = "key,value,reference\ndevice.id,phone-7,DSAR-482130\nuser.id,482130,DSAR-482130\nuser.id,r-2,DSAR-48213007-2\nuser.id,r-3,CASE-482130\nuser.id,48213007,\n"
	expectRows(t, client.ErasureFileRequest{Limit: 4}, content,
		"2 device.id=phone-7 [DSAR-[subject]]; 3 user.id=482130 [DSAR-482130]; 4 user.id=r-2 [DSAR-[subject]-2]; 5 user.id=r-3 [CASE-482130]")
}

func TestSplitRowsRespectsBothLimits(t *testing.T) {
	for subjectCount, expectedBatchCount := range map[int]int{1: 2, 60: 2, 1000: 25} {
		rows := make([]acceptedRow, 2500)
		for index := range rows {
			rows[index].request.Subjects = make([]client.Subject, subjectCount)
		}
		batchCount, rowCount := 0, 0
		for batch := range splitRows(rows, 100_000) {
			if batchCount, rowCount = batchCount+1, rowCount+len(batch); len(batch) > filingBatchSize || len(batch)*subjectCount > 100_000 {
				t.Errorf("a batch has %d rows of %d subjects", len(batch), subjectCount)
			}
		}
		if batchCount != expectedBatchCount || rowCount != len(rows) {
			t.Errorf("%d subjects a row: %d batches with %d rows, expected %d with %d", subjectCount, batchCount, rowCount, expectedBatchCount, len(rows))
		}
	}
}

// The command files a page at a time, so a row must not depend on the page that selects it.
func FuzzPagesAgreeWithTheWholeFile(f *testing.F) {
	f.Add([]byte("key,value,ref\nemail,a@x.org,C-1\nuser.id,48213007,C-48213007\nuser.email,A@x.org,C-1\ndevice.id,d-1,C-48213007\n"))
	f.Add([]byte("r-1\nuser.id;ref\nr-2;\"\nr-3;\"\n\nuser.name;ref\nTotal;2\n"))
	matcher := newDefaultMatcher(f)
	f.Fuzz(func(t *testing.T, content []byte) {
		whole, err := readFile(&client.ErasureFileRequest{Content: content}, matcher)
		for offset := 0; err == nil && offset < min(len(whole.rows), 10); offset++ {
			page, err := readFile(&client.ErasureFileRequest{Content: content, Offset: offset, Limit: 1}, matcher)
			if err != nil {
				t.Fatal(err)
			}
			actual, expected := page.rows[0], whole.rows[offset]
			if (actual.err == nil) != (expected.err == nil) || actual.err == nil && !reflect.DeepEqual(actual, expected) {
				t.Errorf("row %d is %+v, expected %+v", offset, actual, expected)
			}
		}
	})
}
