package migrate

import (
	_ "embed"
	"fmt"
	"strings"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"harborlane.example/spliced/internal/base/codec"
)

// Formats 4 to 6 stored structs as CBOR under their Go field names, or by position. This file reads those
// by the description in format6.txt.

//go:embed format6.txt
var format6 string

// oldStruct is one line of that file.
type oldStruct struct {
	name, form string
	fields     []oldField
}

// oldField has no name if it is an embedded struct, and no shape if its value stays as it is.
type oldField struct{ name, shape string }

var oldStructs = sync.OnceValue(func() map[string]*oldStruct {
	all := map[string]*oldStruct{}
	for line := range strings.Lines(format6) {
		words := strings.Fields(line)
		if len(words) == 0 || words[0] == "#" {
			continue
		}
		s := &oldStruct{name: words[0], form: words[1]}
		for _, word := range words[2:] {
			name, shape, _ := strings.Cut(word, "=")
			s.fields = append(s.fields, oldField{name, shape})
		}
		all[s.name] = s
	}
	return all
})

// numbered converts a value of a shape from format6.txt.
func numbered(shape string) conversion {
	return func(old []byte) ([]byte, error) {
		value, err := renumber(shape, old)
		if err != nil {
			return nil, err
		}
		return codec.Marshal(value), nil
	}
}

const null = "\xf6"

// renumber returns a tree of fields, []any and cbor.RawMessage.
func renumber(shape string, old cbor.RawMessage) (_ any, err error) {
	if shape == "" || string(old) == null {
		return old, nil
	}
	if element, ok := strings.CutPrefix(shape, "[]"); ok {
		var list []cbor.RawMessage
		err = codec.Unmarshal(old, &list)
		values := make([]any, len(list))
		for i := 0; i < len(list) && err == nil; i++ {
			values[i], err = renumber(element, list[i])
		}
		return values, err
	}
	if element, ok := strings.CutPrefix(shape, "map:"); ok {
		var entries map[rawKey]cbor.RawMessage
		err = codec.Unmarshal(old, &entries)
		values := map[rawKey]any{}
		for key, entry := range entries {
			if err == nil {
				values[key], err = renumber(element, entry)
			}
		}
		return values, err
	}
	s := oldStructs()[shape]
	byName, err := s.read(old)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", shape, err)
	}
	f, err := s.renumber(byName)
	if s.form != "array" {
		return f, err
	}
	values := make([]any, len(f))
	for i := range values {
		values[i] = f[i+1]
	}
	return values, err
}

// namedFields are those of one struct and of the structs that it embeds, which were stored side by side.
type namedFields map[string]cbor.RawMessage

func (s *oldStruct) read(old []byte) (namedFields, error) {
	byName := namedFields{}
	if s.form == "named" {
		return byName, codec.Unmarshal(old, &byName)
	}
	var list []cbor.RawMessage
	if err := codec.Unmarshal(old, &list); err != nil {
		return nil, err
	}
	names := s.names()
	if len(list) != len(names) {
		return nil, fmt.Errorf("it has %d fields, not %d", len(list), len(names))
	}
	for i, name := range names {
		byName[name] = list[i]
	}
	return byName, nil
}

func (s *oldStruct) names() (names []string) {
	for _, field := range s.fields {
		if field.name == "" {
			names = append(names, oldStructs()[field.shape].names()...)
		} else {
			names = append(names, field.name)
		}
	}
	return names
}

// renumber takes the struct's fields out of byName. What is left at the end are fields of formats 4 and 5 that
// format 6 no longer read.
func (s *oldStruct) renumber(byName namedFields) (_ fields, err error) {
	f := fields{}
	for i, field := range s.fields {
		if old, ok := byName[field.name]; ok {
			delete(byName, field.name)
			if f[i+1], err = renumber(field.shape, old); err != nil {
				return nil, fmt.Errorf("%s.%s: %w", s.name, field.name, err)
			}
		}
	}
	// Embedded structs come second, because a struct's own field hid theirs of the same name.
	for i, field := range s.fields {
		if field.name == "" {
			if f[i+1], err = oldStructs()[field.shape].renumber(byName); err != nil {
				return nil, err
			}
		}
	}
	for _, edit := range reshapes[s.name] {
		edit(f)
	}
	return f, nil
}

// rawKey is a map's key, still encoded.
type rawKey string

func (k rawKey) MarshalCBOR() ([]byte, error) { return []byte(k), nil }

func (k *rawKey) UnmarshalCBOR(data []byte) error {
	*k = rawKey(data)
	return nil
}
