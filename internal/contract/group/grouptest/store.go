package grouptest

import "bytes"

// Store is a group.Store in memory.
type Store map[string][]byte

func (s Store) Get(key []byte) []byte    { return s[string(key)] }
func (s Store) Put(key, value []byte)    { s[string(key)] = bytes.Clone(value) }
func (s Store) Create(key, value []byte) { s.Put(key, value) }
func (s Store) Delete(key []byte)        { delete(s, string(key)) }

func (s Store) Scan(prefix, from []byte, visit func(key, value []byte) bool) {
	for _, key := range sortedKeys(s, string(prefix)) {
		if key < string(from) {
			continue
		}
		k, v := []byte(key), bytes.Clone(s[key])
		more := visit(k, v)
		// A real store reuses these buffers, so a visitor that keeps them must not get away with it.
		clear(k)
		clear(v)
		if !more {
			return
		}
	}
}
