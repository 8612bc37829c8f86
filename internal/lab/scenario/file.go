package scenario

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

// FileName is the resolved scenario in a run's folder.
const FileName = "scenario.yaml"

// Load reads and validates a scenario file.
func Load(path string) (*Scenario, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the scenario: %w", err)
	}
	s, err := Parse(text, filepath.Dir(path))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// Parse reads and validates a scenario. The CSV files that it names are relative to folder.
func Parse(text []byte, folder string) (*Scenario, error) {
	var document yaml.Node
	if err := yaml.Unmarshal(text, &document); err != nil {
		return nil, fmt.Errorf("%w: mend the YAML there; the files in scenarios/ show the form", err)
	}
	if len(document.Content) == 0 {
		return nil, errors.New("the scenario is empty: it needs network, coordinators, peers and work")
	}
	root := document.Content[0]
	network := child(root, "network")
	rttFile, pathFile := takeFileName(network, "rtt_ms"), takeFileName(network, "path_mbit")
	if err := checkShape(root, reflect.TypeFor[Scenario](), ""); err != nil {
		return nil, err
	}
	s := &Scenario{Network: Network{MTU: DefaultMTU}, Work: NewWork(0, 0, 0)}
	if err := root.Decode(s); err != nil {
		return nil, err
	}
	if err := s.Network.loadMatrix(&s.Network.RTTMs, folder, rttFile); err != nil {
		return nil, fmt.Errorf("network.rtt_ms: %w", err)
	}
	if err := s.Network.loadMatrix(&s.Network.PathMbit, folder, pathFile); err != nil {
		return nil, fmt.Errorf("network.path_mbit: %w", err)
	}
	if err := s.Validate(); err != nil {
		return nil, err
	}
	return s, nil
}

// Save writes the scenario as one file that needs no other.
func (s *Scenario) Save(path string) error {
	text, err := s.Text()
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}

// Text is what Save writes.
func (s *Scenario) Text() ([]byte, error) { return yaml.Marshal(s) }

// UnmarshalYAML gives the keys that are left out their defaults.
func (e *Entry) UnmarshalYAML(node *yaml.Node) error {
	type plain Entry
	*e = NewEntry("", 1, "", 0, 0)
	return node.Decode((*plain)(e))
}

func child(mapping *yaml.Node, key string) *yaml.Node {
	for i := 0; mapping.Kind == yaml.MappingNode && i < len(mapping.Content); i += 2 {
		if mapping.Content[i].Value == key {
			return mapping.Content[i+1]
		}
	}
	return new(yaml.Node)
}

// takeFileName removes and returns the name of the file that stands in for a matrix, if one does.
func takeFileName(network *yaml.Node, key string) string {
	node := child(network, key)
	if node.ShortTag() != "!!str" {
		return ""
	}
	name := node.Value
	*node = yaml.Node{Kind: yaml.ScalarNode, Tag: "!!null"}
	return name
}

// loadMatrix fills matrix from a CSV file, if one is named, in the order of the network's sites.
func (n *Network) loadMatrix(matrix *[][]float64, folder, name string) error {
	if name == "" {
		return nil
	}
	if !filepath.IsAbs(name) {
		name = filepath.Join(folder, name)
	}
	text, err := os.ReadFile(name)
	if err != nil {
		return fmt.Errorf("%w (the path is relative to the scenario)", err)
	}
	table, err := csv.NewReader(bytes.NewReader(text)).ReadAll()
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	if len(table) < 2 || len(table) != len(table[0]) {
		return fmt.Errorf("%s must be square, with the sites in its first row and first column", name)
	}
	header, rows := table[0][1:], table[1:]
	if n.Sites == nil {
		n.Sites = header
	}
	for _, from := range n.Sites {
		row := slices.IndexFunc(rows, func(cells []string) bool { return cells[0] == from })
		figures := make([]float64, len(n.Sites))
		for i, to := range n.Sites {
			column := slices.Index(header, to)
			if row < 0 || column < 0 {
				return fmt.Errorf("%s has no figure from %s to %s", name, from, to)
			}
			if figures[i], err = strconv.ParseFloat(strings.TrimSpace(rows[row][1+column]), 64); err != nil {
				return fmt.Errorf("%s: the figure from %s to %s is not a number", name, from, to)
			}
		}
		*matrix = append(*matrix, figures)
	}
	return nil
}
