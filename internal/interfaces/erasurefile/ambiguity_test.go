package erasurefile

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestIdentifiersOfAnyKindAboveTheHeaderAreRefused(t *testing.T) {
	for above, expected := range map[string]string{
		"Rider ID\nr-1000050\nr-1000051\n":           "2 refused; 3 refused; ",
		"Case,Rider ID\nCASE-1,48213007\n":           "2 refused; ",
		"Case;Rider ID\nCASE-1;48213007\n":           "2 refused; ",
		"Sak,Navn,Kunde\nA,Ada Berg,481\n":           "2 refused; ",
		"Rider ID\nada\n2027\n":                      "2 refused; 3 refused; ",
		"Kunde\n=\"00731\"\n":                        "2 refused; ",
		"Kunde,Notat\n48213007,said \"now\"\n":       "2 refused; ",
		"Riders\nExported,2027-01-08\nRows:,1\n":     "",
		"Erasure requests Q1\nJanuary 8, 2027\n":     "",
		"Sheet1\nCASE-1042\nsep=,\nPage 1 of 2\n,\n": "",
	} {
		expectRows(t, client.ErasureFileRequest{}, above+"Email\na@x.org\n", fmt.Sprint(expected, strings.Count(above, "\n")+2, " email=a@x.org"))
	}
}

func TestRowsBetweenDittoMarksAreRefused(t *testing.T) {
	for _, content := range []string{
		"user.id,email,note\n77120034,,\"\n,bo@x.org,\"\n",
		"user.id,email,note\n,bo@x.org,\"\n481,,\"\n",
		"user.id,note,email\n77120034,\",\n,\",bo@x.org\n",
		"user.id,user.name,note\n77120034,,\"\n,Bo Lind,\"\n",
		"note,user.id\n\",r-1\n\",bo\n",
		"name,note,user.id\n\"Berg, Ada\",\",481\nBo,\",r-1\n",
	} {
		expectRows(t, client.ErasureFileRequest{IgnoreOtherColumns: true}, content, "2 refused")
	}
	expectRows(t, client.ErasureFileRequest{IgnoreOtherColumns: true}, "user.id,note\nr-1,\"Erase me.\nThanks,\nAda\nada@x.org\"\n", "2 user.id=r-1")
}

func TestSectionTitlesWithDigitsStartAnotherTable(t *testing.T) {
	for _, title := range []string{"Drivers (week 2)", "drivers 2027", "2027 drivers", "Sjåfører per 08.01.2027", "Drivers Q1"} {
		expectRows(t, client.ErasureFileRequest{}, "User ID\n48213007\n"+title+"\n59990020\n", "2 user.id=48213007; 3 refused; 4 refused")
		expectRows(t, client.ErasureFileRequest{}, "ref,User ID\nC-1,48213007\n"+title+",\nC-2,59990020\n", "2 user.id=48213007 [C-1]; 3 refused; 4 refused")
		expectRows(t, client.ErasureFileRequest{}, "ref,User ID\nC-1,48213007\nSak,"+title+"\nC-2,59990020\n", "2 user.id=48213007 [C-1]; 3 refused; 4 refused")
		expectRows(t, client.ErasureFileRequest{DefaultKey: "user.id"}, "48213007\n"+title+"\n59990020\n", "1 user.id=48213007; 2 refused; 3 refused")
	}
	for _, title := range []string{"Drivers (week 2)", "Drivers_W2", "Drivers(2)", "Drivers of depot 40012"} {
		expectRows(t, client.ErasureFileRequest{}, "User ID\n48213007\n\n"+title+"\n59990020\n", "2 user.id=48213007; 4 refused; 5 refused")
	}
	for _, value := range []string{"48213008 (old)", "rider 48213008", "1.23E+15"} {
		expectRows(t, client.ErasureFileRequest{}, "User ID\n48213007\n"+value+"\n59990020\n", "2 user.id=48213007; 3 refused; 4 user.id=59990020")
	}
	expectRows(t, client.ErasureFileRequest{}, "User ID\nRider-1\n\nRider-2\n", "2 user.id=Rider-1; 4 user.id=Rider-2")
	expectRows(t, client.ErasureFileRequest{}, "ref,User ID\nC-1,r-1\nCase 2,\nC-3,r-3\n", "2 user.id=r-1 [C-1]; 3 refused; 4 user.id=r-3 [C-3]")
}

func TestRoundedNumbersAreRefusedByKey(t *testing.T) {
	for content, expected := range map[string]string{
		"user.id\n482130071234567000\n":                               "2 refused",
		"user.id\n4821300712345670\n":                                 "2 refused",
		"user.id,device.id\n482130071234567000,3569380356438091\n":    "2 refused",
		"user.id\n'482130071234567891\n482130071235567000\n":          "2 user.id=482130071234567891; 3 user.id=482130071235567000",
		"user.id\n'4821300712345678911\n4821300712355670000\n":        "2 user.id=4821300712345678911; 3 refused",
		"user.id\n4821300712345670\n4821300712345671\n":               "2 user.id=4821300712345670; 3 user.id=4821300712345671",
		"user.id\n482130071234567900\n482130071235567900\n":           "2 refused; 3 refused",
		"user.id,device.id\n482130071234567891,356938035643809\nr-1,": "2 device.id=356938035643809 user.id=482130071234567891; 3 user.id=r-1",
	} {
		expectRows(t, client.ErasureFileRequest{}, content, expected)
	}
	expectRows(t, client.ErasureFileRequest{Literal: true}, "user.id\n482130071234567000\n", "2 user.id=482130071234567000")
}

func TestExactLongNumbersAreNotTakenForRounded(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, minimum := range []uint64{1e15, 1e16, 1e17, 1e18} {
		content := []byte("user.id\n")
		for range 2000 {
			content = fmt.Appendln(content, minimum+random.Uint64N(9*minimum))
		}
		file, err := readFile(&client.ErasureFileRequest{Content: content}, newDefaultMatcher(t))
		require.NoError(t, err)
		if count := strings.Count(describeRows(file.rows), "refused"); count > 0 {
			t.Errorf("%d of 2000 random numbers from %d are refused", count, minimum)
		}
	}
}

// The low bits of a Snowflake ID are a sequence number, which is mostly 0, or the number of a machine.
func TestIdentifiersWithConstantLowBitsAreNotTakenForRounded(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, minimum := range []uint64{1e15, 1e16, 3e16, 1e17, 5e17, 1e18, 4e18} {
		for _, lowBits := range [][]uint64{{0}, {0, 0, 0, 0, 1, 2}, {4}, {8}} {
			content := []byte("user.id\n")
			for range 1000 {
				content = fmt.Appendln(content, (minimum+random.Uint64N(minimum))>>12<<12|lowBits[random.IntN(len(lowBits))])
			}
			file, err := readFile(&client.ErasureFileRequest{Content: content}, newDefaultMatcher(t))
			require.NoError(t, err)
			if count := strings.Count(describeRows(file.rows), "refused"); count > 0 {
				t.Errorf("%d of 1000 numbers from %d with the low bits %v are refused", count, minimum, lowBits)
			}
		}
	}
	expectRows(t, client.ErasureFileRequest{}, "user.id\n1799565225135108096\n1799565225135120000\n1799565225135130000\n",
		"2 user.id=1799565225135108096; 3 refused; 4 refused")
}

func TestMisdecodedValuesAreRefused(t *testing.T) {
	for _, value := range []string{"bjÃ¸rn.h", "Ã˜ystein", "bj√∏rn.h", "Ð˜Ð²Ð°Ð½", "bj?rn.h"} {
		expectRows(t, client.ErasureFileRequest{}, "user.name\n"+value+"\n", "2 refused")
		expectRows(t, client.ErasureFileRequest{Literal: true}, "user.name\n"+value+"\n", "2 user.name="+value)
	}
	for _, value := range []string{"bjørn.h", "JOÃO", "ÅSE", "Иван", "Œuvré", "李明"} {
		expectRows(t, client.ErasureFileRequest{}, "user.name\n"+value+"\n", "2 user.name="+value)
	}
}

func TestTextFormulasNeedNoSecondQuoting(t *testing.T) {
	for content, expected := range map[string]string{
		"reference,user.id\nCASE-1,=\"00731\"\nCASE-2,r-1\n":            "2 user.id=00731 [CASE-1]; 3 user.id=r-1 [CASE-2]",
		"user.id;device.id;ref\r\n=\"007\";=\"008\"; =\"A\"":            "2 device.id=008 user.id=007 [A]",
		"user.id,device.id\n=\"007\",=\"\"\n\"=\"\"008\"\"\",=\"09\"\n": "2 user.id=007; 3 device.id=09 user.id=008",
		"ref,user.id\n\"A,=\"\",B\",r-1\n":                              "2 user.id=r-1 [A,=\",B]",
	} {
		expectRows(t, client.ErasureFileRequest{}, content, expected)
	}
	expectRows(t, client.ErasureFileRequest{DefaultKey: "user.id"}, "=\"00731\"\n=\"00732\"\tC-1\n", "1 user.id=00731; 2 user.id=00732 [C-1]")
}

func TestMappedColumnMustExistIfOthersAreSkipped(t *testing.T) {
	options := client.ErasureFileRequest{Columns: map[string]string{"Ridr": "user.id"}, IgnoreOtherColumns: true}
	expectRows(t, options, "Rider,Email\nr-1,a@x.org\n", `error: line 1: the header lacks the mapped columns ["Ridr"]`)
	expectRows(t, options, "Email\na@x.org\n", "2 email=a@x.org")
}

func TestPastedTextAroundAnIdentifierIsRefused(t *testing.T) {
	for _, value := range []string{"r-1000050…", "r−1000050", "rider_id=48213007", "/users/r-1000050", "r-1000101user.id"} {
		expectRows(t, client.ErasureFileRequest{}, "user.id\n"+value+"\nr-2\n", "2 refused; 3 user.id=r-2")
	}
	expectRows(t, client.ErasureFileRequest{}, "Email\na@x.orgEmail\nb@x.email\n", "2 refused; 3 email=b@x.email")
	expectRows(t, client.ErasureFileRequest{}, "email\nb@x.email\n", "2 email=b@x.email")
}

func TestRowNumbersOfAPastedListAreRefused(t *testing.T) {
	expectRows(t, client.ErasureFileRequest{DefaultKey: "user.id"}, "1\t48213011\n2\t48213012\n48213013\t1042\n", "1 refused; 2 refused; 3 user.id=48213013 [1042]")
	expectRows(t, client.ErasureFileRequest{DefaultKey: "user.id", Literal: true}, "1\t48213011\n", "1 user.id=1 [48213011]")
}
