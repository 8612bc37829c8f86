//go:build !linux

package wan

import "os/exec"

// Enter reports that this system has no network namespaces.
func Enter() error { return ErrUnavailable }

func relayCommand() (*exec.Cmd, error) { return nil, ErrUnavailable }

func enterNamespace(string) error { return ErrUnavailable }

func setCongestion(uintptr, string) error { return ErrUnavailable }
