package keyspace

import (
	"fmt"

	"harborlane.example/spliced/internal/contract/group"
)

// Guard returns an Env that stops the process before it writes a key of no table. No migration or move of
// slots would know of such a row, so it would be lost later.
func Guard(env group.Env) group.Env { return &guarded{env} }

type guarded struct{ group.Env }

func (g *guarded) Put(key, value []byte)    { g.Env.Put(declared(key), value) }
func (g *guarded) Create(key, value []byte) { g.Env.Create(declared(key), value) }

func declared(key []byte) []byte {
	if !byteOfTable[key[0]] && (len(key) < 2 || !shortPrefixes[key[0]][key[1]]) && TableOf(key) == nil {
		panic(fmt.Sprintf("the key %q belongs to no table of package keyspace", key))
	}
	return key
}
