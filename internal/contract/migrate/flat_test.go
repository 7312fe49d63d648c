package migrate_test

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/crc32"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
)

// leftOut matches the exported fields that a Walk method omits on purpose.
var leftOut = regexp.MustCompile(strings.Join([]string{
	// Advice on how to retry is walked only by the answers that carry it.
	`\.(RetryAfter|Refusals|RefusedAgo)$`,
	// A binding that rides with its payment has only a key and a digest.
	`\.Bind\.(Former|Salt|Twin|NoHistory)`,
	// An HTLC is divided between a key and two rows. ClaimedAt and Sound last only until a restart.
	`^commitments\.(add|end)Record\.(ID|Incoming|Preimage|ClaimedAt|Sound)\b`,
	`^commitments\.endRecord\.(Add|Origin)\b`,
}, "|"))

func TestFlatTypesWalkAllTheirFields(t *testing.T) {
	types := slices.Collect(maps.Values(codec.Registered()))
	for _, table := range keyspace.Tables() {
		for _, row := range table.Rows {
			if _, ok := row.(codec.Flat); ok {
				types = append(types, reflect.TypeOf(row).Elem())
			}
		}
	}
	for _, flat := range slices.DeleteFunc(types, func(t reflect.Type) bool { return !isFlat(t) }) {
		for _, name := range layoutOf(flat).omitted {
			if !leftOut.MatchString(name) {
				t.Errorf(`%s is not stored: add it to the Walk method, or tag it cbor:"-"`, name)
			}
		}
	}
}

type drifted struct {
	Route uint32
	Retry bool
}

func (d *drifted) Walk(w *codec.Walker) { codec.Number(w, &d.Route) }

func TestAFieldThatWalkOmitsIsFound(t *testing.T) {
	require.Equal(t, []string{"migrate_test.drifted.Retry"}, layoutOf(reflect.TypeFor[drifted]()).omitted)
}

func isFlat(t reflect.Type) bool {
	return reflect.PointerTo(t).Implements(reflect.TypeFor[codec.Flat]())
}

// layout is what a Walk method does, as found by changing each field of a full value in turn.
type layout struct {
	of      reflect.Type
	encoded []byte
	stored  []leaf
	// omitted names the exported fields that make no difference.
	omitted []string
}

// leaf is a field that has none of its own.
type leaf struct {
	name     string
	exported bool
	value    reflect.Value
	// offset is the first byte that it changes, and bits how.
	offset int
	bits   byte
}

func layoutOf(t reflect.Type) *layout {
	full := func() (any, []leaf) {
		v := reflect.New(t)
		return v.Interface(), fill(leaf{exported: true, value: v.Elem()})
	}
	v, leaves := full()
	l := &layout{of: t, encoded: codec.Marshal(v)}
	for i, f := range leaves {
		v, fresh := full()
		set(fresh[i].value, 3)
		switch changed := codec.Marshal(v); {
		case !bytes.Equal(changed, l.encoded):
			for ; f.bits == 0 && f.offset < min(len(changed), len(l.encoded)); f.offset++ {
				f.bits = changed[f.offset] ^ l.encoded[f.offset]
			}
			l.stored = append(l.stored, f)
		case f.exported:
			l.omitted = append(l.omitted, t.String()+f.name)
		}
	}
	slices.SortStableFunc(l.stored, func(a, b leaf) int { return cmp.Or(a.offset-b.offset, cmp.Compare(a.bits, b.bits)) })
	return l
}

func (l *layout) String() string {
	text := fmt.Sprintf("%v flat, a full value's checksum is %08x", l.of, crc32.ChecksumIEEE(l.encoded))
	for _, f := range l.stored {
		text += fmt.Sprintf("\n\t%s %v", strings.TrimPrefix(f.name, "."), f.value.Kind())
	}
	return text
}

// fill sets all that f holds, and returns its leaves.
func fill(f leaf) (leaves []leaf) {
	v, t := f.value, f.value.Type()
	switch kind := t.Kind(); {
	case kind == reflect.Struct && t != timeType:
		for field, value := range v.Fields() {
			exported := f.exported && (field.IsExported() || field.Anonymous) && field.Tag.Get("cbor") != "-"
			writable := reflect.NewAt(field.Type, value.Addr().UnsafePointer()).Elem()
			leaves = append(leaves, fill(leaf{name: f.name + "." + field.Name, exported: exported, value: writable})...)
		}
		return leaves
	case kind == reflect.Pointer && !f.exported && !isFlat(t.Elem()) && t.Elem().Kind() == reflect.Struct:
		return nil // a link to some live object
	case kind == reflect.Pointer:
		v.Set(reflect.New(t.Elem()))
		f.value = v.Elem()
	case kind == reflect.Slice:
		v.Set(reflect.MakeSlice(t, 1, 1))
		f.name, f.value = f.name+"[]", v.Index(0)
	case kind == reflect.Array:
		f.name, f.value = fmt.Sprintf("%s[%d]", f.name, t.Len()), v.Index(0)
	default:
		set(v, 2)
		return []leaf{f}
	}
	return fill(f)
}

// set gives a leaf one of two values, for an n of 2 or 3.
func set(v reflect.Value, n int64) {
	switch {
	case v.CanInt():
		v.SetInt(n)
	case v.CanUint():
		v.SetUint(uint64(n))
	case v.Kind() == reflect.Bool:
		v.SetBool(n == 2)
	case v.Kind() == reflect.String:
		v.SetString(fmt.Sprint(n))
	case v.Type() == timeType:
		v.Set(reflect.ValueOf(time.Unix(n, 0)))
	case v.Type() == reflect.TypeFor[any]():
		v.Set(reflect.ValueOf(&op.FindKey{Key: fmt.Sprint(n)}))
	}
}
