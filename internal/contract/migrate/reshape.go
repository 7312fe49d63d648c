package migrate

import "harborlane.example/spliced/internal/base/codec"

// reshapes are by the name that a struct has in format6.txt.
var reshapes = map[string][]func(fields){}

// reshape says how format 7 differs from format 6 in one struct, beyond having numbers for names. edit is given
// each such struct wherever it is stored, already numbered, and after the structs inside it. Call it from init.
func reshape(oldName string, edit func(fields)) {
	reshapes[oldName] = append(reshapes[oldName], edit)
}

// fields is a stored struct, by the numbers of its fields. A struct inside it is fields too, and a list of them is []any.
type fields map[int]any

// path leads to a field through the structs that hold it.
type path []int

// parent returns the struct that holds the field. That is nil if it is absent, unless create is set.
func (f fields) parent(p path, create bool) (_ fields, number int) {
	for _, n := range p[:len(p)-1] {
		inner, ok := f[n].(fields)
		if !ok && create {
			inner = fields{}
			f[n] = inner
		}
		f = inner
	}
	return f, p[len(p)-1]
}

// drop removes a field, and returns its value or nil.
func (f fields) drop(p path) any {
	holder, n := f.parent(p, false)
	value := holder[n]
	delete(holder, n)
	return value
}

// set stores a value that CBOR can hold, and makes the structs on the way to it.
func (f fields) set(p path, value any) {
	holder, n := f.parent(p, true)
	holder[n] = value
}

// move does nothing if the field is absent.
func (f fields) move(from, to path) {
	if value := f.drop(from); value != nil {
		f.set(to, value)
	}
}

// get decodes a field. It returns the zero T if the field is absent.
func get[T any](f fields, p path) T {
	holder, n := f.parent(p, false)
	return *codec.Stored[T](codec.Marshal(holder[n]))
}
