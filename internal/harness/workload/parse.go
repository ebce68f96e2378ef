package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"slices"
	"strings"
)

// MaxFileSize bounds the size of a workload file in bytes.
const MaxFileSize = 1 << 20

// readFile reads at most one byte more than MaxFileSize.
func readFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	return io.ReadAll(io.LimitReader(file, MaxFileSize+1))
}

// LoadFile reads and validates a workload file.
func LoadFile(path string) (*Workload, error) {
	data, err := readFile(path)
	if err != nil {
		return nil, fmt.Errorf("read workload: %w", err)
	}
	w, err := ParseJSON(data)
	if err != nil {
		return nil, fmt.Errorf("workload %s: %w", path, err)
	}
	return w, nil
}

// ParseJSON decodes and validates a workload. A key is required unless its field
// has a default tag. An error names the key or value at fault.
func ParseJSON(data []byte) (*Workload, error) {
	w := new(Workload)
	if err := decodeDocument(data, w); err != nil {
		return nil, err
	}
	if err := w.ValidateFields(); err != nil {
		return nil, err
	}
	return w, nil
}

// decodeDocument stores data in the struct that target points to.
func decodeDocument(data []byte, target any) error {
	if len(data) > MaxFileSize {
		return fmt.Errorf("file exceeds the size limit of %d bytes", MaxFileSize)
	}
	if err := json.Unmarshal(data, new(json.RawMessage)); err != nil {
		if syntaxError, ok := errors.AsType[*json.SyntaxError](err); ok {
			return fmt.Errorf("invalid JSON in line %d: %w", 1+bytes.Count(data[:syntaxError.Offset], []byte("\n")), err)
		}
		return fmt.Errorf("invalid JSON: %w", err)
	}
	return decodeValue(bytes.TrimSpace(data), reflect.ValueOf(target).Elem(), "")
}

var kindNames = map[reflect.Kind]string{
	reflect.Struct: "an object", reflect.Slice: "a list", reflect.String: "a string",
	reflect.Int: "an integer", reflect.Int64: "an integer", reflect.Float64: "a number",
}

// decodeValue stores the valid JSON value data in target. Unlike encoding/json,
// it rejects null, missing and duplicate keys, and keys in another letter case.
func decodeValue(data []byte, target reflect.Value, path string) error {
	switch kind := target.Kind(); {
	case kind == reflect.Struct && data[0] == '{':
		return decodeObject(data, target, path)
	case kind == reflect.Slice && data[0] == '[':
		return decodeList(data, target, path)
	case data[0] != 'n' && json.Unmarshal(data, target.Addr().Interface()) == nil:
		return nil
	}
	if path == "" {
		path = "the top-level value"
	}
	return fmt.Errorf("%s is %.40s, expected %s", path, data, kindNames[target.Kind()])
}

func decodeList(data []byte, target reflect.Value, path string) error {
	var elements []json.RawMessage
	if err := json.Unmarshal(data, &elements); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	target.Set(reflect.MakeSlice(target.Type(), len(elements), len(elements)))
	for i, element := range elements {
		if err := decodeValue(element, target.Index(i), fmt.Sprintf("%s[%d]", path, i)); err != nil {
			return err
		}
	}
	return nil
}

func decodeObject(data []byte, target reflect.Value, path string) error {
	if path != "" {
		path += "."
	}
	fields := slices.DeleteFunc(reflect.VisibleFields(target.Type()), func(field reflect.StructField) bool { return field.Anonymous })
	keys := make([]string, len(fields))
	for i := range keys {
		keys[i], _, _ = strings.Cut(fields[i].Tag.Get("json"), ",")
	}
	decoded := make([]bool, len(keys))
	decoder := json.NewDecoder(bytes.NewReader(data))
	_, err := decoder.Token()
	for err == nil && decoder.More() {
		var token json.Token
		var value json.RawMessage
		if token, err = decoder.Token(); err != nil {
			break
		}
		if err = decoder.Decode(&value); err != nil {
			break
		}
		key := fmt.Sprint(token)
		index := slices.Index(keys, key)
		switch {
		case index < 0:
			return fmt.Errorf("unknown key %.120q, expected one of: %s", path+key, strings.Join(keys, ", "))
		case decoded[index]:
			return fmt.Errorf("duplicate key %q", path+key)
		}
		decoded[index] = true
		err = decodeValue(value, target.FieldByIndex(fields[index].Index), path+key)
	}
	for index, key := range keys {
		if err != nil || decoded[index] {
			continue
		}
		defaultValue, hasDefault := fields[index].Tag.Lookup("default")
		if !hasDefault {
			return fmt.Errorf("missing key %q", path+key)
		}
		err = decodeValue([]byte(defaultValue), target.FieldByIndex(fields[index].Index), path+key)
	}
	return err
}
