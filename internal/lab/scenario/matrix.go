package scenario

import (
	"encoding/csv"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// loadMatrix fills matrix from a CSV file, if one is named, in the order of the network's sites.
func (n *Network) loadMatrix(matrix *[][]float64, folder, name string) error {
	if name == "" {
		return nil
	}
	if !filepath.IsAbs(name) {
		name = filepath.Join(folder, name)
	}
	saved, err := os.ReadFile(name)
	if err != nil {
		return fmt.Errorf("%w (the path is relative to the scenario)", err)
	}
	t, err := readTable(saved)
	if err != nil {
		return fmt.Errorf("%s %w", name, err)
	}
	if n.Sites == nil {
		for _, site := range t.cells[0][1:] {
			if row := t.rowOf(site); row != nil {
				site = row[0] // a header may be in capitals
			}
			n.Sites = append(n.Sites, site)
		}
	}
	for _, from := range n.Sites {
		figures := make([]float64, len(n.Sites))
		for i, to := range n.Sites {
			if figures[i], err = t.figure(from, to); err != nil {
				return fmt.Errorf("%s %w", name, err)
			}
		}
		*matrix = append(*matrix, figures)
	}
	return nil
}

// A table is square, with the sites in its first row and first column.
type table struct {
	cells     [][]string
	delimiter rune
}

// readTable takes the delimiter that makes the table square.
func readTable(saved []byte) (table, error) {
	text, _, err := transform.String(unicode.BOMOverride(transform.Nop), string(saved))
	if err != nil {
		return table{}, fmt.Errorf("is not text: %w", err)
	}
	for _, delimiter := range "\t;|," { // commas last, as they may be decimal
		cells := readCells(text, delimiter)
		if len(cells) > 1 && !slices.ContainsFunc(cells, func(row []string) bool { return len(row) != len(cells) }) {
			return table{cells, delimiter}, nil
		}
	}
	return table{}, errors.New("must be square, with the sites in its first row and first column, and commas, semicolons or tabs between its cells")
}

// readCells leaves out what a spreadsheet has around a table: empty rows and columns, and a title or a note in a cell by itself.
func readCells(text string, delimiter rune) (cells [][]string) {
	reader := csv.NewReader(strings.NewReader(strings.ReplaceAll(text, "\r", "\n")))
	reader.Comma, reader.Comment, reader.FieldsPerRecord, reader.LazyQuotes, reader.TrimLeadingSpace = delimiter, '#', -1, true, delimiter != '\t'
	rows, _ := reader.ReadAll() // what cannot be read so is not square
	filled := map[int]bool{}
	rows = slices.DeleteFunc(rows, func(row []string) bool {
		return countFilled(row) == 0 || (len(rows) > 2 && countFilled(row) < 2)
	})
	for _, row := range rows {
		for i := range row {
			row[i] = strings.TrimSpace(row[i])
			filled[i] = filled[i] || row[i] != ""
		}
	}
	for _, row := range rows {
		var kept []string
		for i, cell := range row {
			if filled[i] {
				kept = append(kept, cell)
			}
		}
		cells = append(cells, kept)
	}
	return cells
}

func countFilled(row []string) (count int) {
	for _, cell := range row {
		if strings.TrimSpace(cell) != "" {
			count++
		}
	}
	return count
}

func (t table) rowOf(site string) []string {
	for _, row := range t.cells[1:] {
		if strings.EqualFold(row[0], site) {
			return row
		}
	}
	return nil
}

// A mark before exactly three digits may set off thousands.
var mayBeThousands = regexp.MustCompile(`^[1-9]\d{0,2}[.,]\d{3}$`)

func (t table) figure(from, to string) (float64, error) {
	row := t.rowOf(from)
	column := slices.IndexFunc(t.cells[0][1:], func(site string) bool { return strings.EqualFold(site, to) })
	if row == nil || column < 0 {
		return 0, fmt.Errorf("has no figure from %s to %s", from, to)
	}
	cell := row[1+column]
	if mayBeThousands.MatchString(cell) && (t.delimiter == ';' || strings.Contains(cell, ",")) {
		return 0, fmt.Errorf("has %s from %s to %s, which can be read in two ways: write it without a mark for thousands, or with another number of decimals", cell, from, to)
	}
	figure, err := strconv.ParseFloat(strings.Replace(cell, ",", ".", 1), 64)
	if err != nil {
		return 0, fmt.Errorf("has %q from %s to %s, which is not a number", cell, from, to)
	}
	return figure, nil
}
