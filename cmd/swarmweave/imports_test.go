package main

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// The product must not know that it is being measured. This reads the files for every system, which a linter would not.
func TestNothingInTheProductImportsTheLab(t *testing.T) {
	notProduct := regexp.MustCompile(`^(internal/(lab|test)/|cmd/benchmarks/|cmd/swarmweave/lab)|_test\.go$`)
	barred := regexp.MustCompile(`^"github.com/commonweal/swarmweave/internal/(lab|test)["/]`)
	tree := os.DirFS("../..")
	check := func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || notProduct.MatchString(path) {
			return err
		}
		file := testkit.Must(parser.ParseFile(token.NewFileSet(), path, testkit.Must(fs.ReadFile(tree, path)), parser.ImportsOnly))
		for _, imported := range file.Imports {
			if barred.MatchString(imported.Path.Value) {
				t.Errorf("%s imports %s, which is only for measuring and testing the product", path, imported.Path.Value)
			}
		}
		return nil
	}
	for _, root := range []string{"cmd", "internal", "trainer"} {
		testkit.Check(t, fs.WalkDir(tree, root, check))
	}
}
