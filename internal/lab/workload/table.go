package workload

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"time"
)

// table reads the keys of one TOML table. Reading removes a key, so those left at the end are
// unknown. Errors gather in a list that all the tables of a file share.
type table struct {
	path   string
	values map[string]any
	errs   *[]error
}

// bounds is the closed range of a number.
type bounds struct{ least, most float64 }

func (b bounds) String() string {
	return "from " + strconv.FormatFloat(b.least, 'f', -1, 64) + " to " + strconv.FormatFloat(b.most, 'f', -1, 64)
}

// holds reports whether v is a number within the bounds, and returns it.
func (b bounds) holds(v any) (float64, bool) {
	f, ok := v.(float64)
	if n, whole := v.(int64); whole {
		f, ok = float64(n), true
	}
	return f, ok && f >= b.least && f <= b.most
}

// all is holds for a list.
func (b bounds) all(v any) ([]float64, bool) {
	list, ok := v.([]any)
	numbers := make([]float64, len(list))
	for i := 0; ok && i < len(list); i++ {
		numbers[i], ok = b.holds(list[i])
	}
	return numbers, ok
}

func (t *table) fail(key, format string, args ...any) {
	*t.errs = append(*t.errs, fmt.Errorf("%s%s: %s", t.path, key, fmt.Sprintf(format, args...)))
}

func (t *table) require(keys ...string) {
	for _, key := range keys {
		if t.values[key] == nil {
			t.fail(key, "is required")
		}
	}
}

func (t *table) take(key string) any {
	v := t.values[key]
	delete(t.values, key)
	return v
}

// finish refuses the keys that nobody has read.
func (t *table) finish() {
	for _, key := range slices.Sorted(maps.Keys(t.values)) {
		quoted := strconv.Quote(key)
		t.fail(quoted[1:len(quoted)-1], "is not a known key")
	}
}

// read converts a key's value, or returns fallback if it is absent or wrong.
func read[T any](t *table, key string, fallback T, want string, convert func(any) (T, bool)) T {
	raw := t.take(key)
	if raw == nil {
		return fallback
	}
	v, ok := convert(raw)
	if !ok {
		t.fail(key, "must be %s", want)
		return fallback
	}
	return v
}

func as[T any](v any) (T, bool) {
	typed, ok := v.(T)
	return typed, ok
}

func (t *table) number(key string, fallback float64, b bounds) float64 {
	return read(t, key, fallback, "a number "+b.String(), b.holds)
}

func (t *table) integer(key string, fallback int, b bounds) int {
	return read(t, key, fallback, "a whole number "+b.String(), func(v any) (int, bool) {
		n, whole := v.(int64)
		_, ok := b.holds(v)
		return int(n), whole && ok
	})
}

func (t *table) seconds(key string, fallback float64, b bounds) time.Duration {
	return seconds(t.number(key, fallback, b))
}

func (t *table) millis(key string, fallback float64) time.Duration {
	return seconds(t.number(key, fallback, anyMillis) / 1000)
}

func choice[T ~string](t *table, key string, fallback T, choices ...T) T {
	return read(t, key, fallback, fmt.Sprintf("one of %q", choices), func(v any) (T, bool) {
		s, ok := v.(string)
		return T(s), ok && slices.Contains(choices, T(s))
	})
}

func (t *table) spread(key string, fallback float64, b bounds) Spread {
	want := "a number " + b.String() + ", or [median, p99, max] of such, with a median above 0 and not above the other two"
	return read(t, key, constant(fallback), want, func(v any) (Spread, bool) {
		if f, ok := b.holds(v); ok {
			return constant(f), true
		}
		n, ok := b.all(v)
		if !ok || len(n) != 3 {
			return Spread{}, false
		}
		return Spread{n[0], n[1], n[2]}, n[0] > 0 && n[0] <= min(n[1], n[2]) && !math.IsInf(n[1]/n[0], 0)
	})
}

func (t *table) curve(key string, fallback float64, b bounds) Curve {
	want := "a number " + b.String() + ", or [[time_s, value], ...] of such, in rising time order"
	return read(t, key, Curve{{0, fallback}}, want, func(v any) (Curve, bool) {
		if f, ok := b.holds(v); ok {
			return Curve{{0, f}}, true
		}
		list, _ := v.([]any)
		var c Curve
		for i, item := range list {
			pair, _ := item.([]any)
			if len(pair) != 2 {
				return nil, false
			}
			at, timeOK := anyTime.holds(pair[0])
			value, valueOK := b.holds(pair[1])
			if !timeOK || !valueOK || i > 0 && seconds(at) <= seconds(c[i-1].Seconds) {
				return nil, false
			}
			c = append(c, Point{at, value})
		}
		return c, len(c) > 0
	})
}

// within parses the table under key, which is empty if absent.
func within[T any](t *table, key string, parse func(*table) T) T {
	return descend(t, key, read(t, key, nil, "a table", as[map[string]any]), parse)
}

// each parses every table of the list under key. Errors count them from 1.
func each[T any](t *table, key string, parse func(*table) T) []T {
	var all []T
	for i, item := range read(t, key, nil, "a list of tables, each headed in double brackets", as[[]any]) {
		name := fmt.Sprintf("%s[%d]", key, i+1)
		values, ok := item.(map[string]any)
		if !ok {
			t.fail(name, "must be a table")
			continue
		}
		all = append(all, descend(t, name, values, parse))
	}
	return all
}

func descend[T any](t *table, name string, values map[string]any, parse func(*table) T) T {
	child := &table{path: t.path + name + ".", values: values, errs: t.errs}
	defer child.finish()
	return parse(child)
}
