package migrate_test

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	_ "harborlane.example/spliced/internal/app/node" // and so every package that declares a table or a message
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/keyspace"
)

var update = flag.Bool("update", false, "write the present stored types to "+schemaFile)

const (
	schemaFile = "schema.txt"
	schemaHead = "# Every table, message and stored type. `go test ./internal/contract/migrate -update` writes this file.\n" +
		"# docs/internals/storage.md says which changes need a migration.\n"
)

func TestStoredTypesMatchTheSchema(t *testing.T) {
	s := &schema{types: map[reflect.Type]string{}}
	text := s.ofProgram()
	assert.Empty(t, s.faults)
	if *update {
		require.NoError(t, os.WriteFile(schemaFile, []byte(text), 0o644))
	}
	committed, err := os.ReadFile(schemaFile)
	require.NoError(t, err)
	was, is := strings.Split(string(committed), "\n\n"), strings.Split(text, "\n\n")
	require.Equal(t, without(was, is), without(is, was),
		"A stored type has changed. If docs/internals/storage.md allows that, declare it: go test ./internal/contract/migrate -update")
}

func without(blocks, others []string) string {
	return strings.Join(slices.DeleteFunc(slices.Clone(blocks), func(b string) bool { return slices.Contains(others, b) }), "\n\n")
}

func TestTheSchemaRefusesFieldsThatCouldBeLost(t *testing.T) {
	type careless struct {
		Named   int
		First   int `cbor:"1,keyasint"`
		Second  int `cbor:"1,keyasint"`
		Unknown any `cbor:"2,keyasint"`
		hidden  int `cbor:"3,keyasint"`
		Skipped int `cbor:"-"`
	}
	s := &schema{types: map[reflect.Type]string{}}
	s.shape(reflect.TypeOf(careless{hidden: 1}))
	require.Len(t, s.faults, 4)
}

// schema describes types as they are encoded. Each type is a paragraph with a line for each field, so that changes merge well.
type schema struct {
	types  map[reflect.Type]string
	faults []string
}

func (s *schema) fault(format string, args ...any) {
	s.faults = append(s.faults, fmt.Sprintf(format, args...))
}

func (s *schema) ofProgram() string {
	var blocks []string
	for _, table := range keyspace.Tables() {
		if len(table.Rows) == 0 {
			s.fault("no package calls keyspace.Declare for table %q", table.Prefix)
		}
		block := fmt.Sprintf("table %q %s", table.Prefix, table.Class)
		for _, kind := range slices.Sorted(maps.Keys(table.Rows)) {
			if kind != 0 {
				block += fmt.Sprintf("\n\t%q", kind)
			}
			if text, ok := table.Rows[kind].(keyspace.Bytes); ok {
				block += ": " + string(text)
			} else {
				block += ": " + s.root(reflect.TypeOf(table.Rows[kind]).Elem())
			}
		}
		blocks = append(blocks, block)
	}
	messages := codec.Registered()
	for _, number := range slices.Sorted(maps.Keys(messages)) {
		blocks = append(blocks, fmt.Sprintf("message %d: %s", number, s.root(messages[number])))
	}
	return schemaHead + "\n" + strings.Join(append(blocks, slices.Sorted(maps.Values(s.types))...), "\n\n") + "\n"
}

// root is for a type that is encoded by itself, which is where a codec.Flat is flat.
func (s *schema) root(t reflect.Type) string {
	if !isFlat(t) {
		return s.shape(t)
	}
	s.types[reflect.PointerTo(t)] = layoutOf(t).String()
	return "flat " + t.String()
}

var timeType = reflect.TypeFor[time.Time]()

func (s *schema) shape(t reflect.Type) string {
	switch t.Kind() {
	case reflect.Pointer:
		return "*" + s.shape(t.Elem())
	case reflect.Slice:
		return "[]" + s.shape(t.Elem())
	case reflect.Array:
		return fmt.Sprintf("[%d]%s", t.Len(), s.shape(t.Elem()))
	case reflect.Map:
		return fmt.Sprintf("map[%s]%s", s.shape(t.Key()), s.shape(t.Elem()))
	case reflect.Interface:
		s.fault("the interface %v cannot be decoded", t)
	case reflect.Struct:
		if _, known := s.types[t]; !known && t != timeType {
			s.types[t] = "" // in case it holds itself
			s.types[t] = t.String() + s.fields(t)
		}
		return t.String()
	}
	return t.Kind().String()
}

func (s *schema) fields(t reflect.Type) (lines string) {
	blank, _ := t.FieldByName("_")
	isArray := strings.Contains(blank.Tag.Get("cbor"), "toarray")
	taken := map[string]bool{}
	for field := range t.Fields() {
		tag := field.Tag.Get("cbor")
		key, options, _ := strings.Cut(tag, ",keyasint")
		_, notNumber := strconv.Atoi(key)
		switch stored := field.IsExported() || field.Anonymous; {
		case !stored && notNumber == nil:
			s.fault("%v.%s has a number, but is not exported", t, field.Name)
		case !stored || tag == "-":
			continue
		case isArray:
			key, options = "next", ""
		case strings.HasPrefix(t.PkgPath(), "github.com/btcsuite/"): // which we cannot tag
			key = "by-name"
		case notNumber != nil || key == tag:
			s.fault(`%v.%s needs a tag like cbor:"1,keyasint,omitzero", or cbor:"-"`, t, field.Name)
		case taken[key]:
			s.fault("%v has two fields with the number %s, so neither is stored", t, key)
		}
		taken[key] = true
		lines += fmt.Sprintf("\n\t%s %s %s%s", key, field.Name, s.shape(field.Type), strings.ReplaceAll(options, ",", " "))
	}
	return lines
}
