package studyfile

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

var lineNumberPattern = regexp.MustCompile(`\bline \d+: `)

// Setting replaces the value of one key of a study file.
type Setting struct {
	// Key has dots between its levels, as in terms.privacy.epsilon. Value is YAML.
	Key, Value string
}

// ParseSweep returns one Setting for each value in a text such as "cohort_size=100,400".
func ParseSweep(text string) (settings []Setting, err error) {
	key, list, _ := strings.Cut(text, "=")
	key = strings.TrimSpace(key)
	var values []yaml.Node
	if err := yaml.Unmarshal([]byte("["+list+"]"), &values); err != nil || len(values) == 0 || slices.Contains(strings.Split(key, "."), "") {
		return nil, fmt.Errorf("%q is not a key with a list of YAML values, such as cohort_size=100,400", text)
	}
	for _, value := range values {
		encoded, err := yaml.Marshal(&value)
		if err != nil {
			return nil, err
		}
		settings = append(settings, Setting{key, strings.TrimSpace(string(encoded))})
	}
	return settings, nil
}

// LoadVariant is LoadFile with other values for some keys, which the file may lack.
func LoadVariant(path string, settings []Setting) (*File, error) {
	// The unchanged file comes first, so that its errors have their own line numbers.
	if file, err := LoadFile(path); err != nil || len(settings) == 0 {
		return file, err
	}
	data, err := readLimitedFile(path, maxFileBytes)
	if err != nil {
		return nil, err
	}
	var document yaml.Node
	if err := yaml.Unmarshal(data, &document); err != nil {
		return nil, err
	}
	for _, setting := range settings {
		var value yaml.Node
		if err := yaml.Unmarshal([]byte(setting.Value), &value); err != nil || len(value.Content) == 0 {
			return nil, fmt.Errorf("value of %s is %q, expected YAML", setting.Key, setting.Value)
		}
		replaceValue(document.Content[0], strings.Split(setting.Key, "."), value.Content[0])
	}
	if data, err = yaml.Marshal(&document); err != nil {
		return nil, err
	}
	file, err := parseFile(path, data)
	if err != nil {
		// The line numbers are those of the new encoding, which the researcher never sees.
		return nil, errors.New(lineNumberPattern.ReplaceAllString(err.Error(), ""))
	}
	return file, nil
}

// replaceValue turns each node on the path of keys into a mapping, so terms.privacy.epsilon also replaces "privacy: none".
func replaceValue(node *yaml.Node, keys []string, value *yaml.Node) {
	if len(keys) == 0 {
		value.Anchor = node.Anchor
		*node = *value
		return
	}
	if node.Kind != yaml.MappingNode {
		*node = yaml.Node{Kind: yaml.MappingNode}
	}
	index := 0
	for index < len(node.Content) && node.Content[index].Value != keys[0] {
		index += 2
	}
	if index == len(node.Content) {
		node.Content = append(node.Content, &yaml.Node{Kind: yaml.ScalarNode, Value: keys[0]}, new(yaml.Node))
	}
	replaceValue(node.Content[index+1], keys[1:], value)
}
