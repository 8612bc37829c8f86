package main

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// No linter tells, as a flag's field is exported.
func TestEveryFlagIsUsed(t *testing.T) {
	places := token.NewFileSet()
	var files []*ast.File
	for _, name := range testkit.Must(filepath.Glob("*.go")) {
		if !strings.HasSuffix(name, "_test.go") {
			files = append(files, testkit.Must(parser.ParseFile(places, name, nil, 0)))
		}
	}
	info, used := &types.Info{Uses: map[*ast.Ident]types.Object{}}, map[token.Pos]bool{}
	_, _ = (&types.Config{Error: func(error) {}}).Check("main", places, files, info) // its own fields need no imports
	for _, object := range info.Uses {
		used[object.Pos()] = true
	}
	for _, file := range files {
		for node := range ast.Preorder(file) {
			field, _ := node.(*ast.Field)
			if field == nil || field.Tag == nil || !strings.Contains(field.Tag.Value, "help:") || strings.Contains(field.Tag.Value, "cmd:") {
				continue
			}
			if name := field.Names[0]; !used[name.Pos()] && name.Name != "Config" && name.Name != "Version" { // the parser acts on those
				t.Errorf("%s: nothing uses %s", places.Position(name.Pos()), name)
			}
		}
	}
}
