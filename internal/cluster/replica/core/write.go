package core

import "sync"

// write is what may happen once a turn's records are in the log.
type write struct {
	outside Outside
	bytes   int
	packets outbox
	logs    []logEnd
	then    []func()
	// durable is what the log calls, on its own goroutine.
	durable func()
}

// logEnd is how far a Change took a replica's log.
type logEnd struct {
	replica *replica
	end     position
}

var writes = sync.Pool{New: func() any {
	w := new(write)
	w.durable = func() {
		w.packets.send(w.outside) // Acknowledgements do not wait for the Core's next turn.
		w.outside.Resume(w)
	}
	return w
}}

// nextWrite returns the one that ends this turn.
func (c *Core) nextWrite() *write {
	if c.write == nil {
		c.write = writes.Get().(*write)
		c.write.outside = c.Outside
	}
	return c.write
}

// submitWrite hands this turn's records to the log.
func (c *Core) submitWrite() {
	if w := c.write; w != nil {
		c.write = nil
		c.Outside.Append(c.records.parts, w.durable)
		c.records.reset()
	}
}

// Enter says that the records are durable.
func (w *write) Enter(c *Core) {
	c.unflushed -= w.bytes
	for _, log := range w.logs {
		if r := log.replica; r.isAway() {
			r.putOff(func() { r.onFlushed(log.end) })
		} else {
			r.onFlushed(log.end)
		}
	}
	for _, then := range w.then {
		then()
	}
	c.resumeStalled()
	clear(w.logs)
	clear(w.then)
	w.outside, w.bytes, w.logs, w.then = nil, 0, w.logs[:0], w.then[:0]
	writes.Put(w)
}
