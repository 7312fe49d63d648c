package chain

import (
	"sync"

	"github.com/btcsuite/btcd/wire/v2"
)

// Lease returns a Source for one life of a group, and a function that withdraws every callback given to it, then or later.
// A Source keeps a callback until the next block, or until its server returns, and must not keep a stopped group with it.
// A LightSource is returned as it is: it serves one small wallet, and a Query replaces the last of the same Reader.
func Lease(source Source) (leased Source, end func()) {
	if IsLight(source) {
		return source, func() {}
	}
	l := &lease{Source: source, callbacks: map[uint64]any{}}
	return l, l.end
}

type lease struct {
	Source
	mu   sync.Mutex
	last uint64
	// callbacks has those that have yet to run. It is nil once the lease has ended.
	callbacks map[uint64]any
}

func (l *lease) end() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.callbacks = nil
}

// standIn returns a callback that reaches done only through the lease.
func standIn[T any](l *lease, done func(T)) func(T) {
	if done == nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.last++
	id := l.last
	if l.callbacks != nil {
		l.callbacks[id] = done
	}
	return func(answer T) {
		if callback, ok := l.take(id).(func(T)); ok {
			callback(answer)
		}
	}
}

func (l *lease) take(id uint64) any {
	l.mu.Lock()
	defer l.mu.Unlock()
	callback := l.callbacks[id]
	delete(l.callbacks, id)
	return callback
}

func (l *lease) Next(after Cursor, deliver func(*Block)) {
	l.Source.Next(after, standIn(l, deliver))
}

func (l *lease) Outputs(outpoints []wire.OutPoint, done func([]Output)) {
	l.Source.Outputs(outpoints, standIn(l, done))
}

func (l *lease) Mempool(outpoints []wire.OutPoint, done func([]*wire.MsgTx)) {
	l.Source.Mempool(outpoints, standIn(l, done))
}

// Broadcast sends tx even after the end, since an effect that has passed the gate may run after its group has stopped.
func (l *lease) Broadcast(tx *wire.MsgTx, done func(error)) {
	l.Source.Broadcast(tx, standIn(l, done))
}
