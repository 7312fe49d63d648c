package grouptest

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/crypto/curve"
)

// env is the group.Env of one App, from its start to its stop.
type env struct {
	group    *Group
	store    map[string][]byte
	open     record
	scanning int
	rand     *rand.ChaCha8
	batch    *curve.Batch

	mu      sync.Mutex
	events  []any
	stopped bool
}

func newEnv(g *Group, store map[string][]byte) *env {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], g.node.world.Rand.Uint64())
	return &env{group: g, store: store, rand: rand.NewChaCha8(seed), batch: curve.NewBatchFrom(rand.NewChaCha8(sha256.Sum256(seed[:])))}
}

func (e *env) Self() group.Index         { return e.group.index }
func (e *env) Overrides() uint32         { return e.group.Overrides }
func (e *env) Overrulings() uint32       { return e.group.Overrulings }
func (e *env) Rollbacks() uint32         { return e.group.Rollbacks }
func (e *env) Now() time.Time            { return e.group.node.world.now }
func (e *env) Rand() *rand.ChaCha8       { return e.rand }
func (e *env) Curve() *curve.Batch       { return e.batch }
func (e *env) Fence()                    { e.open.fenced = true }
func (e *env) Emit(_ any, effect func()) { e.After(effect) }
func (e *env) After(effect func())       { e.open.effects = append(e.open.effects, effect) }
func (e *env) Get(key []byte) []byte     { return e.store[string(key)] }
func (e *env) Delete(key []byte)         { e.write(key, nil) }

func (e *env) Replication() (next, everywhere uint64) {
	next = uint64(e.group.Records) + 1
	if e.group.Lagging {
		return next, 0
	}
	return next, next
}

func (e *env) Put(key, value []byte) {
	if len(value) == 0 {
		panic("grouptest: Put of an empty value")
	}
	e.write(key, bytes.Clone(value))
}

func (e *env) Create(key, value []byte) {
	if e.Get(key) != nil {
		panic("grouptest: Create of a key that exists")
	}
	e.Put(key, value)
}

func (e *env) write(key, value []byte) {
	if e.scanning > 0 {
		panic("grouptest: a write inside Scan")
	}
	if e.open.writes == nil {
		e.open.writes = map[string][]byte{}
	}
	e.open.writes[string(key)] = value
	apply(e.store, string(key), value)
}

func (e *env) Scan(prefix, from []byte, visit func(key, value []byte) bool) {
	e.scanning++
	defer func() { e.scanning-- }()
	Store(e.store).Scan(prefix, from, visit)
}

func (e *env) Ahead(effect func()) { e.open.ahead = append(e.open.ahead, effect) }

func (e *env) Send(to group.Index, message any) {
	node, from := e.group.node, e.group.index
	message = overWire(message)
	e.After(func() {
		if node.Drop != nil && node.Drop(from, to, message) || node.world.Rand.Float64() < node.world.Loss {
			return
		}
		if g := node.groups[to]; g != nil {
			g.Submit(&group.Message{From: from, Body: message})
		}
	})
}

func (e *env) Post(event any) {
	e.mu.Lock()
	stopped := e.stopped
	if !stopped {
		e.events = append(e.events, event)
	}
	e.mu.Unlock()
	if d, ok := event.(group.Droppable); ok && stopped {
		d.Dropped()
	}
}

func (e *env) waiting() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return len(e.events) > 0
}

func (e *env) take() (events []any) {
	e.mu.Lock()
	defer e.mu.Unlock()
	events, e.events = e.events, nil
	return events
}

func (e *env) seal() (r record) {
	r, e.open = e.open, record{}
	return r
}

func (e *env) stop() {
	e.mu.Lock()
	e.stopped = true
	e.mu.Unlock()
	for _, event := range e.take() {
		e.Post(event)
	}
}

// overWire returns what another machine would receive, and panics if v could not get there.
func overWire(v any) any {
	out, err := codec.Unpack(codec.Pack(v))
	if err != nil {
		panic(err)
	}
	return out
}

func apply(store map[string][]byte, key string, value []byte) {
	if value == nil {
		delete(store, key)
	} else {
		store[key] = value
	}
}

func sortedKeys(store map[string][]byte, prefix string) (keys []string) {
	for key := range store {
		if strings.HasPrefix(key, prefix) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}
