package main

import (
	"fmt"
	"strings"
	"testing"
)

func TestEachWordOfACommandIsSearchedByItself(t *testing.T) {
	for words, isSecret := range map[string]bool{"train http://host:5000 recall@10": false, "train http://ada:word@host": true} {
		_, _, err := publishCommand{Folder: t.TempDir(), Command: strings.Fields(words)}.gather(t.Context())
		if strings.Contains(fmt.Sprint(err), "password") != isSecret {
			t.Errorf("%s: %v", words, err)
		}
	}
}

func TestAKeyThatTheShellHasSplitIsRefused(t *testing.T) {
	words := []string{"train", "--key", "-----BEGIN", "OPENSSH", "PRIVATE", "KEY-----", "b3BlbnNzaA"}
	if _, _, err := (publishCommand{Folder: t.TempDir(), Command: words}).gather(t.Context()); !strings.Contains(fmt.Sprint(err), "a private key") {
		t.Error(err)
	}
}
