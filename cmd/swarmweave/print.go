package main

import (
	"encoding/json"
	"io"
	"os"
)

// printAs prints an answer as JSON, or else as a table.
func printAs[T any](asJSON bool, answer T, table func(io.Writer, T) error) error {
	if asJSON {
		return printJSON(answer)
	}
	return table(os.Stdout, answer)
}

func printJSON(answer any) error {
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	return encoder.Encode(answer)
}
