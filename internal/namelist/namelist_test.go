package namelist

import (
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func invited(list List) (persons []string, written string) {
	var out strings.Builder
	_ = list.Write(&out, func(person string) string {
		persons = append(persons, person)
		return "I"
	})
	return persons, out.String()
}

func TestListsAsPeopleSaveThem(t *testing.T) {
	for text, column := range map[string]string{
		"Lovelace, Ada\nZoë\n":                                   "",
		"\ufeff Lovelace,\u00a0Ada \r\n\r\nZoe\u0308":            "",
		"Lovelace, Ada\rZoë\r":                                   "",
		"mail,name\na@b,\"Lovelace, Ada\"\n,\nz@b,Zoë,\n":        "name",
		"Sign-ups;\n;\n\"Name \";mail\nLovelace, Ada;a@b\nZoë\n": "name",
		testkit.Must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("x\tname\r\n\tLovelace, Ada\r\n\tZoë")): "Name",
	} {
		list, err := Read([]byte(text), column, nil)
		if persons, _ := invited(list); err != nil || !slices.Equal(persons, []string{"Lovelace, Ada", "Zoë"}) {
			t.Errorf("%q gives %q (%v)", text, persons, err)
		}
	}
}

func TestEachPersonOfATableIsFoundInItsColumn(t *testing.T) {
	for _, text := range []string{
		"Time;Name;What may we show?\n9:00;Ada;GPU, name\n9:05;Ben;GPU, country\n9:30;Cleo;GPU, town\n",
		"Volunteers, name, town\nName|Mail\nAda|a\nBen|b\nCleo|c\n",
		"\tName\n0\tAda\n1\tBen\n2\tCleo\n",
		"\ufeffName,Mail\nAda,a\n\ufeffName,Mail\nBen,b\nCleo,c\n",
		"Name\tNotes\nAda\nBen\tAn iMac 27\"\nCleo\tNone\n",
		"Name\tNotes\nAda\t\"Two\nlines\"\n\"Ben\"\t\"27\"\"\"\nCleo\n",
		"Name\n\u202aAda\u202c\nBen\u200b\n\ufeffCleo\n",
	} {
		list, err := Read([]byte(text), "Name", nil)
		if persons, _ := invited(list); err != nil || !slices.Equal(persons, []string{"Ada", "Ben", "Cleo"}) {
			t.Errorf("%q gives %q (%v)", text, persons, err)
		}
	}
}

func TestATSVThatCanBeReadInTwoWaysNeedsTheFlag(t *testing.T) {
	text := []byte("Name\tNotes\nAda\t\"Always on\nBen\tAn iMac 27\"\n")
	if _, err := Read(text, "Name", nil); err == nil || !strings.Contains(err.Error(), "--no-quoting") {
		t.Errorf("without the flag it gives %v", err)
	}
	for quoting, want := range map[bool][]string{true: {"Ada"}, false: {"Ada", "Ben"}} {
		if persons, _ := invited(testkit.Must(Read(text, "Name", &quoting))); !slices.Equal(persons, want) {
			t.Errorf("with quoting %v it invites %q", quoting, persons)
		}
	}
}

func TestNamesInOtherScriptsAreKeptAsTheyAre(t *testing.T) {
	names := []string{"สมชาย ตัวอย่างเจริญสุขใจดี", "Примерова Александра Константиновна", "علی\u200cرضا نمونه\u200cزاده"}
	list, err := Read([]byte(strings.Join(names, "\n")), "", nil)
	if persons, _ := invited(list); err != nil || !slices.Equal(persons, names) {
		t.Errorf("it gives %q (%v)", persons, err)
	}
}

func TestAListThatMayMeanSomethingElseIsRefused(t *testing.T) {
	for _, c := range [][3]string{
		{"Ada\nBo\n ADA", "", "lines 1 and 3"},
		{"Ada\nada\nBo\narchive\nbo", "", "lines 3 and 5"},
		{"Zo\xeb", "", "UTF-8"},
		{"Ada\ta@b", "", "--column"},
		{"\n", "", "no names"},
		{"who\nAda", "name", "no row has"},
		{"name,name\nAda,Bo", "name", "two columns"},
		{"name,mail\n,a@b", "name", "line 2"},
		{"name,mail\nLovelace, Ada,a@b", "name", "more cells"},
		{"name\n\"Ada\nBo", "name", "quotes"},
		{"name\tnote\nAda\t\"On\nBo\nCy\t27\"\n", "name", "line 2"},
		{"name\nwho;mail\nAda;a@b", "name", "more cells"},
		{"a,name,b;name\n1,Ada,2;Bo", "name", "rename"},
		{"name,town\nAda,Rome\ntown,name\nOslo,Bo", "name", "another order"},
		{"Ada\nA\u200cda", "", "lines 1 and 2"},
		{strings.Repeat("я", 65), "", "64 characters"},
	} {
		if _, err := Read([]byte(c[0]), c[1], nil); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("%q gives %v, want %q", c[0], err, c[2])
		}
	}
}

func TestOtherColumnsStayAndNoFormulaDoes(t *testing.T) {
	persons, written := invited(testkit.Must(Read([]byte("name;mail\n=C3;a@b\n"), "name", nil)))
	if written != "name,mail,invite\n'=C3,a@b,I\n" || persons[0] != "=C3" {
		t.Errorf("it invites %q, and writes %q", persons, written)
	}
}
