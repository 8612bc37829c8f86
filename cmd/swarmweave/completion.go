package main

import "fmt"

type completionCommand struct {
	Shell string `arg:"" enum:"bash,zsh,fish" help:"bash, zsh or fish. For example, put this in ~/.bashrc: eval \"$(swarmweave completion bash)\""`
}

// Run prints a hook that has the shell ask this program, so completion never falls behind the flags.
func (c completionCommand) Run() error {
	const bash = "complete -o default -C swarmweave swarmweave"
	_, err := fmt.Println(map[string]string{
		"bash": bash,
		"zsh":  "autoload -U compinit bashcompinit\n(( $+functions[compdef] )) || compinit\nbashcompinit\n" + bash,
		"fish": "complete -c swarmweave -a '(COMP_LINE=(commandline -cp) swarmweave)'",
	}[c.Shell])
	return err
}
