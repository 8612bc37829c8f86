package scenario

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"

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
