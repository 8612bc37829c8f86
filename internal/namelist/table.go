package namelist

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// A reading is a table under one separator, from the first row that names the column. What comes before is a title.
type reading struct {
	separator rune
	rows      []row
	fault     error
}

// readTable takes the separator under which the most rows are as wide as the header.
func readTable(text, column string, quoting *bool) (List, error) {
	isColumn := func(cell string) bool { return identity.Alike(cell, column) }
	var readings []reading
	for _, separator := range ",;\t|" {
		rows, fault := readRows(text, separator, quoting)
		if header := slices.IndexFunc(rows, func(r row) bool { return slices.ContainsFunc(r.cells, isColumn) }); header >= 0 {
			readings = append(readings, reading{separator, rows[header:], fault})
		}
	}
	if len(readings) == 0 {
		return List{}, fmt.Errorf("no row has a cell %q: give --column the header of the names' column", column)
	}
	best := slices.MaxFunc(readings, func(a, b reading) int {
		if a.rows[0].line == b.rows[0].line && min(a.width(), b.width()) == 1 {
			return cmp.Compare(a.width(), b.width())
		}
		return cmp.Compare(a.wholeRows(), b.wholeRows())
	})
	for _, other := range readings {
		if other.separator == best.separator {
			continue
		}
		if best.width() == 1 && other.width() == 1 && other.fault == nil {
			if _, err := other.list(isColumn); err != nil { // a header of one cell does not tell the separator
				return List{}, err
			}
		} else if other.width() > 1 && other.wholeRows() == best.wholeRows() {
			return List{}, fmt.Errorf("it has a column %q both if %q separates its cells and if %q does: rename the names' one, and give that as --column",
				column, best.separator, other.separator)
		}
	}
	return best.list(isColumn)
}

func (r reading) width() int { return len(r.rows[0].cells) }

func (r reading) wholeRows() (count int) {
	for _, one := range r.rows {
		if len(one.cells) == r.width() && !isBlank(one.cells) {
			count++
		}
	}
	return count
}

func (r reading) list(isColumn func(string) bool) (List, error) {
	list := List{header: r.rows[0].cells, column: slices.IndexFunc(r.rows[0].cells, isColumn)}
	if slices.ContainsFunc(list.header[list.column+1:], isColumn) {
		return list, fmt.Errorf("two columns are called %q: rename one", list.header[list.column])
	}
	if r.fault != nil {
		return list, r.fault
	}
	for _, one := range r.rows[1:] {
		cells := append(one.cells, make([]string, r.width())...)
		if !isBlank(cells[r.width():]) {
			return list, fmt.Errorf("line %d has more cells than the header: put quotes round any that has a %q", one.line, r.separator)
		}
		if own := cells[:r.width()]; !slices.Equal(own, list.header) && slices.Equal(slices.Sorted(slices.Values(own)), slices.Sorted(slices.Values(list.header))) {
			return list, fmt.Errorf("line %d has the header again in another order: give each table as a file of its own", one.line)
		}
		list.rows = append(list.rows, row{one.line, cells[:r.width()]})
	}
	return list, nil
}

// readRows gives rows beside a fault too, as they tell whether the separator is the right one.
func readRows(text string, separator rune, quoting *bool) ([]row, error) {
	rows, fault := readQuoted(text, separator, false)
	if separator == '\t' { // TSV has no quoting, though spreadsheets save it with that
		bare, doubt := readTabs(text)
		switch swallower := slices.IndexFunc(rows, swallowsRows); {
		case quoting != nil && *quoting:
		case quoting != nil:
			return bare, nil
		case fault != nil:
			return bare, doubt
		case swallower >= 0:
			return bare, inDoubt(rows[swallower].line)
		}
	}
	if fault != nil {
		rows, _ = readQuoted(text, separator, true)
		return rows, fmt.Errorf("%w: mend its quotes, or save it again from a spreadsheet", fault)
	}
	return rows, nil
}

func inDoubt(line int) error {
	return fmt.Errorf("a quotation mark in line %d may begin a cell of several lines: give --quoting if it does, or --no-quoting if each line is a person's", line)
}

func swallowsRows(r row) bool {
	return slices.ContainsFunc(r.cells, func(cell string) bool { return strings.Contains(cell, "\n") && strings.Contains(cell, "\t") })
}

func readQuoted(text string, separator rune, isLenient bool) (rows []row, err error) {
	table := csv.NewReader(strings.NewReader(text))
	table.Comma, table.FieldsPerRecord, table.TrimLeadingSpace, table.LazyQuotes = separator, -1, separator != '\t', isLenient
	for {
		cells, err := table.Read()
		if errors.Is(err, io.EOF) {
			return rows, nil
		} else if err != nil {
			return rows, err
		}
		line, _ := table.FieldPos(0)
		rows = append(rows, row{line, cells})
	}
}

func readTabs(text string) (rows []row, fault error) {
	var opener row
	for i, line := range strings.Split(text, "\n") {
		one := row{i + 1, strings.Split(line, "\t")}
		if opener.line > 0 && fault == nil && len(one.cells) != len(opener.cells) && !isBlank(one.cells) {
			fault = inDoubt(opener.line)
		}
		if slices.ContainsFunc(one.cells, func(cell string) bool { return strings.HasPrefix(cell, `"`) && strings.Count(cell, `"`)%2 == 1 }) {
			opener = one
		}
		rows = append(rows, one)
	}
	return rows, fault
}
