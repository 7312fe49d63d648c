package wan

// Freeze makes the connection that of a process that has stopped: its socket stays open, and what was
// sent before still arrives. Nothing more is read, written or closed until Thaw.
func (c *Conn) Freeze() {
	p := &c.path
	p.frost.Lock()
	defer p.frost.Unlock()
	p.frozen.Store(true)
}

// Thaw lets all that has waited go on.
func (c *Conn) Thaw() {
	p := &c.path
	p.frost.Lock()
	p.frozen.Store(false)
	closing := p.closing
	p.frost.Unlock()
	if closing {
		p.Close()
	}
	c.Readable.Raise()
	c.Writable.Raise()
}

// noteClosing reports whether the close has to wait for Thaw.
func (p *path) noteClosing() bool {
	p.frost.Lock()
	defer p.frost.Unlock()
	p.closing = true
	return p.frozen.Load()
}
