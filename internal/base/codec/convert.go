package codec

import (
	"reflect"

	"harborlane.example/spliced/internal/base/format"
)

// Conversion lets a type whose encoding has changed be read and written in the previous format too, wherever it is
// encoded by itself: as a row, a message, or the body of a packet. Live code then knows only the newest types.
// Neither function may change its argument.
type Conversion struct {
	// Since is the format that made the change.
	Since format.Number
	// Up returns the new form of a value. It must recognise one that is in the new form already, and return that as it is.
	Up func(value []byte) ([]byte, error)
	// Down returns the old form of a value that is in the new one.
	Down func(value []byte) []byte
}

var conversions = map[string]Conversion{}

// Convert applies a Conversion to the type of that name, such as "mail.counters". Call it from init.
func Convert(typeName string, c Conversion) { conversions[typeName] = c }

func conversionOf(v any) (c Conversion, ok bool) {
	t := reflect.TypeOf(v)
	if t == nil {
		return c, false
	}
	for t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	c, ok = conversions[t.String()]
	return c, ok
}

// inActiveFormat converts the encoding of v, which ends data and begins at start.
func inActiveFormat(data []byte, start int, v any) []byte {
	if len(conversions) == 0 {
		return data
	}
	return down(data, start, v)
}

func down(data []byte, start int, v any) []byte {
	if c, ok := conversionOf(v); ok && format.Active() < c.Since {
		return append(data[:start], c.Down(data[start:])...)
	}
	return data
}

// inNewestFormat converts data that is about to be decoded into v.
func inNewestFormat(data []byte, v any) ([]byte, error) {
	if len(conversions) == 0 {
		return data, nil
	}
	if c, ok := conversionOf(v); ok {
		return c.Up(data)
	}
	return data, nil
}
