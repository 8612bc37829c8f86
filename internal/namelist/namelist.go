// Package namelist reads an organiser's list of persons, and writes it again with an invite for each.
package namelist

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// A List has each person once. It keeps a table's other columns, for a mail merge.
type List struct {
	header []string
	column int
	rows   []row
}

type row struct {
	line  int
	cells []string
}

// Read takes a table whose header has this column, or without a column one name on each line.
// Quoting says whether quotation marks enclose the cells of a TSV. If it is nil, the file must show that.
func Read(data []byte, column string, quoting *bool) (list List, err error) {
	data, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	text := strings.NewReplacer("\r\n", "\n", "\r", "\n", "\ufeff", "").Replace(string(data))
	if err != nil || strings.ContainsRune(text, utf8.RuneError) || strings.Contains(text, "\x00") {
		return list, errors.New("it is not text in UTF-8: save it as that, or as CSV UTF-8")
	}
	if column == "" {
		list, err = readLines(text)
	} else {
		list, err = readTable(text, column, quoting)
	}
	if err != nil {
		return list, err
	}
	list.rows = slices.DeleteFunc(list.rows, func(r row) bool { return isBlank(r.cells) || slices.Equal(r.cells, list.header) })
	return list, list.check()
}

func isBlank(cells []string) bool { return strings.TrimSpace(strings.Join(cells, "")) == "" }

func readLines(text string) (List, error) {
	list := List{header: []string{"person"}}
	for i, line := range strings.Split(text, "\n") {
		if strings.Contains(strings.TrimSpace(line), "\t") {
			return list, fmt.Errorf("line %d has several columns: give the header of the names' with --column", i+1)
		}
		list.rows = append(list.rows, row{i + 1, []string{strings.TrimSpace(line)}})
	}
	return list, nil
}

// check names every line that is at fault, so that a list of hundreds is mended in one go.
func (l List) check() (faults error) {
	lineOf := map[identity.ID]int{}
	for _, r := range l.rows {
		name := identity.TidyName(r.cells[l.column])
		person, fault := identity.PersonID(identity.WithoutJoiners(name)), identity.CheckPerson(name)
		switch first, isTaken := lineOf[person]; {
		case fault != nil:
			faults = errors.Join(faults, fmt.Errorf("line %d: %w", r.line, fault))
		case isTaken:
			faults = errors.Join(faults, fmt.Errorf("lines %d and %d both name %q, who would have one credit and one ban: drop one, or tell them apart", first, r.line, name))
		default:
			lineOf[person] = r.line
		}
	}
	if len(l.rows) == 0 {
		return errors.New("it has no names: write one on each line")
	}
	return faults
}

// Write gives the list as CSV, with a last column of invites.
func (l List) Write(w io.Writer, invite func(person string) string) error {
	table := [][]string{append(asText(l.header), "invite")}
	for _, r := range l.rows {
		table = append(table, append(asText(r.cells), invite(identity.TidyName(r.cells[l.column]))))
	}
	return csv.NewWriter(w).WriteAll(table)
}

// asText keeps a spreadsheet from running what a stranger has typed into a form, beside everybody's invites.
func asText(cells []string) []string {
	cells = slices.Clone(cells)
	for i, cell := range cells {
		if strings.IndexAny(strings.TrimSpace(cell), "=+-@") == 0 {
			cells[i] = "'" + cell
		}
	}
	return cells
}
