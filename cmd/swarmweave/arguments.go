package main

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"unsafe"

	"github.com/alecthomas/kong"

	"github.com/commonweal/swarmweave/internal/transport/identity"
)

func isSecret(word string) bool {
	return identity.LooksLikeInvite(word) || identity.LooksLikeToken(word)
}

// hideSecrets overwrites invites and tokens where ps reads them: on Unix, os.Args points into the process's own command line.
// Windows shows that to no other user.
func hideSecrets() {
	for i, word := range os.Args {
		if runtime.GOOS != "windows" && isSecret(word) {
			os.Args[i] = strings.Clone(word)
			copy(unsafe.Slice(unsafe.StringData(word), len(word)), strings.Repeat("*", len(word)))
		}
	}
}

// withoutToken is for a child's arguments, which all can read until it has hidden them.
func withoutToken(arguments []string, token string) []string {
	if i := slices.Index(arguments, "--join"); i >= 0 {
		arguments = slices.Concat(arguments[:i], arguments[i+2:])
	}
	return slices.DeleteFunc(slices.Clone(arguments), func(word string) bool { return word == "--join="+token })
}

var dashes = strings.NewReplacer("-", "", "_", "", "–", "", "—", "")

// checkStrayFlags refuses a safeguard, which is a flag with that tag, among the words of a script's command. It would go to the
// script, and guard nothing. Other flags pass, as many scripts have a --config or a --name.
func checkStrayFlags(cli *kong.Context) error {
	for _, argument := range cli.Selected().Positional {
		words, _ := argument.Target.Interface().([]string)
		if !argument.Tag.Has("script") || len(words) == 0 || words[0] == "--" {
			continue
		}
		for _, word := range words {
			name, _, _ := strings.Cut(word, "=")
			if strings.IndexAny(name, "-–—") == 0 && slices.ContainsFunc(cli.Flags(), func(flag *kong.Flag) bool {
				return (flag.Tag.Has("safeguard") || flag == cli.Model.HelpFlag) && (dashes.Replace(name) == dashes.Replace(flag.Name) || name == "-"+string(flag.Short))
			}) {
				return fmt.Errorf("%s would go to %q and not to swarmweave: put it before that word, or, if it is the script's, put -- there", name, words[0])
			}
		}
	}
	return nil
}
